package dev.keelson.bench;

import dev.keelson.bench.load.Workload;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import dev.keelson.protocol.Limits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What is loaded. The traffic's options give the defaults. */
final class ShipOptions {
  private static final long MIN_DEFAULT_OBJECTS = 1_000_000;

  @Option(
      names = "--objects",
      paramLabel = "N",
      description =
          "The ship's size. Default: 6,400 a workstation beside the catalogue, and at least 1,000,000.")
  @Nullable Long objects;

  @Option(names = "--object-bytes", paramLabel = "N", description = "Default: 400.")
  int objectBytes = 400;

  @Option(
      names = "--load-small",
      description =
          "Load parts with 8 bytes each. A part gets its full size when it is first written.")
  boolean loadSmall;

  @Option(
      names = "--plan-bytes",
      paramLabel = "N",
      description = "The deck plan's size; a change replaces 100 bytes. Default: 4096.")
  int planBytes = 4096;

  @Option(
      names = "--plans",
      paramLabel = "N",
      description = "Hot objects. Of several, a transaction uses two neighbours. Default: 1.")
  int plans = 1;

  Ship ship(FleetSize size) {
    long wanted =
        objects != null
            ? objects
            : Math.max(MIN_DEFAULT_OBJECTS, Ship.objectsFor(size.workstations()));
    Require.within("--objects", (double) wanted, 1000, 64_000_000_000L);
    Require.that(
        !size.typed || size.workload.isLinked(),
        "--typed needs --workload drift, crowd, swarm or aged");
    return Ship.of(
            size.seed,
            wanted,
            Require.within("--object-bytes", objectBytes, Part.MIN_BYTES, 512 << 10),
            Require.within("--plans", plans, 1, 10_000),
            Require.within("--plan-bytes", planBytes, Part.MIN_BYTES, Limits.OBJECT_BYTES),
            // Four times what each holds, so that workstations do not all hold the same ones.
            4 * size.coldPages())
        .storedAs(size.workload.layout(), size.storesRecords())
        .withValues(size.workload == Workload.SWARM, loadSmall);
  }
}
