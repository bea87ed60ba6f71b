package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * An update's reservation of the objects that it needs. Losing it costs a retry, never a wrong
 * result.
 */
final class Reservation {
  private final Session session;
  private final long id;
  private boolean ended;

  private Reservation(Session session) {
    this.session = session;
    this.id = Math.max(1, session.platform.randomLong() >>> 1);
  }

  /** Waits for the grant, after which the cache has reached it. Null if it is refused. */
  static @Nullable Reservation await(Session session, Caller caller, Cache cache, Needs needs) {
    Reservation reservation = new Reservation(session);
    long start = session.platform.nanoTime();
    session.leases.addReservation(reservation.id);
    boolean granted = false;
    try {
      granted = caller.call(cache, needs.request(reservation.id)) instanceof Reply.Done;
      return granted ? reservation : null;
    } finally {
      session.counters.onReservationWait(session.platform.nanoTime() - start);
      if (!granted) {
        reservation.release();
      }
    }
  }

  /** What a commit names, which is 0 once the reservation has ended. */
  long id() {
    return ended ? 0 : id;
  }

  void onCommitAnswered() {
    ended = true;
    session.leases.removeReservation(id);
  }

  /** Gives it up, unless a commit has ended it. */
  void release() {
    if (!ended) {
      onCommitAnswered();
      session.post(new Request.Release(id), null);
      session.flush();
    }
  }
}
