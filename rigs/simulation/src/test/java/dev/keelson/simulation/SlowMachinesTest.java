package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network.Cut;
import dev.keelson.simulation.world.Tap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What users wait while a machine is slow, silent or stopping, on the simulation's clock. */
class SlowMachinesTest {
  /** An update and a read take about 5 ms together when all is well. */
  private static final long USUAL_MICROS = 15 * MILLIS;

  enum Role {
    LEADER,
    VOTER,
    LEARNER
  }

  enum Fault {
    DELAY("network"),
    LOSS("loss"),
    CPU("cpu"),
    SLOW_FSYNC("disk"),
    HUNG_FSYNC("disk");

    final String reason;

    Fault(String reason) {
      this.reason = reason;
    }
  }

  private record Wait(long startMicros, long micros) {}

  private final List<Wait> waits = new ArrayList<>();
  private final List<Supplier<Long>> workers = new ArrayList<>();
  private final List<User> users = new ArrayList<>();
  private Scene scene = new Scene();
  private boolean working = true;
  private boolean updating = true;

  static Stream<Arguments> faults() {
    return Stream.of(Fault.values())
        .flatMap(
            fault ->
                Stream.of(
                    Arguments.of(fault, Role.LEADER, 3),
                    Arguments.of(fault, Role.VOTER, 3),
                    Arguments.of(fault, Role.LEADER, 7),
                    Arguments.of(fault, Role.VOTER, 7),
                    Arguments.of(fault, Role.LEARNER, 7)));
  }

  @ParameterizedTest
  @MethodSource("faults")
  void aSlowMachineIsNamedAndWorkedAround(Fault fault, Role role, int nodes) {
    startWork(nodes);
    Machine slow = machineIn(role);
    long start = scene.world.nowMicros();
    Runnable remedy = inflict(fault, slow);
    scene.world.run(5 * SECONDS);

    assertThat(scene.leader()).isNotEqualTo(slow);
    assertThat(scene.total("handovers")).isEqualTo(role == Role.LEADER ? 1 : 0);
    for (Machine machine : scene.cluster.machines()) {
      assertThat(machine.status().slow())
          .map(named -> named.node() + " " + named.reason())
          .containsExactly(slow.id() + " " + fault.reason);
    }
    endWork();
    assertThat(longestWaitSince(start)).isLessThan(1500 * MILLIS);
    assertThat(longestWaitSince(start + 3 * SECONDS)).isLessThan(USUAL_MICROS);

    remedy.run();
    scene.world.run(6 * SECONDS);
    assertThat(named()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void nobodyIsBlamedWhenEveryMachineIsSlow(Fault fault) {
    startWork(5);
    long term = scene.leader().status().term();
    List<Runnable> remedies =
        scene.cluster.machines().stream().map(m -> inflict(fault, m)).toList();
    scene.world.run(5 * SECONDS);
    remedies.forEach(Runnable::run);
    scene.world.run(2 * SECONDS);
    endWork();

    assertThat(scene.total("times_slow")).isZero();
    assertThat(scene.total("sessions_evacuated")).isZero();
    if (fault != Fault.HUNG_FSYNC) {
      assertThat(scene.leader().status().term()).isEqualTo(term);
    }
  }

  @Test
  void nobodyIsBlamedForHiccupsAllOver() {
    startWork(5);
    scene.cluster.network().setConditions(new Conditions(200, 500, 0.002, 0, 0, true));
    scene.world.run(20 * SECONDS);
    endWork();

    assertThat(scene.total("handovers")).isZero();
    assertThat(scene.total("sessions_evacuated")).isZero();
  }

  @Test
  void aDiskThatHangsOnEveryMachineIsStillReported() {
    scene.cluster.machines().forEach(machine -> machine.setDiskStuck(true));
    scene.world.run(5 * SECONDS);

    assertThat(scene.cluster.machines())
        .allMatch(machine -> machine.status().waiting().toString().contains("for its disk"));
  }

  @Test
  void slownessThatFollowsTheLeadershipStopsMovingIt() {
    for (int step = 0; step < 600; step++) {
      Machine leader = scene.cluster.leader().orElse(null);
      scene.cluster.machines().forEach(m -> delayFrom(m, m.equals(leader) ? 30 * MILLIS : 0));
      scene.world.run(100 * MILLIS);
    }

    assertThat(scene.total("handovers")).isBetween(1L, 3L);
  }

  @Test
  void aGatewayWithFewTicksSendsManyWorkstationsAwayAsQuickly() {
    Machine slow = machineIn(Role.VOTER);
    for (int i = 0; i < 100; i++) {
      scene.connect(slow);
    }
    inflict(Fault.CPU, slow);
    scene.world.run(1500 * MILLIS);

    assertThat(slow.measure("sessions_evacuated")).isEqualTo(100);
  }

  @Test
  void aGatewayThatHearsOnlyTheLeaderLateIsLeft() {
    startWork(5);
    Machine late = machineIn(Role.VOTER);
    long start = scene.world.nowMicros();
    scene.cluster.network().delay(scene.leader().id(), late.id(), 200 * MILLIS);
    scene.world.run(5 * SECONDS);
    endWork();

    assertThat(named()).map(NodeStatus.Slow::reason).containsOnly("feed");
    assertThat(longestWaitSince(start + 3 * SECONDS)).isLessThan(USUAL_MICROS);
  }

  @Test
  void aWorkstationThatReachesOnlyTheSlowGatewayIsServedThere() {
    Machine slow = machineIn(Role.VOTER);
    User user = scene.connect(slow);
    long id = user.create(1)[0];
    for (Machine other : scene.cluster.machines()) {
      if (!other.equals(slow)) {
        scene.cluster.network().cut(user.workstation.site(), other.id(), Cut.STALLS);
      }
    }
    delayFrom(slow, 30 * MILLIS);
    scene.world.run(6 * SECONDS);
    long sessions = slow.measure("sessions_opened");
    for (int i = 0; i < 20; i++) {
      user.increment(id);
    }

    assertThat(slow.measure("sessions_evacuated")).isPositive();
    assertThat(slow.measure("sessions_opened")).isEqualTo(sessions);
  }

  @Test
  void aWorkstationIsNotSentBackToTheGatewayThatItFoundSilent() {
    startWork(5);
    Machine frozen = scene.leader();
    for (int i = 0; i < 20; i++) {
      startWorker(frozen);
    }
    delayFrom(machineIn(Role.VOTER), 30 * MILLIS);
    scene.world.run(3 * SECONDS);
    updating = false;
    scene.world.run(SECONDS);
    long start = scene.world.nowMicros();
    frozen.program().freeze();
    scene.world.run(3 * SECONDS);
    endWork();

    assertThat(longestWaitSince(start)).isLessThan(SECONDS);
  }

  @ParameterizedTest
  @EnumSource
  void aFreezeCostsNobodyMoreThanTheTimeToNoticeIt(Role role) {
    startWork(7);
    long start = scene.world.nowMicros();
    machineIn(role).program().freeze();
    scene.world.run(3 * SECONDS);
    endWork();

    assertThat(longestWaitSince(start - SECONDS)).isLessThan(700 * MILLIS);
    assertThat(longestWaitSince(start + SECONDS)).isLessThan(USUAL_MICROS);
  }

  @Test
  void twoSilentNodesOfFiveCostLittleMoreThanASecond() {
    startWork(5);
    for (int i = 0; i < 12; i++) {
      startWorker(scene.leader());
    }
    scene.world.run(SECONDS);
    long start = scene.world.nowMicros();
    List.of(machineIn(Role.LEADER), machineIn(Role.VOTER)).forEach(m -> m.program().freeze());
    // A shard with a replica on both has no majority, so the readers alone are timed.
    updating = false;
    scene.world.run(3 * SECONDS);
    scene.cluster.machines().forEach(machine -> machine.program().thaw());
    endWork();

    assertThat(longestWaitSince(start)).isLessThan(1200 * MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void aRollingRestartIsHardlyNoticed(int nodes) {
    startWork(nodes);
    long start = scene.world.nowMicros();
    for (int i = 0; i < 3; i++) {
      Machine machine = i == 1 ? machineIn(Role.VOTER) : scene.leader();
      machine.stopInOrder(() -> {});
      scene.await("stop", () -> !machine.isUp());
      machine.start();
      scene.await("return", () -> machine.status().waiting().isEmpty() && named().isEmpty());
    }
    endWork();

    assertThat(longestWaitSince(start)).isLessThan(100 * MILLIS);
  }

  @Test
  void nodesThatAllStopAtOnceDoNotWaitForEachOther() {
    startWork(3);
    working = false;
    scene.cluster.machines().forEach(machine -> machine.stopInOrder(() -> {}));
    scene.world.run(SECONDS);

    assertThat(scene.cluster.running()).isEmpty();
  }

  @Test
  void aLeaderThatStopsDoesNotWaitForSuccessorsThatStopJustAfterItsHandover() {
    startWork(3);
    working = false;
    List<Machine> others = scene.followers();
    scene.loseNext(
        PeerMessage.TakeOver.class, () -> others.forEach(other -> other.stopInOrder(() -> {})));
    scene.leader().stopInOrder(() -> {});
    scene.world.run(SECONDS);

    assertThat(scene.cluster.running()).isEmpty();
  }

  /** Otherwise its figures would lag, and a peer that is just as slow would stand out. */
  @Test
  void aThrottledNodeSendsAPulseEachTimeThatItRuns() {
    startWork(5);
    scene.cluster.machines().forEach(machine -> machine.program().throttle());
    int[] pulses = new int[5];
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            pulses[from - 1] += message instanceof PeerMessage.Pulse && to == from % 5 + 1 ? 1 : 0;
            return true;
          }
        });
    scene.world.run(10 * SECONDS);

    assertThat(IntStream.of(pulses)).allMatch(count -> count >= 99);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELAY", "CPU"})
  void aSlowRelayOfTheFeedIsPassedOver(Fault fault) {
    startWork(40);
    Machine relay = nextRelay();
    long start = scene.world.nowMicros();
    inflict(fault, relay);
    scene.world.run(3 * SECONDS);
    endWork();

    assertThat(longestWaitSince(start + 2 * SECONDS)).isLessThan(USUAL_MICROS);
  }

  @Test
  void judgingCostsEachNodeTheSameFewMessagesInALargeCluster() {
    scene = new Scene(30, 1 << 12);
    scene.world.run(2 * SECONDS);
    int[] sent = new int[31];
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            sent[from] += message instanceof PeerMessage.ToOutliers ? 1 : 0;
            return true;
          }
        });
    scene.world.run(SECONDS);

    assertThat(IntStream.of(sent).skip(1)).allMatch(count -> count > 0 && count <= 40);
  }

  private void startWork(int nodes) {
    scene = new Scene(nodes, 1 << 12);
    scene.cluster.machines().forEach(this::startWorker);
    scene.world.run(2 * SECONDS);
  }

  private void startWorker(Machine gateway) {
    User user = scene.connect(gateway);
    long id = user.create(1)[0];
    users.add(user);
    workers.add(
        user.start(
            db -> {
              while (working) {
                long start = scene.world.nowMicros();
                if (updating) {
                  db.write(tx -> tx.put(id, new byte[] {(byte) (tx.get(id)[0] + 1)}));
                }
                db.read(view -> view.get(id));
                waits.add(new Wait(start, scene.world.nowMicros() - start));
                user.workstation.sleep(scene.world.spread(20 * MILLIS, 100 * MILLIS));
              }
              return id;
            }));
  }

  private void endWork() {
    working = false;
    assertThat(workers).allMatch(worker -> worker.get() > 0);
  }

  private long longestWaitSince(long micros) {
    return waits.stream()
        .filter(wait -> wait.startMicros >= micros)
        .mapToLong(Wait::micros)
        .max()
        .orElseThrow();
  }

  private List<NodeStatus.Slow> named() {
    return scene.cluster.running().stream().flatMap(m -> m.status().slow().stream()).toList();
  }

  private Machine nextRelay() {
    List<Integer> relays = new ArrayList<>();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (message instanceof PeerMessage.Relay relay && !relay.onward().isEmpty()) {
              relays.add(to);
            }
            return true;
          }
        });
    scene.await("a relay", () -> !relays.isEmpty());
    return scene.cluster.machine(relays.getFirst());
  }

  private Machine machineIn(Role role) {
    Machine leader = scene.leader();
    return role == Role.LEADER
        ? leader
        : leader.status().members().stream()
            .filter(node -> node.node() != leader.id() && node.voter() == (role == Role.VOTER))
            .map(node -> scene.cluster.machine(node.node()))
            .findFirst()
            .orElseThrow();
  }

  /** Returns what ends the fault. */
  private Runnable inflict(Fault fault, Machine machine) {
    return switch (fault) {
      case DELAY -> {
        delayFrom(machine, 30 * MILLIS);
        yield () -> delayFrom(machine, 0);
      }
      case LOSS -> {
        scene.cluster.network().setLoss(machine.id(), 0.02);
        yield () -> scene.cluster.network().setLoss(machine.id(), 0);
      }
      case CPU -> machine.program().throttle();
      case SLOW_FSYNC -> {
        machine.setDiskSlowness(200);
        yield () -> machine.setDiskSlowness(1);
      }
      case HUNG_FSYNC -> {
        machine.setDiskStuck(true);
        yield () -> machine.setDiskStuck(false);
      }
    };
  }

  private void delayFrom(Machine machine, long micros) {
    IntStream.concat(
            scene.cluster.machines().stream().mapToInt(Machine::id),
            users.stream().mapToInt(user -> user.workstation.site()))
        .forEach(site -> scene.cluster.network().delay(machine.id(), site, micros));
  }
}
