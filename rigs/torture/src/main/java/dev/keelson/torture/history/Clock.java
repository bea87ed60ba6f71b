package dev.keelson.torture.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The machine's monotonic clock, shifted once to the time of day. Processes on one machine that are
 * given the same shift agree exactly, and no step of the system's clock reorders their events.
 */
public record Clock(long shiftMicros) {
  /** A clock that shows the time of day. */
  public static Clock system() {
    long now = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    return new Clock(now - System.nanoTime() / 1000);
  }

  public long micros() {
    return System.nanoTime() / 1000 + shiftMicros;
  }

  /** A reading as the time of day in UTC, to look up in logs. */
  public static String format(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString().substring(11);
  }
}
