package dev.keelson.bench;

import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.run.Slice;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Driver;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The first step of a run on many machines. */
@Command(
    name = "load",
    description = "Loads a ship, or one slice of it, into a given cluster.",
    sortOptions = false,
    abbreviateSynopsis = true)
final class LoadCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin SliceOption machine = new SliceOption();
  @Mixin FleetSize size = new FleetSize();
  @Mixin ShipOptions shipOptions = new ShipOptions();
  @Mixin Console console = new Console();

  /** Returns the objects loaded a second. */
  static double load(Driver driver, Ship ship, Slice slice, Console console) {
    long objects = slice.of(0, ship.assemblies()).mapToLong(ship::objectsIn).sum();
    console.progressf("Loading %,d objects", objects);
    long before = System.nanoTime();
    driver.load(slice.from(ship.assemblies()), slice.to(ship.assemblies()));
    double seconds = (System.nanoTime() - before) / 1e9;
    console.progressf("  in %.1f s (%,.0f objects/s)", seconds, objects / seconds);
    return objects / seconds;
  }

  @Override
  public Integer call() {
    size.requireShip();
    Ship ship = shipOptions.ship(size);
    try (Driver driver = new KeelsonStore().open(cluster.endpoint(false), ship)) {
      console.showFigure("load_objects_per_s", load(driver, ship, machine.slice, console));
    }
    return 0;
  }
}
