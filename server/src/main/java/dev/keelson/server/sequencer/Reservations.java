package dev.keelson.server.sequencer;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.sequencer.Reservation.State;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.support.Counter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A phase-fair queue of advisory reservations, and of the commits that wait for them. All of it is
 * soft state: a reservation only makes a conflict unlikely, and validation still decides.
 *
 * <p>A request gets all its objects at once, when it clashes with no holder and with no request
 * ahead of it in one total order. A holder never waits for a grant, so there is no deadlock.
 *
 * <ul>
 *   <li>A <em>writer</em> takes its place in the order as it arrives. It is granted while those
 *       that only read still hold, so that its body overlaps theirs, and its commit then waits for
 *       them.
 *   <li>A <em>reader</em> reads something contested that it does not write. It takes a place a
 *       little in the future, or joins a reader that already waits for the same object. Before that
 *       it waits for the readers that it clashes with, so a group never waits for its own members.
 * </ul>
 *
 * <p>So a hot object alternates between a group of readers and all the writers that have queued
 * meanwhile. A holder that passes its time limit is dropped as soon as another waits for it.
 */
final class Reservations {
  private static final long LEASE_MICROS = Limits.RESERVATION_LEASE_MILLIS * 1000;

  /** Readers up to this long count as alike, and as short. */
  private static final long SHORT_HOLD_MICROS = 20_000;

  private static final long MAX_PATIENCE_MICROS = 3_000_000;

  /** Hears what becomes of a request, once. */
  interface Waiter {
    void onOutcome(boolean granted);
  }

  private final CoreContext context;
  private final Long2ObjectLinkedOpenHashMap<Reservation> byId =
      new Long2ObjectLinkedOpenHashMap<>();
  private final ReservationIndex index = new ReservationIndex();

  /** The waiting requests that may have become free. */
  private final PriorityQueue<Reservation> unexamined = new PriorityQueue<>(Reservation.ORDER);

  /** The holders that others wait for, and some that have ended. */
  private final PriorityQueue<Reservation> awaited =
      new PriorityQueue<>(Comparator.comparingLong(Reservation::expiryMicros));

  private long arrivals;
  private int requestCount;

  Reservations(CoreContext context) {
    this.context = context;
  }

  /** Asks for a reservation. Asking again only replaces the waiter. */
  void reserve(String owner, int gateway, Request.Reserve request, Waiter waiter) {
    Reservation reservation = byId.get(request.reservation());
    if (reservation == null) {
      reservation = new Reservation(request.reservation(), owner, ++arrivals, waiter);
      reservation.leaseMicros = context.now() + LEASE_MICROS;
      reservation.gateway = gateway;
      reservation.sharedOnly = request.exclusive().pageCount() == 0;
      reservation.holdMicros = micros(request.holdMillis());
      reservation.limitMicros = micros(request.limitMillis());
      if (enqueue(reservation, request.shared(), request.exclusive())) {
        byId.put(reservation.id, reservation);
        context.count(Counter.RESERVATIONS);
      }
    } else if (!reservation.owner.equals(owner) || reservation.state == State.COMMITTING) {
      waiter.onOutcome(false);
    } else if (reservation.state == State.HELD) {
      reservation.gateway = gateway;
      waiter.onOutcome(true);
    } else {
      reservation.gateway = gateway;
      reservation.waiter = waiter;
    }
  }

  /**
   * Ends a commit's reservation, and tells whether the commit may go at once. If not, the waiter
   * hears when it may. A writer keeps its objects and its priority until then.
   *
   * @param id the commit's reservation, or 0
   */
  boolean admitCommit(String owner, long id, long[] written, long[] deleted, Waiter waiter) {
    Reservation own = find(owner, id);
    long now = context.now();
    Predicate<Reservation> inTheWay = other -> !other.equals(own) && other.protects(now);
    if (index.size() == 0 || !(anyOn(written, inTheWay) || anyOn(deleted, inTheWay))) {
      release(owner, id);
      return true;
    }
    context.count(Counter.COMMITS_PARKED);
    long[] ids = new long[written.length + deleted.length];
    System.arraycopy(written, 0, ids, 0, written.length);
    System.arraycopy(deleted, 0, ids, written.length, deleted.length);
    ObjectSet writes = ObjectSet.of(ids);
    if (own != null
        && own.state == State.HELD
        && !own.sharedOnly
        && hasRoomFor(writes.pageCount())) {
      own.state = State.COMMITTING;
      own.placeMicros = Long.MIN_VALUE;
      own.leaseMicros = Long.MAX_VALUE;
      own.waiter = waiter;
      index.add(own, ObjectSet.EMPTY, writes);
      // It no longer counts as a holder, so one that is committing ahead of it may now be free.
      wakeBlocked(own);
      unexamined.add(own);
    } else {
      release(owner, id);
      enqueue(new Reservation(0, "", ++arrivals, waiter), ObjectSet.EMPTY, writes);
    }
    return false;
  }

  void renew(String owner, long id) {
    if (find(owner, id) instanceof Reservation reservation) {
      reservation.leaseMicros = Math.max(reservation.leaseMicros, context.now() + LEASE_MICROS);
    }
  }

  void release(String owner, long id) {
    if (find(owner, id) instanceof Reservation reservation) {
      cancel(reservation);
    }
  }

  /** Grants whatever has become free. */
  void step() {
    long now = context.now();
    while (awaited.peek() instanceof Reservation holder
        && (holder.state != State.HELD || holder.hasExpired(now))) {
      expireIfDue(awaited.remove(), now);
    }
    while (unexamined.poll() instanceof Reservation request) {
      if (request.state != State.ENDED) {
        examine(request, now);
      }
    }
    if (awaited.peek() instanceof Reservation holder) {
      context.wakeBy(holder.expiryMicros());
    }
  }

  /** Ends the reservations of silent clients, and those past their limits. */
  void sweep() {
    long now = context.now();
    List.copyOf(byId.values()).forEach(reservation -> expireIfDue(reservation, now));
    expire(reservation -> now > reservation.leaseMicros);
  }

  /** A commit that was lost with its gateway would otherwise keep its objects for a whole lease. */
  void onGatewayLost(int gateway) {
    expire(reservation -> reservation.gateway == gateway);
  }

  private static long micros(long millis) {
    return Math.clamp(millis, 0, Limits.RESERVATION_LIFE_MILLIS) * 1000;
  }

  private @Nullable Reservation find(String owner, long id) {
    return byId.get(id) instanceof Reservation found && found.owner.equals(owner) ? found : null;
  }

  private boolean anyOn(long[] ids, Predicate<Reservation> test) {
    for (long id : ids) {
      if (index.anyOn(id, test)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasRoomFor(int pages) {
    return index.size() + pages <= SequencerLimits.MAX_RESERVED_PAGES
        && requestCount < SequencerLimits.MAX_RESERVATIONS;
  }

  private boolean enqueue(Reservation request, ObjectSet shared, ObjectSet exclusive) {
    if (!hasRoomFor(shared.pageCount() + exclusive.pageCount())) {
      request.waiter.onOutcome(false);
      return false;
    }
    index.add(request, shared, exclusive);
    if (!request.isReader()) {
      request.state = State.QUEUED;
      request.placeMicros = context.now();
    }
    requestCount++;
    unexamined.add(request);
    return true;
  }

  private void examine(Reservation request, long now) {
    Reservation blocker = lastBlockerOf(request, now);
    if (blocker == null && request.state == State.UNPLACED) {
      place(request, now);
    } else if (blocker == null || fitsBesideLongReaders(request, now)) {
      grant(request, now);
    } else {
      if (blocker.state == State.HELD && blocker.blocked.isEmpty()) {
        awaited.add(blocker);
      }
      blocker.blocked.add(request);
    }
  }

  /** Of the requests that this one must wait for, the one likely to end last; or null. */
  private @Nullable Reservation lastBlockerOf(Reservation request, long now) {
    @Nullable Reservation[] last = {null};
    index.forEachClash(
        request,
        other -> {
          if (request.waitsFor(other)
              && !other.hasExpired(now)
              && (last[0] == null || Reservation.ORDER.compare(other, last[0]) > 0)) {
            last[0] = other;
          }
        });
    return last[0];
  }

  /** A short reader delays no writer if it ends well before the readers that already hold. */
  private boolean fitsBesideLongReaders(Reservation request, long now) {
    long endMicros = now + 2 * request.holdMicros;
    return request.sharedOnly
        && request.isReader()
        && index.isCovered(
            request,
            other ->
                other.state == State.HELD && other.grantedMicros + other.holdMicros > endMicros);
  }

  /** Gives a reader its place, ahead of any earlier ones that still cannot have theirs. */
  private void place(Reservation reader, long now) {
    Set<Reservation> passed = new HashSet<>();
    index.forEachClash(
        reader,
        other -> {
          if (other.state == State.UNPLACED
              && other.arrival < reader.arrival
              && passed.add(other)) {
            other.timesPassed++;
          }
        });
    long ownPlace = endOfLongReaders(reader, now) + patienceMicros(reader.holdMicros);
    reader.state = State.QUEUED;
    reader.placeMicros = ownPlace;
    index.forEachLeader(
        reader,
        leader -> {
          if (reader.holdMicros <= 2 * Math.max(leader.holdMicros, SHORT_HOLD_MICROS)) {
            reader.placeMicros = Math.min(reader.placeMicros, leader.placeMicros);
          }
        });
    // One that has joined passes the place on to nobody, so that the place ends in time.
    if (reader.placeMicros == ownPlace) {
      index.addLeader(reader);
    }
    unexamined.add(reader);
  }

  /**
   * When the long readers that hold this one's objects should be done, or now. Writers that queue
   * until then have waited for one group already.
   */
  private long endOfLongReaders(Reservation reader, long now) {
    long[] end = {now};
    index.forEachFellow(
        reader,
        other -> {
          if (other.state == State.HELD && other.holdMicros > 2 * SHORT_HOLD_MICROS) {
            long span = Math.min(other.holdMicros * 3 / 2, other.limitMicros);
            end[0] = Math.max(end[0], other.grantedMicros + span);
          }
        });
    return end[0];
  }

  /**
   * For how long a reader lets later writers go first. A long one leaves them time to clear the
   * queue that built up behind the last group, so that no writer waits for two groups.
   */
  private static long patienceMicros(long holdMicros) {
    return Math.min(
        holdMicros + 3 * Math.max(0, holdMicros - SHORT_HOLD_MICROS), MAX_PATIENCE_MICROS);
  }

  private void grant(Reservation request, long now) {
    if (request.id == 0 || request.state == State.COMMITTING) {
      end(request);
    } else {
      request.state = State.HELD;
      request.grantedMicros = now;
      index.removeLeader(request);
      if (request.sharedOnly) {
        wakeBlocked(request);
      } else if (!request.blocked.isEmpty()) {
        awaited.add(request);
      }
    }
    request.waiter.onOutcome(true);
  }

  private void expireIfDue(Reservation reservation, long now) {
    if (reservation.hasExpired(now)) {
      end(reservation);
      context.count(Counter.RESERVATIONS_EXPIRED);
    }
  }

  private void expire(Predicate<Reservation> which) {
    for (Reservation reservation : List.copyOf(byId.values())) {
      if (which.test(reservation)) {
        cancel(reservation);
        context.count(Counter.RESERVATIONS_LAPSED);
      }
    }
  }

  private void cancel(Reservation reservation) {
    boolean waiting = reservation.state != State.HELD;
    end(reservation);
    if (waiting) {
      reservation.waiter.onOutcome(false);
    }
  }

  private void end(Reservation reservation) {
    byId.remove(reservation.id);
    index.remove(reservation);
    requestCount--;
    reservation.state = State.ENDED;
    wakeBlocked(reservation);
  }

  private void wakeBlocked(Reservation reservation) {
    unexamined.addAll(reservation.blocked);
    reservation.blocked.clear();
  }
}
