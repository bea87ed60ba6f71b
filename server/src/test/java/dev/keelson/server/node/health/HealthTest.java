package dev.keelson.server.node.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.server.host.BrokenBulkLinks;
import dev.keelson.server.wire.Eras;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HealthTest {
  private static final NodeStatus.Releases RELEASES =
      NodeStatus.Releases.of(FormatVersion.NEWEST, ReleaseNumber.NONE, List.of());
  private static final long DATABASE = 0xabc;
  private static final List<NodeStatus.Member> MEMBERS =
      IntStream.rangeClosed(1, 4)
          .mapToObj(node -> new NodeStatus.Member(node, address(node), "", node <= 3, false))
          .toList();
  private static final List<NodeStatus.Shard> SHARDS =
      List.of(
          new NodeStatus.Shard(0, List.of(1, 2, 3), 0, 2, 0),
          new NodeStatus.Shard(1, List.of(2, 3, 4), 1, 2, 0));

  @Test
  void aMoveIsNoProblem() {
    Health health = Health.of(List.of(up(1), up(2), up(3), up(4)));
    assertThat(health.state()).isEqualTo(Health.State.HEALTHY);
    assertThat(health.activity()).containsExactly("Moving shard 1.");
    assertThat(health.nodes()).map(Health.Member::replicas).containsExactly(1, 2, 2, 1);
  }

  @Test
  void anOldMainSiteThatHasNotHeardOfATakeOverComesFirst() {
    List<NodeStatus.Member> yard = MEMBERS.subList(0, 2);
    List<NodeStatus.Member> far = MEMBERS.subList(2, 4);
    Health health =
        Health.of(List.of(leading(1, 7, yard, far), leading(3, Eras.firstTerm(1), far, yard)));
    assertThat(health.problems().getFirst()).contains("node 1 of the old main site", "lost");
  }

  @Test
  void mirrorsDoNotKeepUpUntilEachShardHasAllItsCopies() {
    assertThat(mirroredOn(List.of(3)).mirrorsKeepUp()).isFalse();
    assertThat(mirroredOn(List.of(3, 4)).mirrorsKeepUp()).isTrue();
  }

  /** Nodes 3 and 4 are a second site that is ready. */
  private static Health mirroredOn(List<Integer> copies) {
    var view =
        new NodeStatus(
            1,
            DATABASE,
            1,
            5,
            9,
            List.of(),
            MEMBERS.subList(0, 2),
            List.of(new NodeStatus.Shard(0, List.of(1, 2), 0, 2, 0)),
            List.of(),
            List.of(
                new NodeStatus.Measure("replication", 3),
                new NodeStatus.Measure("mirror_ready", 1)),
            List.of(),
            List.of(),
            List.of(),
            NodeStatus.Standing.GOOD,
            RELEASES,
            MEMBERS.subList(2, 4),
            List.of(new NodeStatus.Shard(0, copies, 0, 2, 0)));
    return Health.of(List.of(new PollAnswer.Given(address(1), view), up(2), up(3), up(4)));
  }

  private static PollAnswer leading(
      int node, long term, List<NodeStatus.Member> main, List<NodeStatus.Member> mirrors) {
    NodeStatus usual = ((PollAnswer.Given) up(node)).status();
    return new PollAnswer.Given(
        address(node),
        new NodeStatus(
            node,
            DATABASE,
            node,
            term,
            0,
            List.of(),
            main,
            List.of(),
            usual.counters(),
            usual.gauges(),
            List.of(),
            List.of(),
            List.of(),
            usual.standing(),
            RELEASES,
            mirrors,
            List.of()));
  }

  @Test
  void aNodeThatIsCatchingUpDegrades() {
    Health health = Health.of(List.of(up(1), up(2), up(3), given(4, DATABASE, "has restarted")));
    assertThat(health.state()).isEqualTo(Health.State.DEGRADED);
    assertThat(health.problems()).containsExactly("Node 4 has restarted.");
  }

  @Test
  void aSlowNodeDegradesAndIsNamedInItsOwnWords() {
    PollAnswer leader = given(1, DATABASE, List.of(new NodeStatus.Slow(3, "silent", "is silent")));
    PollAnswer slow =
        given(3, DATABASE, List.of(new NodeStatus.Slow(3, "disk", "has a slow disk")));
    Health health = Health.of(List.of(leader, up(2), slow, up(4)));
    assertThat(health.state()).isEqualTo(Health.State.DEGRADED);
    assertThat(health.problems()).containsExactly("Node 3 at host3:1 has a slow disk.");
    assertThat(health.nodes())
        .map(Health.Member::condition)
        .containsExactly("up", "up", "slow (disk)", "up");
  }

  @Test
  void aDegradedRehearsalIsNotSaidToServe() {
    var rehearsal = List.of(new NodeStatus.Measure("rehearsal", 1));
    PollAnswer waiting = given(4, DATABASE, rehearsal, List.of(), List.of("has restarted"));
    assertThat(Health.of(List.of(up(1), up(2), up(3), waiting)).headline())
        .startsWith("Degraded")
        .contains("rehearsal");
  }

  @Test
  void aNodeThatCouldNotRestartDegrades() {
    var damage = List.of(new NodeStatus.Measure("store_damaged_indexes", 1));
    PollAnswer damaged = given(4, DATABASE, damage, List.of(), List.of());
    Health health = Health.of(List.of(up(1), up(2), up(3), damaged));
    assertThat(health.state()).isEqualTo(Health.State.DEGRADED);
    assertThat(health.problems()).singleElement().asString().contains("Node 4", "data folder");
    assertThat(health.nodes().getLast().condition()).isEqualTo("damaged");
  }

  @Test
  void aNodesFilesAreNeededWhileAnotherReplicaLacksAnything() {
    assertThat(Dispensable.objection(Health.of(List.of(up(1), up(2), up(3), down(4))), 4))
        .isEmpty();
    for (String lack : List.of("history_fetching", "damaged_pages", "store_damaged_indexes")) {
      var measure = List.of(new NodeStatus.Measure(lack, 1));
      PollAnswer lacking = given(3, DATABASE, measure, List.of(), List.of());
      assertThat(Dispensable.objection(Health.of(List.of(up(1), up(2), lacking, down(4))), 4))
          .hasValueSatisfying(why -> assertThat(why).contains("node 3"));
    }
    Health twoCopies = whole(List.of("", "", ""), List.of(1, 2, 3), List.of(1, 2), 2);
    assertThat(Dispensable.objection(twoCopies, 1)).isPresent();
  }

  @Test
  void aNodeThatSlowsWritersDownSaysWhy() {
    var throttled = new NodeStatus.Measure("writes_throttled_percent", 60);
    var lag = new NodeStatus.Measure("store_merge_lag", 21);
    var behind = new NodeStatus.Measure("store_merges_behind", 1);
    PollAnswer third = given(3, DATABASE, List.of(throttled), List.of(), List.of());
    PollAnswer fourth = given(4, DATABASE, List.of(throttled, lag, behind), List.of(), List.of());
    Health health = Health.of(List.of(up(1), up(2), third, fourth));
    assertThat(health.state()).isEqualTo(Health.State.DEGRADED);
    assertThat(health.problems())
        .satisfiesExactly(
            problem -> assertThat(problem).contains("Node 3", "checkpoints cannot keep up"),
            problem -> assertThat(problem).contains("Node 4", "merges are 21 runs behind"));
  }

  @Test
  void aNodeThatIsBeingRebuiltIsNotSaidToSlowWriters() {
    var throttled = new NodeStatus.Measure("writes_throttled_percent", 60);
    PollAnswer last =
        given(4, DATABASE, List.of(throttled), List.of(), List.of("shard 2 is copied"));
    assertThat(Health.of(List.of(up(1), up(2), up(3), last)).problems())
        .containsExactly("On node 4, shard 2 is copied.");
  }

  @Test
  void shardsThatWaitAlikeShareALine() {
    PollAnswer last = given(4, DATABASE, "shard 1 waits", "shard 2 is copied", "shard 30 waits");
    assertThat(Health.of(List.of(up(1), up(2), up(3), last)).problems())
        .containsExactly(
            "On node 4, shard 1 waits (and so for 1 more).", "On node 4, shard 2 is copied.");
  }

  @Test
  void aShardWithoutItsMajorityIsNamed() {
    Health health = Health.of(List.of(up(1), up(2), down(3), down(4)));
    assertThat(health.state()).isEqualTo(Health.State.UNAVAILABLE);
    assertThat(health.leader()).isEqualTo(1);
    assertThat(health.problems().getFirst()).contains("shard 1");
  }

  @Test
  void aLeaderThatOnlyOthersRememberIsNone() {
    Health health = Health.of(List.of(down(1), up(2), up(3), up(4)));
    assertThat(health.state()).isEqualTo(Health.State.UNAVAILABLE);
    assertThat(health.problems().getFirst()).contains("no leader");
  }

  @Test
  void aNodeOfAnotherDatabaseDoesNotCount() {
    Health health = Health.of(List.of(up(1), up(2), up(3), given(4, DATABASE + 1)));
    assertThat(health.database()).isEqualTo("0000000000000abc");
    assertThat(health.problems()).containsExactly("Node 4 at host4:1 belongs to another database.");
  }

  @Test
  void withoutADatabaseEachAddressIsAccountedFor() {
    Health health = Health.of(List.of(given(1, 0, "has an empty disk"), down(2)));
    assertThat(health.state()).isEqualTo(Health.State.UNAVAILABLE);
    assertThat(health.problems())
        .containsExactly("Node 1 has an empty disk.", "host2:1 does not answer: refused.");
  }

  @Test
  void severalNodesWithOneCopyOfAShardAreNeverHealthy() {
    Health health = whole(List.of("", "", ""), List.of(1, 2, 3), List.of(2), 1);
    assertThat(health.state()).isEqualTo(Health.State.DEGRADED);
    assertThat(health.settled()).isTrue();
    assertThat(health.problems()).singleElement().asString().contains("one copy of shard 0");
  }

  @Test
  void twoNodesAreNeverHealthyAndOneIs() {
    assertThat(whole(List.of("", ""), List.of(1, 2), List.of(1, 2), 2).state())
        .isEqualTo(Health.State.DEGRADED);
    assertThat(whole(List.of(""), List.of(1), List.of(1), 1).state())
        .isEqualTo(Health.State.HEALTHY);
  }

  @Test
  void aClusterThatIsStillMakingCopiesHasNotSettled() {
    Health health = whole(List.of("", "", ""), List.of(1, 2, 3), List.of(1, 2), 3);
    assertThat(health.state()).isEqualTo(Health.State.DEGRADED);
    assertThat(health.settled()).isFalse();
  }

  @Test
  void oneOfThreeZonesMustNotHoldAMajority() {
    List<String> zones = List.of("west", "north", "east", "east", "east");
    List<Integer> spread = List.of(1, 2, 3);
    assertThat(whole(zones, spread, spread, 3).isHealthy()).isTrue();
    assertThat(whole(zones, List.of(1, 2, 3, 4, 5), spread, 3).problems())
        .singleElement()
        .asString()
        .contains("Zone east");
    assertThat(whole(zones, spread, List.of(1, 3, 4), 3).isHealthy()).isFalse();
    assertThat(whole(List.of("a", "a", "b"), spread, spread, 3).isHealthy()).isTrue();
  }

  @Test
  void aReplicaThatIsRefillingIsNoPartOfAMajority() {
    PollAnswer refilling = standing(4, new NodeStatus.Standing(false, List.of(1), List.of()));
    Health health = Health.of(List.of(up(1), up(2), down(3), refilling));
    assertThat(health.state()).isEqualTo(Health.State.UNAVAILABLE);
    assertThat(health.problems().getFirst()).contains("shard 1");
  }

  @Test
  void aVoterThatIsRejoiningIsNoPartOfAMajority() {
    PollAnswer restarted = standing(2, new NodeStatus.Standing(true, List.of(), List.of()));
    Health health = Health.of(List.of(up(1), restarted, down(3), up(4)));
    assertThat(health.state()).isEqualTo(Health.State.UNAVAILABLE);
  }

  @Test
  void aCutLinkBetweenFollowersDegrades() {
    PollAnswer deaf = standing(2, new NodeStatus.Standing(false, List.of(), List.of(3)));
    Health health = Health.of(List.of(up(1), deaf, up(3), up(4)));
    assertThat(health.state()).isEqualTo(Health.State.DEGRADED);
    assertThat(health.problems()).containsExactly("Node 2 does not hear node 3.");
  }

  @Test
  void aBrokenConnectionForLargeMessagesIsNamedUnlessItsNodeIsDown() {
    PollAnswer two = standing(2, NodeStatus.Standing.GOOD, BrokenBulkLinks.gaugeOf(3));
    Health health = Health.of(List.of(up(1), two, up(3), up(4)));
    assertThat(health.state()).isEqualTo(Health.State.DEGRADED);
    assertThat(health.problems())
        .containsExactly("Node 2 has no working connection for large messages with node 3.");
    assertThat(Health.of(List.of(up(1), two, up(4))).summary()).doesNotContain("large messages");
  }

  @Test
  void replicasThatAreCutOffFromTheLeaderMakeNoMajority() {
    var cutOff = new NodeStatus.Standing(false, List.of(), List.of(1));
    assertThat(Health.of(List.of(up(1), up(2), up(3), standing(4, cutOff))).state())
        .isEqualTo(Health.State.DEGRADED);
    Health health = Health.of(List.of(up(1), up(2), standing(3, cutOff), standing(4, cutOff)));
    assertThat(health.state()).isEqualTo(Health.State.UNAVAILABLE);
    assertThat(health.problems()).anyMatch(problem -> problem.contains("shard 1"));
  }

  @Test
  void aDiskThatRefusesWritesWithBytesToSpareCountsAsFull() {
    var refused = List.of(new NodeStatus.Measure("disk_writes_refused", 1));
    PollAnswer three = given(3, DATABASE, refused, List.of(), List.of());
    PollAnswer four = given(4, DATABASE, refused, List.of(), List.of());
    assertThat(Health.of(List.of(up(1), up(2), up(3), four)).state())
        .isEqualTo(Health.State.DEGRADED);
    assertThat(Health.of(List.of(up(1), up(2), three, four)).state())
        .isEqualTo(Health.State.UNAVAILABLE);
  }

  @Test
  void nodesWhoseDisksHangMakeNoMajority() {
    var hung = List.of(new NodeStatus.Measure("disk_hung", 1));
    PollAnswer three = given(3, DATABASE, hung, List.of(), List.of("has waited"));
    PollAnswer four = given(4, DATABASE, hung, List.of(), List.of("has waited"));
    assertThat(Health.of(List.of(up(1), up(2), up(3), four)).state())
        .isEqualTo(Health.State.DEGRADED);
    assertThat(Health.of(List.of(up(1), up(2), three, four)).state())
        .isEqualTo(Health.State.UNAVAILABLE);
  }

  @Test
  void aNodeThatCannotReadItsDiskIsNamed() {
    var failing = List.of(new NodeStatus.Measure("disk_unreadable_files", 2));
    Health health =
        Health.of(List.of(up(1), up(2), up(3), given(4, DATABASE, failing, List.of(), List.of())));
    assertThat(health.state()).isEqualTo(Health.State.DEGRADED);
    assertThat(health.problems()).singleElement().asString().startsWith("Node 4 cannot read");
  }

  @Test
  void aLeaderWhoseVotersDisksHangIsNotSaidToBeMissing() {
    var hung = List.of(new NodeStatus.Measure("disk_hung", 1));
    List<PollAnswer> answers =
        IntStream.rangeClosed(1, 4)
            .mapToObj(node -> given(node, DATABASE, hung, List.of(), List.of("has waited")))
            .toList();
    assertThat(Health.of(answers).summary())
        .contains("too few voters can write its log")
        .doesNotContain("no leader");
  }

  @Test
  void aCopyThatFitsOnNoNodeIsNamed() {
    List<String> zones = List.of("", "", "");
    List<Integer> voters = List.of(1, 2, 3);
    var noRoom = new NodeStatus.Measure("disk_spare_bytes", 0);
    var room = new NodeStatus.Measure("disk_spare_bytes", 1);
    assertThat(whole(zones, voters, List.of(1, 2), 3, noRoom).summary())
        .contains("No other node has room for a copy of shard 0");
    assertThat(whole(zones, voters, List.of(1, 2), 3, room).summary()).doesNotContain("room");
    assertThat(whole(zones, voters, voters, 3, noRoom).summary()).isEmpty();
  }

  private static PollAnswer standing(
      int node, NodeStatus.Standing standing, NodeStatus.Measure... gauges) {
    return new PollAnswer.Given(
        address(node),
        new NodeStatus(
            node,
            DATABASE,
            1,
            5,
            9,
            List.of(),
            MEMBERS,
            SHARDS,
            List.of(),
            List.of(gauges),
            List.of(),
            List.of(),
            List.of(),
            standing,
            RELEASES));
  }

  /** A cluster with a node in each of these zones and one shard, in which nothing is amiss. */
  private static Health whole(
      List<String> zones,
      List<Integer> voters,
      List<Integer> replicas,
      int replication,
      NodeStatus.Measure... counters) {
    List<NodeStatus.Member> members =
        IntStream.rangeClosed(1, zones.size())
            .mapToObj(
                id ->
                    new NodeStatus.Member(
                        id, address(id), zones.get(id - 1), voters.contains(id), false))
            .toList();
    var shards = List.of(new NodeStatus.Shard(0, replicas, 0, 2, 0));
    var gauges = List.of(new NodeStatus.Measure("replication", replication));
    return Health.of(
        members.stream()
            .<PollAnswer>map(
                one ->
                    new PollAnswer.Given(
                        one.address(),
                        new NodeStatus(
                            one.node(),
                            DATABASE,
                            1,
                            5,
                            9,
                            List.of(),
                            members,
                            shards,
                            List.of(counters),
                            gauges,
                            List.of(),
                            List.of(),
                            List.of(),
                            NodeStatus.Standing.GOOD,
                            RELEASES)))
            .toList());
  }

  private static PollAnswer up(int node) {
    return given(node, DATABASE);
  }

  private static PollAnswer down(int node) {
    return new PollAnswer.None(address(node), "refused");
  }

  private static PollAnswer given(int node, long database, String... waiting) {
    return given(node, database, List.of(), waiting);
  }

  private static PollAnswer given(
      int node, long database, List<NodeStatus.Slow> slow, String... waiting) {
    return given(node, database, List.of(), slow, List.of(waiting));
  }

  private static PollAnswer given(
      int node,
      long database,
      List<NodeStatus.Measure> counters,
      List<NodeStatus.Slow> slow,
      List<String> waiting) {
    return new PollAnswer.Given(
        address(node),
        new NodeStatus(
            node,
            database,
            1,
            5,
            9,
            waiting,
            MEMBERS,
            SHARDS,
            counters,
            List.of(),
            List.of(),
            slow,
            List.of(),
            NodeStatus.Standing.GOOD,
            RELEASES));
  }

  private static String address(int node) {
    return "host" + node + ":1";
  }
}
