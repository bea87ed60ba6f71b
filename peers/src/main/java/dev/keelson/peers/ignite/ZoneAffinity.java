package dev.keelson.peers.ignite;

import dev.keelson.bench.ship.Ship;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.ignite.cache.affinity.rendezvous.RendezvousAffinityFunction;
import org.apache.ignite.cluster.ClusterNode;
import org.jspecify.annotations.Nullable;

/**
 * Keeps long stretches of assemblies in one partition, and gives all partitions the same primary. A
 * transaction then deals with one node, though it reads a home, the catalogue and the deck plan.
 */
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
  public List<ClusterNode> assignPartition(
      int partition,
      List<ClusterNode> nodes,
      int backups,
      @Nullable Map<UUID, Collection<ClusterNode>> neighbours) {
    return super.assignPartition(0, nodes, backups, neighbours);
  }

  @Override
  public int partition(Object key) {
    long number = (Long) key;
    int assembly = number < 0 ? (int) ~number : Ship.assemblyOf(number);
    return assembly / STRETCH % PARTITIONS;
  }
}
