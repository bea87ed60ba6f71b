package dev.keelson.client.internal.txn;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.protocol.ObjectSet;
import org.jspecify.annotations.Nullable;

/**
 * A reservation of hot objects that is taken before its update begins, as a session's edits read
 * before its save. Nobody renews it, so it lapses if that update never comes.
 */
public final class EarlyReservation {
  /** A lost try gets ever more time, up to this. Nobody releases it if no save comes. */
  private static final long LONGEST_RETRY_NANOS = 1_000_000_000;

  final Reservation held;
  final boolean isForWriting;
  private final long id;

  /** How many reserved tries in a row were lost before this one. */
  private final int losses;

  private EarlyReservation(Reservation held, boolean isForWriting, int losses) {
    this.id = held.id();
    this.losses = losses;
    this.held = held;
    this.isForWriting = isForWriting;
  }

  /**
   * Waits for the grant. Null if it is refused.
   *
   * @param written those of the reads that the update will also write
   * @param nanos the expected time from the grant until the commit is answered
   * @param lost that of the try before. The next id tells the leader not to cut this one as short
   */
  public static @Nullable EarlyReservation await(
      Transactions shared,
      Cache cache,
      ObjectSet reads,
      ObjectSet written,
      long nanos,
      @Nullable EarlyReservation lost,
      Deadline deadline) {
    long id = lost == null ? Reservation.newId(shared) : lost.id + 1;
    int losses = lost == null ? 0 : lost.losses + 1;
    long asked = Math.max(nanos, Math.min(nanos * losses, LONGEST_RETRY_NANOS));
    Reservation.Terms terms = Reserver.termsForHotObjects(shared, reads, written, asked);
    Reservation held;
    try {
      held = Reservation.await(shared.session, shared.fetcher, cache, id, terms, reads, deadline);
    } catch (AccessDeniedException e) {
      return null; // A reader may edit, though not save.
    }
    if (held == null) {
      return null;
    }
    shared.session.leases.removeReservation(held.id());
    return new EarlyReservation(held, written.pageCount() > 0, losses);
  }

  /** Gives it up, unless a commit has ended it. */
  public void release() {
    held.release();
  }
}
