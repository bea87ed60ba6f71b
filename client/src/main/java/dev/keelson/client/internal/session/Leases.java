package dev.keelson.client.internal.session;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongSupplier;

/** What heartbeats keep alive, and how often that needs one. The public methods need no lock. */
public final class Leases {
  private static final int RESERVING_TICKS = 2;
  private static final int HOLDING_TICKS = 8;
  private static final int IDLE_TICKS = 16;

  private final Set<Long> reservations = new ConcurrentSkipListSet<>();

  /** The incarnation that holds locks, or 0. */
  private volatile long lockingClient;

  /** The pins that the servers were last told of, and under what name. See the heartbeat. */
  private long[] announced = new long[0];

  private long holder;
  private long turn;
  private int ticksSinceHeartbeat;
  private int ticksSinceCall;

  /** Whether the client has lately sent nothing but heartbeats. */
  private boolean idle;

  public void addReservation(long id) {
    reservations.add(id);
  }

  public void removeReservation(long id) {
    reservations.remove(id);
  }

  /** Renews this incarnation's locks from now on, or nobody's if it is 0. */
  public void renewLocksOf(long incarnation) {
    lockingClient = incarnation;
  }

  public boolean renewsLocks() {
    return lockingClient != 0;
  }

  /** Any call keeps the session itself alive. */
  void onCall(Request request) {
    idle &= request instanceof Request.Heartbeat;
    ticksSinceCall = 0;
  }

  /** Whether a heartbeat is due. */
  boolean tick(long[] pins) {
    ticksSinceCall++;
    ticksSinceHeartbeat++;
    idle |= ticksSinceCall >= IDLE_TICKS;
    return ticksSinceCall >= IDLE_TICKS
        || (!reservations.isEmpty() && ticksSinceHeartbeat >= RESERVING_TICKS)
        || (hasAnnouncedPins() && !Arrays.equals(pins, announced))
        || ((pins.length > 0 || lockingClient != 0) && ticksSinceHeartbeat >= HOLDING_TICKS);
  }

  /** Passes over the ticks before an idle client's next heartbeat, and returns how many. */
  int skipIdleTicks() {
    int skipped = idle && reservations.isEmpty() ? Math.max(0, IDLE_TICKS - 1 - ticksSinceCall) : 0;
    ticksSinceCall += skipped;
    ticksSinceHeartbeat += skipped;
    return skipped;
  }

  /** A heartbeat for the locks alone. */
  Request.Heartbeat lockRenewal() {
    return new Request.Heartbeat(lockingClient, new long[0]);
  }

  boolean hasAnnouncedPins() {
    return announced.length > 0;
  }

  Request.Heartbeat heartbeat(long[] pins, LongSupplier random) {
    if (holder == 0 && pins.length > 0) {
      holder = random.getAsLong() | 1;
    }
    announced = pins;
    ticksSinceHeartbeat = 0;
    long[] held = reservations.stream().limit(Limits.HEARTBEAT_ITEMS).mapToLong(id -> id).toArray();
    return new Request.Heartbeat(lockingClient, held, pins, holder, ++turn);
  }
}
