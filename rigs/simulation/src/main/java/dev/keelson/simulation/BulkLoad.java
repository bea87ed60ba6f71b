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

  /** All its pauses together. It takes no step while it commits or prefetches. */
  private static final long PAUSES_MICROS = 5 * SECONDS;

  private final World world;
  private long dueMicros;
  private long steppedMicros;
  private long pausedMicros;
  private int runs;

  BulkLoad(World world) {
    this.world = world;
  }

  Body watch(Body body) {
    runs++;
    return body.onStep(this::onStep);
  }

  /** Only pauses from now on count. */
  void forgivePauses() {
    steppedMicros = world.nowMicros();
    pausedMicros = 0;
  }

  private void onStep() {
    pausedMicros += pauseMicros();
    steppedMicros = world.nowMicros();
    dueMicros = Math.min(dueMicros + STEP_MICROS, steppedMicros + SLACK_MICROS);
  }

  private long pauseMicros() {
    long micros = world.nowMicros() - steppedMicros;
    return micros > SLACK_MICROS ? micros : 0;
  }

  void startPacing() {
    dueMicros = world.nowMicros() + SLACK_MICROS;
  }

  boolean keepsPace() {
    return runs <= MOST_RUNS
        && pausedMicros + pauseMicros() <= PAUSES_MICROS
        && world.nowMicros() <= dueMicros;
  }
}
