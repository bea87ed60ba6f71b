package dev.keelson.server.gateway.commit;

import dev.keelson.server.limits.GatewayLimits;
import java.util.Arrays;
import java.util.LongSummaryStatistics;

/**
 * Measures how many commits a gateway needs in flight to keep the cluster busy. By Little's law
 * that is
 *
 * <pre>minimum + best rate * target time</pre>
 *
 * where the target is at least twice the usual time of a commit: the median of recent samples,
 * since uneven delays make their least far too short. While answers are held, the best rate does
 * not fall and the usual time does not rise, since the window would then measure itself.
 *
 * <p>Commits may also have become slower for a reason that fewer of them would not cure. So the
 * window grows until it lets more through than the cluster carried without it.
 */
final class WindowSize {
  private static final long SHORTEST_SAMPLE_MICROS = 100_000;

  /**
   * The least target unless threads lag. With more, commits doom one another. With less, batches
   * are small. See journal/measurements/commit-window.md.
   */
  private static final long BATCHING_MICROS = 24_000;

  /** A sample of fewer commits says little. */
  private static final int FEW = 8;

  /** Holding answers must let at least this much more through than went through before. */
  private static final double LEAST_GAIN = 1.05;

  /** The same while the cluster has a pause to make up for. */
  private static final double CATCH_UP_GAIN = 1.2;

  /** In one sample. */
  private static final double FASTEST_GROWTH = 2;

  /** Commits at this share of the best rate, for so many samples, are not slow from queueing. */
  private static final double SLOWER = 0.7;

  private static final int SLOW_SAMPLES = 5;

  /** About how often a commit waits for a thread. */
  private static final int THREAD_HOPS = 8;

  private final int minimum;

  // Of the last samples: commits a microsecond, and their mean time.
  private final double[] rates = new double[20];
  private final long[] times = new long[300];
  private int nextRate;
  private int nextTime;

  private double bestRate;
  private long batchingMicros = BATCHING_MICROS;
  private long targetMicros = BATCHING_MICROS;

  /** The rate before answers were held, and the commits in flight that would now beat it. */
  private double openRate;

  private double breakEven;
  private int openSamples;
  private int slowSamples;
  private double gain = LEAST_GAIN;
  private boolean seesQueue;

  // When this sample began, its number, and the commits in flight that arrived in it and in the
  // last.
  private long sampleMicros;
  private long sample;
  private int young;
  private int old;

  // The commits that ended in this sample, and their time.
  private int ended;
  private long totalMicros;

  private LongSummaryStatistics lagMicros = new LongSummaryStatistics();

  WindowSize(int minimum, long now) {
    this.minimum = minimum;
    sampleMicros = now;
  }

  int commits() {
    return (int) Math.max(minimum + bestRate * targetMicros, breakEven);
  }

  /** Those that arrived before the last sample are stuck, and must not keep others out (I8). */
  int inFlight() {
    return young + old;
  }

  /** Whether commits lately took over twice their least time. */
  boolean seesQueue() {
    return seesQueue;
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
      totalMicros += tookMicros;
    }
  }

  void tick(long now, boolean holdsAnswers, boolean hasArrears) {
    gain = hasArrears ? CATCH_UP_GAIN : LEAST_GAIN;
    if (now < sampleMicros + Math.max(SHORTEST_SAMPLE_MICROS, 3 * targetMicros)) {
      return;
    }
    // A hot object's writers need short queues at every thread.
    batchingMicros =
        lagMicros.getAverage() > GatewayLimits.TARGET_LAG_MICROS
            ? batchingMicros / 2
            : Math.min(batchingMicros + 1000, BATCHING_MICROS);
    if (ended >= Math.min(FEW, minimum)) {
      resize((double) ended / (now - sampleMicros), totalMicros / ended, holdsAnswers);
    }
    lagMicros = new LongSummaryStatistics();
    sample++;
    sampleMicros = now;
    old = young;
    young = 0;
    ended = 0;
    totalMicros = 0;
  }

  private void resize(double rate, long meanMicros, boolean holdsAnswers) {
    boolean threadsQueue = THREAD_HOPS * lagMicros.getAverage() > meanMicros;
    slowSamples = !threadsQueue && rate < SLOWER * bestRate ? slowSamples + 1 : 0;
    if (slowSamples == SLOW_SAMPLES) {
      // The cluster itself has become slower, so what was measured before no longer holds.
      Arrays.fill(times, meanMicros);
    }

    rates[nextRate] = rate;
    nextRate = (nextRate + 1) % rates.length;
    if (holdsAnswers) {
      bestRate = Math.max(bestRate, rate);
    } else {
      bestRate = Arrays.stream(rates).max().orElseThrow();
      openSamples = Math.min(openSamples + 1, rates.length);
      openRate += (rate - openRate) / openSamples;
      times[nextTime] = meanMicros;
      nextTime = (nextTime + 1) % times.length;
    }
    if (threadsQueue) {
      breakEven = 0;
    } else if (holdsAnswers) {
      breakEven = commits() * Math.min(gain * openRate / rate, FASTEST_GROWTH);
    } else {
      breakEven = gain * openRate * meanMicros;
    }
    long[] known = Arrays.stream(times).filter(time -> time > 0).sorted().toArray();
    if (known.length > 0) {
      seesQueue = meanMicros + lagMicros.getAverage() > 2 * known[0];
      // A flood at the threads has raised the median by the time that answers are held.
      long usualMicros = known[known.length / (holdsAnswers && threadsQueue ? 4 : 2)];
      // Each change of a hot object must get through the queues that a full window allows.
      long leastMicros = holdsAnswers ? batchingMicros * 3 / 4 : batchingMicros;
      targetMicros = Math.clamp(2 * usualMicros, leastMicros, GatewayLimits.STAGING_MICROS);
    }
  }
}
