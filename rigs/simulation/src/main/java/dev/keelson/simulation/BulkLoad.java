package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.simulation.world.World;
import java.util.function.LongSupplier;

/**
 * The progress of one thread that changes many objects and reads them back. With no cache that
 * takes a round trip for each, so it is held to that pace and not to a total time.
 */
final class BulkLoad {
  /** The update and the read may each run again once. */
  private static final int MOST_RUNS = 4;

  /** The longest round trip of a calm network, to which the client's distance adds. */
  private static final long STEP_MICROS = 12 * MILLIS;

  /** How far it may fall behind that pace, as it does while it commits. */
  private static final long SLACK_MICROS = SECONDS;

  /** All its pauses together. It takes no step while it commits. */
  private static final long PAUSES_MICROS = 5 * SECONDS;

  /** From the last write to the first read: register, credit, commit, read index and fetch. */
  private static final int COMMIT_ROUND_TRIPS = 5;

  private final World world;
  private final LongSupplier distanceMicros;
  private long dueMicros;
  private long steppedMicros;
  private long pausedMicros;
  private int runs;
  private int batchPagesLeft;

  BulkLoad(World world, LongSupplier distanceMicros) {
    this.world = world;
    this.distanceMicros = distanceMicros;
  }

  Body watch(Body body) {
    runs++;
    return body.onStep(this::onStep).onBatch(this::onBatch);
  }

  /** Only pauses from now on count. */
  void forgivePauses() {
    steppedMicros = world.nowMicros();
    pausedMicros = 0;
  }

  void onStep() {
    batchPagesLeft = 0;
    advance();
  }

  /** A small cache takes many objects in many round trips, and the body sees none of those. */
  void onBatch(int objects) {
    batchPagesLeft = objects;
  }

  /** An answer with several of a batch's pages is a step, until each object has had a page. */
  void onFetched(int pages) {
    if (pages > 1 && batchPagesLeft > 0) {
      batchPagesLeft -= pages;
      advance();
    }
  }

  private void advance() {
    pausedMicros += pauseMicros();
    steppedMicros = world.nowMicros();
    long stepMicros = STEP_MICROS + distanceMicros.getAsLong();
    dueMicros = Math.min(dueMicros + stepMicros, steppedMicros + SLACK_MICROS);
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
        && world.nowMicros() <= dueMicros + COMMIT_ROUND_TRIPS * distanceMicros.getAsLong();
  }
}
