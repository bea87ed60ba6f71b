package dev.keelson.bench.run;

import java.io.IOException;
import java.util.function.DoubleFunction;

/**
 * Finds the highest rate within the limits: a closed loop shows the ceiling, short trials bisect
 * below it, and only a full run counts. If no rate holds the limits, the result is a full run at
 * saturation.
 */
public final class RateSearch {
  /** Runs one step. */
  public interface Runner {
    Measurement run(Load load, boolean trial) throws IOException, InterruptedException;
  }

  private static final int BISECTIONS = 5;
  private static final int CONFIRMATIONS = 4;

  /** An open loop batches better than a closed one, so it may pass that one's ceiling. */
  private static final double HEADROOM = 1.25;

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
    double ceiling =
        Math.min(highest, HEADROOM * runner.run(saturation, true).committedPerSecond());
    double good = 0;
    if (ceiling == highest && holds(runner, loadAt.apply(highest))) {
      good = highest;
    } else {
      double bad = ceiling;
      for (int i = 0; i < BISECTIONS && bad >= 2; i++) {
        double rate = (good + bad) / 2;
        if (holds(runner, loadAt.apply(rate))) {
          good = rate;
        } else {
          bad = rate;
        }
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
