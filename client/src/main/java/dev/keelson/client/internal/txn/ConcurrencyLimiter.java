package dev.keelson.client.internal.txn;

import dev.keelson.client.OverloadedException;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Reply.Crowded;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Reply.Refused;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the excess of a flood of calls waiting before their bodies have run. Otherwise thousands of
 * threads run bodies that cannot commit in time, and a thread that is woken, by an answer, its
 * deadline or the client's lock, stands behind all of them at each of its steps.
 *
 * <p>Updates that run at once may also doom one another, so that a backlog costs more than the load
 * that made it and never clears. Each such loss takes places away, and other commits give them
 * back. So does a full link, on which calls with many steps would otherwise all get half-way.
 *
 * <p>A place expires, so calls that wait for a dead shard, and bodies that are long or wait for one
 * another, keep nobody out for long. There is no lock, for the flood to queue at, and so the limit
 * may be passed by a few.
 */
final class ConcurrencyLimiter implements Session.Participant {
  static final int PLACES = 64;

  /** With fewer, one update that waits for a hot object would hold up the whole workstation. */
  static final int LEAST_PLACES = 2;

  /** Far away, several wait for a round while others could commit. */
  private static final int LEAST_DISTANT_PLACES = 8;

  static final long EXPIRY_NANOS = 1_000_000_000;

  /** Once no call has got in for this long, conflicts are not what holds this client up. */
  static final long STUCK_NANOS = 500_000_000;

  // These balance when about one update in eight loses to another of the same client.
  private static final double SHRINK = 0.75;
  private static final double GROW = 1.04;

  private static final Refused CROWDED =
      new Refused(Reason.OVERLOADED, "this client has too many transactions under way");

  private record Waiter(Permit permit, Platform.Signal signal, long halfTimeNanos) {}

  private final Session session;
  private final Supplier<@Nullable Crowded> crowding;
  private final Backlog backlog = new Backlog();
  private final Set<Permit> inside = ConcurrentHashMap.newKeySet();
  private final Deque<Waiter> waiting = new ConcurrentLinkedDeque<>();

  /** Threads may overwrite one another's changes, which only slows the adapting. */
  private volatile double places = PLACES;

  ConcurrencyLimiter(Session session) {
    this(session, () -> null);
  }

  /** One that also heeds an overloaded gateway. */
  ConcurrencyLimiter(Session session, Supplier<@Nullable Crowded> crowding) {
    this.crowding = crowding;
    this.session = session;
  }

  /** One call's place among those that run. Closing it lets the next one in. */
  final class Permit implements AutoCloseable {
    private volatile long sinceNanos;
    private volatile boolean awaitsReservation;

    /** Keeps the place however long this takes. More calls would only lengthen that queue. */
    <T extends @Nullable Object> T awaitReservation(Supplier<T> wait) {
      awaitsReservation = true;
      try {
        return wait.get();
      } finally {
        sinceNanos = session.platform.nanoTime();
        awaitsReservation = false;
      }
    }

    @Override
    public void close() {
      inside.remove(this);
      admit();
    }

    private void takePlace() {
      sinceNanos = session.platform.nanoTime();
      inside.add(this);
    }
  }

  /**
   * Waits for a place, or throws at the deadline. If both the gateway and this client have been
   * overloaded for long, only one call waits.
   */
  Permit enter(Deadline deadline) {
    Permit permit = new Permit();
    backlog.onArrival(inside.size(), !waiting.isEmpty(), session.platform.nanoTime());
    if (waiting.isEmpty() && isBelowLimit()) {
      permit.takePlace();
      return permit;
    } else if (!waiting.isEmpty()
        && backlog.isLasting()
        && crowding.get() instanceof Crowded news
        && news.refuses()) {
      throw new OverloadedException(
          "The cluster is overloaded, and this client already has updates waiting");
    }
    long halfTimeNanos = deadline.endNanos() - deadline.timeoutNanos() / 2;
    Waiter waiter = new Waiter(permit, session.platform.newSignal(), halfTimeNanos);
    waiting.add(waiter);
    admit();
    if (!waiter.signal.await(deadline.endNanos()) && waiting.remove(waiter)) {
      throw new Caller(session, deadline).timedOutAfter(CROWDED);
    }
    return permit;
  }

  /** Learns from a commit whether its update had lost an attempt to another of this client's. */
  void onCommitted(boolean lostToOwn) {
    adapt(lostToOwn, false);
  }

  /**
   * Learns from an open transaction's start. That is quick whenever a full link has a gap, and
   * would then let in more than their later calls can finish in time.
   */
  void onBegun() {
    boolean backedUp = session.isBackedUp();
    adapt(backedUp, backedUp);
  }

  private void adapt(boolean tooMany, boolean backedUp) {
    double next = tooMany ? Math.min(places, inside.size()) * SHRINK : places * GROW;
    places =
        Math.clamp(
            next,
            session.roundTrips.isDistant() && !backedUp ? LEAST_DISTANT_PLACES : LEAST_PLACES,
            PLACES);
  }

  @Override
  public void onTick() {
    boolean backedUp = session.isBackedUp();
    if (backedUp && !inside.isEmpty()) {
      adapt(true, true);
    }
    if (!waiting.isEmpty()) {
      long now = session.platform.nanoTime();
      if (!backedUp && inside.stream().allMatch(permit -> now - permit.sinceNanos >= STUCK_NANOS)) {
        places = PLACES;
      }
      inside.removeIf(
          permit -> !permit.awaitsReservation && now - permit.sinceNanos >= EXPIRY_NANOS);
      admit();
    }
  }

  @Override
  public boolean isRelying() {
    return false;
  }

  private boolean isBelowLimit() {
    return inside.size() < (int) places
        && !(crowding.get() instanceof Crowded news && inside.size() >= shareOf(news));
  }

  /** A client that refuses runs few, or a backlog in the application would never queue here. */
  private int shareOf(Crowded news) {
    return news.refuses() && backlog.isLasting()
        ? Math.min(news.updates(), LEAST_PLACES)
        : news.updates();
  }

  /**
   * Calls go in order until the oldest has used half its time. Then the newest go first, since in a
   * queue that is longer than the timeout every call would get in too late to finish.
   */
  private void admit() {
    while (isBelowLimit() && waiting.peekFirst() instanceof Waiter oldest) {
      boolean late = session.platform.nanoTime() - oldest.halfTimeNanos > 0;
      if ((late ? waiting.pollLast() : waiting.pollFirst()) instanceof Waiter next) {
        next.permit.takePlace();
        next.signal.raise();
      }
    }
  }
}
