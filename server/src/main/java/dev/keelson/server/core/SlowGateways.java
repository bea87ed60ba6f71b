package dev.keelson.server.core;

import dev.keelson.server.wire.PeerMessage.LoadReport;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the nodes at which workstations wait much longer than at the others, whether those are busy
 * or faulty. Only a minority can stand out, so what slows all moves nobody. Such a node is closed
 * to referrals for a while, and for twice as long each time that it soon proves slow again.
 */
final class SlowGateways {
  private static final double FACTOR = 1.5;
  private static final long MARGIN_MICROS = 1_000;

  /** Where most nodes take this long, none has time for more handshakes and checks of caches. */
  private static final long OVERLOAD_MICROS = 100_000;

  /** One late report may be a pause of the collector. */
  private static final int EVIDENCE_REPORTS = 2;

  private static final long FIRST_CLOSURE_MICROS = 16_000_000;
  private static final long LONGEST_CLOSURE_MICROS = 256_000_000;

  private static final class Verdict {
    int lateReports;
    long closureMicros;
    long closedUntilMicros = Long.MIN_VALUE;
  }

  private final Map<Integer, Verdict> verdicts = new HashMap<>();

  /** Tells whether the node is slow now, by a new report and the latest of all gateways. */
  boolean judge(int node, LoadReport own, Collection<LoadReport> all, long now) {
    long[] delays =
        all.stream().mapToLong(LoadReport::delayMicros).filter(d -> d > 0).sorted().toArray();
    long usual = delays.length == 0 ? OVERLOAD_MICROS : delays[(delays.length - 1) / 2];
    // Moves add no capacity, and a new session would escape the refusals that end its backlog.
    boolean isOverloaded =
        usual >= OVERLOAD_MICROS
            || 2 * all.stream().filter(LoadReport::limitsUpdates).count() > all.size();
    boolean isLate = !isOverloaded && own.delayMicros() > FACTOR * usual + MARGIN_MICROS;
    Verdict verdict = verdicts.computeIfAbsent(node, _ -> new Verdict());
    verdict.lateReports = isLate ? verdict.lateReports + 1 : 0;
    if (verdict.lateReports < EVIDENCE_REPORTS) {
      return false;
    } else if (!isClosed(node, now)) {
      boolean relapses = now < verdict.closedUntilMicros + LONGEST_CLOSURE_MICROS / 4;
      verdict.closureMicros =
          relapses
              ? Math.min(2 * verdict.closureMicros, LONGEST_CLOSURE_MICROS)
              : FIRST_CLOSURE_MICROS;
    }
    verdict.closedUntilMicros = now + verdict.closureMicros;
    return true;
  }

  /** Whether its last report stood out. */
  boolean isLate(int node) {
    return verdicts.get(node) instanceof Verdict verdict && verdict.lateReports > 0;
  }

  boolean isClosed(int node, long now) {
    return verdicts.get(node) instanceof Verdict verdict && now < verdict.closedUntilMicros;
  }
}
