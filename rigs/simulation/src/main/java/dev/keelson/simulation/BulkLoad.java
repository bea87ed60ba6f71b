package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.simulation.world.World;

/** The progress of one thread that changes many objects and reads them back. */
final class BulkLoad {
  /** The update and the read may each run again once. */
  private static final int MOST_RUNS = 4;

  /** Three fetches for each object, at the longest round trip of a calm network. */
  final long allowedMicros;

  private final World world;
  private long steppedMicros;
  private int runs;

  BulkLoad(World world, int objects) {
    this.world = world;
    allowedMicros = 3L * objects * 12 * MILLIS;
  }

  Body watch(Body body) {
    runs++;
    return body.onStep(() -> steppedMicros = world.nowMicros());
  }

  boolean isAdvancing() {
    return runs <= MOST_RUNS && world.nowMicros() - steppedMicros < SECONDS;
  }
}
