package dev.keelson.client.internal;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import java.util.LinkedHashSet;
import java.util.Set;

/** What heartbeats keep alive, and how often that needs one. Guarded by the client's lock. */
final class Leases {
  private static final int RESERVING_TICKS = 2;
  private static final int HOLDING_TICKS = 8;
  private static final int IDLE_TICKS = 16;

  final Set<Long> reservations = new LinkedHashSet<>();

  /** The incarnation that holds locks, or 0. */
  long lockingClient;

  private int ticksSinceHeartbeat;
  private int ticksSinceCall;

  /** Any call keeps the session itself alive. */
  void onCall() {
    ticksSinceCall = 0;
  }

  /** Whether a heartbeat is due. */
  boolean tick(boolean pinning) {
    ticksSinceCall++;
    ticksSinceHeartbeat++;
    return ticksSinceCall >= IDLE_TICKS
        || (!reservations.isEmpty() && ticksSinceHeartbeat >= RESERVING_TICKS)
        || ((pinning || lockingClient != 0) && ticksSinceHeartbeat >= HOLDING_TICKS);
  }

  Request.Heartbeat heartbeat(long[] pins) {
    ticksSinceHeartbeat = 0;
    long[] held = reservations.stream().limit(Limits.HEARTBEAT_ITEMS).mapToLong(id -> id).toArray();
    return new Request.Heartbeat(lockingClient, held, pins);
  }
}
