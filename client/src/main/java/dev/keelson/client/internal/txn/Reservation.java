package dev.keelson.client.internal.txn;

import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.view.Fetcher;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An update's reservation of the objects that it needs. Losing it costs a retry, never a wrong
 * result.
 */
final class Reservation {
  /** What is asked for. See {@link Request.Reserve}. */
  record Terms(
      ObjectSet shared,
      ObjectSet exclusive,
      long holdMillis,
      long limitMillis,
      boolean defers,
      boolean firm,
      long slowMillis) {
    boolean covers(long object) {
      return shared.contains(object) || exclusive.contains(object);
    }

    /** Whether these grant at least the objects that the others ask for. */
    boolean include(Terms other) {
      return other.exclusive.without(exclusive).pageCount() == 0
          && other.shared.without(exclusive).without(shared).pageCount() == 0;
    }

    /** Whether they are those of a quick change of a hot object. */
    boolean areQuickChange() {
      return defers && slowMillis == 0;
    }

    Request request(long id, List<Request.Held> wanted) {
      return new Request.Reserve(
          id, shared, exclusive, holdMillis, limitMillis, wanted, defers, firm, slowMillis);
    }
  }

  /** The sequencer has a kept place's terms. If it has lost them, there is nothing to wait for. */
  private static final Terms KEPT_PLACE =
      new Terms(ObjectSet.EMPTY, ObjectSet.EMPTY, 0, 0, false, false, 0);

  private final Session session;
  private final long id;
  private final Terms terms;
  private Reply.@Nullable Granted grant;
  private boolean ended;

  private Reservation(Session session, long id, Terms terms) {
    this.terms = terms;
    this.session = session;
    this.id = id;
  }

  /** The id of an update's first reservation. With the next number, a retry keeps its place. */
  static long newId(Transactions shared) {
    return Math.max(1, shared.session.platform.randomLong() >>> 1);
  }

  /** Like {@link #await} for the place of a commit that was answered {@link Reply.MustWait}. */
  static @Nullable Reservation awaitTurn(Tx tx, long id) {
    return await(tx.session, tx.fetcher, tx.cache, id, KEPT_PLACE, ObjectSet.EMPTY, tx.deadline());
  }

  /**
   * Waits for the grant, after which the cache has reached it. Null if it is refused.
   *
   * @param wanted the objects whose newest values should come with the grant
   * @throws AccessDeniedException if the client may not reserve, as a reader may not
   */
  static @Nullable Reservation await(
      Session session,
      Fetcher fetcher,
      Cache cache,
      long id,
      Terms terms,
      ObjectSet wanted,
      Deadline deadline) {
    Reservation reservation = new Reservation(session, id, terms);
    long start = session.platform.nanoTime();
    session.leases.addReservation(reservation.id);
    boolean granted = false;
    try {
      Reply reply = fetcher.move(cache, wanted, held -> terms.request(id, held), deadline);
      if (reply instanceof Reply.Refused refusal && refusal.reason() == Reply.Reason.DENIED) {
        throw new AccessDeniedException(
            "An update that keeps conflicting must reserve its objects. " + refusal.message());
      }
      deadline.onQueued(session.platform.nanoTime() - start);
      granted = reply instanceof Reply.Moved;
      reservation.grant = reply instanceof Reply.Granted withValues ? withValues : null;
      return granted ? reservation : null;
    } finally {
      session.counters.onReservationWait(session.platform.nanoTime() - start);
      if (!granted) {
        reservation.release();
      }
    }
  }

  boolean covers(long object) {
    return terms.covers(object);
  }

  boolean coversAnyOf(ObjectSet objects) {
    return objects.intersects(terms.shared) || objects.intersects(terms.exclusive);
  }

  Terms terms() {
    return terms;
  }

  boolean isSlow() {
    return terms.slowMillis != 0;
  }

  boolean defers() {
    return terms.defers;
  }

  /** Those that came with the grant, if any did. Each call gives an attempt its own. */
  @Nullable DeferredValues deferredValues() {
    return grant == null ? null : new DeferredValues(terms, grant);
  }

  /** What a commit names, which is 0 once the reservation has ended. */
  long id() {
    return ended ? 0 : id;
  }

  /** Whether a commit has used it, or it has been given up. */
  boolean isSpent() {
    return ended;
  }

  void onCommitAnswered() {
    end();
  }

  private void end() {
    ended = true;
    session.leases.removeReservation(id);
  }

  /** Gives it up, unless a commit has ended it. */
  void release() {
    if (!ended) {
      end();
      session.post(new Request.Release(id), null);
      session.flush();
    }
  }
}
