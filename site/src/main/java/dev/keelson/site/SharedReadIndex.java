package dev.keelson.site;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Asks the cluster for read indexes in <i>rounds</i>, each of which serves all the workstations
 * that called before it was sent (I3). Rounds overlap, so nobody waits for the one in flight.
 */
final class SharedReadIndex {
  private static final long SHORTEST_GAP_NANOS = 1_000_000;

  /** No more rounds than this set out in a round trip. The gap adds half its length to a wait. */
  private static final int ROUNDS_A_TRIP = 40;

  /** Beyond this the link is stalled, and more rounds would only queue. */
  private static final int MAX_IN_FLIGHT = 512;

  private final Uplink uplink;
  private final Timers timers;
  private final LongSupplier roundTripNanos;
  private final List<Consumer<Reply>> waiters = new ArrayList<>();
  private long nextNanos;
  private int inFlight;
  private boolean isScheduled;

  SharedReadIndex(Uplink uplink, Timers timers, LongSupplier roundTripNanos) {
    this.uplink = uplink;
    this.timers = timers;
    this.roundTripNanos = roundTripNanos;
    this.nextNanos = timers.now();
  }

  /** Gives the reply to the next round, once the cache has taken in its changes. */
  void await(Consumer<Reply> then) {
    waiters.add(then);
  }

  void step() {
    if (waiters.isEmpty() || isScheduled || inFlight >= MAX_IN_FLIGHT) {
      return;
    }
    long now = timers.now();
    if (nextNanos - now > 0) {
      isScheduled = true;
      timers.after(nextNanos - now, () -> isScheduled = false);
      return;
    }
    nextNanos = now + Math.max(SHORTEST_GAP_NANOS, roundTripNanos.getAsLong() / ROUNDS_A_TRIP);
    List<Consumer<Reply>> round = List.copyOf(waiters);
    waiters.clear();
    inFlight++;
    uplink.call(
        new Request.Sync(List.of(), Request.Sync.NOW),
        reply -> {
          inFlight--;
          round.forEach(waiter -> waiter.accept(reply));
        });
  }

  /** The session has ended, and so have those of all who waited. */
  void onLost() {
    waiters.clear();
    inFlight = 0;
  }
}
