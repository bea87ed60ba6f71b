package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Program;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Workstation;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which nodes serve the workstations, when one is slow or there are many. */
final class ChoiceOfGatewayTest {
  private static final int WORKSTATIONS = 72;

  static final class WorkstationsStayed extends RuntimeException {}

  private Scene scene;
  private List<User> users;
  private boolean nodesAreAlike = true;

  @Test
  @SuppressWarnings("JUnitMethodInvoked") // Each builds its own scene.
  void theLeaderIsChosenAndNobodyMovesAsWellAmongUnequalNodes() {
    nodesAreAlike = false;
    Scene.onSeeds(
        8,
        () -> {
          aLeaderThatLosesAThirdOfItsTimeHandsOverOnceToANodeThatDoesNot();
          aLeaderStaysWhileAllNodesLoseAThirdOfTheirTime();
          nobodyMovesWhileAllNodesAreAsSlow();
        });
  }

  @Test
  @ExpectedToFail(
      value = "A somewhat slower peer raises the median that the node is judged by",
      withExceptions = WorkstationsStayed.class)
  void workstationsLeaveARobbedNodeAmongUnequalOnes() {
    nodesAreAlike = false;
    Scene.onSeeds(60, () -> workstationsLeaveANodeThatLosesAThirdOfItsTimeAndKeepTheirCaches(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void workstationsLeaveANodeThatLosesAThirdOfItsTimeAndKeepTheirCaches(int nodes) {
    startReading(nodes);
    Machine slow = busiestFollower();
    long before = slow.measure("sessions");
    long misses = misses();

    stealFrom(slow.program(), 20 * SECONDS);
    scene.world.run(5 * SECONDS);

    if (slow.measure("sessions") >= before / 3) {
      throw new WorkstationsStayed();
    }
    assertThat(scene.total("sessions_opened")).isLessThanOrEqualTo(2 * WORKSTATIONS);
    assertThat(misses()).isEqualTo(misses);
  }

  @Test
  void aLeaderThatLosesAThirdOfItsTimeHandsOverOnceToANodeThatDoesNot() {
    startReading(5);
    List<Machine> robbed = List.of(scene.leader(), scene.followers().getFirst());
    long handovers = scene.total("handovers");

    robbed.forEach(node -> stealFrom(node.program(), 20 * SECONDS));
    scene.world.run(3 * SECONDS);
    assertThat(scene.leader()).isNotIn(robbed);

    scene.world.run(10 * SECONDS);
    assertThat(scene.total("handovers")).isEqualTo(handovers + 1);
  }

  @Test
  void aLeaderStaysWhileAllNodesLoseAThirdOfTheirTime() {
    startReading(5);
    long handovers = scene.total("handovers");

    scene.cluster.machines().forEach(node -> stealFrom(node.program(), 20 * SECONDS));
    scene.world.run(20 * SECONDS);

    assertThat(scene.total("handovers")).isEqualTo(handovers);
  }

  @Test
  void aNodeThatIsQuickAgainGetsWorkstationsBack() {
    startReading(3);
    Machine slow = busiestFollower();
    stealFrom(slow.program(), 6 * SECONDS);
    scene.world.run(6 * SECONDS);
    assertThat(slow.measure("sessions")).isLessThan(8);

    scene.await("its share", () -> slow.measure("sessions") >= 14);
  }

  @Test
  void aNodeIsClosedOnlyWhileItIsSlowHoweverOftenThatIs() {
    startReading(3);
    Machine slow = busiestFollower();

    for (int time = 0; time < 3; time++) {
      stealFrom(slow.program(), 10 * SECONDS);
      scene.world.run(10 * SECONDS);
      long left = slow.measure("sessions");
      assertThat(left).isLessThan(8);

      scene.world.run(12 * SECONDS);
      assertThat(slow.measure("sessions")).isGreaterThan(left + 4);
    }
  }

  @Test
  void theWritersOfASlowGatewaySettleElsewhereAndNotAtTheLeader() {
    startReading(6);
    Machine leader = scene.leader();
    users.forEach(this::writeNowAndThen);
    scene.await("the writers' moves to their homes", () -> leader.measure("sessions") == 0);

    scene.world.run(20 * SECONDS);
    Machine slow = busiestFollower();
    long before = slow.measure("sessions");
    long openedAtLeader = leader.measure("sessions_opened");

    stealFrom(slow.program(), 60 * SECONDS);
    scene.world.run(10 * SECONDS);
    assertThat(slow.measure("sessions")).isLessThanOrEqualTo(before - 5);
    scene.world.run(25 * SECONDS);
    long opened = scene.total("sessions_opened");
    scene.world.run(25 * SECONDS);

    assertThat(slow.measure("sessions")).isLessThan(before / 3);
    assertThat(scene.total("sessions_opened")).isEqualTo(opened);
    assertThat(leader.measure("sessions_opened")).isEqualTo(openedAtLeader);
  }

  @Test
  void theftThatWandersMovesUnderTenWorkstationsASecond() {
    startReading(6, 600, 1500 * MILLIS);
    long opened = scene.total("sessions_opened");

    for (int time = 0; time < 10; time++) {
      stealFrom(busiestFollower().program(), 6 * SECONDS);
      scene.world.run(6 * SECONDS);
    }

    assertThat(scene.total("sessions_opened") - opened).isBetween(50L, 5L * 60);
  }

  @Test
  void aFifthOfASecondsPauseInAnyNodeMovesNobodyAndHandsNothingOver() {
    startReading(6);
    users.forEach(this::writeNowAndThen);
    scene.world.run(45 * SECONDS);
    long opened = scene.total("sessions_opened");
    long term = scene.leader().status().term();

    for (int time = 0; time < 18; time++) {
      Program paused = scene.cluster.machines().get(time % 6).program();
      paused.freeze();
      scene.world.run(200 * MILLIS);
      paused.thaw();
      scene.world.run(scene.world.spread(SECONDS, 2 * SECONDS));
    }

    assertThat(scene.total("sessions_opened")).isEqualTo(opened);
    assertThat(scene.leader().status().term()).isEqualTo(term);
  }

  @Test
  void nobodyMovesWhileAllNodesAreAsSlow() {
    startReading(5);
    long opened = scene.total("sessions_opened");

    scene.cluster.machines().forEach(node -> node.setEventCost(300, 300));
    scene.world.run(10 * SECONDS);

    assertThat(scene.total("sessions_opened")).isEqualTo(opened);
  }

  @Test
  void aLargeClusterServesFromAFewNodesThatDoNotVote() {
    startReading(30);

    assertThat(gateways()).hasSize(7).noneMatch(this::votes);
  }

  @Test
  void aLargeClusterReplacesAGatewayThatDies() {
    startReading(20);

    busiestFollower().crash();
    scene.world.run(20 * SECONDS);

    assertThat(gateways()).hasSizeBetween(6, 7).noneMatch(this::votes);
    assertThat(scene.total("sessions")).isEqualTo(WORKSTATIONS);
  }

  @Test
  void aNewLeaderOfALargeClusterMovesNobody() {
    startReading(20);
    long opened = scene.total("sessions_opened") - scene.leader().measure("sessions_opened");

    scene.leader().stopInOrder(() -> {});
    scene.world.run(10 * SECONDS);

    assertThat(scene.total("sessions_opened")).isEqualTo(opened);
  }

  @Test
  void theGatewaysOfALargeClusterGetTheFeedFromTheLeaderAndRelayNone() {
    startReading(40);
    Set<Integer> relayed = receiversOf(PeerMessage.Relay.class);

    scene.world.run(SECONDS);

    assertThat(relayed).isNotEmpty();
    assertThat(gateways()).hasSize(7).noneMatch(node -> relayed.contains(node.id()));
  }

  @Test
  void busyGatewaysAndTheirLeaderAreNotJudgedAgainstIdleNodes() {
    startReading(30);
    Machine leader = scene.leader();

    Stream.concat(Stream.of(leader), gateways().stream())
        .forEach(busy -> pauseOften(busy.program(), 10 * SECONDS));
    scene.world.run(10 * SECONDS);

    assertThat(scene.total("times_slow")).isZero();
    assertThat(scene.leader()).isEqualTo(leader);
  }

  @Test
  void aGatewayOfALargeClusterThatPausesAloneIsNamed() {
    startReading(30);
    Machine slow = busiestFollower();

    pauseOften(slow.program(), 10 * SECONDS);

    scene.await("its verdict", () -> slow.measure("times_slow") > 0);
  }

  @Test
  void onlyTheGatewaysOfALargeClusterAreSentTheWritesToABusyPage() {
    startReading(30);
    long[] parts = users.getFirst().call(db -> db.update(ChoiceOfGatewayTest::createPage));
    Set<Integer> previewed = receiversOf(PeerMessage.Preview.class);

    for (int round = 0; round < 20; round++) {
      int first = round % 5 * 12;
      users
          .getFirst()
          .call(
              db ->
                  db.write(
                      tx ->
                          LongStream.of(parts)
                              .skip(first)
                              .limit(12)
                              .forEach(id -> tx.put(id, tx.get(id)))));
      users.forEach(user -> user.start(db -> db.read(view -> view.getMany(parts))));
      scene.world.run(120 * MILLIS);
    }

    previewed.remove(scene.leader().id());
    assertThat(previewed).isNotEmpty().isSubsetOf(gateways().stream().map(Machine::id).toList());
  }

  @Test
  void theConnectionsOfARestoreStaySpreadOverALargeCluster() {
    startReading(20);
    String[] all = scene.cluster.machines().stream().map(Machine::address).toArray(String[]::new);

    for (String node : all) {
      Workstation worker = scene.cluster.addWorkstation();
      var _ =
          worker.call(
              () -> AdminClient.connect(ClientOptions.of(all), worker).startingAt(node).describe());
    }
    scene.world.run(5 * SECONDS);

    assertThat(gateways()).hasSize(all.length);
  }

  private static long[] createPage(Transaction tx) {
    long first = tx.createApart(new byte[200]);
    return LongStream.range(0, 60)
        .map(i -> i == 0 ? first : tx.create(new byte[200], first))
        .toArray();
  }

  private Set<Integer> receiversOf(Class<? extends PeerMessage> kind) {
    Set<Integer> receivers = new TreeSet<>();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (kind.isInstance(message)) {
              receivers.add(to);
            }
            return true;
          }
        });
    return receivers;
  }

  /** As long steps or a collector would. */
  private void pauseOften(Program program, long micros) {
    if (micros > 0) {
      program.freeze();
      scene.world.after(40 * MILLIS, program::thaw);
      scene.world.after(80 * MILLIS, () -> pauseOften(program, micros - 80 * MILLIS));
    }
  }

  private void writeNowAndThen(User user) {
    long id = user.create(1)[0];
    var _ =
        user.start(
            db -> {
              while (true) {
                db.write(tx -> tx.put(id, new byte[8]));
                user.workstation.sleep(scene.world.spread(500 * MILLIS, SECONDS));
              }
            });
  }

  private void startReading(int nodes) {
    startReading(nodes, WORKSTATIONS, 300 * MILLIS);
  }

  private void startReading(int nodes, int workstations, long longestPauseMicros) {
    scene = new Scene(nodes, 1 << 12);
    if (nodesAreAlike) {
      scene.cluster.makeThreadsAlike();
    }
    scene.world.run(25 * SECONDS); // Nodes that have just started are not judged.
    users = IntStream.range(0, workstations).mapToObj(_ -> scene.connectAnywhere()).toList();
    long id = users.getFirst().create(1)[0];
    for (User user : users) {
      var _ =
          user.start(
              db -> {
                while (true) {
                  db.read(view -> view.get(id));
                  user.workstation.sleep(
                      scene.world.spread(longestPauseMicros / 6, longestPauseMicros));
                }
              });
    }
    scene.world.run(8 * SECONDS);
  }

  /** Stops it for a third of the time, in bursts. */
  private void stealFrom(Program program, long micros) {
    long burst = scene.world.random().nextLong(5 * MILLIS, 18 * MILLIS);
    if (micros > 0) {
      program.freeze();
      scene.world.after(burst, program::thaw);
      scene.world.after(3 * burst, () -> stealFrom(program, micros - 3 * burst));
    }
  }

  private long misses() {
    return users.stream().mapToLong(user -> user.call(db -> db.stats().misses())).sum();
  }

  private Machine busiestFollower() {
    return scene.followers().stream()
        .max(Comparator.comparingLong(node -> node.measure("sessions")))
        .orElseThrow();
  }

  private List<Machine> gateways() {
    return scene.cluster.running().stream().filter(node -> node.measure("sessions") > 0).toList();
  }

  private boolean votes(Machine node) {
    return scene.leader().status().members().stream()
        .filter(NodeStatus.Member::voter)
        .anyMatch(voter -> voter.node() == node.id());
  }
}
