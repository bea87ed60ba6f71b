package dev.keelson.client.internal.session;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** What heartbeats keep alive, and how often that needs one. The public methods need no lock. */
public final class Leases {
  private static final int RESERVING_TICKS = 2;
  private static final int PINNING_TICKS = 8;
  private static final int IDLE_TICKS = 16;

  /** A stamp waits this long to be repeated, and as long again to be replaced. */
  static final int LOCKING_TICKS = 4;

  /** A lock may be asked for with a stamp this old. An idle client always has one. */
  private static final long RECENT_NANOS = (IDLE_TICKS + LOCKING_TICKS) * Liveness.TICK_NANOS;

  private record Received(Reply.Stamp stamp, long nanos, boolean isMovedOn) {}

  /** By id, the tick after which each was asked for. */
  private final Map<Long, Long> reservations = new ConcurrentSkipListMap<>();

  private volatile long ticks;

  /** The incarnation that holds locks, or 0. */
  private volatile long lockingClient;

  /** The latest time at which the client is known to have been alive, and when that was. */
  private volatile Received last = new Received(Reply.Stamp.NONE, 0, false);

  /** The pins that the servers were last told of, and under what name. See the heartbeat. */
  private long[] announced = new long[0];

  private long holder;
  private long turn;
  private boolean pinsEnded;
  private int ticksSinceHeartbeat;
  private int ticksSinceCall;

  /** Whether the client has lately sent nothing but heartbeats. */
  private boolean idle;

  public void addReservation(long id) {
    reservations.put(id, ticks);
  }

  public void removeReservation(long id) {
    reservations.remove(id);
  }

  boolean hasReservations() {
    return !reservations.isEmpty();
  }

  /** Renews this incarnation's locks from now on, or nobody's if it is 0. */
  public void renewLocksOf(long incarnation) {
    lockingClient = incarnation;
  }

  public boolean renewsLocks() {
    return lockingClient != 0;
  }

  /** The stamp that a lock's lease would run from. */
  public Reply.Stamp stamp() {
    return last.stamp;
  }

  public boolean hasRecentStamp(long nowNanos) {
    Received received = last;
    return !received.stamp.equals(Reply.Stamp.NONE) && nowNanos - received.nanos < RECENT_NANOS;
  }

  /** A heartbeat that leaves the pins as they are. */
  public Request.Heartbeat askForStamp() {
    return new Request.Heartbeat(lockingClient, stamp(), heldReservations());
  }

  /** A stamp that has waited behind a large message may be older than one that was moved on. */
  void onStamp(Reply.Stamp stamp, long askedNanos, long nowNanos) {
    if (!last.isMovedOn
        || askedNanos - last.nanos >= 0
        || stamp.sequencer() != last.stamp.sequencer()
        || stamp.logMillis() >= last.stamp.logMillis()) {
      last = new Received(stamp, nowNanos, false);
    }
  }

  /**
   * Bytes of a large message have come, behind which new stamps wait. A client that has lived for
   * some time since a stamp was alive that much after it, so it moves the stamp on by itself. One
   * that hears nothing does not.
   */
  void onProgress(long nowNanos) {
    Reply.Stamp known = last.stamp;
    if (!known.equals(Reply.Stamp.NONE)) {
      long millis = TimeUnit.NANOSECONDS.toMillis(nowNanos - last.nanos);
      last =
          new Received(
              new Reply.Stamp(known.sequencer(), known.logMillis() + millis),
              last.nanos + TimeUnit.MILLISECONDS.toNanos(millis),
              true);
    }
  }

  /** Any call keeps the session itself alive. */
  void onCall(Request request) {
    idle &= request instanceof Request.Heartbeat;
    ticksSinceCall = 0;
  }

  /** Whether a heartbeat would keep nothing alive but the session. */
  boolean holdsNothing(long[] pins) {
    return lockingClient == 0 && reservations.isEmpty() && pins.length + announced.length == 0;
  }

  /** Whether a heartbeat is due. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the holder of the client's lock writes.
  boolean tick(long[] pins) {
    ticks++;
    ticksSinceCall++;
    ticksSinceHeartbeat++;
    idle |= ticksSinceCall >= IDLE_TICKS;
    return ticksSinceCall >= IDLE_TICKS
        || (ticksSinceHeartbeat >= RESERVING_TICKS && hasLastingReservation())
        || (announced.length > 0 && !Arrays.equals(pins, announced))
        || (pins.length > 0 && ticksSinceHeartbeat >= PINNING_TICKS)
        || (lockingClient != 0 && ticksSinceHeartbeat >= LOCKING_TICKS);
  }

  /** Most end within a tick, long before the lease that they began with. */
  private boolean hasLastingReservation() {
    return reservations.values().stream().anyMatch(since -> ticks - since >= RESERVING_TICKS);
  }

  /** Passes over the ticks before an idle client's next heartbeat, and returns how many. */
  int skipIdleTicks() {
    int skipped = idle && reservations.isEmpty() ? Math.max(0, IDLE_TICKS - 1 - ticksSinceCall) : 0;
    ticksSinceCall += skipped;
    ticksSinceHeartbeat += skipped;
    return skipped;
  }

  /** A heartbeat for the locks alone. */
  Request.Heartbeat lockRenewal(Reply.Stamp stamp) {
    return new Request.Heartbeat(lockingClient, stamp, new long[0]);
  }

  /** No later heartbeat has pins. Tells whether an earlier one had any, the first time. */
  boolean endPins() {
    boolean mayHaveAny = holder != 0 && !pinsEnded;
    pinsEnded = true;
    return mayHaveAny;
  }

  Request.Heartbeat heartbeat(long[] wanted, LongSupplier random) {
    long[] pins = pinsEnded ? new long[0] : wanted;
    if (holder == 0 && pins.length > 0) {
      holder = random.getAsLong() | 1;
    }
    announced = pins;
    ticksSinceHeartbeat = 0;
    return new Request.Heartbeat(lockingClient, stamp(), heldReservations(), pins, holder, ++turn);
  }

  private long[] heldReservations() {
    return reservations.keySet().stream()
        .limit(Limits.HEARTBEAT_ITEMS)
        .mapToLong(id -> id)
        .toArray();
  }
}
