package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.PeerMessage.Report;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Slows commits down for a restarted node that cannot even follow the log, and so would never catch
 * up. They get half the rate at which it applies them, until its replicas count.
 *
 * <p>A sick node must not hold the cluster up. So this happens once for each start, for a bounded
 * time, and not for a node that is far too slow.
 */
final class CatchUpPace {
  private static final long SAMPLE_MICROS = 5_000_000;

  /** A cold process is slow for a while, so it must fall behind in this many samples in a row. */
  private static final int LOSING_SAMPLES = 2;

  private static final long LONGEST_MICROS = 300_000_000;
  private static final int MOST_TIMES_SLOWER = 4;

  /** Fewer commits in a sample are no load. */
  private static final int LEAST_COMMITS = 100;

  /** What being idle saves up, so that the commits between two ticks need not wait. */
  private static final long BURST_MICROS = 50_000;

  /** A commit is refused before its gateway begins to doubt the leader. */
  private static final long MAX_WAIT_MICROS = GatewayLimits.COMMIT_RESULT_MICROS / 2;

  private record Sample(long micros, long committed, long applied, int losingSamples) {}

  /** The least time between two commits, and when that ends. */
  private record Limit(double gapMicros, long untilMicros, long heardMicros) {}

  private record Waiting(long sinceMicros, Runnable decide, Runnable refuse) {}

  private final SequencerContext context;
  private final Ledger ledger;

  // By node. One that has started is in one of them, until it counts or is given up.
  private final Map<Integer, Sample> samples = new TreeMap<>();
  private final Map<Integer, Limit> limits = new TreeMap<>();

  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private double creditMicros;
  private long creditedMicros;

  CatchUpPace(SequencerContext context, Ledger ledger) {
    this.context = context;
    this.ledger = ledger;
    creditedMicros = context.now();
  }

  void onStarted(int node) {
    limits.remove(node);
    samples.put(node, new Sample(context.now() - SAMPLE_MICROS, Long.MAX_VALUE, 0, 0));
  }

  void onReport(int node, Report report) {
    long now = context.now();
    if (report.identity() != ledger.identity()
        || !(samples.containsKey(node) || limits.containsKey(node))) {
      return;
    } else if (report.replicas().stream().allMatch(one -> one.ready() || one.failed())) {
      samples.remove(node);
      limits.remove(node);
    } else if (limits.get(node) instanceof Limit limit) {
      limits.put(node, new Limit(limit.gapMicros, limit.untilMicros, now));
    } else if (samples.get(node) instanceof Sample last && now - last.micros >= SAMPLE_MICROS) {
      long committed = ledger.commitNumber() - last.committed;
      long applied = report.commitNumber() - last.applied;
      boolean isLosing =
          committed >= LEAST_COMMITS
              && applied < committed
              && applied >= committed / MOST_TIMES_SLOWER
              && ledger.commitNumber() - report.commitNumber() > committed / 10;
      int losing = isLosing ? last.losingSamples + 1 : 0;
      if (losing < LOSING_SAMPLES) {
        samples.put(node, new Sample(now, ledger.commitNumber(), report.commitNumber(), losing));
      } else {
        samples.remove(node);
        limits.put(node, new Limit(2.0 * (now - last.micros) / applied, now + LONGEST_MICROS, now));
      }
    }
  }

  boolean isActive() {
    return !limits.isEmpty() || !waiting.isEmpty();
  }

  /** Runs one of the two, now or later. */
  void admit(Runnable decide, Runnable refuse) {
    waiting.add(new Waiting(context.now(), decide, refuse));
    tick();
  }

  void tick() {
    long now = context.now();
    limits
        .values()
        .removeIf(
            limit ->
                now > limit.untilMicros
                    || now - limit.heardMicros > SequencerLimits.FRESH_REPORT_MICROS);
    double gapMicros = limits.values().stream().mapToDouble(Limit::gapMicros).max().orElse(0);
    creditMicros =
        Math.min(BURST_MICROS + gapMicros, creditMicros + (double) (now - creditedMicros));
    creditedMicros = now;
    while (waiting.peek() instanceof Waiting first) {
      if (creditMicros >= gapMicros) {
        creditMicros -= gapMicros;
        waiting.remove().decide.run();
      } else if (now - first.sinceMicros > MAX_WAIT_MICROS) {
        waiting.remove().refuse.run();
      } else {
        break;
      }
    }
  }
}
