package dev.keelson.server.sequencer;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.sequencer.Reservation.State;
import dev.keelson.server.sequencer.ReservationIndex.ClashTest;
import dev.keelson.server.sequencer.ReservationIndex.Entry;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BooleanSupplier;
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
 *       them. If that commit is {@link DeferredCommits deferred}, the next writer need not wait.
 *   <li>A <em>reader</em> reads something contested that it does not write. It first waits for the
 *       readers that it clashes with, so a group never waits for its own members. It then joins a
 *       reader that already waits for the same object. If there is none, it lets the group that
 *       holds finish, and takes a place its own length into the future. For a while it also lets a
 *       quick writer at work go first, so that the holders drain during that writer's turn.
 * </ul>
 *
 * <p>So a hot object alternates between a group of readers and all the changes that have come
 * meanwhile. A holder that passes its time limit is dropped as soon as another waits for it.
 *
 * <p>A <em>slow</em> request, of a distant or long update or of a workstation that {@linkplain
 * TurnLimits lags}, waits outside that order until it is {@linkplain SlowAdmission admitted} to its
 * head.
 *
 * <p>A commit for which the nodes have no room waits at its client. A reservation {@linkplain
 * #keepPlace keeps its place}, and holds its objects from its turn until it has come again.
 */
final class Reservations {
  private static final long LEASE_MICROS = Limits.RESERVATION_LEASE_MILLIS * 1000;

  /** Readers up to this long count as alike, and as short. */
  static final long SHORT_HOLD_MICROS = 20_000;

  // The places ahead of all others. A slow reader's commit would lose behind the deferred ones.
  private static final long SLOW_COMMIT_PLACE = Long.MIN_VALUE;
  private static final long DEFERRED_PLACE = Long.MIN_VALUE + 1;
  private static final long COMMIT_PLACE = Long.MIN_VALUE + 2;
  private static final long ROUND_PLACE = Long.MIN_VALUE + 3;

  /** A slow holder gets this many times its limit as long as it holds up no quick request. */
  private static final int SLOW_PATIENCE = 4;

  /** Hears what becomes of a request, once. */
  interface Waiter {
    void onOutcome(boolean granted);

    /**
     * Whether it is a commit that has lost meanwhile. It then waits, and holds up others, no more.
     */
    default boolean isDoomed() {
      return false;
    }

    /**
     * Whether a reader's grant should be put off, for a change that is not durable yet or is about
     * to be asked for. If so, the task is run after that.
     */
    default boolean putsOff(Runnable task) {
      return false;
    }
  }

  private final AgentContext context;
  private final Long2ObjectLinkedOpenHashMap<Reservation> byId =
      new Long2ObjectLinkedOpenHashMap<>();
  private final ReservationIndex index = new ReservationIndex();

  /** The waiting requests that may have become free. */
  private final PriorityQueue<Reservation> unexamined = new PriorityQueue<>(Reservation.ORDER);

  /** The holders that others wait for, and some that have ended. */
  private final PriorityQueue<Reservation> awaited =
      new PriorityQueue<>(Comparator.comparingLong(Reservation::expiryMicros));

  private final SlowRounds rounds = new SlowRounds();
  private final SlowAdmission slowAdmission = new SlowAdmission(index, rounds);
  private final TurnLimits limits = new TurnLimits();
  private final Seniority seniority = new Seniority();

  /** The kept places that were granted lately. They may run out while their commits travel. */
  private final LongLinkedOpenHashSet hadTurns = new LongLinkedOpenHashSet();

  /** Counts arrivals and grants, which gives them one order. */
  private long events;

  /** The reservations that are held or waiting. */
  private int requestCount;

  Reservations(AgentContext context) {
    this.context = context;
  }

  /**
   * Asks for a reservation. Asking again only replaces the waiter.
   *
   * @param turnMicros what its workstation's turns have lately taken, or 0
   */
  void reserve(String owner, int gateway, Request.Reserve request, long turnMicros, Waiter waiter) {
    Reservation reservation = byId.get(request.reservation());
    if (reservation == null) {
      reservation = new Reservation(request.reservation(), owner, ++events, waiter);
      reservation.leaseMicros = context.now() + LEASE_MICROS;
      reservation.gateway = gateway;
      reservation.sharedOnly = request.exclusive().pageCount() == 0;
      reservation.holdMicros = micros(request.holdMillis());
      reservation.slowMicros =
          rounds.slowMicrosOf(reservation.holdMicros, micros(request.slowMillis()));
      reservation.defers = request.defers() && !reservation.isReader();
      reservation.firm = request.firm() && reservation.isReader();
      reservation.limitMicros = micros(request.limitMillis());
      // A client that calls its update slow knows better what that needs.
      limits.impose(reservation, request.slowMillis() > 0 && reservation.isSlow() ? 0 : turnMicros);
      reservation.limitMicros =
          Math.min(reservation.limitMicros, micros(Limits.RESERVATION_LIFE_MILLIS));
      reservation.strictLimitMicros = reservation.limitMicros;
      if (reservation.isSlow()) {
        reservation.limitMicros =
            Math.min(
                SLOW_PATIENCE * reservation.limitMicros, micros(Limits.RESERVATION_LIFE_MILLIS));
      }
      if (enqueue(reservation, request.shared(), request.exclusive())) {
        byId.put(reservation.id, reservation);
        context.count(Counter.RESERVATIONS);
      }
    } else if (!reservation.owner.equals(owner)
        || (reservation.isCommitting() && !reservation.keepsPlace)) {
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
   * @param defer is called unless a firm reader is in the way. It tells whether it has deferred the
   *     commit.
   */
  boolean admitCommit(
      String owner, long id, long[] written, long[] deleted, BooleanSupplier defer, Waiter waiter) {
    Reservation own = find(owner, id);
    Predicate<Reservation> inTheWay = inTheWayAt(context.now(), own);
    if (index.size() == 0 || !anyHolder(written, deleted, inTheWay)) {
      release(owner, id);
      return true;
    }
    ObjectSet writes = union(written, deleted);
    if (own != null && keepsPriority(own, writes)) {
      boolean deferred =
          own.defers
              && !anyHolder(written, deleted, inTheWay.and(other -> other.firm))
              && defer.getAsBoolean();
      own.leaseMicros = Long.MAX_VALUE;
      own.waiter = waiter;
      moveToHead(own, writes, deferred);
      context.count(deferred ? Counter.COMMITS_DEFERRED : Counter.COMMITS_PARKED);
    } else {
      release(owner, id);
      Reservation parked = new Reservation(0, "", ++events, waiter);
      parked.hasQueued = id != 0 && own == null;
      enqueue(parked, ObjectSet.EMPTY, writes);
      context.count(Counter.COMMITS_PARKED);
    }
    return false;
  }

  /** Whether the holders of a commit's objects may keep it waiting for longer than this. */
  boolean mayWaitBeyond(long micros, String owner, long id, long[] written, long[] deleted) {
    return anyHolder(written, deleted, inTheWayAt(context.now() + micros, find(owner, id)));
  }

  /**
   * Like {@link #admitCommit} for one that must wait, and is sent back to do so. Returns the
   * reservation for which its client should ask.
   */
  long keepPlace(String owner, int gateway, long id, long[] written, long[] deleted) {
    ObjectSet writes = union(written, deleted);
    Reservation place = find(owner, id);
    if (place != null && keepsPriority(place, writes)) {
      awaited.remove(place); // Its expiry, by which that is ordered, will change.
      moveToHead(place, writes, false);
    } else {
      release(owner, id);
      place = new Reservation(context.uniqueId(), owner, ++events, _ -> {});
      if (enqueue(place, ObjectSet.EMPTY, writes)) {
        byId.put(place.id, place);
      }
    }
    place.keepsPlace = true;
    place.defers = false;
    place.slowMicros = 0;
    place.waiter = _ -> {};
    place.gateway = gateway;
    place.leaseMicros = context.now() + LEASE_MICROS;
    place.limitMicros = micros(Limits.RESERVATION_LIFE_MILLIS);
    context.count(Counter.COMMITS_SENT_BACK);
    return place.id;
  }

  /** Ends a commit's reservation if that kept its place until its turn, and tells whether so. */
  boolean endTurn(String owner, long id) {
    boolean hadTurn = hadTurns.remove(id);
    if (hadTurn) {
      release(owner, id);
    }
    return hadTurn;
  }

  /** Whether the reservation is still there. */
  boolean has(String owner, long id) {
    return find(owner, id) != null;
  }

  /** Those of these objects, which ascend, that readers hold, or a commit that waits for them. */
  ObjectSet beingRead(long[] ids) {
    Predicate<Reservation> reads =
        holder ->
            (holder.isReader() || holder.state == State.DEFERRED)
                && !holder.hasExpired(context.now());
    return index.anyHolder(ids, reads)
        ? ObjectSet.of(
            Arrays.stream(ids).filter(id -> index.anyHolder(new long[] {id}, reads)).toArray())
        : ObjectSet.EMPTY;
  }

  /** For how long the present holders of a commit's objects may keep it waiting. */
  long longestWaitMicros(long[] written, long[] deleted) {
    long[] end = {context.now()};
    anyHolder(
        written,
        deleted,
        holder -> {
          end[0] = Math.max(end[0], holder.state == State.HELD ? holder.expiryMicros() : 0);
          return false;
        });
    return end[0] - context.now();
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
      if (awaited.remove().hasExpired(now)) {
        end(holder);
        context.count(Counter.RESERVATIONS_EXPIRED);
      }
    }
    for (Reservation request : rounds.takeRound(now)) {
      if (request.blocker != null) {
        request.blocker.blocked.remove(request);
      }
      wake(request);
    }
    while (unexamined.poll() instanceof Reservation request) {
      if (request.state == State.ASIDE) {
        examineSlow(request, now);
      } else if (request.state != State.ENDED) {
        examine(request, now);
      }
    }
    if (awaited.peek() instanceof Reservation holder) {
      context.wakeBy(holder.expiryMicros());
    }
    context.wakeBy(rounds.nextMicros());
  }

  /** Ends the reservations of silent clients, and those past their limits. */
  void sweep() {
    long now = context.now();
    cancelAll(reservation -> reservation.hasExpired(now), Counter.RESERVATIONS_EXPIRED);
    cancelAll(reservation -> now > reservation.leaseMicros, Counter.RESERVATIONS_LAPSED);
  }

  /** A commit that was lost with its gateway would otherwise keep its objects for a whole lease. */
  void onGatewayLost(int gateway) {
    cancelAll(reservation -> reservation.gateway == gateway, Counter.RESERVATIONS_LAPSED);
  }

  private static long micros(long millis) {
    return Math.clamp(millis, 0, Limits.RESERVATION_LIFE_MILLIS) * 1000;
  }

  private static ObjectSet union(long[] written, long[] deleted) {
    long[] ids = Arrays.copyOf(written, written.length + deleted.length);
    System.arraycopy(deleted, 0, ids, written.length, deleted.length);
    return ObjectSet.of(ids);
  }

  private static Predicate<Reservation> inTheWayAt(long micros, @Nullable Reservation own) {
    return other -> !other.equals(own) && !other.hasExpired(micros);
  }

  private boolean keepsPriority(Reservation own, ObjectSet writes) {
    return own.state == State.HELD && !own.sharedOnly && hasRoomFor(writes.pageCount(), 1);
  }

  private void moveToHead(Reservation own, ObjectSet writes, boolean deferred) {
    rounds.onDone(own, context.now());
    limits.onDone(own, context.now());
    own.state = deferred ? State.DEFERRED : State.COMMITTING;
    if (deferred) {
      own.placeMicros = DEFERRED_PLACE;
      own.arrival = ++events; // The order of the log.
    } else if (own.isSlow() && own.isReader()) {
      own.placeMicros = SLOW_COMMIT_PLACE;
      own.arrival = own.grant; // One that was granted later may write what this one has read.
    } else {
      own.placeMicros = COMMIT_PLACE;
    }
    index.add(own, ObjectSet.EMPTY, writes);
    // Its body has ended, so the next writer or an earlier commit may now be free.
    wakeBlocked(own);
    unexamined.add(own);
  }

  @Nullable Reservation find(String owner, long id) {
    return byId.get(id) instanceof Reservation found && found.owner.equals(owner) ? found : null;
  }

  private boolean anyHolder(long[] written, long[] deleted, Predicate<Reservation> test) {
    return index.anyHolder(written, test) || index.anyHolder(deleted, test);
  }

  private boolean hasRoomFor(int pages, double share) {
    return index.size() + pages <= share * SequencerLimits.MAX_RESERVED_PAGES
        && requestCount < share * SequencerLimits.MAX_RESERVATIONS;
  }

  private boolean enqueue(Reservation request, ObjectSet shared, ObjectSet exclusive) {
    double share = request.isSlow() ? SequencerLimits.SLOW_RESERVATIONS_SHARE : 1;
    if (!hasRoomFor(ReservationIndex.sizeOf(shared) + exclusive.pageCount(), share)) {
      request.waiter.onOutcome(false);
      return false;
    }
    request.askedMicros = context.now();
    seniority.restore(request);
    index.add(request, shared, exclusive);
    requestCount++;
    request.state =
        request.isSlow() ? State.ASIDE : request.isReader() ? State.UNPLACED : State.QUEUED;
    if (request.state == State.QUEUED) {
      request.placeMicros = request.hasQueued ? COMMIT_PLACE : request.askedMicros;
    }
    unexamined.add(request);
    return true;
  }

  private void examineSlow(Reservation request, long now) {
    wakeBlocked(request); // Those that gave way to it may no longer have to.
    if (slowAdmission.tryToAdmit(request, now, blocker -> block(request, blocker))) {
      countPasses(request);
      request.state = State.QUEUED;
      request.placeMicros = ROUND_PLACE;
      request.admittedMicros = now;
      if (request.wasInTheWay) {
        endPatience(request);
      }
      examine(request, now);
    }
  }

  private void examine(Reservation request, long now) {
    Reservation blocker =
        request.state == State.UNPLACED
            ? place(request, now)
            : findBlocker(
                request,
                now,
                request.isSlow() && request.state == State.QUEUED
                    ? Reservation::waitsInRoundFor
                    : Reservation::waitsFor);
    request.queuesBehindDeferring =
        request.state == State.QUEUED
            && !request.isReader()
            && blocker != null
            && blocker.state == State.QUEUED
            && (blocker.defers || blocker.queuesBehindDeferring);
    if (blocker == null && request.state == State.UNPLACED) {
      request.state = State.QUEUED;
      unexamined.add(request);
    } else if (blocker == null) {
      if (!(request.yields(now) && letsChangeGoFirst(request, now))) {
        grant(request, now);
      }
    } else if ((request.sharedOnly
            && request.entries.stream().allMatch(entry -> fitsBesideLongReaders(entry, now)))
        || (request.state != State.DEFERRED && request.waiter.isDoomed())) {
      grant(request, now);
    } else {
      block(request, blocker);
      if (blocker.defers && Math.max(blocker.arrival, blocker.grant) > request.keptOutAt) {
        request.keptOutAt = events;
        request.timesKeptOut++;
      }
    }
  }

  /**
   * Has a reader wait although it could be granted, and tells whether it does. It waits for a
   * writer at work, whose acknowledgement it would delay, unless another reader has just done so.
   * And it waits until the last change is durable, since it could not begin sooner anyway, and for
   * {@link ReturningWriters}.
   */
  private boolean letsChangeGoFirst(Reservation reader, long now) {
    Reservation fellow = index.newestHoldingFellow(reader);
    if (findBlocker(
            reader,
            now,
            (_, other) ->
                reader.wouldOutlastTurnOf(other.reservation)
                    && (fellow == null || fellow.grant < other.reservation.grant))
        instanceof Reservation writer) {
      block(reader, writer);
      return true;
    }
    return (fellow == null || fellow.grantedMicros < now)
        && reader.waiter.putsOff(() -> unexamined.add(reader));
  }

  /** One that this request waits for by the test, or null. A wait for a slow one is noted. */
  private @Nullable Reservation findBlocker(Reservation request, long now, ClashTest waits) {
    return index.findClash(
        request,
        (own, other) -> {
          if (!waits.test(own, other)
              || other.reservation.hasExpired(now)
              || (other.reservation.state == State.DEFERRED
                  && !Reservation.waitsInRoundFor(own, other)
                  && fitsBesideLongReaders(own, now))) {
            return false;
          } else if (!request.isSlow()
              && other.reservation.slowOneAhead() instanceof Reservation slow) {
            slowAdmission.onHeldUp(own, other, slow, now);
            endPatience(slow);
          }
          return !other.reservation.hasExpired(now);
        });
  }

  private void endPatience(Reservation slow) {
    if (slow.limitMicros > slow.strictLimitMicros) {
      boolean isAwaited =
          slow.holds() && awaited.removeIf(slow::equals); // That is ordered by expiry.
      slow.limitMicros = slow.strictLimitMicros;
      if (isAwaited) {
        awaited.add(slow);
      }
    }
  }

  private void block(Reservation request, Reservation blocker) {
    if (blocker.state == State.HELD && blocker.blocked.isEmpty()) {
      awaited.add(blocker);
    }
    blocker.blocked.add(request);
    request.blocker = blocker;
  }

  /** A short reader delays no writer if it ends well before the readers that already hold. */
  private static boolean fitsBesideLongReaders(Entry entry, long now) {
    Reservation request = entry.reservation;
    long micros = 2 * request.holdMicros;
    if (request.holdMicros > SlowRounds.QUICK_MICROS) {
      micros = Math.max(micros, request.limitMicros); // A slow holder's end is its limit too.
    }
    return request.isReader()
        && !request.isSlow()
        && !request.isCommitting()
        && entry.isReadBeyond(now + micros);
  }

  /** Gives a reader its place, or else returns what it must wait for first. */
  private @Nullable Reservation place(Reservation reader, long now) {
    boolean meetsReaders = index.mayClashWithReader(reader);
    if (meetsReaders
        && findBlocker(reader, now, (_, other) -> reader.waitsForReader(other.reservation))
            instanceof Reservation clashing) {
      return clashing;
    }
    Reservation leader =
        index.findLeader(
            reader,
            other -> reader.holdMicros <= 2 * Math.max(other.holdMicros, SHORT_HOLD_MICROS));
    // The writer at work ends with the readers that hold. Those that queue behind it meanwhile have
    // then waited for one group, and must not wait for another.
    if (leader == null
        && index.newestHoldingFellow(reader) != null
        && findBlocker(
                reader,
                now,
                (own, other) ->
                    other.reservation.holds()
                        && other.reservation.grant < reader.arrival
                        && !Reservation.goesBeside(own, other))
            instanceof Reservation writer) {
      return writer;
    }
    if (meetsReaders) {
      countPasses(reader);
    }
    long ownPlace = reader.isSlow() ? now : now + reader.holdMicros;
    reader.placeMicros = leader == null ? ownPlace : Math.min(ownPlace, leader.placeMicros);
    // One that has joined passes the place on to nobody, so that the place ends in time.
    reader.leads = reader.placeMicros == ownPlace;
    index.refile(reader);
    return null;
  }

  /**
   * Tells the earlier ones of its kind that still cannot have their places that this one has its
   * own.
   */
  private void countPasses(Reservation reader) {
    Set<Reservation> passed = new HashSet<>();
    index.findClash(
        reader,
        (_, entry) -> {
          Reservation other = entry.reservation;
          if (other.state == reader.state && other.arrival < reader.arrival && passed.add(other)) {
            other.timesPassed++;
          }
          return false;
        });
  }

  private void grant(Reservation request, long now) {
    if (request.id == 0 || (request.isCommitting() && !request.keepsPlace)) {
      end(request);
    } else {
      if (request.keepsPlace) {
        request.keepsPlace = false;
        hadTurns.add(request.id);
        if (hadTurns.size() > SequencerLimits.MAX_RESERVATIONS) {
          hadTurns.removeFirstLong();
        }
      }
      if (request.isQuickAndOnlyReads() && passesWaitingCommit(request)) {
        // The long readers keep that commit waiting, and so protect this one past its limit.
        request.limitMicros = Math.min(request.limitMicros, SHORT_HOLD_MICROS);
        request.passedCommit = true;
      }
      request.state = State.HELD;
      request.grant = ++events;
      request.grantedMicros = now;
      request.wasHeldUp = false; // Its commit's wait is another.
      request.round = request.isSlow() ? request.round : 0;
      index.refile(request);
      // Writers that waited for its place in the order may be able to run beside it.
      if (request.sharedOnly || request.isReader() || request.defers) {
        wakeBlocked(request);
      } else if (!request.blocked.isEmpty()) {
        awaited.add(request);
      }
    }
    request.waiter.onOutcome(true);
  }

  private boolean passesWaitingCommit(Reservation reader) {
    return index.findClash(reader, (_, other) -> other.reservation.isCommitting()) != null;
  }

  private void cancelAll(Predicate<Reservation> which, Counter why) {
    for (Reservation reservation : byId.values().stream().filter(which).toList()) {
      if (reservation.state != State.ENDED) {
        cancel(reservation);
        context.count(why);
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
    rounds.onDone(reservation, context.now());
    limits.onDone(reservation, context.now());
    seniority.onEnded(reservation, context.now());
    byId.remove(reservation.id);
    index.remove(reservation);
    requestCount--;
    reservation.state = State.ENDED;
    wakeBlocked(reservation);
  }

  private void wakeBlocked(Reservation reservation) {
    reservation.blocked.forEach(this::wake);
    reservation.blocked.clear();
  }

  private void wake(Reservation request) {
    request.blocker = null;
    rounds.stopWaiting(request);
    unexamined.add(request);
  }
}
