package dev.keelson.server.gateway;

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
 * excess waits for a {@link Pass}, if possible before its body runs, and keeps it through its
 * retries.
 *
 * <p>The limit falls while read indexes take much longer than they do unloaded, which means that
 * this node or the sequencer lacks CPU. A slow disk does not lower it. A pass lapses soon, so
 * commits that wait for a reservation or for a dead shard keep nobody out.
 */
final class Admission {
  private static final int MOST = 2048;
  private static final int MAX_WAITING = 1 << 14;
  private static final int MAX_PER_STEP = 64;
  private static final long LONGEST_WAIT_MICROS = 1_000_000;
  private static final long SLACK_MICROS = 3_000;
  private static final long LAPSE_MICROS = 60_000;

  /** One update's place among those that are let in. */
  static final class Pass {
    private long sinceMicros;
  }

  private record Waiter(long arrivedMicros, Consumer<Pass> onAdmitted) {}

  private final AgentContext context;
  private final int least;

  /** The room that a quiet gateway has for a sudden burst. */
  private final int burst;

  /** The passes that count, the oldest first. */
  private final LinkedHashSet<Pass> passes = new LinkedHashSet<>();

  private final ArrayDeque<Waiter> waiting = new ArrayDeque<>();
  private final Period period = new Period(100_000);
  private int limit;
  private long unloadedMicros;

  // Of this period.
  private final LongArrayList syncMicros = new LongArrayList();
  private int mostPasses;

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
    return waiting.isEmpty() && passes.size() < limit;
  }

  /** Whether so many updates run that the limit may matter. */
  boolean isBusy() {
    return mostPasses >= least / 2;
  }

  /** Whether a new update should be refused, since it would wait too long. */
  boolean isBacklogged() {
    return waiting.size() >= MAX_WAITING
        || (waiting.peek() instanceof Waiter first
            && context.now() - first.arrivedMicros > LONGEST_WAIT_MICROS);
  }

  /** Hands over a pass that counts, in a later step and in order of arrival. */
  void await(Consumer<Pass> onAdmitted) {
    context.count(Counter.UPDATES_DEFERRED);
    waiting.add(new Waiter(context.now(), onAdmitted));
  }

  /** Makes a pass count from now on, whether or not there is room. */
  Pass hold(Pass pass) {
    pass.sinceMicros = context.now();
    passes.addLast(pass);
    mostPasses = Math.max(mostPasses, passes.size());
    return pass;
  }

  void release(Pass pass) {
    passes.remove(pass);
  }

  /** Keeps a pass for the session's next commit. */
  void keepFor(Session session, Pass pass) {
    session.passes.removeIf(kept -> !passes.contains(kept));
    session.passes.add(hold(pass));
  }

  /** A pass that was kept for the session and has not lapsed, or null. */
  @Nullable Pass takeKept(Session session) {
    while (session.passes.poll() instanceof Pass pass) {
      if (passes.contains(pass)) {
        return pass;
      }
    }
    return null;
  }

  /** Records the latency of a read index, which the limit adapts to. */
  void onSynced(long micros) {
    syncMicros.add(micros);
  }

  void step() {
    for (int i = 0; i < MAX_PER_STEP && !waiting.isEmpty() && passes.size() < limit; i++) {
      waiting.removeFirst().onAdmitted.accept(hold(new Pass()));
    }
  }

  void tick() {
    long now = context.now();
    long lapsedMicros = now - LAPSE_MICROS - 8 * unloadedMicros;
    while (!passes.isEmpty() && passes.getFirst().sinceMicros < lapsedMicros) {
      passes.removeFirst();
    }
    if (period.isDue(now) && !syncMicros.isEmpty()) {
      syncMicros.unstableSort(null);
      adapt(syncMicros.getLong(syncMicros.size() / 2));
      syncMicros.clear();
      mostPasses = passes.size();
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
            : Math.min(Math.ceilDiv(limit * 9, 8), Math.max(burst, 2 * mostPasses));
    limit = Math.clamp(next, least, MOST);
  }
}
