package dev.keelson.bench.load;

import dev.keelson.bench.ship.Homes;
import dev.keelson.bench.ship.Ship;
import java.util.random.RandomGenerator;

/**
 * What the workstations do, whatever the rate.
 *
 * @param lanes the most transactions that one workstation runs at once; further arrivals queue
 * @param serial whether everybody has one lane, and the deck plan only two writers
 * @param burst the mean number of transactions that arrive together at a workstation
 * @param perAssembly how many of an assembly's 64 objects a visit reads
 * @param strayShare the share of transactions with one more visit, to anywhere in the ship
 * @param anywhereShare the share of all visits that go anywhere in the ship
 * @param anywhereSkew their Zipf exponent, on a linked ship
 * @param catalogueShare the share of the other visits that go to the catalogue, not home
 * @param hotRate changes of the deck plan a second
 * @param reviewRate changes a second to assemblies under review, or in {@code crowd} to the common
 *     zone
 * @param rewriteShare on a linked ship, the share of writes that replace a part, and not one field
 * @param reportObjects how much each long read-only report reads
 */
public record Traffic(
    Workload workload,
    int workstations,
    int lanes,
    boolean serial,
    double burst,
    int minReads,
    int maxReads,
    int perAssembly,
    double updateShare,
    double planShare,
    double strayShare,
    double anywhereShare,
    double anywhereSkew,
    double catalogueShare,
    double catalogueSkew,
    double homeSkew,
    double computeMillis,
    double hotRate,
    double reviewRate,
    double rewriteShare,
    Crowd crowd,
    Swarm swarm,
    int watchers,
    int reports,
    int reportObjects,
    FarOffice farOffice,
    Upheaval upheaval) {
  /** The transactions a second of the busiest workstations in a serial run. */
  private static final double SERIAL_BUSY_RATE = 30;

  /** How many further workstations change the deck plan. */
  public int hotWriters() {
    return serial ? 2 : 16;
  }

  /** The lanes of each of those, and of each reviewer. */
  int writerLanes() {
    return serial ? 1 : 4;
  }

  /**
   * A workstation's part of a step's load, against the others'. On a linked ship the busy tenth
   * offer a third. In any serial run they offer 30 a second each, unless that is over a third or
   * under the average, and the others offer the rest.
   */
  int weight(int workstation, Step step) {
    boolean busy = Workload.isBusy(workstation);
    if (serial && !step.saturates()) {
      double busyShare =
          Math.clamp(SERIAL_BUSY_RATE * step.working() / 10 / step.rate(), 0.1, 1 / 3.0);
      return busy ? (int) Math.round(100 * 9 * busyShare / (1 - busyShare)) : 100;
    }
    return !workload.isLinked() ? 1 : busy ? 9 : 2;
  }

  public int working() {
    return workload.working(workstations);
  }

  public Homes homes(Ship ship) {
    return new Homes(ship, workstations, crowd.assemblies());
  }

  /** Draws the slots that a visit reads. */
  long drawMask(RandomGenerator random) {
    long mask = perAssembly == Ship.SLOTS / 2 ? random.nextLong() : 0;
    if (mask == 0) {
      while (Long.bitCount(mask) < perAssembly) {
        mask |= 1L << random.nextInt(Ship.SLOTS);
      }
    }
    return mask;
  }
}
