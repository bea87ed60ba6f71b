package dev.keelson.bench.load;

/** Traffic for tests. */
public final class Fixtures {
  private Fixtures() {}

  /** A workload as its table has it, but for the share of updates. */
  public static Traffic traffic(Workload workload, int workstations, double updateShare) {
    return traffic(workload, workstations, updateShare, FarOffice.NONE);
  }

  public static Traffic traffic(
      Workload workload, int workstations, double updateShare, FarOffice farOffice) {
    return traffic(workload, workstations, updateShare, farOffice, false);
  }

  public static Traffic serial(Workload workload, int workstations) {
    return traffic(workload, workstations, workload.updateShare(), FarOffice.NONE, true);
  }

  private static Traffic traffic(
      Workload workload,
      int workstations,
      double updateShare,
      FarOffice farOffice,
      boolean serial) {
    int least = workload.isSpiral() ? 2000 : 200;
    return new Traffic(
        workload,
        workstations,
        serial ? 1 : 4,
        serial,
        workload.burst(),
        least,
        2000,
        32,
        updateShare,
        workload.planShare(),
        0.02,
        workload.anywhereShare(),
        0.8,
        0.1,
        0.99,
        0,
        0,
        50,
        workload.reviewRate(),
        0.25,
        workload == Workload.CROWD ? new Crowd(100, workstations, 0.05, 8, 60) : Crowd.NONE,
        workload == Workload.SWARM ? new Swarm(6, 80, 5, 0.9, 0.1, 0.1) : Swarm.NONE,
        0,
        0,
        1000,
        farOffice,
        Upheaval.NONE);
  }
}
