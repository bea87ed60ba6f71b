package dev.keelson.simulation;

import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The nodes' times of day, which may always be a little apart, and for a while far wrong. */
final class Clocks {
  /** How far a clock that counts as right may be from the truth. */
  static final long SKEW_MILLIS = 200;

  private static final long LONGEST_STEP_MILLIS = Duration.ofDays(30).toMillis();

  private final World world;
  private final boolean skewed;
  private long worstErrorMillis;

  Clocks(World world) {
    this.world = world;
    skewed = world.chance(0.5);
  }

  Instant trueTime() {
    return Instant.ofEpochMilli(Cluster.START_MILLIS + world.nowMicros() / 1000);
  }

  /** The furthest that any clock has been from the truth. */
  long worstErrorMillis() {
    return worstErrorMillis;
  }

  /** Steps these clocks alike, forwards or back, until the result is run. */
  Runnable step(List<Machine> machines) {
    long millis = world.spread(2 * SKEW_MILLIS, LONGEST_STEP_MILLIS) * (world.chance(0.7) ? 1 : -1);
    machines.forEach(machine -> set(machine, millis));
    return () -> machines.forEach(this::mend);
  }

  /** Sets a clock as right as clocks are in this run. */
  void mend(Machine machine) {
    set(machine, skewed ? world.random().nextLong(-SKEW_MILLIS, SKEW_MILLIS) : 0);
  }

  private void set(Machine machine, long errorMillis) {
    world.trace().note(machine, "clock is set", errorMillis);
    machine.setClockError(errorMillis);
    worstErrorMillis = Math.max(worstErrorMillis, Math.abs(errorMillis));
  }
}
