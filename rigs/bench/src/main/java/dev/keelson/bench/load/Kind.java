package dev.keelson.bench.load;

/** The kinds of transaction, each with its limit on the 99th percentile of latency. */
public enum Kind {
  READ(10_000),
  UPDATE(50_000),
  HOT_WRITE(50_000),
  REVIEW(50_000),
  /** An engineer's update that also raises a counter. */
  COUNTER(50_000),
  REPORT(Long.MAX_VALUE),
  /** Those of any kind that were refused or left in doubt, which also count under their own. */
  FAILED(Long.MAX_VALUE),
  /**
   * This and the next divide the latencies of {@link #UPDATE}, by whether the deck plan was read.
   */
  UPDATE_WITH_PLAN(Long.MAX_VALUE),
  UPDATE_WITHOUT_PLAN(Long.MAX_VALUE),
  /** This and the rest stand for the engineers' kinds behind the long link. */
  FAR_READ(Long.MAX_VALUE),
  FAR_UPDATE(Long.MAX_VALUE),
  FAR_UPDATE_WITH_PLAN(Long.MAX_VALUE),
  FAR_UPDATE_WITHOUT_PLAN(Long.MAX_VALUE);

  /** A transaction that takes longer, a report aside, is starved. */
  static final long STARVED_MICROS = 10_000_000;

  /**
   * The limit for reads over a network, and on a linked ship, where some misses cannot be avoided.
   */
  private static final long FAR_READ_MICROS = 25_000;

  private final long limitMicros;

  Kind(long limitMicros) {
    this.limitMicros = limitMicros;
  }

  public long limitMicros(boolean farReads) {
    return this == READ && farReads ? FAR_READ_MICROS : limitMicros;
  }

  /** What an engineer's kind is recorded as behind the long link. */
  Kind far() {
    return switch (this) {
      case READ -> FAR_READ;
      case UPDATE, COUNTER -> FAR_UPDATE;
      case UPDATE_WITH_PLAN -> FAR_UPDATE_WITH_PLAN;
      case UPDATE_WITHOUT_PLAN -> FAR_UPDATE_WITHOUT_PLAN;
      default -> this;
    };
  }
}
