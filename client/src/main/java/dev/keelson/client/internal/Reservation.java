package dev.keelson.client.internal;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import org.jspecify.annotations.Nullable;

/** An update's turn at the objects that it needs. Losing it costs a retry, never a wrong result. */
final class Reservation {
  private final Session session;
  private final long id;
  private boolean ended;

  private Reservation(Session session) {
    this.session = session;
    this.id = Math.max(1, session.platform.randomLong() >>> 1);
  }

  /** Waits for the turn, after which the cache has reached the grant. Null if it is refused. */
  static @Nullable Reservation await(Session session, Caller caller, Cache cache, Needs needs) {
    Reservation reservation = new Reservation(session);
    long start = session.platform.nanoTime();
    try (var held = session.lock()) {
      session.leases.reservations.add(reservation.id);
    }
    boolean granted = false;
    try {
      granted = caller.call(cache, needs.request(reservation.id)) instanceof Reply.Done;
      return granted ? reservation : null;
    } finally {
      try (var held = session.lock()) {
        session.counters.reservationWaitNanos += session.platform.nanoTime() - start;
      }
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
    try (var held = session.lock()) {
      session.leases.reservations.remove(id);
    }
  }

  /** Gives it up, unless a commit has ended it. */
  void release() {
    if (!ended) {
      onCommitAnswered();
      try (var held = session.lock()) {
        session.post(new Request.Release(id), null);
      }
      session.flush();
    }
  }
}
