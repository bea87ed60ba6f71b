package dev.keelson.bench.floor;

import java.util.List;

/**
 * What all the processes of one run agree on.
 *
 * @param nodes where the servers are reached. The first leads.
 * @param allWrite whether this is peak-b, and not peak-a
 * @param processes how many processes share the workstations
 * @param startMillis when the warm-up begins, by the wall clock
 */
public record Plan(
    List<String> nodes,
    boolean allWrite,
    double rate,
    int workstations,
    int processes,
    boolean tls,
    long startMillis,
    int warmUpSeconds,
    int seconds) {
  /** How long before the start all servers must be listening. */
  static final int CONNECT_SECONDS = 3;

  // The means of peak-a and peak-b.
  static final int OBJECT_BYTES = 410;
  static final int PAGES_READ = 34;
  static final int READ_SET_BYTES = 16 * PAGES_READ;
  static final int PLAN_CHANGES_BYTES = 2000;
  static final int STRAY_BYTES = 32 * OBJECT_BYTES;

  /** The value of {@code System.nanoTime()} so many seconds after the start. */
  long nanosAt(int second) {
    return System.nanoTime()
        + (startMillis - System.currentTimeMillis() + 1000L * second) * 1_000_000;
  }
}
