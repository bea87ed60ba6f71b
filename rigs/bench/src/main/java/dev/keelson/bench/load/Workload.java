package dev.keelson.bench.load;

import java.util.Locale;
import java.util.random.RandomGenerator;

/** The named workloads, and what each makes of the settings that are not given. */
public enum Workload {
  PEAK_A(200, 0.05, 0.2),
  PEAK_B(200, 1, 0.2),
  STORM(2500, 0.05, 1),
  SPIRAL(1000, 1, 1),
  SILENT(1000, 1, 1);

  private final int workstations;
  private final double updateShare;
  private final double planShare;

  Workload(int workstations, double updateShare, double planShare) {
    this.workstations = workstations;
    this.updateShare = updateShare;
    this.planShare = planShare;
  }

  public int workstations() {
    return workstations;
  }

  public double updateShare() {
    return updateShare;
  }

  /** The share of transactions that read the deck plan. */
  public double planShare() {
    return planShare;
  }

  /** Whether its transactions are the long ones: 2,000 reads, compute, 50 writes. */
  public boolean isSpiral() {
    return this == SPIRAL || this == SILENT;
  }

  /** How many of the workstations run transactions. They are those with the lowest numbers. */
  public int working(int workstations) {
    return this == STORM ? Math.ceilDiv(workstations, 2) : workstations;
  }

  /** How many objects an updating transaction writes. */
  int drawWrites(RandomGenerator random) {
    return switch (this) {
      case PEAK_A, STORM -> random.nextInt(5, 51);
      case PEAK_B -> random.nextDouble() < 0.95 ? random.nextInt(3, 8) : random.nextInt(5, 51);
      case SPIRAL, SILENT -> 50;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
