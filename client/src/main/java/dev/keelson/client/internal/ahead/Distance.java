package dev.keelson.client.internal.ahead;

/** How far away the gateway is, and so what a wait costs and how much may be on its way. */
final class Distance {
  private static final int SAMPLES = 256;

  /** The first calls are slow anywhere, since they connect and load classes. */
  private static final int FIRST_SAMPLES = 4;

  /**
   * What a wait is worth nearby. Its request alone costs a full network as much as 18 KB. See
   * journal/decisions/the-price-of-a-guess.md.
   */
  private static final int NEAR_WAIT_BYTES = 28 << 10;

  /** Beyond this round trip, each step of distance makes a wait worth so many more bytes. */
  private static final long NEAR_NANOS = 6_000_000;

  private static final long NANOS_A_STEP = 2_000_000;
  private static final int BYTES_A_STEP = 28 << 10;
  private static final int MAX_STEPS = 13;

  /** The weight of one page in the mean size of all. */
  private static final double PAGE_WEIGHT = 1.0 / 16;

  /** What an answer may take beyond its round trips before that is a sign of a queue. */
  private static final long SLACK_NANOS = 5_000_000;

  /** The usual time of a call is the lowest mean of this many in a row. */
  private static final int SAMPLES_A_MEAN = 16;

  /** If that exceeds the shortest by more, the cause is a lasting queue and not an uneven link. */
  private static final long MAX_UNEVEN_NANOS = 15_000_000;

  /** Answers count as queueing once this many more have been late than prompt. */
  private static final int LATE_ANSWERS = 3;

  private static final int MIN_WINDOW_PAGES = 4;
  private static final int FIRST_WINDOW_PAGES = 32;
  private static final int MAX_WINDOW_PAGES = 512;

  // The shortest round trips of this run of samples and of the last.
  private long shortest = Long.MAX_VALUE;
  private long shortestBefore = Long.MAX_VALUE;
  private long samples;

  // The same for their lowest means, and the sum for the next mean.
  private long lowestMean = Long.MAX_VALUE;
  private long lowestMeanBefore = Long.MAX_VALUE;
  private long sum;

  /** What a call takes while nothing queues. On an uneven link the shortest says little of that. */
  private volatile long usualNanos;

  /** Without any queue, so that a busy cluster does not look far and draw more guesses. */
  private volatile long roundTripNanos;

  /** From 0 to twice {@link #LATE_ANSWERS}. */
  private volatile int lateAnswers;

  private double windowPages = FIRST_WINDOW_PAGES;
  private double pageBytes = 16 << 10;
  private volatile boolean hasSite;

  /** With a site node most waits are short, and a wrong guess takes the long link's bytes. */
  void setHasSite(boolean hasSite) {
    this.hasSite = hasSite;
  }

  /** Needs no lock. */
  synchronized void onRoundTrip(long nanos) {
    if (++samples % SAMPLES == 0) {
      shortestBefore = shortest;
      shortest = Long.MAX_VALUE;
      lowestMeanBefore = lowestMean;
      lowestMean = Long.MAX_VALUE;
    }
    shortest = Math.min(shortest, nanos);
    sum += nanos;
    if (samples % SAMPLES_A_MEAN == 0) {
      lowestMean = Math.min(lowestMean, sum / SAMPLES_A_MEAN);
      sum = 0;
    }
    if (samples >= FIRST_SAMPLES) {
      roundTripNanos = Math.min(shortest, shortestBefore);
      usualNanos =
          samples < SAMPLES_A_MEAN
              ? roundTripNanos
              : Math.min(Math.min(lowestMean, lowestMeanBefore), roundTripNanos + MAX_UNEVEN_NANOS);
      lateAnswers = Math.clamp(lateAnswers + (nanos > promptNanos() ? 1 : -1), 0, 2 * LATE_ANSWERS);
    }
  }

  /** Whether the client's own calls wait behind others, so that a wasted guess delays everyone. */
  boolean isQueueing() {
    return lateAnswers >= LATE_ANSWERS;
  }

  /** The longest that an answer takes while nothing queues. */
  long promptNanos() {
    return 2 * usualNanos + SLACK_NANOS;
  }

  /** How far away the gateway is, from 0 for nearby. */
  int steps() {
    return hasSite ? 0 : Math.clamp((roundTripNanos - NEAR_NANOS) / NANOS_A_STEP, 0, MAX_STEPS);
  }

  /** How many bytes are worth wasting to save one wait. */
  int bytesOfAWait() {
    return NEAR_WAIT_BYTES + BYTES_A_STEP * steps();
  }

  /** The size of a whole page as it travels. */
  double pageBytes() {
    return pageBytes;
  }

  void onPage(long bytes) {
    pageBytes += PAGE_WEIGHT * (bytes - pageBytes);
  }

  /** How many guessed pages may be in flight, which is what a real fetch can be stuck behind. */
  double windowPages() {
    return windowPages;
  }

  /** Doubles the window in each round of prompt answers, and halves it in a round of late ones. */
  void onGuessesAnswered(double pages, boolean prompt) {
    windowPages =
        Math.clamp(windowPages + (prompt ? pages : -pages / 2), MIN_WINDOW_PAGES, MAX_WINDOW_PAGES);
  }
}
