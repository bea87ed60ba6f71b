package dev.keelson.server.core;

import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.wire.PeerMessage.LoadReport;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Finds the nodes at which workstations wait much longer than at the others, whether those are busy
 * or faulty. Only a minority can stand out, so what slows all moves nobody.
 *
 * <p>Every move costs a check of a cache, and where hosts take CPU some node always stands out. So
 * each workstation that leaves has a price in time. Its node gets no referrals for that long, and
 * the cluster must have earned the time before a node without a backlog sends any away. See
 * journal/decisions/a-move-has-a-price.md.
 */
final class SlowGateways {
  private static final int FACTOR = 2;
  private static final long MARGIN_MICROS = 1_000;

  /** A read waits for its node's threads about this often. */
  private static final int PASSES = 3;

  /** Where most nodes take this long, none has time for more handshakes and checks of caches. */
  private static final long OVERLOAD_MICROS = 100_000;

  /** Fewer may be a pause of the collector, or the start of an overload of all. */
  private static final int LATE_REPORTS = 3;

  /** A robbed node that has been emptied looks quick now and then. */
  private static final int QUICK_REPORTS = 10;

  /** A slow node sends this part of its sessions away after each report. */
  private static final double SHED = 1.0 / 4;

  /** A wait that falls to this part from one report to the next is going away. */
  private static final double RECOVERING = 0.75;

  private static final long PRICE_MICROS = 400_000;
  private static final long LONGEST_CLOSURE_MICROS = 120_000_000;

  /** A new leader knows which nodes are closed, and not for how long. */
  private static final long INHERITED_CLOSURE_MICROS = 30_000_000;

  private static final class Verdict {
    int lateReports;

    /** It is slow until it has sent this many more reports in a row that are not late. */
    int quickReportsOwed;

    int sessions;
    long excessMicros;
    long closedUntilMicros = Long.MIN_VALUE;

    /** Whether it has room, while half of the nodes are behind or a sound one is full. */
    boolean isNeeded;
  }

  private final Map<Integer, Verdict> verdicts = new HashMap<>();

  /** When all moves so far are paid for. */
  private long paidMicros = Long.MIN_VALUE;

  /**
   * Tells how many sessions should leave a node, by a new report and the latest of all gateways.
   *
   * @param isOutlier whether it may be sending them away by itself
   */
  int judge(int node, LoadReport own, boolean isOutlier, Collection<LoadReport> all, long now) {
    Verdict verdict = verdicts.computeIfAbsent(node, _ -> new Verdict());
    int share = all.stream().mapToInt(LoadReport::sessions).sum() / Math.max(1, all.size());
    if (isOutlier || isSlow(node)) {
      charge(verdict, verdict.sessions - own.sessions(), share, now);
    }
    long usual = median(all.stream().mapToLong(LoadReport::delayMicros).filter(d -> d > 0));
    long usualLag = median(all.stream().mapToLong(LoadReport::lagMicros));
    // A node without readers has only its thread to be judged by.
    long excess =
        own.delayMicros() > 0 ? own.delayMicros() - usual : PASSES * (own.lagMicros() - usualLag);
    // Moves add no capacity, and a new session would escape the refusals that end its backlog.
    boolean isOverloaded = usual >= OVERLOAD_MICROS || holdsForHalf(all, LoadReport::limitsUpdates);
    boolean isLate = !isOverloaded && standsOut(usual + excess, usual);
    verdict.lateReports = isLate ? verdict.lateReports + 1 : 0;
    if (verdict.lateReports >= LATE_REPORTS || (isLate && (isOutlier || isSlow(node)))) {
      verdict.quickReportsOwed = QUICK_REPORTS;
    } else if (isSlow(node)) {
      verdict.quickReportsOwed--;
    }
    // The last moves have been enough for a node that is working off its backlog.
    boolean isRecovering =
        excess >= GatewayLimits.BEHIND_MICROS && excess < RECOVERING * verdict.excessMicros;
    verdict.excessMicros = excess;
    verdict.sessions = own.sessions();
    verdict.isNeeded =
        !isBehind(own)
            && (holdsForHalf(all, SlowGateways::isBehind)
                || all.stream()
                    .anyMatch(
                        one ->
                            one.limitsUpdates()
                                && one.sessions() > share
                                && !standsOut(one.delayMicros(), usual)));

    int count = (int) Math.ceil(SHED * own.sessions());
    // The cluster saves up for one node's share at most.
    boolean isEarned = paidMicros <= now + Math.max(0, share - count) * PRICE_MICROS;
    boolean pays = isEarned || GatewayLimits.isBehind(excess, own.limitsUpdates());
    return isLate && isSlow(node) && pays && !isRecovering ? count : 0;
  }

  /** Forgets all else, and takes these nodes for slow until they have shown otherwise. */
  void suspect(Collection<Integer> nodes, long now) {
    verdicts.clear();
    for (int node : nodes) {
      Verdict verdict = new Verdict();
      verdict.quickReportsOwed = QUICK_REPORTS;
      verdict.closedUntilMicros = now + INHERITED_CLOSURE_MICROS;
      verdicts.put(node, verdict);
    }
  }

  /** A node that restarts begins afresh. */
  void keepOnly(Collection<Integer> nodes) {
    verdicts.keySet().retainAll(nodes);
  }

  /** Whether its last report stood out. */
  boolean isLate(int node) {
    return verdicts.get(node) instanceof Verdict verdict && verdict.lateReports > 0;
  }

  boolean isSlow(int node) {
    return verdicts.get(node) instanceof Verdict verdict && verdict.quickReportsOwed > 0;
  }

  /** Whether it has lately lost workstations, which the others can carry a while longer. */
  boolean isResting(int node, long now) {
    return verdicts.get(node) instanceof Verdict verdict
        && now < verdict.closedUntilMicros
        && !verdict.isNeeded;
  }

  private void charge(Verdict verdict, int moves, int share, long now) {
    if (moves > 0) {
      long price = moves * PRICE_MICROS;
      paidMicros = Math.min(Math.max(paidMicros, now) + price, now + share * PRICE_MICROS);
      verdict.closedUntilMicros =
          Math.min(Math.max(verdict.closedUntilMicros, now) + price, now + LONGEST_CLOSURE_MICROS);
    }
  }

  private static boolean standsOut(long delayMicros, long usualMicros) {
    return delayMicros > FACTOR * usualMicros + MARGIN_MICROS;
  }

  private static boolean isBehind(LoadReport load) {
    return GatewayLimits.isBehind(load.delayMicros(), load.limitsUpdates());
  }

  private static boolean holdsForHalf(Collection<LoadReport> all, Predicate<LoadReport> test) {
    return 2 * all.stream().filter(test).count() >= all.size();
  }

  private static long median(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
