package dev.keelson.server.core;

import dev.keelson.server.gateway.commit.Affinity;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.HomeTable;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.LoadReport;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WriterLoad;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Spreads the workstations over the nodes. Every node that is ready for more reports its load to
 * the leader, which answers with the table of homes. All keep that table, so a new leader revises
 * it instead of moving everybody.
 */
final class Homes {
  private static final long PERIOD_MICROS = 2 * LoadReport.PERIOD_MICROS;

  /** A node that has not reported for this long is nobody's home. */
  private static final long SILENT_MICROS = 3 * PERIOD_MICROS;

  /** Fewer sessions than this are no load. */
  private static final int FEW_SESSIONS = 8;

  /** A node is sent this part of the sessions that it lacks in a period, as a new JVM is slow. */
  private static final double REFILL = 1.0 / 8;

  private record Heard(int node, LoadReport load, long micros) {
    int sessions() {
      return load.sessions();
    }
  }

  private final AgentContext context;
  private final LedgerView feed;
  private final Map<Integer, Heard> reports = new TreeMap<>();
  private HomeTable table = HomeTable.EMPTY;
  private long dueMicros;

  Homes(AgentContext context, LedgerView feed) {
    this.context = context;
    this.feed = feed;
    dueMicros = context.now() + SILENT_MICROS;
  }

  void onReport(int from, LoadReport load) {
    reports.put(from, new Heard(from, load, context.now()));
  }

  void onTable(HomeTable told) {
    table = told;
  }

  /** A new leader first hears from everybody. It cannot wait longer, with writers of its own. */
  void tick(boolean leads) {
    if (!leads) {
      reports.clear();
      dueMicros = context.now() + (table.shards().isEmpty() ? SILENT_MICROS : PERIOD_MICROS);
    } else if (context.now() >= dueMicros) {
      dueMicros = context.now() + PERIOD_MICROS;
      reports.values().removeIf(heard -> heard.micros < context.now() - SILENT_MICROS);
      revise();
      announce();
    }
  }

  private void revise() {
    Topology topology = feed.ledger().topology();
    SortedSet<Integer> homes = new TreeSet<>(reports.keySet());
    if (Affinity.sparesLeader(topology)) {
      homes.remove(context.node());
    }
    List<WriterLoad> writers =
        reports.values().stream().flatMap(heard -> heard.load.writers().stream()).toList();
    table = homes.isEmpty() ? table : HomePlanner.revise(table, topology, homes, writers);
  }

  /** Sessions without a home refill the emptiest node, such as one that has restarted. */
  private void announce() {
    double mean = reports.values().stream().mapToInt(Heard::sessions).average().orElse(0);
    double excess =
        reports.values().stream().mapToDouble(heard -> Math.max(0, heard.sessions() - mean)).sum();
    Heard emptiest =
        reports.values().stream()
            .filter(heard -> heard.node != context.node())
            .filter(heard -> mean - heard.sessions() > Math.max(FEW_SESSIONS, mean / 8))
            .min(Comparator.comparingInt(Heard::sessions))
            .orElse(null);
    for (Heard heard : reports.values()) {
      if (emptiest == null || heard.sessions() <= mean) {
        context.send(heard.node, new PeerMessage.Homes(table, 0, 0));
      } else {
        double leaving = REFILL * (mean - emptiest.sessions()) * (heard.sessions() - mean) / excess;
        int permille = (int) Math.ceil(1000 * leaving / heard.sessions());
        context.send(heard.node, new PeerMessage.Homes(table, emptiest.node, permille));
      }
    }
  }
}
