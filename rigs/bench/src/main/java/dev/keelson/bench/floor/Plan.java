package dev.keelson.bench.floor;

import java.util.List;

/**
 * What all the processes of one run agree on.
 *
 * @param nodes where the servers are reached. The first leads.
 * @param allWrite whether this is peak-b, and not peak-a
 * @param processes how many processes share the workstations
 */
public record Plan(
    List<String> nodes,
    boolean allWrite,
    double rate,
    int workstations,
    int processes,
    boolean tls,
    int warmUpSeconds,
    int seconds) {
  // The means of peak-a and peak-b.
  static final int OBJECT_BYTES = 410;
  static final int PAGES_READ = 34;
  static final int READ_SET_BYTES = 16 * PAGES_READ;
  static final int PLAN_CHANGES_BYTES = 2000;
  static final int STRAY_BYTES = 32 * OBJECT_BYTES;
}
