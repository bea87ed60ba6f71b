package dev.keelson.simulation;

import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The nodes' times of day, which may always be a little apart, and for a while far wrong. */
final class Clocks {
  /** How far a clock that counts as right may be from the truth. */
  static final long SKEW_MILLIS = 200;

  private static final long LONGEST_STEP_MILLIS = Duration.ofDays(30).toMillis();

  /** The leader's clock, and those of four peers. */
  private static final int MOST_VOTES = 5;

  /** A new cluster commits before its first leader has heard the others' clocks. */
  private static final long FOUNDING_MICROS = 500 * World.MILLIS;

  private static final long WATCH_MICROS = 10 * World.MILLIS;

  private final World world;
  private final Cluster cluster;
  private final boolean skewed;
  private final Map<Machine, Long> errors = new HashMap<>();
  private long worstErrorMillis;
  private boolean wereStepped;

  Clocks(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world();
    skewed = world.chance(0.5);
    worstErrorMillis = skewed ? SKEW_MILLIS : 0;
  }

  Instant trueTime() {
    return Instant.ofEpochMilli(Cluster.START_MILLIS + world.nowMicros() / 1000);
  }

  /** The furthest from the truth that a clock has been, unless the right ones outvoted it. */
  long worstErrorMillis() {
    return worstErrorMillis;
  }

  boolean wereStepped() {
    return wereStepped;
  }

  /** Steps these clocks alike, forwards or back, until the result is run. */
  Runnable step(List<Machine> machines) {
    long millis = world.spread(2 * SKEW_MILLIS, LONGEST_STEP_MILLIS) * (world.chance(0.7) ? 1 : -1);
    machines.forEach(machine -> set(machine, millis));
    wereStepped = true;
    watch();
    return () -> machines.forEach(this::mend);
  }

  /** Sets a clock as right as clocks are in this run. */
  void mend(Machine machine) {
    set(machine, skewed ? world.random().nextLong(-SKEW_MILLIS, SKEW_MILLIS) : 0);
  }

  private void set(Machine machine, long errorMillis) {
    world.trace().note(machine, "clock is set", errorMillis);
    machine.setClockError(errorMillis);
    errors.put(machine, Math.abs(errorMillis));
  }

  /** Notes how wrong the time may be, for as long as any clock is wrong. */
  private void watch() {
    List<Machine> wrong = cluster.machines().stream().filter(this::isWrong).toList();
    for (Machine machine : wrong) {
      if (machine.isUp() && !isOutvoted(machine)) {
        worstErrorMillis = Math.max(worstErrorMillis, errors.getOrDefault(machine, 0L));
      }
    }
    if (!wrong.isEmpty()) {
      world.after(WATCH_MICROS, this::watch);
    }
  }

  private boolean isOutvoted(Machine machine) {
    List<Machine> running =
        machine.status().members().stream()
            .map(member -> cluster.machine(member.node()))
            .filter(Machine::isUp)
            .toList();
    long wrong = running.stream().filter(this::isWrong).count();
    return world.nowMicros() > FOUNDING_MICROS && 2 * wrong < Math.min(running.size(), MOST_VOTES);
  }

  private boolean isWrong(Machine machine) {
    return errors.getOrDefault(machine, 0L) > SKEW_MILLIS;
  }
}
