package dev.keelson.server.node.health;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.wire.Eras;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Judges the second site by a main node's view. */
final class SecondSite {
  /** A take-over would lose more than a moment. */
  private static final long STALE_MILLIS = 5000;

  private SecondSite() {}

  /** By the leader's gauges. */
  static boolean isCurrent(Map<String, Long> measures) {
    return measures.getOrDefault("mirror_ready", 0L) == 1
        && measures.getOrDefault("mirror_lag_millis", 0L) <= STALE_MILLIS;
  }

  static boolean hasAllCopies(List<Health.Member> mirrors, int shards, Map<String, Long> measures) {
    long copies = Math.min(measures.getOrDefault("replication", 0L), mirrors.size());
    return mirrors.stream().mapToLong(Health.Member::replicas).sum() >= shards * copies;
  }

  /** The old main site's nodes that have not heard of a take-over. */
  static List<String> rivals(NodeStatus view, List<NodeStatus> all) {
    List<Integer> nodes =
        all.stream()
            .filter(
                one ->
                    one.identity() == view.identity() && Eras.of(one.term()) < Eras.of(view.term()))
            .filter(one -> one.members().stream().anyMatch(member -> member.node() == one.node()))
            .map(NodeStatus::node)
            .distinct()
            .sorted()
            .toList();
    return nodes.isEmpty()
        ? List.of()
        : List.of(
            "The take-over is not known to %s of the old main site, and whatever is committed there will be lost. Stop the old site now."
                .formatted(Health.some("node", nodes)));
  }

  /** In plain words. Without a leader nothing is known, which is complained of by itself. */
  static List<String> problems(NodeStatus view) {
    if (view.leader() != view.node()) {
      return List.of();
    } else if (view.mirrors().stream().anyMatch(NodeStatus.Member::voter)) {
      return List.of("A switch-over is moving the votes. Keep both sites running.");
    }
    List<String> problems = new ArrayList<>();
    long lagMillis = Health.measure(view, "mirror_lag_millis");
    if (Health.measure(view, "mirror_ready") == 0) {
      problems.add(
          "The second site has not been ready to take over for %d s. It is copying, or out of reach."
              .formatted(lagMillis / 1000));
    } else if (lagMillis > STALE_MILLIS) {
      problems.add(
          "The second site is %d s behind, and a take-over would lose that much."
              .formatted(lagMillis / 1000));
    }
    long copies = Math.min(Health.measure(view, "replication"), view.mirrors().size());
    List<Integer> lacking =
        view.mirrorShards().stream()
            .filter(shard -> shard.replicas().size() < copies)
            .map(NodeStatus.Shard::shard)
            .toList();
    if (!lacking.isEmpty()) {
      problems.add(
          "There are not yet %d mirrors of %s.".formatted(copies, Health.some("shard", lacking)));
    }
    return problems;
  }
}
