package dev.keelson.server.node.health;

import dev.keelson.protocol.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Works out which single loss the cluster would not survive, even with every node counting. */
final class Margin {
  private static final int ZONES_THAT_SURVIVE_ONE = 3;

  private Margin() {}

  /** In plain words. A cluster of one node promises nothing of the kind, and so has none. */
  static List<String> weaknesses(NodeStatus view) {
    if (view.members().size() == 1) {
      return List.of();
    }
    List<Integer> single = shards(view, replicas -> replicas.size() == 1);
    if (!single.isEmpty()) {
      return List.of(
          "There is only one copy of %s, so a lost disk loses data."
              .formatted(Health.some("shard", single)));
    }
    List<Integer> voters = Majorities.votersOf(view);
    if (voters.size() < 3 || !shards(view, replicas -> replicas.size() < 3).isEmpty()) {
      return List.of("With fewer than three copies or voters, commits stop while a node is down.");
    }
    Map<String, List<Integer>> zones = new TreeMap<>();
    for (NodeStatus.Member member : view.members()) {
      zones.computeIfAbsent(member.zone(), _ -> new ArrayList<>()).add(member.node());
    }
    List<Integer> ownZones = zones.getOrDefault("", List.of());
    zones.remove("");
    List<String> weaknesses = new ArrayList<>();
    if (zones.size() + ownZones.size() >= ZONES_THAT_SURVIVE_ONE) {
      zones.forEach(
          (zone, nodes) -> {
            Predicate<List<Integer>> needsZone =
                group -> 2 * group.stream().filter(nodes::contains).count() >= group.size();
            if (needsZone.test(voters) || !shards(view, needsZone).isEmpty()) {
              weaknesses.add(
                  "Zone %s holds too many of the voters or of a shard's replicas, so commits would stop without it."
                      .formatted(zone));
            }
          });
    }
    return weaknesses;
  }

  private static List<Integer> shards(NodeStatus view, Predicate<List<Integer>> byReplicas) {
    return view.shards().stream()
        .filter(shard -> byReplicas.test(shard.replicas()))
        .map(NodeStatus.Shard::shard)
        .toList();
  }
}
