package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;

import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.SiteMachine;
import dev.keelson.simulation.world.World;

/** A distant office with a site node, whose memory may hold anything from no page to all. */
record Office(SiteMachine site, long roundTripMicros) {
  static Office draw(Cluster cluster) {
    World world = cluster.world();
    long memoryBytes = world.chance(0.4) ? 64 << 20 : world.spread(8 << 10, 1 << 20);
    return new Office(
        cluster.addSiteMachine("site-far", memoryBytes), world.spread(20 * MILLIS, 240 * MILLIS));
  }

  void start(Cluster cluster) {
    cluster.moveAway(site.host(), roundTripMicros);
    site.start();
  }
}
