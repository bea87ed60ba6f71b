package dev.keelson.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.server.sequencer.ReplicaLayout;
import dev.keelson.server.wire.HomeTable;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WriterLoad;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HomePlannerTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 12, 24})
  void loadsAreEvenAndEveryHomeHasAReplica(int nodes) {
    Topology topology = cluster(nodes);
    List<WriterLoad> writers = writers(500 * nodes, 2 * nodes);
    HomeTable table =
        HomePlanner.revise(HomeTable.EMPTY, topology, allBut(1, nodes), _ -> true, writers);

    assertThat(loads(table, writers).keySet()).isEqualTo(allBut(1, nodes));
    assertThat(busiestOverMean(table, writers)).isLessThan(1.15);
    assertThat(writers)
        .allMatch(one -> topology.places(Ids.shardOfPage(one.page()), table.homeOf(one.page())));
  }

  @Test
  void chanceMovesNobody() {
    HomeTable table =
        HomePlanner.revise(HomeTable.EMPTY, cluster(6), allBut(1, 6), _ -> true, writers(9000, 12));
    for (int round = 0; round < 20; round++) {
      assertThat(HomePlanner.revise(table, cluster(6), allBut(1, 6), _ -> true, writers(9000, 12)))
          .isEqualTo(table);
    }
  }

  @Test
  void aNewLeaderLeavesMostWorkstationsWhereTheyAre() {
    List<WriterLoad> writers = writers(3000, 12);
    HomeTable before =
        HomePlanner.revise(HomeTable.EMPTY, cluster(6), allBut(1, 6), _ -> true, writers);
    HomeTable after = HomePlanner.revise(before, cluster(6), allBut(2, 6), _ -> true, writers);

    assertThat(loads(after, writers).keySet()).isEqualTo(allBut(2, 6));
    assertThat(busiestOverMean(after, writers)).isLessThan(1.15);
    assertThat(
            writers.stream()
                .filter(one -> before.homeOf(one.page()) != after.homeOf(one.page()))
                .count())
        .isLessThan(writers.size() * 2L / 5);
  }

  @Test
  void aShardThatEveryoneWritesSpillsOverItsReplicas() {
    List<WriterLoad> writers = writers(3000, 1);
    HomeTable table =
        HomePlanner.revise(HomeTable.EMPTY, cluster(12), allBut(1, 12), _ -> true, writers);
    assertThat(loads(table, writers)).hasSize(11);
    assertThat(busiestOverMean(table, writers)).isLessThan(1.6);
  }

  private List<WriterLoad> writers(int count, int shards) {
    return Stream.generate(
            () ->
                new WriterLoad(
                    Ids.pageOf(random.nextInt(shards), random.nextInt(25_000)),
                    random.nextInt(10) == 0 ? 44 : 10))
        .limit(count)
        .toList();
  }

  private static Map<Integer, Integer> loads(HomeTable table, List<WriterLoad> writers) {
    return writers.stream()
        .collect(
            Collectors.toMap(one -> table.homeOf(one.page()), WriterLoad::weight, Integer::sum));
  }

  private static double busiestOverMean(HomeTable table, List<WriterLoad> writers) {
    Map<Integer, Integer> loads = loads(table, writers);
    return Collections.max(loads.values())
        / loads.values().stream().mapToInt(load -> load).average().orElseThrow();
  }

  private static SortedSet<Integer> allBut(int leader, int nodes) {
    return new TreeSet<>(
        IntStream.rangeClosed(1, nodes).filter(node -> node != leader).boxed().toList());
  }

  private static Topology cluster(int nodes) {
    Topology topology =
        new Topology(
            IntStream.rangeClosed(1, nodes)
                .mapToObj(id -> new Topology.Node(id, "n" + id, "", false))
                .toList(),
            List.of(),
            3);
    for (int shard = 0; shard < 2 * nodes; shard++) {
      topology = topology.with(shard, new ReplicaLayout(topology, _ -> true).newShard());
    }
    return topology;
  }
}
