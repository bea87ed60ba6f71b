package dev.keelson.server.outliers;

import dev.keelson.server.wire.Outlier;
import dev.keelson.server.wire.Outlier.Reason;
import dev.keelson.server.wire.Vitals;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this node is much slower than its peers. No figure is judged on its own, so what
 * slows every node convicts none. A symptom must last before it convicts, and must be gone for
 * longer before the node is cleared.
 */
final class Judge {
  /** A figure stands out once it passes this multiple of the peers', plus the reason's margin. */
  private static final int FACTOR = 3;

  private static final long STALL_MARGIN_MICROS = 20_000;
  private static final long ROUND_TRIP_MARGIN_MICROS = 10_000;
  private static final long RESENT_MARGIN_PER_MILLE = 12;
  private static final long FSYNC_MARGIN_MICROS = 30_000;
  private static final long FEED_MARGIN_MICROS = 20_000;

  /** Two more pulses, to hear whether the peers have slowed down too. */
  private static final long PROMPT_EVIDENCE_MICROS = 150_000;

  /** The same for figures that are sampled less often. */
  private static final long EVIDENCE_MICROS = 300_000;

  /**
   * Peers whose timers run later than this are struggling too. Each node then stands out now and
   * then, and moving its work adds to the trouble, so each further millisecond takes more evidence.
   */
  private static final long CALM_STALL_MICROS = 5_000;

  private static final int EVIDENCE_PER_STALL = 300;

  /** A majority gets by without one disk, and disks often stall for a moment. */
  private static final long DISK_EVIDENCE_MICROS = 1_000_000;

  /** While all disks are full of writes, an fsync may take over a second without being hung. */
  private static final long FULL_DISK_FSYNC_MICROS = 2_000_000;

  /** A node that uses this much of its CPU is late because it is busy, and may soon not be. */
  private static final long BUSY_PERCENT = 50;

  /** One that is late and gets less than this is robbed of the rest, as by its host. */
  private static final long FULL_PERCENT = 85;

  private static final long BUSY_EVIDENCE_MICROS = 5_000_000;
  private static final long ROBBED_EVIDENCE_MICROS = 1_500_000;

  /**
   * A node that moves this much, which fills a gigabit link, queues behind its own traffic, on the
   * network and at its disk. Its workstations would only take that with them.
   */
  private static final long BUSY_BYTES_PER_SECOND = 100_000_000;

  /** A burst of twice that leaves queues behind, which take up to this long to drain. */
  private static final long DRAINING_MICROS = 3_000_000;

  /** A busy node that is this young is compiling and catching up, and reads its sockets late. */
  private static final long WARM_UP_MICROS = 30_000_000;

  private static final long ACUTE_MICROS = 1_000_000;
  private static final long CLEARING_MICROS = 3_000_000;

  /**
   * Slowness that returns this soon may have gone only because the node was spared its work. Its
   * reason may differ: a starved virtual machine shows now as a lack of CPU, now as a slow network.
   */
  private static final long RELAPSE_MICROS = 30_000_000;

  private static final int MAX_RELAPSES = 4;

  /** What leaders have lately handed over for. Slowness that follows the role is the load's. */
  private static final long HANDOVER_MEMORY_MICROS = 180_000_000;

  private static final long SETTLING_MICROS = 5_000_000;
  private static final long LONGEST_LEADER_EVIDENCE_MICROS = 128_000_000;

  private final int node;
  private final long startMicros;
  private @Nullable Outlier diagnosis;
  private boolean hasSymptom;
  private long onsetMicros;
  private long symptomMicros;
  private long drainedMicros;
  private long fullUntilMicros = Long.MIN_VALUE;

  /** The time left until then is the evidence that the peers' stalls call for. */
  private long unrestUntilMicros;

  private long clearedMicros = Long.MIN_VALUE;
  private int relapses;
  private @Nullable Reason handedOverFor;
  private long handoverMicros;
  private int handovers;

  Judge(int node, long startMicros) {
    this.startMicros = startMicros;
    this.unrestUntilMicros = startMicros;
    this.drainedMicros = startMicros;
    this.node = node;
  }

  @Nullable Outlier diagnosis() {
    return diagnosis;
  }

  /** Whether the symptom is still there, rather than the diagnosis waiting to be cleared. */
  boolean isAcute(long now) {
    return diagnosis != null && now < symptomMicros + ACUTE_MICROS;
  }

  /** A leader, perhaps this node, has found itself slow. */
  void onSlowLeader(Reason reason, long now) {
    boolean again = reason == handedOverFor && now < handoverMicros + HANDOVER_MEMORY_MICROS;
    handovers = again ? handovers + 1 : 1;
    handedOverFor = reason;
    handoverMicros = now;
  }

  /** The cluster's links or disks are full, at whatever speed. Its queues say nothing of a node. */
  void onOverload(long now) {
    drainedMicros = now + DRAINING_MICROS;
  }

  void review(Vitals own, List<Vitals> peers, boolean leading, long now) {
    if (own.bytesPerSecond() > 2 * BUSY_BYTES_PER_SECOND) {
      drainedMicros = now + DRAINING_MICROS;
    }
    Outlier symptom = null;
    if (!peers.isEmpty()) {
      if (now < drainedMicros && typical(peers, Vitals::fsyncMicros) > FSYNC_MARGIN_MICROS) {
        fullUntilMicros = now + DRAINING_MICROS;
      }
      symptom = symptom(own, peers, leading, now);
      long unrest = EVIDENCE_PER_STALL * (typical(peers, Vitals::stallMicros) - CALM_STALL_MICROS);
      unrestUntilMicros = Math.max(unrestUntilMicros, now + Math.min(unrest, BUSY_EVIDENCE_MICROS));
    }
    if (symptom == null) {
      hasSymptom = false;
      if (diagnosis != null && now > symptomMicros + (CLEARING_MICROS << relapses)) {
        clearedMicros = now;
        diagnosis = null;
      }
      return;
    }
    onsetMicros = hasSymptom ? onsetMicros : now;
    hasSymptom = true;
    symptomMicros = now;
    if (diagnosis != null) {
      diagnosis = symptom;
    } else if (now - onsetMicros >= evidenceMicros(symptom.reason(), own, leading, now)) {
      boolean relapsed = now < clearedMicros + RELAPSE_MICROS;
      relapses = relapsed ? Math.min(relapses + 1, MAX_RELAPSES) : 0;
      diagnosis = symptom;
    }
  }

  /** A lack of CPU comes first, since it makes everything else look slow too. */
  private @Nullable Outlier symptom(Vitals own, List<Vitals> peers, boolean leading, long now) {
    long stall = own.stallMicros();
    // Its work would fill whichever node took it over, and a full thread makes all else look slow.
    boolean isOverworked =
        own.cpuPercent() >= FULL_PERCENT
            && stall > STALL_MARGIN_MICROS
            && (leading || own.cpuPercent() < FACTOR * typical(peers, Vitals::cpuPercent));
    Outlier found =
        isOverworked
            ? null
            : test(Reason.CPU, Vitals::stallMicros, STALL_MARGIN_MICROS, own, peers);
    boolean queuesBehindItself = isOverworked || movesBulk(own, now);
    long hungMicros = now < fullUntilMicros ? FULL_DISK_FSYNC_MICROS : DISK_EVIDENCE_MICROS;
    if (found != null || (queuesBehindItself && own.fsyncMicros() < hungMicros)) {
      return found;
    }
    found =
        test(Reason.NETWORK, Vitals::roundTripMicros, ROUND_TRIP_MARGIN_MICROS + stall, own, peers);
    if (found == null) {
      found = test(Reason.LOSS, Vitals::resentPerMille, RESENT_MARGIN_PER_MILLE, own, peers);
    }
    if (found == null) {
      found = test(Reason.DISK, Vitals::fsyncMicros, FSYNC_MARGIN_MICROS + 2 * stall, own, peers);
    }
    if (found == null) {
      long margin = FEED_MARGIN_MICROS + 2 * stall + own.roundTripMicros();
      found = test(Reason.FEED, Vitals::feedLagMicros, margin, own, peers);
    }
    return found;
  }

  private boolean movesBulk(Vitals own, long now) {
    return own.bytesPerSecond() > BUSY_BYTES_PER_SECOND || now < drainedMicros;
  }

  private @Nullable Outlier test(
      Reason reason, ToLongFunction<Vitals> figure, long margin, Vitals own, List<Vitals> peers) {
    long value = figure.applyAsLong(own);
    if (value <= margin) {
      return null;
    }
    long typical = typical(peers, figure);
    return value > FACTOR * typical + margin ? new Outlier(node, reason, value, typical) : null;
  }

  /** The upper median, so that only a minority can stand out. */
  private static long typical(List<Vitals> peers, ToLongFunction<Vitals> figure) {
    return peers.stream().mapToLong(figure).sorted().toArray()[peers.size() / 2];
  }

  private long evidenceMicros(Reason reason, Vitals own, boolean leading, long now) {
    long micros =
        switch (reason) {
          case CPU, NETWORK -> PROMPT_EVIDENCE_MICROS;
          case DISK -> DISK_EVIDENCE_MICROS;
          default -> EVIDENCE_MICROS;
        };
    micros = Math.max(micros, unrestUntilMicros - now);
    boolean young = onsetMicros < startMicros + WARM_UP_MICROS;
    boolean isBusy = own.cpuPercent() >= BUSY_PERCENT || now < drainedMicros;
    if (reason == Reason.CPU && isBusy) {
      // A follower first loses some workstations, which may be enough.
      boolean mayPass =
          !leading || young || now < drainedMicros || own.cpuPercent() >= FULL_PERCENT;
      micros = Math.max(micros, mayPass ? BUSY_EVIDENCE_MICROS : ROBBED_EVIDENCE_MICROS);
    } else if (isBusy && young && (reason == Reason.FEED || reason == Reason.LOSS)) {
      micros = BUSY_EVIDENCE_MICROS;
    }
    boolean followsRole =
        leading
            && reason == handedOverFor
            && onsetMicros
                < handoverMicros + (handovers > 1 ? HANDOVER_MEMORY_MICROS : SETTLING_MICROS);
    if (followsRole) {
      micros = Math.min(2_000_000L << Math.min(2 * handovers, 16), LONGEST_LEADER_EVIDENCE_MICROS);
    }
    // The peers' figures are as late as the network is slow.
    return micros + own.roundTripMicros();
  }
}
