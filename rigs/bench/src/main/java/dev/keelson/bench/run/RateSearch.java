package dev.keelson.bench.run;

import java.io.IOException;
import java.util.function.DoubleFunction;

/**
 * Finds the highest rate within the limits: a closed loop gives a first guess, short trials bracket
 * and bisect from there, and only a full run counts. If no rate holds the limits, the result is a
 * full run at saturation.
 */
public final class RateSearch {
  /** Runs one step. */
  public interface Runner {
    Measurement run(Load load, boolean trial) throws IOException, InterruptedException;
  }

  private static final int BISECTIONS = 5;
  private static final int CONFIRMATIONS = 4;

  private static final double PRECISION = 0.04;

  /** The step upwards where an open loop does better than the closed one, which contends more. */
  private static final double ADVANCE = 1.5;

  private static final double RETREAT = 0.85;

  private RateSearch() {}

  /**
   * Searches.
   *
   * @param loadAt how a rate is offered
   * @param highest the most that can be offered
   */
  public static Measurement find(
      Runner runner, Load saturation, DoubleFunction<Load> loadAt, double highest)
      throws IOException, InterruptedException {
    double good = 0;
    double next =
        Math.clamp(
            runner.run(saturation, true).committedPerSecond(), Math.min(1, highest), highest);
    while (good < highest && holds(runner, loadAt.apply(next))) {
      good = next;
      next = Math.min(highest, ADVANCE * next);
    }
    double bad = next;
    for (int i = 0; i < BISECTIONS && bad - good > PRECISION * bad; i++) {
      double rate = (good + bad) / 2;
      if (holds(runner, loadAt.apply(rate))) {
        good = rate;
      } else {
        bad = rate;
      }
    }
    for (int i = 0; i < CONFIRMATIONS && good > 0; i++, good *= RETREAT) {
      Measurement run = runner.run(loadAt.apply(good), false);
      if (run.withinLimits()) {
        return run;
      }
    }
    return runner.run(saturation, false);
  }

  /** One stall spoils a short trial, so a trial that kept up with its arrivals gets a second. */
  private static boolean holds(Runner runner, Load load) throws IOException, InterruptedException {
    Measurement trial = runner.run(load, true);
    return trial.withinLimits()
        || (trial.committedPerSecond() > 0.98 * load.rate()
            && runner.run(load, true).withinLimits());
  }
}
