package dev.keelson.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.wire.PeerMessage.LoadReport;
import dev.keelson.server.wire.Topology;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RosterTest {
  private static final List<Integer> VOTERS = List.of(1, 2, 3, 4, 5);

  private final Roster roster = new Roster();
  private final Set<Integer> slow = new HashSet<>();
  private Topology topology = clusterOf(90);
  private long now;

  @Test
  void everyNodeOfASmallClusterServes() {
    topology = clusterOf(12);
    run(1, 100, 0);
    assertThat(roster.members()).hasSize(12);
  }

  @Test
  void theMembersOfALargeOneAreSpreadOverItsZones() {
    run(1, 0, 0);
    assertThat(roster.members()).containsExactly(6, 7, 8, 30, 31, 60, 61);
  }

  @Test
  void itGrowsWithTheWorkstations() {
    run(1, 0, 0);
    run(1, 500, 0);
    assertThat(roster.members()).hasSize(11);
  }

  @Test
  void itGrowsWhileItsMembersAreBusyButNotWithoutBound() {
    run(8, 10, 5_000);
    assertThat(roster.members()).hasSize(10);
    run(600, 10, 5_000);
    assertThat(roster.members()).hasSize(24);
  }

  @Test
  void aSlowMemberIsMadeUpForAndASpareOneLeavesOnlyAfterMinutes() {
    run(1, 10, 0);
    slow.add(6);
    run(1, 10, 0);
    slow.clear();
    run(200, 10, 0);
    assertThat(roster.members()).hasSize(8);
    run(900, 10, 0);
    assertThat(roster.members()).hasSize(7);
  }

  private void run(int seconds, int sessionsAMember, long lagMicros) {
    for (int second = 0; second < seconds; second++, now += 1_000_000) {
      Map<Integer, LoadReport> loads = new TreeMap<>();
      for (Topology.Node node : topology.nodes()) {
        int sessions = roster.members().contains(node.id()) ? sessionsAMember : 0;
        loads.put(node.id(), new LoadReport(sessions, List.of(), lagMicros, 0, false));
      }
      roster.revise(topology, VOTERS, loads, slow::contains, now);
    }
  }

  private static Topology clusterOf(int nodes) {
    return new Topology(
        IntStream.rangeClosed(1, nodes)
            .mapToObj(
                id -> new Topology.Node(id, "node" + id, "zone" + Math.min(id / 30, 2), false))
            .toList(),
        List.of(),
        3);
  }
}
