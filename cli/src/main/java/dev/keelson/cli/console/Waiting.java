package dev.keelson.cli.console;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Polls for a condition. */
public final class Waiting {
  public static final Duration FOR_EVER = ChronoUnit.FOREVER.getDuration();

  private static final long FIRST_PAUSE_MILLIS = 5;
  private static final long LONGEST_PAUSE_MILLIS = 250;

  private Waiting() {}

  /** Returns whether the condition came true in time. It is tested at least once. */
  public static boolean until(Duration limit, BooleanSupplier condition) {
    return poll(limit, condition::getAsBoolean, Boolean::booleanValue);
  }

  /** Returns the first result that meets the goal, or the last one when the time is up. */
  public static <T> T poll(Duration limit, Supplier<T> look, Predicate<T> goal) {
    long start = System.nanoTime();
    for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      T result = look.get();
      if (goal.test(result) || Duration.ofNanos(System.nanoTime() - start).compareTo(limit) >= 0) {
        return result;
      }
      try {
        Thread.sleep(pause);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new CommandException("Interrupted");
      }
    }
  }
}
