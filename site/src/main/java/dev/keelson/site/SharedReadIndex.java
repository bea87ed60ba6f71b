package dev.keelson.site;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Asks the cluster for read indexes in numbered <i>rounds</i>, each of which serves all the
 * workstations that called before it was sent (I3). Rounds overlap, so nobody waits for the one in
 * flight.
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

  /** By round, who waits for it or any later one. */
  private final TreeMap<Long, List<Consumer<Reply>>> waiters = new TreeMap<>();

  private long sent;
  private long completed;
  private long completedNanos;
  private long nextNanos;
  private int inFlight;
  private boolean isWanted;
  private boolean isScheduled;

  SharedReadIndex(Uplink uplink, Timers timers, LongSupplier roundTripNanos) {
    this.uplink = uplink;
    this.timers = timers;
    this.roundTripNanos = roundTripNanos;
    this.nextNanos = timers.now();
  }

  /** The first round that will be sent after now. */
  long nextRound() {
    return sent + 1;
  }

  /** The latest round that was answered. The cache covers all that was acknowledged before it. */
  long completedRound() {
    return completed;
  }

  long nanosSinceCompleted() {
    return timers.now() - completedNanos;
  }

  /** Has the next round sent, since somebody is likely to need it. */
  void expectCall() {
    isWanted = true;
  }

  /** Gives {@link Reply.Synced} once this round or a later one is complete, or else its refusal. */
  void await(long round, Consumer<Reply> then) {
    isWanted |= round > sent || inFlight == 0;
    waiters.computeIfAbsent(round, _ -> new ArrayList<>()).add(then);
  }

  void step() {
    if (!isWanted || isScheduled || inFlight >= MAX_IN_FLIGHT) {
      return;
    }
    long now = timers.now();
    if (nextNanos - now > 0) {
      isScheduled = true;
      timers.after(nextNanos - now, () -> isScheduled = false);
      return;
    }
    nextNanos = now + Math.max(SHORTEST_GAP_NANOS, roundTripNanos.getAsLong() / ROUNDS_A_TRIP);
    isWanted = false;
    inFlight++;
    long round = ++sent;
    uplink.call(new Request.Sync(List.of(), Request.Sync.NOW), reply -> onReply(round, reply));
  }

  /** The session has ended, and so have those of all who waited. */
  void onLost() {
    waiters.clear();
    inFlight = 0;
    isWanted = false;
  }

  private void onReply(long round, Reply reply) {
    inFlight--;
    if (reply instanceof Reply.Synced && round > completed) {
      completed = round;
      completedNanos = timers.now();
    }
    while (!waiters.isEmpty() && waiters.firstKey() <= round) {
      waiters.pollFirstEntry().getValue().forEach(waiter -> waiter.accept(reply));
    }
    isWanted |= inFlight == 0 && !waiters.isEmpty();
  }
}
