package dev.keelson.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.Topology.Node;
import dev.keelson.server.wire.Topology.Placement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaLayoutTest {
  @Test
  void replicasShareNoZoneWhereThereAreEnough() {
    Topology topology = found(List.of("a", "a", "a", "b", "b", "c"), 12);
    for (Placement placement : topology.shards()) {
      assertThat(
              placement.replicas().stream().map(node -> topology.node(node).orElseThrow().zone()))
          .containsExactlyInAnyOrder("a", "b", "c");
    }
  }

  @Test
  void shardsAreMixedWithinCellsOfSix() {
    for (String zones : List.of("------", "------------", "aaaabbbbcccc", "abcabcabcabcabcabc")) {
      Topology topology =
          found(
              zones.chars().mapToObj(zone -> zone == '-' ? "" : "z" + zone).toList(),
              2 * zones.length());
      for (Node node : topology.nodes()) {
        List<Integer> partners =
            topology.shards().stream()
                .filter(shard -> shard.isOn(node.id()))
                .flatMap(shard -> shard.replicas().stream())
                .filter(other -> other != node.id())
                .toList();
        assertThat(partners).as(zones).hasSize(12);
        assertThat(partners.stream().distinct()).as(zones).hasSizeBetween(4, 5);
      }
    }
  }

  @Test
  void aGrownClusterOpensNoShardWithFewerCopiesThanTheOthersHave() {
    List<Topology.Node> nodes = found(List.of("", "", ""), 1).nodes();
    Topology growing = new Topology(nodes, List.of(new Placement(1, List.of(1), 0, 0, 0)), 1);
    assertThat(new ReplicaLayout(growing, node -> node == 1).newShard()).isNotNull();

    Topology grown = growing.with(0, new Placement(3, List.of(1, 2, 3), 0, 0, 0));
    assertThat(new ReplicaLayout(grown, node -> node == 1).newShard()).isNull();
    assertThat(new ReplicaLayout(grown, _ -> true).newShard().replicas()).hasSize(3);
  }

  @Test
  void movesEndWithEveryNodeWithinOneReplicaOfTheOthers() {
    Topology topology =
        found(List.of("", "", ""), 10)
            .with(new Node(4, "n4", "", false))
            .with(new Node(5, "n5", "", false));
    for (int turn = 0; turn < 100; turn++) {
      Placement placement = topology.shards().get(turn % 10);
      ReplicaLayout.Move move = new ReplicaLayout(topology, _ -> true).balance(placement);
      if (move != null) {
        topology =
            topology.with(
                turn % 10,
                new Placement(
                    1,
                    placement.replicasAnd(move.to()).stream()
                        .filter(node -> node != move.from())
                        .toList(),
                    0,
                    0,
                    0));
      }
    }
    assertThat(
            topology.shards().stream()
                .flatMap(shard -> shard.replicas().stream())
                .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
                .values())
        .containsExactly(6L, 6L, 6L, 6L, 6L);
  }

  @Test
  void aLostNodesReplicaGoesToItsZone() {
    Topology topology = found(List.of("a", "b", "c", "b", "a"), 1);
    assertThat(
            new ReplicaLayout(topology, node -> node != 1)
                .mend(topology.shards().getFirst(), node -> node == 1))
        .isEqualTo(new ReplicaLayout.Move(1, 5));
  }

  @Test
  void onlyANodeOfAnEmptierZoneSpreadsAGroup() {
    ReplicaLayout layout =
        new ReplicaLayout(found(List.of("a", "a", "b", "c", "b", "", "", "", ""), 1), _ -> true);
    assertThat(layout.spreads(4, List.of(1, 2, 3))).isTrue();
    assertThat(layout.spreads(5, List.of(1, 2, 3))).isFalse();
    assertThat(layout.spreads(9, List.of(6, 7, 8))).isFalse();
  }

  private static Topology found(List<String> zones, int shards) {
    Topology topology =
        new Topology(
            IntStream.range(0, zones.size())
                .mapToObj(i -> new Node(i + 1, "n" + (i + 1), zones.get(i), false))
                .toList(),
            List.of(),
            3);
    for (int shard = 0; shard < shards; shard++) {
      topology = topology.with(shard, new ReplicaLayout(topology, _ -> true).newShard());
    }
    return topology;
  }
}
