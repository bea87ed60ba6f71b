package dev.keelson.peers.ignite;

import dev.keelson.bench.ship.Ship;
import org.apache.ignite.cache.affinity.rendezvous.RendezvousAffinityFunction;

/** Keeps long stretches of assemblies in one partition, so that most homes have one primary. */
final class ZoneAffinity extends RendezvousAffinityFunction {
  private static final long serialVersionUID = 1;
  private static final int PARTITIONS = 96;
  private static final int STRETCH = 5 * Ship.HOME;

  ZoneAffinity() {
    super(false, PARTITIONS);
  }

  /** The key of an assembly's header. An object's key is its number. */
  static long headerKey(int assembly) {
    return ~(long) assembly;
  }

  @Override
  public int partition(Object key) {
    long number = (Long) key;
    int assembly = number < 0 ? (int) ~number : Ship.assemblyOf(number);
    return assembly / STRETCH % PARTITIONS;
  }
}
