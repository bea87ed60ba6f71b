package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.World;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The shape of one run. Sizes are mostly tiny, so that rare paths are the usual ones.
 *
 * @param grows whether nodes are added in the storm, and the copies left to rise with them
 */
record Setup(
    int nodes,
    int shards,
    int replication,
    boolean grows,
    int workstations,
    int indexKeepers,
    long stormMicros,
    long rushMicros,
    boolean largeObjects,
    boolean rollsAllBack,
    Conditions conditions,
    Tuning tuning) {

  static Setup draw(World world) {
    SplittableRandom random = world.random();
    int nodes = world.pick(List.of(1, 2, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7));
    boolean largeObjects = world.chance(0.4);
    boolean rushes = world.chance(0.15);
    return new Setup(
        nodes,
        random.nextInt(1, 5),
        Math.min(nodes, world.pick(List.of(1, 3, 3, 3, 3, 3, 5))),
        nodes < 3 && world.chance(0.6),
        rushes ? random.nextInt(4, 9) : random.nextInt(2, 6),
        world.chance(0.2) ? 2 : 0,
        world.spread(SECONDS, 16 * SECONDS),
        rushes ? world.spread(SECONDS, 3 * SECONDS) : 0,
        largeObjects,
        world.chance(0.08),
        new Conditions(
            world.spread(50, 5 * MILLIS),
            world.spread(100, 10 * MILLIS),
            world.chance(0.3) ? 0 : world.spread(1, 200) / 1e4,
            world.chance(0.5) ? 0 : world.spread(1, 500) / 1e4,
            world.chance(0.7) ? 0.001 : 0.1,
            world.chance(0.5)),
        new Tuning(
            world.spread(256, 1 << 20),
            world.spread(100 * MILLIS, 3 * SECONDS),
            world.spread(1 << 10, 4 << 20),
            world.spread(100 * MILLIS, 5 * SECONDS),
            1 << random.nextInt(4, 12),
            world.spread(256, 1 << 20),
            largeObjects ? 16 << 20 : world.spread(12 << 10, 64 << 10),
            world.spread(64, 1 << 20),
            world.chance(0.8) ? 1 << 30 : world.spread(32 << 10, 1 << 20),
            world.chance(0.6) ? 300 * SECONDS : world.spread(2 * SECONDS, 6 * SECONDS),
            world.chance(0.7) ? 64 : 1,
            world.pick(List.of(0, 400, 64 << 10, 64 << 10)),
            world.pick(List.of(1, 1, 2, 3))));
  }
}
