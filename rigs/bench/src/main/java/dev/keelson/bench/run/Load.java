package dev.keelson.bench.run;

import dev.keelson.bench.load.Overload;
import dev.keelson.bench.load.Step;

/**
 * How hard to push.
 *
 * @param working how many workstations run transactions
 * @param rate their arrivals a second, in all; or 0 for a closed loop
 * @param concurrency in a closed loop, their transactions in flight
 */
public record Load(int working, double rate, int concurrency, Overload overload) {
  public static Load open(int working, double rate) {
    return new Load(working, rate, 0, Overload.NONE);
  }

  public static Load closed(int working, int concurrency) {
    return new Load(working, 0, concurrency, Overload.NONE);
  }

  public Load with(Overload overload) {
    return new Load(working, rate, concurrency, overload);
  }

  public Step at(long startMillis, long leadInMillis, int seconds, boolean trial) {
    return new Step(
        startMillis, leadInMillis, seconds, working, rate, concurrency, overload, trial);
  }
}
