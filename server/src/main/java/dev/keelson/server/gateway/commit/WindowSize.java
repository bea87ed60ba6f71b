package dev.keelson.server.gateway.commit;

import dev.keelson.server.limits.GatewayLimits;
import java.util.Arrays;
import java.util.LongSummaryStatistics;

/**
 * Measures how many commits a gateway should have in flight. By Little's law that is
 *
 * <pre>floor + best recent rate * AIM * limit</pre>
 *
 * where the limit is three times the least recent time of a commit, and no less than {@link
 * GatewayLimits#HEALTHY_COMMIT_MICROS}. The size applies only once most commits have passed the
 * limit for several samples in a row. So a healthy cluster is never held back, nor one that stalls
 * briefly.
 *
 * <p>A commit's time leaves out its wait for this thread, and a hot object's writers need short
 * queues at every thread. So a lasting lag of threads also makes the size apply, and then shrinks
 * it.
 */
final class WindowSize {
  private static final long SHORTEST_SAMPLE_MICROS = 100_000;
  private static final int SLOW_SAMPLES = 3;

  /**
   * With more, commits doom one another. With less, the servers idle. See journal/commit-window.md.
   */
  private static final double AIM = 0.6;

  /**
   * While the writers are {@linkplain Occupancy saturated}, a mean above this and twice the least
   * is slow too.
   */
  private static final long QUEUEING_MICROS = 15_000;

  /** A sample of fewer commits says little. */
  private static final int FEW = 8;

  /**
   * If the window cuts the rate to this share and commits still take this share of the limit, the
   * delay is not a queue.
   */
  private static final double IN_VAIN = 0.7;

  private final int floor;

  /** Of the last samples: commits a microsecond, and their mean time unless the size applied. */
  private final double[] rates = new double[20];

  private final long[] times = new long[300];
  private int rateCount;
  private int timeCount;

  private long limitMicros = GatewayLimits.HEALTHY_COMMIT_MICROS;
  private long queueingMicros = QUEUEING_MICROS;
  private int commits;
  private int slowSamples;
  private int vainSamples;
  private double bestSinceApplied;
  private boolean applies;

  // When this sample began, its number, and the commits in flight that arrived in it and in the
  // last.
  private long sampleMicros;
  private long sample;
  private int young;
  private int old;

  // The commits that ended in this sample, those of them that passed the limit, and their time.
  private int ended;
  private int slow;
  private long totalMicros;

  private LongSummaryStatistics lagMicros = new LongSummaryStatistics();

  /** In (0, 1]: what is left of the size above its floor while threads lag. */
  private double share = 1;

  WindowSize(int floor, long now) {
    this.floor = floor;
    commits = floor;
    sampleMicros = now;

    Arrays.fill(times, Long.MAX_VALUE);
  }

  int commits() {
    return commits;
  }

  boolean applies() {
    return applies;
  }

  /** Those that arrived before the last sample are stuck, and must not keep others out (I8). */
  int inFlight() {
    return young + old;
  }

  void onLag(long micros) {
    lagMicros.accept(micros);
  }

  /** Returns the number of the present sample. */
  long onArrived() {
    young++;
    return sample;
  }

  /** Only a commit that was sent to other nodes tells how long they take. */
  void onEnded(long arrivedIn, long tookMicros, boolean wasSent) {
    if (arrivedIn == sample) {
      young--;
    } else if (arrivedIn == sample - 1) {
      old--;
    }
    if (wasSent) {
      ended++;
      slow += tookMicros > limitMicros ? 1 : 0;
      totalMicros += tookMicros;
    }
  }

  void tick(long now, boolean holdsAnswers, boolean isSaturated) {
    if (now < sampleMicros + Math.max(SHORTEST_SAMPLE_MICROS, 2 * limitMicros)) {
      return;
    }
    boolean hasEnough = ended >= Math.min(FEW, floor);
    boolean isSlow = hasEnough && 2 * slow > ended;
    boolean lags =
        lagMicros.getMax() > GatewayLimits.OVERLOAD_LAG_MICROS
            && lagMicros.getAverage() > GatewayLimits.TARGET_LAG_MICROS;
    boolean queues = isSaturated && hasEnough && totalMicros / ended > queueingMicros;
    slowSamples = isSlow || lags || queues ? Math.min(slowSamples + 1, SLOW_SAMPLES) : 0;
    applies = slowSamples == SLOW_SAMPLES || holdsAnswers;
    if (!applies) {
      share = 1;
    } else if (lags || share < 1) {
      double factor = GatewayLimits.TARGET_LAG_MICROS / Math.max(1, lagMicros.getAverage());
      share = Math.clamp(share * Math.clamp(Math.sqrt(factor), 0.4, 1.2), 0.05, 1);
    }
    if (hasEnough) {
      resize((double) ended / (now - sampleMicros), totalMicros / ended, holdsAnswers);
    }
    lagMicros = new LongSummaryStatistics();
    sample++;
    sampleMicros = now;
    old = young;
    young = 0;
    ended = 0;
    slow = 0;
    totalMicros = 0;
  }

  private void resize(double rate, long meanMicros, boolean holdsAnswers) {
    rates[rateCount] = rate;
    rateCount = (rateCount + 1) % rates.length;
    double best = Arrays.stream(rates).max().orElseThrow();
    bestSinceApplied = applies ? Math.max(bestSinceApplied, best) : best;
    boolean isInVain =
        holdsAnswers
            && lagMicros.getAverage() <= GatewayLimits.TARGET_LAG_MICROS
            && inFlight() <= commits
            && rate < IN_VAIN * bestSinceApplied
            && meanMicros > IN_VAIN * limitMicros;
    vainSamples = isInVain ? vainSamples + 1 : 0;
    if (!applies) {
      times[timeCount] = meanMicros;
      timeCount = (timeCount + 1) % times.length;
    } else if (vainSamples >= SLOW_SAMPLES) {
      Arrays.fill(times, meanMicros);
      slowSamples = 0;
      applies = false;
    }
    long least = Math.min(meanMicros, Arrays.stream(times).min().orElseThrow());
    limitMicros =
        Math.clamp(3 * least, GatewayLimits.HEALTHY_COMMIT_MICROS, GatewayLimits.STAGING_MICROS);
    queueingMicros = Math.max(2 * least, QUEUEING_MICROS);
    commits = floor + (int) (best * limitMicros * AIM * share);
  }
}
