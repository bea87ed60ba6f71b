package dev.keelson.server.core;

import dev.keelson.server.wire.PeerMessage.LoadReport;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Finds the nodes at which workstations wait much longer than at the others, whether those are busy
 * or faulty. Only a minority can stand out, so what slows all moves nobody. Such a node is closed
 * to referrals until it is as quick as most, and no longer: the others need its capacity. See
 * journal/decisions/the-leader-moves-workstations.md.
 */
final class SlowGateways {
  private static final double FACTOR = 1.5;
  private static final long MARGIN_MICROS = 1_000;

  /** Sound nodes differ by this much. */
  private static final long QUICK_MARGIN_MICROS = 250;

  /** Where most nodes take this long, none has time for more handshakes and checks of caches. */
  private static final long OVERLOAD_MICROS = 100_000;

  /** Fewer may be a pause of the collector, or an overload that no node limits yet. */
  private static final int EVIDENCE_REPORTS = 3;

  private static final class Verdict {
    int lateReports;
    boolean isClosed;
  }

  private final Map<Integer, Verdict> verdicts = new HashMap<>();

  /** Tells whether the node is slow now, by a new report and the latest of all gateways. */
  boolean judge(int node, LoadReport own, Collection<LoadReport> all) {
    long usual = median(all.stream().mapToLong(LoadReport::delayMicros).filter(d -> d > 0));
    // Moves add no capacity, and a new session would escape the refusals that end its backlog.
    boolean isOverloaded =
        usual >= OVERLOAD_MICROS || all.stream().anyMatch(LoadReport::limitsUpdates);
    boolean isLate = !isOverloaded && own.delayMicros() > FACTOR * usual + MARGIN_MICROS;
    // A node without readers has only its thread to be judged by.
    long excess =
        own.delayMicros() > 0
            ? own.delayMicros() - usual
            : own.lagMicros() - median(all.stream().mapToLong(LoadReport::lagMicros));
    Verdict verdict = verdicts.computeIfAbsent(node, _ -> new Verdict());
    verdict.lateReports = isLate ? verdict.lateReports + 1 : 0;
    boolean isSlow = verdict.lateReports >= EVIDENCE_REPORTS;
    verdict.isClosed = isSlow || (verdict.isClosed && excess > QUICK_MARGIN_MICROS);
    return isSlow;
  }

  void forget() {
    verdicts.clear();
  }

  /** Whether its last report stood out. */
  boolean isLate(int node) {
    return verdicts.get(node) instanceof Verdict verdict && verdict.lateReports > 0;
  }

  boolean isClosed(int node) {
    return verdicts.get(node) instanceof Verdict verdict && verdict.isClosed;
  }

  private static long median(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
