package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Machine.Taker;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A snapshot is called too old only once no replica has it. */
class SnapshotsTest {
  private final Scene scene = new Scene();
  private final Machine gateway = scene.leader();
  private final Machine keeper = scene.followers().getFirst();
  private final Machine third = scene.followers().getLast();
  private final User writer = scene.connect(gateway);
  private final long x = writer.create(1)[0];
  private final User reader = scene.connect(gateway);
  private final Set<Machine> amnesiacs = new HashSet<>();
  private Class<?> lostToKeeper = Void.class;

  SnapshotsTest() {
    scene.cluster.limitHistory(2000, 1 << 24);
    scene.cluster.network().cut(reader.workstation.site(), keeper.id(), Network.Cut.STALLS);
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (message instanceof PeerMessage.Read read
                && (read.query() instanceof PeerMessage.Past
                    || (read.query() instanceof PeerMessage.RangeAt range && range.since() == 0))
                && amnesiacs.contains(scene.cluster.machine(from))) {
              return false; // It would fetch its history, or what is pinned, again.
            }
            return !(to == keeper.id() && lostToKeeper.isInstance(message));
          }
        });
  }

  @Test
  void aSnapshotWaitsForTheOneReplicaThatStillHasIt() {
    Snapshot snapshot = reader.call(Database::snapshot);
    loseOldVersionsOn(third, gateway);
    lostToKeeper = PeerMessage.Read.class;
    Supplier<Byte> value = reader.start(_ -> snapshot.get(x)[0]);
    Supplier<List<Byte>> scanned = reader.start(_ -> scan(snapshot));
    scene.world.run(8 * SECONDS);
    lostToKeeper = Void.class;
    assertThat(value.get()).isZero();
    assertThat(scanned.get()).containsExactly((byte) 0);
  }

  @Test
  void aTransactionMovesOnRatherThanWaitForASilentReplica() {
    OpenTransaction tx = reader.call(Database::begin);
    loseOldVersionsOn(third, gateway);
    lostToKeeper = PeerMessage.Read.class;
    assertThat(reader.<Byte>call(_ -> tx.get(x)[0])).isPositive();
  }

  @Test
  void aTransactionThatHasGivenItsNumberWaitsForASilentReplica() {
    OpenTransaction tx = reader.call(Database::begin);
    reader.call(_ -> tx.commitNumber());
    loseOldVersionsOn(third, gateway);
    lostToKeeper = PeerMessage.Read.class;
    Supplier<Byte> value = reader.start(_ -> tx.get(x)[0]);
    scene.world.run(8 * SECONDS);
    lostToKeeper = Void.class;
    assertThat(value.get()).isZero();
  }

  @Test
  void aSnapshotThatNoReplicaHasIsTooOld() {
    Snapshot snapshot = reader.call(Database::snapshot);
    loseOldVersionsOn(third, gateway, keeper);
    assertThatThrownBy(() -> reader.call(_ -> snapshot.get(x)))
        .isInstanceOf(SnapshotTooOldException.class);
  }

  @Test
  void aSleepersPinIsLoggedThoughItsFirstWordIsLost() {
    long commit = writer.increment(x);
    scene.loseNext(PeerMessage.Pins.class, () -> {});
    scene.ask(
        scene.open(third),
        new Request.Heartbeat(0, Reply.Stamp.NONE, new long[0], new long[] {commit}, 77, 1));
    scene.world.run(10 * MILLIS);
    assertThat(scene.total("pinned_snapshots")).isZero();

    age(20);

    assertThat(reader.<Byte>call(db -> db.history().asOf(commit).get(x)[0])).isOne();
  }

  @Test
  void aSnapshotIsPinnedBeforeItsClientCanBeCutOff() {
    User sleeper = scene.connect(third);
    scene.cluster.moveAway(sleeper.workstation, 100 * MILLIS);
    Snapshot snapshot = sleeper.call(Database::snapshot);
    sleeper.workstation.program().freeze();
    third.crash();
    third.start();

    age(20);

    sleeper.workstation.program().thaw();
    assertThat(sleeper.<Byte>call(_ -> snapshot.get(x)[0])).isZero();
  }

  @Test
  void aClosedSnapshotStaysClosedThoughAllNodesAreKilledAndALateCopyOfItsPinArrives() {
    Probe probe = scene.open(gateway);
    Request.Pin open = new Request.Pin(1, new long[] {1}, 77, 1);
    scene.ask(probe, open);
    age(3);
    scene.ask(probe, new Request.Heartbeat(0, Reply.Stamp.NONE, new long[0], new long[0], 77, 2));
    scene.await("release", () -> scene.total("pinned_snapshots") == 0);
    scene.cluster.limitHistory(Long.MAX_VALUE, Long.MAX_VALUE);

    scene.cluster.machines().forEach(Machine::crash);
    scene.cluster.machines().forEach(Machine::start);
    awaitReadiness();

    assertThat(scene.ask(scene.open(third), open)).isEqualTo(Reply.DONE);
    assertThat(scene.total("pinned_snapshots")).isZero();
  }

  @Test
  void anOperatorEndsTheSnapshotsOfAKilledProcess() {
    scene.cluster.keepSilentPinsFor(Long.MAX_VALUE);
    long number = reader.call(db -> db.snapshot().commitNumber());
    age(1);
    reader.workstation.crash();
    age(20);
    var listed = (Reply.Pins) scene.ask(scene.open(third), new Request.Pins());
    assertThat(listed.holds()).map(Reply.Pins.Hold::oldest).containsExactly(number);

    scene.order(third, new Request.Admin.DropPins(listed.holds().getFirst().holder()));

    assertThatThrownBy(() -> writer.call(db -> db.history().asOf(number)))
        .isInstanceOf(SnapshotTooOldException.class);
  }

  @Test
  void aPinIsNotCrowdedOutByOtherClientsPins() {
    List<Probe> greedy = Stream.generate(() -> scene.open(gateway)).limit(5).toList();
    User late = scene.connect(gateway);
    Snapshot snapshot = late.call(Database::snapshot);
    for (int second = 0; second < 20; second++) {
      for (int i = 0; i < greedy.size(); i++) {
        long first = 1_000_000L * (i + 1);
        long[] pins = LongStream.range(first, first + Limits.HEARTBEAT_PINS - 1).toArray();
        scene.ask(
            greedy.get(i),
            new Request.Heartbeat(0, Reply.Stamp.NONE, new long[0], pins, i + 1, second));
      }
      age(1);
    }
    assertThat(late.<Byte>call(_ -> snapshot.get(x)[0])).isZero();
  }

  @Test
  void aReplicaThatFellBehindAndWasCopiedKeepsItsOlderSnapshots() {
    Snapshot snapshot = reader.call(Database::snapshot);
    scene.world.run(100 * MILLIS);
    lostToKeeper = PeerMessage.Stage.class;
    scene.cut(keeper, gateway);
    age(7);
    lostToKeeper = Void.class;
    scene.cluster.network().mendAll();
    awaitReadiness();
    age(3);
    assertThat(keeper.measure("versions_copied") + keeper.measure("versions_repaired"))
        .isPositive();

    loseOldVersionsOn(third, gateway);
    assertThat(reader.<Byte>call(_ -> snapshot.get(x)[0])).isZero();
  }

  @Test
  void aSnapshotOutlastsAnOutageThatIsLongerThanAnyLease() {
    Snapshot snapshot = reader.call(Database::snapshot);
    age(20);
    List.of(keeper, third).forEach(Machine::crash);
    scene.world.run(scene.cluster.tuning().deadNodeMicros() + 20 * SECONDS);
    gateway.crash();
    gateway.start();
    keeper.start();
    scene.world.run(30 * SECONDS);
    third.start();
    awaitReadiness();
    assertThat(reader.<Byte>call(_ -> snapshot.get(x)[0])).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aSnapshotThatNoCheckpointKnowsOutlastsAStartOnNearlyFullDisks(Taker taker) {
    scene.cluster.limitHistory(Long.MAX_VALUE, 1 << 24);
    long number = writer.increment(x);
    age(8);
    Snapshot snapshot = reader.call(db -> db.history().asOf(number));
    for (Machine machine : scene.cluster.machines()) {
      machine.crash();
      machine.setSpareForHistory(-(1 << 20), taker);
    }
    scene.cluster.machines().forEach(Machine::start);
    awaitReadiness();
    age(20);
    assertThat(writer.<Long>call(db -> db.history().oldest())).isGreaterThan(number);
    assertThat(reader.<Byte>call(_ -> snapshot.get(x)[0])).isOne();
  }

  @Test
  void aSleepersSnapshotOutlastsRestartsNewDisksAndTheSilenceOfADeadNode() {
    scene.cluster.keepSilentPinsFor(Long.MAX_VALUE);
    Snapshot snapshot = reader.call(Database::snapshot);
    age(1);
    reader.workstation.program().freeze();
    age(20);
    scene.cluster.machines().forEach(Machine::crash);
    scene.cluster.machines().forEach(Machine::start);
    for (Machine machine : scene.cluster.machines()) {
      awaitReadiness();
      machine.replaceDisk(new Disk());
      machine.start();
    }
    scene.world.run(scene.cluster.tuning().deadNodeMicros());
    age(20);
    reader.workstation.program().thaw();
    assertThat(reader.<Byte>call(_ -> snapshot.get(x)[0])).isZero();
  }

  @Test
  void aSnapshotOutlastsALinkThatItsClientGivesUp() {
    scene.cluster.keepSilentPinsFor(Long.MAX_VALUE);
    Snapshot snapshot = reader.call(Database::snapshot);
    age(2);
    int site = reader.workstation.site();
    boolean[] isCut = {true};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (isCut[0] && request instanceof Request.Open) {
              connection.reset(); // A real handshake needs answers.
            }
          }
        });
    scene.cluster.network().cut(gateway.id(), site, Network.Cut.STALLS);
    scene.world.run(scene.cluster.tuning().deadNodeMicros());
    age(20);
    isCut[0] = false;
    scene.cluster.network().mendAll();
    assertThat(reader.<Byte>call(_ -> snapshot.get(x)[0])).isZero();
  }

  @Test
  void aSnapshotOutlastsAProxyThatClosesItsConnectionAndStaysDown() {
    scene.cluster.keepSilentPinsFor(Long.MAX_VALUE);
    Snapshot snapshot = reader.call(Database::snapshot);
    age(2);
    int site = reader.workstation.site();
    boolean[] isDown = {true};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (isDown[0] && request instanceof Request.Open) {
              connection.reset();
            }
          }
        });
    scene.cluster.connections(site).forEach(Connection::reset);
    scene.world.run(scene.cluster.tuning().deadNodeMicros());
    age(20);
    isDown[0] = false;
    assertThat(reader.<Byte>call(_ -> snapshot.get(x)[0])).isZero();
  }

  @Test
  void theSnapshotOfAProcessThatHasEndedIsLetGoAfterTheLongestSilence() {
    reader.call(Database::snapshot);
    age(6);
    reader.workstation.program().freeze();
    scene.cluster.connections(reader.workstation.site()).forEach(Connection::reset);
    assertThat(scene.total("pinned_snapshots")).isPositive();
    scene.world.run(scene.cluster.tuning().deadNodeMicros());
    scene.await("release", () -> scene.total("pinned_snapshots") == 0);
  }

  @Test
  void aNodeThatWasAwayLearnsThatASnapshotWasClosed() {
    scene.cluster.keepSilentPinsFor(Long.MAX_VALUE);
    reader.call(Database::snapshot);
    age(6);
    third.crash();
    reader.call(
        db -> {
          db.close();
          return true;
        });
    age(3);
    assertThat(scene.total("pinned_snapshots")).isZero();
    third.start();
    assertThat(third.measure("pinned_snapshots")).isOne();
    scene.await("release", () -> scene.total("pinned_snapshots") == 0);
  }

  @Test
  void theLastOfThousandsOfSnapshotsIsKept() {
    for (int i = 0; i < 1100; i++) {
      writer.increment(x);
      reader.call(Database::snapshot);
    }
    age(5);
    int expected = writer.read(x);
    Snapshot snapshot = reader.call(Database::snapshot);
    age(20);
    assertThat(reader.<Byte>call(_ -> snapshot.get(x)[0])).isEqualTo((byte) expected);
  }

  private static List<Byte> scan(Snapshot snapshot) {
    List<Byte> values = new ArrayList<>();
    snapshot.scan((_, value) -> values.add(value[0]));
    return values;
  }

  /** Changes the counter for so many seconds, each of which ends in a checkpoint. */
  private void age(int seconds) {
    for (int i = 0; i < seconds; i++) {
      writer.increment(x);
      scene.world.run(SECONDS);
    }
  }

  private void loseOldVersionsOn(Machine... machines) {
    age(3);
    Arrays.stream(machines).forEach(amnesiacs::add);
    for (Machine machine : machines) {
      machine.crash();
      machine.disk().loseHistory();
      machine.start();
      awaitReadiness();
    }
  }

  private void awaitReadiness() {
    scene.world.run(2 * SECONDS);
    scene.await(
        "readiness",
        () -> scene.cluster.machines().stream().allMatch(m -> m.status().waiting().isEmpty()));
  }
}
