package dev.keelson.server.sequencer;

import dev.keelson.server.ledger.Decision;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.wire.CatchUp;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage.Report;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * Delays commits so that a {@link LaggingNode} gets a quarter as much new work as it is getting
 * done.
 *
 * <p>The commits that wait share that credit evenly, so a small one passes large ones. None is
 * refused: one that is not paid for in time goes anyway.
 */
final class CatchUpThrottle {
  /** Far less than staged writes last, and than a client waits. */
  static final long MAX_DELAY_MICROS = 2_000_000;

  private static final double WRITERS_SHARE = 0.25;

  /** Credit, or debt, is kept for this long a time's worth at most. */
  private static final long BURST_MICROS = 250_000;

  private record Delayed(double owedBytes, long deadlineMicros, Runnable decide) {}

  private final SequencerContext context;
  private final Ledger ledger;
  private final Map<Integer, LaggingNode> lagging = new TreeMap<>();
  private final ArrayDeque<Delayed> delayed = new ArrayDeque<>();

  /** The node that commits are delayed for, or 0. Several take turns. */
  private int helped;

  private double creditBytes;
  private long creditedMicros;

  CatchUpThrottle(SequencerContext context, Ledger ledger) {
    this.context = context;
    this.ledger = ledger;
    creditedMicros = context.now();
  }

  void onReport(int node, Report report) {
    if (report.identity() == ledger.identity() && report.catchUp() instanceof CatchUp progress) {
      if (lagging.get(node) instanceof LaggingNode known && !known.hasRestarted(progress)) {
        known.onReport(progress, ledger.timeMillis(), context.now());
      } else {
        lagging.put(node, new LaggingNode(progress, context.now()));
      }
    } else {
      lagging.remove(node);
    }
  }

  /** Whether the commit may go at once, in which case it is charged. An urgent one always may. */
  boolean tryAdmit(Command.Commit commit, boolean isUrgent) {
    if (helped == 0) {
      lagging.forEach((id, node) -> node.addLoad(costOf(commit, id)));
      return true;
    }
    double bytes = costOf(commit, helped);
    boolean goes = isUrgent || bytes <= creditBytes;
    creditBytes -= goes ? bytes : 0;
    return goes;
  }

  void delay(Command.Commit commit, long mostMicros, Runnable decide) {
    delayed.add(new Delayed(costOf(commit, helped), context.now() + mostMicros, decide));
  }

  void tick() {
    long now = context.now();
    lagging.values().removeIf(node -> node.isGone(now));
    if (helped == 0) {
      lagging.values().forEach(node -> node.fadeLoad(now - creditedMicros));
    }
    helped = 0;
    double rate = 0;
    for (Map.Entry<Integer, LaggingNode> node : lagging.entrySet()) {
      if (node.getValue().needsHelp(now)) {
        helped = node.getKey();
        rate = WRITERS_SHARE * node.getValue().workRate();
      }
    }
    double most = rate * BURST_MICROS;
    creditBytes = Math.clamp(creditBytes + rate * (double) (now - creditedMicros), -most, most);
    creditedMicros = now;
    for (int left = delayed.size(); left > 0; left--) {
      Delayed next = delayed.remove();
      double paid = Math.clamp(creditBytes / left, 0, next.owedBytes);
      creditBytes -= paid;
      if (helped == 0 || paid == next.owedBytes || now >= next.deadlineMicros) {
        next.decide.run();
      } else {
        delayed.add(new Delayed(next.owedBytes - paid, next.deadlineMicros, next.decide));
      }
    }
  }

  private long costOf(Command.Commit commit, int node) {
    long replicas =
        Arrays.stream(Decision.shardsOf(commit))
            .filter(shard -> ledger.topology().places(shard, node))
            .count();
    return CatchUp.DECISION_BYTES + replicas * CatchUp.workOf(commit);
  }
}
