package dev.keelson.bench.load;

import dev.keelson.bench.ship.Graph;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The adjoining assemblies on which a swarm works, as of a time since the load began. */
final class BusyArea {
  private final Ship ship;
  private final Swarm swarm;
  private final int size;
  private final Zipf popularity;
  private final int[] placeOfRank;

  BusyArea(Ship ship, Swarm swarm) {
    this.ship = ship;
    this.swarm = swarm;
    size = Math.min(swarm.busyAssemblies(), ship.zones());
    popularity = new Zipf(size, swarm.busySkew());
    placeOfRank = Graph.shuffled(size, ~ship.seed() - 3);
  }

  int first(double seconds) {
    return firstInStay(stay(seconds));
  }

  /** Every assembly that has been busy up to this time. */
  IntStream allUntil(double seconds) {
    return IntStream.rangeClosed(0, stay(seconds))
        .map(this::firstInStay)
        .flatMap(first -> IntStream.range(first, first + size));
  }

  private int stay(double seconds) {
    return (int) (seconds / swarm.busySeconds());
  }

  private int firstInStay(int stay) {
    return ship.firstOfZones()
        + new SplittableRandom(Part.weight(ship.seed()) + stay).nextInt(ship.zones() - size + 1);
  }

  int end(double seconds) {
    return first(seconds) + size;
  }

  /** Where a visit starts. */
  int draw(double seconds, RandomGenerator random) {
    return first(seconds) + placeOfRank[popularity.draw(random)];
  }
}
