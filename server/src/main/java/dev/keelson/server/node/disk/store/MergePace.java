package dev.keelson.server.node.disk.store;

import dev.keelson.server.node.disk.io.IoRateLimiter;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How fast merges write, for any thread. Even writes make all extents due at once, on all replicas.
 * So merges go little faster than checkpoints come, which spreads that work over much of the time
 * that it took to gather, and leaves the extents due at different times from then on.
 */
final class MergePace {
  private static final double LEAST_BYTES_PER_SECOND = 40e6;

  /** About what merges write for each byte of the checkpoints. */
  private static final double AMPLIFICATION = 1.25;

  private static final double MEMORY_SECONDS = 30;

  /** Joining two tiers can cause this lag at a stroke, and it makes no read slower. */
  private static final int CALM_LAG = MergePlanner.TIER_RUNS;

  private static final double HASTE_AT_CALM_LAG = 1.5;

  /** Writers may be waiting for the room. */
  static final int RECLAIMING_HASTE = 5;

  private double storedBytesPerSecond;
  private long storedNanos;
  private final AtomicLong checkpoints = new AtomicLong();

  MergePace(long nowNanos) {
    storedNanos = nowNanos;
  }

  /** It is full by the lag at which checkpoints wait for merges. */
  static double hasteFor(int lag) {
    double beyond = (double) (lag - CALM_LAG) / (ObjectStore.TOLERATED_LAG - CALM_LAG);
    return beyond <= 0
        ? HASTE_AT_CALM_LAG * lag / CALM_LAG
        : HASTE_AT_CALM_LAG + (IoRateLimiter.FULL_HASTE - HASTE_AT_CALM_LAG) * beyond;
  }

  synchronized void onCheckpoint(long bytes, long nowNanos) {
    storedBytesPerSecond = recentBytesPerSecond(nowNanos) + bytes / MEMORY_SECONDS;
    storedNanos = nowNanos;
    checkpoints.incrementAndGet();
  }

  /** For a merge that begins at this lag. It stops resting if checkpoints flood in meanwhile. */
  IoRateLimiter rateLimiter(int lag, double haste, long nowNanos) {
    long lastTolerated = checkpoints.get() + ObjectStore.TOLERATED_LAG - lag;
    return IoRateLimiter.yielding(
        bytesPerSecond(nowNanos),
        haste,
        () -> lag < ObjectStore.TOLERATED_LAG && checkpoints.get() > lastTolerated);
  }

  /** The rate without haste. */
  synchronized double bytesPerSecond(long nowNanos) {
    return Math.max(LEAST_BYTES_PER_SECOND, AMPLIFICATION * recentBytesPerSecond(nowNanos));
  }

  private double recentBytesPerSecond(long nowNanos) {
    return storedBytesPerSecond * Math.exp((storedNanos - nowNanos) / 1e9 / MEMORY_SECONDS);
  }
}
