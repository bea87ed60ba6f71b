package dev.keelson.bench.load;

/** Traffic for tests. */
public final class Fixtures {
  private Fixtures() {}

  /** A workload as its table has it, but for the share of updates. */
  public static Traffic traffic(Workload workload, int workstations, double updateShare) {
    int least = workload.isSpiral() ? 2000 : 200;
    return new Traffic(
        workload,
        workstations,
        4,
        least,
        2000,
        32,
        updateShare,
        workload.planShare(),
        0.02,
        0,
        0.1,
        0.99,
        0,
        0,
        50,
        0,
        0,
        1000,
        Upheaval.NONE);
  }
}
