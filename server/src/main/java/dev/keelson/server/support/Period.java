package dev.keelson.server.support;

/** Lets something happen at most once in a period. */
public final class Period {
  private final long micros;
  private long nextMicros = Long.MIN_VALUE;

  public Period(long micros) {
    this.micros = micros;
  }

  /** Whether the period has passed. If so, the next one starts. */
  public boolean isDue(long now) {
    if (now < nextMicros) {
      return false;
    }
    nextMicros = now + micros;
    return true;
  }

  public long nextMicros() {
    return nextMicros;
  }
}
