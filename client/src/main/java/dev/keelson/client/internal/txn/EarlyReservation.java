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
  final Reservation held;
  final boolean isForWriting;

  private EarlyReservation(Reservation held, boolean isForWriting) {
    this.held = held;
    this.isForWriting = isForWriting;
  }

  /**
   * Waits for the grant. Null if it is refused.
   *
   * @param written those of the reads that the update will also write
   * @param nanos the expected time from the grant until the commit is answered
   */
  public static @Nullable EarlyReservation await(
      Transactions shared,
      Cache cache,
      ObjectSet reads,
      ObjectSet written,
      long nanos,
      Deadline deadline) {
    Reservation.Terms terms = Reserver.termsForHotObjects(shared, reads, written, nanos);
    Reservation held;
    try {
      held = Reservation.await(shared, cache, terms, reads, deadline);
    } catch (AccessDeniedException e) {
      return null; // A reader may edit, though not save.
    }
    if (held == null) {
      return null;
    }
    shared.session.leases.removeReservation(held.id());
    return new EarlyReservation(held, written.pageCount() > 0);
  }

  /** Gives it up, unless a commit has ended it. */
  public void release() {
    held.release();
  }
}
