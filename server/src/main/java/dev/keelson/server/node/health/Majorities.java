package dev.keelson.server.node.health;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.host.BrokenBulkLinks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Works out which groups have a majority of nodes that count, and not only answer. */
final class Majorities {
  /** A member that has answered, and whose disk does not hang. */
  private record Up(
      NodeStatus.Standing standing,
      List<Integer> brokenBulkLinks,
      boolean hasJoined,
      Set<Integer> readyShards,
      boolean hasRoom) {}

  private final NodeStatus view;
  private final Map<Integer, Up> up = new TreeMap<>();

  Majorities(NodeStatus view, List<Health.Member> members, List<PollAnswer> answers) {
    this.view = view;
    for (Health.Member member : members) {
      for (PollAnswer answer : answers) {
        if (member.up()
            && member.measures().getOrDefault("disk_hung", 0L) == 0
            && answer instanceof PollAnswer.Given(String address, NodeStatus own)
            && address.equals(member.address())) {
          // A node with an empty disk knows of no shard, so it does not say that any is behind.
          Set<Integer> ready = new HashSet<>();
          own.shards().forEach(shard -> ready.add(shard.shard()));
          own.standing().shardsBehind().forEach(ready::remove);
          boolean hasRoom =
              member.measures().getOrDefault("disk_full", 0L) == 0
                  && member.measures().getOrDefault("disk_writes_refused", 0L) == 0;
          up.put(
              member.node(),
              new Up(own.standing(), BrokenBulkLinks.in(own), own.identity() != 0, ready, hasRoom));
        }
      }
    }
  }

  static List<Integer> votersOf(NodeStatus view) {
    return view.members().stream()
        .filter(NodeStatus.Member::voter)
        .map(NodeStatus.Member::node)
        .toList();
  }

  /** Whether the sequencer has a leader, with a majority of voters that count. */
  boolean isLed() {
    List<Integer> voters = votersOf(view);
    return view.leader() == view.node() && has(voters, node -> !node.standing.rejoining());
  }

  /** The shards that would lack a majority even if full disks were given room. */
  List<Integer> shardsWithoutOne() {
    return shards(shard -> !hasOneButForRoom(shard));
  }

  /** The other shards that take no new writes. */
  List<Integer> shardsWithoutRoom() {
    return shards(
        shard ->
            hasOneButForRoom(shard)
                && (shard.noGrowth()
                    || !has(
                        shard.replicas(),
                        node -> node.hasRoom && node.readyShards.contains(shard.shard()))));
  }

  /** In plain words, the links that do not work between nodes which are both up. */
  List<String> cutLinks() {
    List<String> links = new ArrayList<>();
    up.forEach(
        (id, node) -> {
          List<Integer> unheard =
              node.standing.unheard().stream()
                  .filter(other -> up.get(other) instanceof Up silent && silent.hasJoined)
                  .toList();
          if (!unheard.isEmpty()) {
            links.add("Node %d does not hear %s.".formatted(id, Health.some("node", unheard)));
          }
          List<Integer> broken =
              node.brokenBulkLinks.stream()
                  .filter(other -> up.containsKey(other) && hears(id, other) && hears(other, id))
                  .toList();
          if (!broken.isEmpty()) {
            links.add(
                "Node %d has no working connection for large messages with %s."
                    .formatted(id, Health.some("node", broken)));
          }
        });
    return links;
  }

  private boolean hasOneButForRoom(NodeStatus.Shard shard) {
    return has(shard.replicas(), node -> !node.hasRoom || node.readyShards.contains(shard.shard()));
  }

  private boolean has(List<Integer> group, Predicate<Up> counts) {
    return 2
            * group.stream()
                .filter(id -> up.get(id) instanceof Up node && counts.test(node))
                .filter(this::isInTouchWithLeader)
                .count()
        > group.size();
  }

  /** Without a leader every node passes, since that is complained of by itself. */
  private boolean isInTouchWithLeader(int node) {
    return view.leader() != view.node() || (hears(node, view.node()) && hears(view.node(), node));
  }

  private boolean hears(int listener, int speaker) {
    return !(up.get(listener) instanceof Up node && node.standing.unheard().contains(speaker));
  }

  private List<Integer> shards(Predicate<NodeStatus.Shard> which) {
    return view.shards().stream().filter(which).map(NodeStatus.Shard::shard).toList();
  }
}
