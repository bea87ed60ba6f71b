package dev.keelson.server.sequencer;

import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.wire.CatchUp;
import java.util.ArrayDeque;

/**
 * Judges from a restarted node's reports whether writers should slow down for it: from when it has
 * stopped gaining on the log until it keeps up with it. They never do for a node that is sick,
 * since they would have to stop.
 */
final class LaggingNode {
  /** How long it must have failed to gain, or have kept up. A cold process is slow for a while. */
  private static final long PATIENCE_MICROS = 5_000_000;

  /** A smaller lag, or a smaller gain, counts as none. */
  private static final long SLACK_MILLIS = 1000;

  /** A node is sick if some replica has applied nothing for this long. */
  private static final long STUCK_MICROS = 10_000_000;

  /** It is also sick if it does less than this share of the work that free writers give it. */
  private static final double LEAST_SHARE = 1.0 / 3;

  /** Its work is averaged over this long, since that comes in lumps. */
  private static final long WINDOW_MICROS = 30_000_000;

  private record Sample(long micros, CatchUp progress) {}

  /** The reports within the window, oldest first. */
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** Its lag when it last gained. */
  private long bestLagMillis = Long.MAX_VALUE;

  // When it last did so.
  private long gainedMicros;
  private long advancedMicros;
  private long laggedMicros;

  /** A moving average of the work that it is given while writers are free, by the microsecond. */
  private double loadRate;

  private boolean needsHelp;

  LaggingNode(CatchUp first, long now) {
    samples.add(new Sample(now, first));
    advancedMicros = now;
  }

  /** Whether this report cannot be from the same incarnation. */
  boolean hasRestarted(CatchUp progress) {
    return progress.workBytes() < samples.getLast().progress.workBytes();
  }

  void onReport(CatchUp progress, long logMillis, long now) {
    if (progress.appliedMillis() > samples.getLast().progress.appliedMillis()) {
      advancedMicros = now;
    }
    samples.add(new Sample(now, progress));
    samples.removeIf(sample -> now - sample.micros > WINDOW_MICROS);
    long lagMillis = logMillis - progress.appliedMillis();
    if (lagMillis > SLACK_MILLIS) {
      laggedMicros = now;
    }
    if (lagMillis <= Math.max(SLACK_MILLIS, bestLagMillis - SLACK_MILLIS)) {
      bestLagMillis = lagMillis;
      gainedMicros = now;
    }
    boolean isSick = now - advancedMicros > STUCK_MICROS || workRate() <= LEAST_SHARE * loadRate;
    if (isSick) {
      bestLagMillis = lagMillis; // Once it recovers, it may gain by itself.
      gainedMicros = now;
    }
    needsHelp =
        !isSick
            && (needsHelp
                ? now - laggedMicros < PATIENCE_MICROS
                : now - gainedMicros >= PATIENCE_MICROS);
  }

  /** It has been given this much work, while writers were free. */
  void addLoad(long bytes) {
    loadRate += (double) bytes / PATIENCE_MICROS;
  }

  /** This much time has passed, while writers were free. */
  void fadeLoad(long micros) {
    loadRate *= Math.max(0, 1 - (double) micros / PATIENCE_MICROS);
  }

  boolean needsHelp(long now) {
    return needsHelp && now - samples.getLast().micros < SequencerLimits.FRESH_REPORT_MICROS;
  }

  boolean isGone(long now) {
    return now - samples.getLast().micros > STUCK_MICROS;
  }

  /** In bytes by the microsecond. */
  double workRate() {
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    return (double) (last.progress.workBytes() - first.progress.workBytes())
        / (double) Math.max(1, last.micros - first.micros);
  }
}
