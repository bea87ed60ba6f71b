package dev.keelson.server.outliers;

import dev.keelson.server.wire.PeerMessage.LoadReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Knows how fit the other nodes are to lead. Hosts rob a machine on and off, so a node is judged by
 * its last minute, and not by the present moment.
 */
final class Successors {
  private static final long SLOW_MEMORY_MICROS = 60_000_000;

  /** A mean is of about so many pulses. */
  private static final int PULSES = 300;

  /** So a node that is robbed for a sixth of the time is not much better than one that is now. */
  private static final int PAST_WEIGHT = 2;

  /** A node reports its load only while it counts in all its groups. */
  private static final long READY_MICROS = 3 * LoadReport.PERIOD_MICROS;

  private final Map<Integer, Long> slowMicros = new HashMap<>();
  private final Map<Integer, Long> readyMicros = new HashMap<>();
  private final Map<Integer, Double> meanWakeDelays = new HashMap<>();
  private Map<Integer, Long> wakeDelays = Map.of();

  void onSlow(int node, long now) {
    slowMicros.put(node, now);
  }

  void onReady(int node, long now) {
    readyMicros.put(node, now);
  }

  /** Takes the peers' wake-up delays at each pulse. */
  void onPulse(Map<Integer, Long> peers) {
    wakeDelays = peers;
    peers.forEach(
        (node, micros) -> {
          double mean = meanWakeDelays.getOrDefault(node, 0.0);
          meanWakeDelays.put(node, mean + (micros - mean) / PULSES);
        });
  }

  /** Whether that node is known to lead much better than one which wakes threads this late. */
  boolean isMuchBetter(int node, long ownMicros) {
    return LateLeader.isMuchLater(ownMicros, lateness(node));
  }

  /** Whether it is known to be short of CPU too, so that the leadership would only go round. */
  boolean isAsStarved(int node, long ownMicros) {
    return lateness(node) > LateLeader.MARGIN_MICROS && !isMuchBetter(node, ownMicros);
  }

  /** The fittest comes last. Those that are prompt, or have not been measured, are equal. */
  Comparator<Integer> byFitness(long now) {
    return Comparator.comparing((Integer node) -> isWithin(readyMicros, node, now - READY_MICROS))
        .thenComparing(node -> !isWithin(slowMicros, node, now - SLOW_MEMORY_MICROS))
        .thenComparingLong(node -> -Math.max(lateness(node), LateLeader.MARGIN_MICROS / 3));
  }

  /** How late it wakes threads, now or as a rule; or 0 if it is no peer. */
  private long lateness(int node) {
    return wakeDelays.get(node) instanceof Long present && present > 0
        ? Math.max(present, (long) (PAST_WEIGHT * meanWakeDelays.getOrDefault(node, 0.0)))
        : 0;
  }

  private static boolean isWithin(Map<Integer, Long> times, int node, long sinceMicros) {
    return times.getOrDefault(node, Long.MIN_VALUE) > sinceMicros;
  }
}
