package dev.keelson.server.sequencer;

import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage;
import java.util.Map;
import java.util.TreeMap;

/**
 * Refills a gateway that has lost its workstations, as one that restarted has. Otherwise the nodes
 * that took them in would keep them for good. It goes gradually, since a new JVM is slow at first
 * and each workstation that moves has its cache checked.
 */
final class Balancer {
  /** Fewer sessions than this are no load. */
  private static final int FEW_SESSIONS = 8;

  private final AgentContext context;
  private final Period period = new Period(2 * PeerMessage.LoadReport.PERIOD_MICROS);

  /** By node, as it last said in this period. */
  private final Map<Integer, Integer> sessions = new TreeMap<>();

  Balancer(AgentContext context) {
    this.context = context;
  }

  void onLoadReport(int from, PeerMessage.LoadReport load) {
    sessions.put(from, load.sessions());
  }

  void tick() {
    if (period.isDue(context.now())) {
      int mean = (int) sessions.values().stream().mapToInt(count -> count).average().orElse(0);
      // The leader has enough to do.
      sessions.entrySet().stream()
          .filter(node -> node.getKey() != context.node())
          .min(Map.Entry.comparingByValue())
          .filter(emptiest -> mean - emptiest.getValue() > Math.max(FEW_SESSIONS, mean / 8))
          .ifPresent(emptiest -> refill(emptiest.getKey(), mean));
      sessions.clear();
    }
  }

  private void refill(int emptiest, int mean) {
    int excess = sessions.values().stream().mapToInt(count -> Math.max(0, count - mean)).sum();
    int wanted = Math.ceilDiv(mean - sessions.getOrDefault(emptiest, 0), 8);
    sessions.forEach(
        (node, count) -> {
          if (count > mean) {
            context.send(
                node,
                new PeerMessage.Shed(emptiest, Math.ceilDiv(wanted * (count - mean), excess)));
          }
        });
  }
}
