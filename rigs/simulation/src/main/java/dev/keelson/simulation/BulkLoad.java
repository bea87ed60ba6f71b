package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.simulation.world.World;

/**
 * The progress of one thread that changes many objects and reads them back. With no cache that
 * takes a round trip for each, so it is held to that pace and not to a total time.
 */
final class BulkLoad {
  /** The update and the read may each run again once. */
  private static final int MOST_RUNS = 4;

  /** The longest round trip of a calm network. */
  private static final long STEP_MICROS = 12 * MILLIS;

  /** How far it may fall behind that pace, as it does while it commits. */
  private static final long SLACK_MICROS = SECONDS;

  private final World world;
  private long dueMicros;
  private int runs;

  BulkLoad(World world) {
    this.world = world;
  }

  Body watch(Body body) {
    runs++;
    return body.onStep(
        () -> dueMicros = Math.min(dueMicros + STEP_MICROS, world.nowMicros() + SLACK_MICROS));
  }

  void startPacing() {
    dueMicros = world.nowMicros() + SLACK_MICROS;
  }

  boolean keepsPace() {
    return runs <= MOST_RUNS && world.nowMicros() <= dueMicros;
  }
}
