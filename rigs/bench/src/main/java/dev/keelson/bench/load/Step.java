package dev.keelson.bench.load;

/**
 * A stretch of load that all processes run together.
 *
 * @param startMillis when measuring starts, by the wall clock
 * @param leadInMillis how long load runs before that. An open loop rises through its first half.
 * @param working the workstations with numbers below this run transactions
 * @param rate their arrivals a second, in all; or 0 for a closed loop
 * @param concurrency in a closed loop, their transactions in flight, in all
 * @param trial whether this only warms up or probes: it has no faults, and drops its backlog early
 */
public record Step(
    long startMillis,
    long leadInMillis,
    int seconds,
    int working,
    double rate,
    int concurrency,
    Overload overload,
    boolean trial) {
  public boolean saturates() {
    return rate == 0;
  }

  /** When a fault that was asked for strikes. */
  public int faultSecond() {
    return seconds / 3;
  }
}
