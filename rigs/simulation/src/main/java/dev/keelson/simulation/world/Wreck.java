package dev.keelson.simulation.world;

import dev.keelson.server.core.Salvage;

/** Opens the disks of machines that have crashed. */
public final class Wreck {
  private Wreck() {}

  public static Salvage.Remains of(Cluster cluster, Machine machine) {
    return new Salvage.Remains(machine.disk().recover(), new HistoryDisk(cluster, machine));
  }
}
