package dev.keelson.server.gateway;

import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.support.Period;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How many updates a gateway lets run at once. Past what the cluster can do, more of them only make
 * each one slower, a slower one meets more conflicts, and the retries add to the load. So the
 * excess waits for a {@link Permit}, if possible before its body runs, and keeps it through its
 * retries.
 *
 * <p>The limit falls while read indexes take much longer than they do unloaded, which means that
 * this node or the sequencer lacks CPU. A slow disk does not lower it. A permit expires soon, so
 * commits that wait for a reservation or for a dead shard keep nobody out.
 */
final class Admission {
  private static final int MAX_PER_STEP = 64;
  private static final long SLACK_MICROS = 3_000;
  private static final long EXPIRY_MICROS = 60_000;

  /** One update's place among those that are let in. */
  static final class Permit {
    private long sinceMicros;
  }

  private record Waiter(long arrivedMicros, Consumer<Permit> onAdmitted) {}

  private final AgentContext context;
  private final int least;

  /** The room that a quiet gateway has for a sudden burst. */
  private final int burst;

  /** The permits that count, the oldest first. */
  private final LinkedHashSet<Permit> permits = new LinkedHashSet<>();

  private final ArrayDeque<Waiter> waiting = new ArrayDeque<>();
  private final Period period = new Period(100_000);
  private int limit;
  private long unloadedMicros;

  // Of this period.
  private final LongArrayList syncMicros = new LongArrayList();
  private int peakPermits;

  Admission(AgentContext context) {
    this.context = context;
    least = context.tuning().leastUpdates();
    burst = 2 * least;
    limit = burst;
  }

  int limit() {
    return limit;
  }

  /** Whether a new update would be let in without waiting. */
  boolean isOpen() {
    return waiting.isEmpty() && permits.size() < limit;
  }

  /** Whether so many updates run that the limit may matter. */
  boolean isBusy() {
    return peakPermits >= least / 2;
  }

  /** Whether a new update should be refused, since it would wait too long. */
  boolean isBacklogged() {
    return waiting.size() >= GatewayLimits.MAX_WAITING_UPDATES
        || (waiting.peek() instanceof Waiter first
            && context.now() - first.arrivedMicros > GatewayLimits.MAX_ADMISSION_WAIT_MICROS);
  }

  /** Hands over a permit that counts, in a later step and in order of arrival. */
  void await(Consumer<Permit> onAdmitted) {
    context.count(Counter.UPDATES_DEFERRED);
    waiting.add(new Waiter(context.now(), onAdmitted));
  }

  /** Makes a permit count from now on, whether or not there is room. */
  Permit hold(Permit permit) {
    permit.sinceMicros = context.now();
    permits.addLast(permit);
    peakPermits = Math.max(peakPermits, permits.size());
    return permit;
  }

  void release(Permit permit) {
    permits.remove(permit);
  }

  /** Keeps a permit for the session's next commit. */
  void keepFor(Session session, Permit permit) {
    session.permits.removeIf(kept -> !permits.contains(kept));
    session.permits.add(hold(permit));
  }

  /** A permit that was kept for the session and has not expired, or null. */
  @Nullable Permit takeKept(Session session) {
    while (session.permits.poll() instanceof Permit permit) {
      if (permits.contains(permit)) {
        return permit;
      }
    }
    return null;
  }

  /** Records the latency of a read index, which the limit adapts to. */
  void onSynced(long micros) {
    syncMicros.add(micros);
  }

  void step() {
    for (int i = 0; i < MAX_PER_STEP && !waiting.isEmpty() && permits.size() < limit; i++) {
      waiting.removeFirst().onAdmitted.accept(hold(new Permit()));
    }
  }

  void tick() {
    long now = context.now();
    long expiredMicros = now - EXPIRY_MICROS - 8 * unloadedMicros;
    while (!permits.isEmpty() && permits.getFirst().sinceMicros < expiredMicros) {
      permits.removeFirst();
    }
    if (period.isDue(now) && !syncMicros.isEmpty()) {
      syncMicros.unstableSort(null);
      adapt(syncMicros.getLong(syncMicros.size() / 2));
      syncMicros.clear();
      peakPermits = permits.size();
    }
  }

  private void adapt(long medianMicros) {
    // With so few let in, what slowness remains is not of this gateway's making.
    if (medianMicros < unloadedMicros || limit == least) {
      unloadedMicros = medianMicros;
    }
    boolean slow = medianMicros > unloadedMicros + Math.max(unloadedMicros / 2, SLACK_MICROS);
    int next =
        slow
            ? limit * 7 / 8
            : Math.min(Math.ceilDiv(limit * 9, 8), Math.max(burst, 2 * peakPermits));
    limit = Math.clamp(next, least, GatewayLimits.MAX_RUNNING_UPDATES);
  }
}
