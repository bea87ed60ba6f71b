package dev.keelson.server.node.health;

import dev.keelson.protocol.NodeStatus;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Works out whether the other nodes have all that one node's disk has. */
public final class Dispensable {
  private Dispensable() {}

  /** In plain words, why the cluster may still need this node's files. */
  public static Optional<String> objection(Health health, int node) {
    if (health.state() != Health.State.HEALTHY && health.state() != Health.State.DEGRADED) {
      return Optional.of("the other nodes do not serve without it");
    }
    List<NodeStatus.Shard> own =
        health.shards().stream().filter(shard -> shard.replicas().contains(node)).toList();
    if (own.stream().anyMatch(shard -> shard.replicas().size() < 3)) {
      return Optional.of("it has a shard with fewer than three copies");
    }
    boolean isMirror = health.node(node).filter(Health.Member::mirror).isPresent();
    return health.nodes().stream()
        .filter(other -> other.node() != node && !isWhole(other))
        .filter(
            other ->
                other.voter()
                    || (isMirror && other.mirror())
                    || own.stream().anyMatch(shard -> shard.replicas().contains(other.node())))
        .findFirst()
        .map(other -> "node %s is down, catching up or damaged too".formatted(other.node()));
  }

  /** Whether it counts, has all its history, and knows of no damage. */
  private static boolean isWhole(Health.Member member) {
    return member.up()
        && member.waiting().isEmpty()
        && Stream.of(
                "history_fetching",
                "damaged_pages",
                "store_damaged_indexes",
                "disk_unreadable_files",
                "disk_hung")
            .allMatch(name -> member.measures().getOrDefault(name, 0L) == 0);
  }
}
