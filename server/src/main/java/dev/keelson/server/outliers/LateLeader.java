package dev.keelson.server.outliers;

import java.util.Collection;

/**
 * Decides when a leader hands over because its machine wakes threads late, as a virtual machine
 * does whose host takes its cores. That is far too little to make it an outlier. But each change of
 * a hot object passes the leader twice, one after another.
 */
final class LateLeader {
  private static final int FACTOR = 3;
  static final long MARGIN_MICROS = 750;
  private static final long EVIDENCE_MICROS = 1_000_000;

  /** Each hand-over within this time of the last quadruples the evidence, in case all are late. */
  private static final long MEMORY_MICROS = 600_000_000;

  private static final int MAX_HANDOVERS = 4;

  private long promptMicros;
  private long handoverMicros = Long.MIN_VALUE;
  private int handovers;

  /** Whether a node with that delay is known to lead much better. A delay of 0 is unknown. */
  static boolean isMuchLater(long ownMicros, long otherMicros) {
    return otherMicros > 0 && ownMicros > FACTOR * otherMicros + MARGIN_MICROS;
  }

  /**
   * Takes the wake-up delays at each pulse, and tells whether to hand over. Only a minority can
   * stand out.
   */
  boolean review(boolean leading, long ownMicros, Collection<Long> peersMicros, long now) {
    long[] known = peersMicros.stream().mapToLong(m -> m).filter(m -> m > 0).sorted().toArray();
    if (!leading || known.length == 0 || !isMuchLater(ownMicros, known[known.length / 2])) {
      promptMicros = now;
    }
    handovers = now < handoverMicros + MEMORY_MICROS ? handovers : 0;
    return now - promptMicros > EVIDENCE_MICROS << (2 * handovers);
  }

  void onHandedOver(long now) {
    handoverMicros = now;
    handovers = Math.min(handovers + 1, MAX_HANDOVERS);
  }
}
