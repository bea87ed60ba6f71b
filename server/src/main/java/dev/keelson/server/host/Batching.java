package dev.keelson.server.host;

import java.util.function.LongSupplier;

/**
 * The one rule by which a thread lets work gather. A wake-up, a send or an fsync costs about the
 * same however much it carries, and as much as several transactions.
 *
 * <p>A thread that has been idle never waits. A busy one starts its batches an interval apart, and
 * takes all that has gathered. The interval is what would keep the thread two fifths busy, within
 * bounds, so it grows just when CPU is worth more than latency. An fsync costs about three
 * wake-ups, so the log's interval is three times as long. A read crosses four or five batches, and
 * an update only one or two fsyncs, so the log's may grow much further. Where hardly anybody reads
 * and updates are quick, a batch's bounds are twice as long.
 */
public final class Batching {
  private static final long MIN_INTERVAL_MICROS = 400;
  private static final long MAX_BATCH_MICROS = 550;
  private static final long MAX_SYNC_MICROS = 3000;
  private static final int STRETCH_FOR_UPDATES = 2;
  private static final double BUSY_SHARE = 0.4;
  private static final int INTERVALS_PER_SYNC = 3;

  // What being idle saves up: enough for a lone commit.
  private static final int SAVED_BATCHES = 16;
  private static final int SAVED_SYNCS = 4;

  /** Spaces out one kind of batch. */
  public final class Pace {
    private final int intervals;
    private final LongSupplier maxMicros;
    private final int saved;

    /** When the last batch began, less the time that idleness has saved up. */
    private long lastMicros = Long.MIN_VALUE / 2;

    private boolean isForced;

    private Pace(int intervals, LongSupplier maxMicros, int saved) {
      this.maxMicros = maxMicros;
      this.intervals = intervals;
      this.saved = saved;
    }

    /** The time for the next batch, which may have passed. */
    public long dueMicros() {
      return isForced ? Long.MIN_VALUE : lastMicros + intervalMicros();
    }

    /**
     * Makes the next batch due at once, for work that has already gathered elsewhere. Batches of
     * this thread's own then wait longer, for up to two intervals, and so mostly join a forced one.
     */
    public void force() {
      isForced = true;
    }

    /** How soon the next batch may begin if it is urgent. It still counts as begun when due. */
    public long earliestMicros() {
      return lastMicros;
    }

    /** A batch begins. */
    public void begin(long nowMicros) {
      long interval = intervalMicros();
      lastMicros =
          Math.clamp(lastMicros + interval, nowMicros - saved * interval, nowMicros + interval);
      isForced = false;
    }

    /** How far apart the batches of a busy thread are at present. */
    public long intervalMicros() {
      long micros = Math.max((long) (workMicros / BUSY_SHARE), stretch * MIN_INTERVAL_MICROS);
      return Math.min(intervals * micros, maxMicros.getAsLong());
    }
  }

  private volatile int stretch = 1;

  private final Pace batches = new Pace(1, () -> stretch * MAX_BATCH_MICROS, SAVED_BATCHES);
  private final Pace syncs = new Pace(INTERVALS_PER_SYNC, () -> MAX_SYNC_MICROS, SAVED_SYNCS);

  /** A moving average of what a batch takes. */
  private double workMicros;

  /** The pace of polling for events and running agents. */
  public Pace batches() {
    return batches;
  }

  /** The pace of handing what was appended to the log's writer. */
  public Pace syncs() {
    return syncs;
  }

  /** Learns whether the node's work is almost all quick updates. Any thread may call it. */
  public void setStretched(boolean isStretched) {
    stretch = isStretched ? STRETCH_FOR_UPDATES : 1;
  }

  /** Learns how long a batch kept the thread busy. A stall counts as a long batch, no more. */
  public void onWorked(long micros) {
    workMicros += (Math.min(micros, 2 * MAX_BATCH_MICROS) - workMicros) / 32;
  }
}
