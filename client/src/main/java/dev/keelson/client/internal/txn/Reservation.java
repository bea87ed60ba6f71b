package dev.keelson.client.internal.txn;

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
      ObjectSet optional,
      long slowMillis) {
    boolean covers(long object) {
      return shared.contains(object) || exclusive.contains(object);
    }

    Request request(long id, List<Request.Held> wanted) {
      return new Request.Reserve(
          id,
          shared,
          exclusive,
          holdMillis,
          limitMillis,
          wanted,
          defers,
          firm,
          optional,
          slowMillis);
    }

    Terms withoutOptional() {
      return new Terms(
          shared.without(optional),
          exclusive,
          holdMillis,
          limitMillis,
          false,
          firm,
          ObjectSet.EMPTY,
          slowMillis);
    }
  }

  /** The sequencer has a kept place's terms. If it has lost them, there is nothing to wait for. */
  private static final Terms KEPT_PLACE =
      new Terms(ObjectSet.EMPTY, ObjectSet.EMPTY, 0, 0, false, false, ObjectSet.EMPTY, 0);

  private final Session session;
  private final long id;
  private Terms terms;
  private @Nullable Reply grant;
  private Request.@Nullable HotReads hotReads;
  private boolean ended;
  private boolean spent;

  private Reservation(Session session, long id, Terms terms) {
    this.terms = terms;
    this.session = session;
    this.id = id;
  }

  /**
   * Waits for the grant, after which the cache has reached it. Null if it is refused.
   *
   * @param wanted the objects whose newest values should come with the grant
   */
  static @Nullable Reservation await(
      Transactions shared, Cache cache, Terms terms, ObjectSet wanted, Deadline deadline) {
    long id = Math.max(1, shared.session.platform.randomLong() >>> 1);
    return await(shared.session, shared.fetcher, cache, id, terms, wanted, deadline);
  }

  /** The same for the place of a commit that was answered {@link Reply.MustWait}. */
  static @Nullable Reservation awaitTurn(Tx tx, long id) {
    return await(tx.session, tx.fetcher, tx.cache, id, KEPT_PLACE, ObjectSet.EMPTY, tx.deadline());
  }

  private static @Nullable Reservation await(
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
      granted = reply instanceof Reply.Moved;
      reservation.onAnswer(reply);
      return granted ? reservation : null;
    } finally {
      session.counters.onReservationWait(session.platform.nanoTime() - start);
      if (!granted) {
        reservation.release();
      }
    }
  }

  private void onAnswer(Reply reply) {
    grant = reply;
    if (reply instanceof Reply.Shown shown) {
      hotReads = new Request.HotReads(terms.optional, shown.micros());
      terms = terms.withoutOptional();
      if (terms.shared.pageCount() + terms.exclusive.pageCount() == 0) {
        end(); // The sequencer has never heard of it.
      }
    }
  }

  /**
   * What its commit tells the sequencer. One that changes no deferred value gives way to their
   * readers.
   */
  Request.@Nullable HotReads report() {
    return grant instanceof Reply.Granted granted
            && granted.deferred().stream()
                .noneMatch(one -> terms.exclusive.contains(one.write().id()))
        ? new Request.HotReads(ObjectSet.EMPTY, 0)
        : hotReads;
  }

  /** The hot objects that the gateway has left out, or null. */
  Request.@Nullable HotReads hotReads() {
    return hotReads;
  }

  boolean covers(long object) {
    return terms.covers(object);
  }

  boolean coversAnyOf(ObjectSet objects) {
    return objects.intersects(terms.shared) || objects.intersects(terms.exclusive);
  }

  boolean isSlow() {
    return terms.slowMillis != 0;
  }

  boolean defers() {
    return terms.defers;
  }

  /** Those that came with the grant, if any did. Each call gives an attempt its own. */
  @Nullable DeferredValues deferredValues() {
    if (grant instanceof Reply.Granted granted) {
      return new DeferredValues(terms::covers, granted.number(), granted.deferred());
    }
    return grant instanceof Reply.Shown shown && !shown.deferred().isEmpty()
        ? new DeferredValues(object -> true, shown.number(), shown.deferred())
        : null;
  }

  /** What a commit names, which is 0 once the reservation has ended. */
  long id() {
    return ended ? 0 : id;
  }

  /** Whether a commit has used it, or it has been given up. */
  boolean isSpent() {
    return spent;
  }

  void onCommitAnswered() {
    spent = true;
    end();
  }

  private void end() {
    ended = true;
    session.leases.removeReservation(id);
  }

  /** Gives it up, unless a commit has ended it. */
  void release() {
    spent = true;
    if (!ended) {
      end();
      session.post(new Request.Release(id), null);
      session.flush();
    }
  }
}
