package dev.keelson.bench.load;

import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Part;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** The named workloads, and what each makes of the settings that are not given. */
public enum Workload {
  PEAK_A(200, 0.05, 0.2),
  PEAK_B(200, 1, 0.2),
  STORM(2500, 0.05, 1),
  SPIRAL(1000, 1, 1),
  SILENT(1000, 1, 1),
  DRIFT(200, 0.05, 0.2),
  CROWD(200, 0.05, 0.2),
  SWARM(200, 0.05, 0.2),
  AGED(200, 0.05, 0.2),
  TOOL(200, 0.05, 0.2),
  /** Has no ship and no traffic: one workstation times a list of operations. */
  OO7(1, 0, 0);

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

  /** The share of visits that go anywhere in the ship. */
  public double anywhereShare() {
    return switch (this) {
      case AGED -> 2.0 / 3;
      case SWARM -> 0.03;
      default -> 0;
    };
  }

  /** Changes a second to assemblies under review, or to the common zone. */
  public double reviewRate() {
    return switch (this) {
      case DRIFT, AGED, TOOL -> 100;
      case CROWD -> 10;
      default -> 0;
    };
  }

  /** The mean number of transactions that arrive together at a workstation. */
  public double burst() {
    return this == SWARM ? 4 : 1;
  }

  /** Whether its transactions are the long ones: 2,000 reads, compute, 50 writes. */
  public boolean isSpiral() {
    return this == SPIRAL || this == SILENT;
  }

  public Layout layout() {
    return switch (this) {
      case DRIFT, CROWD, SWARM -> Layout.LINKED;
      case AGED -> Layout.SCATTERED;
      case TOOL -> Layout.INDEXED;
      default -> Layout.FLAT;
    };
  }

  /** The peaks also run on the ship of {@code drift}, so that a huge one is loaded only once. */
  public boolean runsOn(Layout found) {
    return found == layout() || (found == Layout.LINKED && (this == PEAK_A || this == PEAK_B));
  }

  /** Whether its tool follows references from one assembly to the next, on a ship that moves. */
  public boolean isLinked() {
    return layout() != Layout.FLAT;
  }

  /** One workstation in each ten is. Its place among them varies, so that processes get alike. */
  static boolean isBusy(int workstation) {
    return workstation % 10 == Math.floorMod(Part.weight(workstation / 10) >> 32, 10);
  }

  /** How many of the workstations run transactions. They are those with the lowest numbers. */
  public int working(int workstations) {
    return this == STORM ? Math.ceilDiv(workstations, 2) : workstations;
  }

  /** How many objects an updating transaction writes. */
  int drawWrites(RandomGenerator random) {
    return switch (this) {
      case PEAK_A, STORM, DRIFT, CROWD, SWARM, AGED, TOOL, OO7 -> random.nextInt(5, 51);
      case PEAK_B -> random.nextDouble() < 0.95 ? random.nextInt(3, 8) : random.nextInt(5, 51);
      case SPIRAL, SILENT -> 50;
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
