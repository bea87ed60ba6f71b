package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Machine.Taker;
import dev.keelson.simulation.world.Tap;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The past outlasts the nodes that first held it. */
class HistoryTest {
  private final Scene scene = new Scene();
  private final List<Machine> founders = List.copyOf(scene.cluster.machines());
  private final User user = scene.connect(scene.leader());
  private final long[] counters = user.create(3);

  /** By commit number, the counters. */
  private final List<byte[]> states = new ArrayList<>(List.of(new byte[0], new byte[3]));

  @Test
  void itSurvivesARestartOfEveryNodeAtOnce() {
    work(6);
    founders.forEach(Machine::crash);
    founders.forEach(Machine::start);
    settle();
    assertWholeHistory();
  }

  @Test
  void itSurvivesTheLossOfEachDiskInTurn() {
    for (Machine machine : founders) {
      work(4);
      machine.replaceDisk(new Disk());
      machine.start();
      settle();
    }
    assertThat(scene.total("history_versions_fetched")).isPositive();
    assertWholeHistory();
  }

  @Test
  void itSurvivesTheLossOfEachDiskInTurnThoughTheDataIsLargerThanItsShare() {
    scene.cluster.limitHistory(Long.MAX_VALUE, 200_000);
    for (int i = 0; i < 20; i++) {
      user.call(db -> db.write(tx -> tx.createApart(new byte[50_000])));
      states.add(states.getLast());
      scene.world.run(SECONDS);
    }
    int first = states.size();
    work(4);
    for (Machine machine : founders) {
      settle();
      machine.replaceDisk(new Disk());
      machine.start();
    }
    settle();
    assertThat(user.<Long>call(db -> db.history().oldest())).isLessThan(first);
    for (int number = first; number < states.size(); number++) {
      assertThat(read(user, number)).isEqualTo(states.get(number));
    }
  }

  @Test
  void itSurvivesEachDiskBeingReplacedAsSoonAsNoNodeWaits() {
    work(10);
    slowDownFetching();
    for (Machine machine : founders) {
      machine.replaceDisk(new Disk());
      machine.start();
      awaitSafety();
    }
    assertWholeHistory();
  }

  @Test
  void itSurvivesEveryDiskBeingFullForAMoment() {
    work(6);
    settle();
    founders.forEach(machine -> machine.setDiskFull(true));
    scene.world.run(10 * SECONDS);
    founders.forEach(machine -> machine.setDiskFull(false));
    settle();
    assertWholeHistory();
  }

  @Test
  void whatAFullDiskHadToDropIsFetchedBeforeTheNodeIsHealthy() {
    work(6);
    for (Machine machine : founders) {
      machine.setCrammed(true);
      machine.setDiskFull(true);
      scene.world.run(10 * SECONDS);
      assertThat(machine.measure("history_disk_bytes")).isZero();
      machine.setDiskFull(false);
      awaitSafety();
    }
    assertWholeHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crammedDisksLeaveTimeForAPinToArrive(boolean restarts) {
    long heardMicros = scene.world.nowMicros() + 4 * SECONDS;
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            boolean isPin =
                message instanceof PeerMessage.Pins
                    || (message instanceof PeerMessage.Forward forward
                        && forward.request() instanceof Request.Pin);
            return !isPin || scene.world.nowMicros() > heardMicros;
          }
        });
    User reader = scene.connect(scene.followers().getFirst());
    Supplier<Snapshot> opening = reader.start(Database::snapshot);
    scene.world.run(SECONDS / 20);
    user.call(db -> db.write(tx -> tx.put(counters[0], new byte[] {1})));
    scene.world.run(2 * SECONDS);
    for (Machine machine : founders) {
      machine.setCrammed(true);
      machine.setDiskFull(true);
      if (restarts) {
        machine.crash();
        machine.start();
      }
    }
    scene.world.run(10 * SECONDS);

    Snapshot snapshot = opening.get();
    assertThat(reader.<byte[]>call(_ -> snapshot.get(counters[0]))).containsExactly(0);
  }

  @Test
  void aDamagedFileOnEveryNodeCostsNothing() {
    List<byte[]> values = new ArrayList<>();
    for (int i = 0; i < founders.size(); i++) {
      byte[] value = ("version " + i).repeat(3000).getBytes(StandardCharsets.UTF_8);
      values.add(value);
      user.call(db -> db.write(tx -> tx.put(counters[0], value)));
      scene.world.run(3 * SECONDS);
    }
    user.call(db -> db.write(tx -> tx.put(counters[0], new byte[1])));
    settle();
    for (int i = 0; i < founders.size(); i++) {
      assertThat(founders.get(i).disk().damageHistoryAt(values.get(i))).isTrue();
    }
    List<Supplier<Long>> readers =
        founders.stream().map(scene::connect).toList().stream()
            .map(reader -> reader.start(db -> db.history().versions(counters[0]).count()))
            .toList();
    readers.forEach(_ -> scene.world.run(5 * SECONDS));
    settle();
    founders.subList(1, founders.size()).forEach(this::loseHistory);
    for (int i = 0; i < values.size(); i++) {
      long number = 2L + i;
      assertThat(user.<byte[]>call(db -> db.history().asOf(number).get(counters[0])))
          .isEqualTo(values.get(i));
    }
    readers.forEach(count -> assertThat(count.get()).isEqualTo(5));
  }

  @Test
  void manyPinsCostANewDiskOnlyTheVersionsThatWereReplaced() {
    scene.cluster.limitHistory(2000, 1 << 20);
    user.call(db -> db.write(tx -> tx.createApart(new byte[100_000])));
    states.add(states.getLast());
    Map<Snapshot, byte[]> pinned = new LinkedHashMap<>();
    for (int i = 0; i < 10; i++) {
      work(1);
      pinned.put(user.call(Database::snapshot), states.getLast());
      work(2);
    }
    work(20);
    for (Machine machine : founders) {
      machine.replaceDisk(new Disk());
      machine.start();
      settle();
      assertThat(machine.measure("history_disk_bytes")).isBetween(1L, 10_000L);
    }
    Snapshot first = pinned.keySet().iterator().next();
    pinned.remove(first);
    close(first);
    founders.forEach(Machine::crash);
    founders.forEach(Machine::start);
    settle();
    pinned.forEach(
        (snapshot, state) -> {
          assertThat(scan(snapshot)).hasSize(4);
          assertThat(read(user, snapshot.commitNumber())).isEqualTo(state);
        });
  }

  @ParameterizedTest
  @EnumSource
  void aNodeWithNoRoomForAPinIsNotHealthy(Taker taker) {
    newDiskWithoutRoomForAPin(taker).setSpareForHistory(1 << 30);
    awaitSafety();
  }

  private Machine newDiskWithoutRoomForAPin(Taker taker) {
    pinLargeValuesAndOutlive();
    Machine small = scene.followers().getFirst();
    small.setSpareForHistory(0, taker);
    small.replaceDisk(new Disk());
    small.start();
    scene.world.run(40 * SECONDS);
    assertThat(small.status().waiting()).singleElement().asString().contains("open snapshot");
    return small;
  }

  @ParameterizedTest
  @EnumSource
  void aLongSilentPinThatDoesNotFitLeavesANodeHealthy(Taker taker) {
    scene.cluster.keepSilentPinsFor(Long.MAX_VALUE);
    Machine small = newDiskWithoutRoomForAPin(taker);
    user.workstation.program().freeze();
    scene.world.run(scene.cluster.tuning().deadNodeMicros());
    scene.await("health", () -> small.status().waiting().isEmpty());
    assertThat(small.measure("pinned_snapshots")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void theSnapshotOfASleepingClientOutlastsAllOtherHistory(Taker taker) {
    scene.cluster.keepSilentPinsFor(Long.MAX_VALUE);
    User sleeper = scene.connect(scene.leader());
    Snapshot snapshot = sleeper.call(Database::snapshot);
    work(3);
    sleeper.workstation.program().freeze();
    scene.world.run(scene.cluster.tuning().deadNodeMicros());
    work(10);

    founders.forEach(machine -> machine.setSpareForHistory(-(1 << 20), taker));
    work(10);
    sleeper.workstation.program().thaw();

    long oldest = user.call(db -> db.history().oldest());
    assertThat(oldest).isGreaterThan(snapshot.commitNumber());
    assertThat(read(user, oldest)).isEqualTo(states.get((int) oldest));
    assertThat(sleeper.<byte[]>call(_ -> snapshot.get(counters[0]))).containsExactly(0);
  }

  @Test
  void aFetchThatGetsNoAnswerIsNotDone() {
    work(10);
    boolean[] deaf = {true};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(deaf[0]
                && message instanceof PeerMessage.Read read
                && read.query() instanceof PeerMessage.Past);
          }
        });
    Machine rebuilt = scene.followers().getFirst();
    rebuilt.replaceDisk(new Disk());
    rebuilt.start();
    scene.world.run(20 * SECONDS);
    for (int second = 0; second < 60; second++) {
      scene.world.run(SECONDS);
      assertThat(rebuilt.measure("history_fetching")).isPositive();
    }
    deaf[0] = false;
    awaitSafety();
    founders.stream().filter(other -> !other.equals(rebuilt)).forEach(this::loseHistory);
    assertWholeHistory();
  }

  @Test
  void aPinOlderThanTheHistorySurvivesTheLossOfEachDiskInTurn() {
    Snapshot snapshot = pinAndOutlive();
    for (Machine machine : founders) {
      machine.replaceDisk(new Disk());
      machine.start();
      awaitSafety();
    }
    founders.forEach(Machine::crash);
    founders.forEach(Machine::start);
    settle();
    assertThat(scan(snapshot)).containsExactly((byte) 2, (byte) 2, (byte) 2);

    long bytes = scene.total("history_disk_bytes");
    close(snapshot);
    scene.await("release", () -> scene.total("pinned_snapshots") == 0);
    settle();
    assertThat(scene.total("history_disk_bytes")).isLessThan(bytes);
    assertThatThrownBy(() -> read(user, snapshot.commitNumber()))
        .isInstanceOf(SnapshotTooOldException.class);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 5"})
  void aNodeWithNoRoomForAPinStopsWaitingForIt(boolean cannotCheckpoint, int roomySeconds) {
    Snapshot snapshot = pinLargeValuesAndOutlive();
    Machine small = scene.followers().getFirst();
    int[] ranges = {0};
    long restSavedMicros = scene.world.nowMicros() + roomySeconds * SECONDS;
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (message instanceof PeerMessage.Read read
                && read.query() instanceof PeerMessage.Replaced replaced
                && replaced.numbers()[0] == snapshot.commitNumber()) {
              if (scene.world.nowMicros() < restSavedMicros) {
                return false;
              }
              ranges[0]++;
              small.setCapacity(1);
              small.setDiskFull(cannotCheckpoint);
            }
            return true;
          }
        });
    small.replaceDisk(new Disk());
    small.start();
    scene.await("a copy for the pin", () -> ranges[0] > 0);
    scene.world.run(15 * SECONDS);
    if (cannotCheckpoint && roomySeconds == 0) {
      // Its other fetches count as lacking until they are saved. The pin's has been given up.
      int asked = ranges[0];
      assertThat(scan(snapshot)).hasSize(8);
      scene.world.run(15 * SECONDS);
      assertThat(ranges[0]).isEqualTo(asked);
      small.setDiskFull(false);
      scene.world.run(5 * SECONDS);
    }
    assertThat(small.measure("history_fetching")).isZero();
    assertThat(scan(snapshot)).hasSize(8);
  }

  @Test
  void aFullNodeAsksForASnapshotAgainOnlyOnceItHasRoom() {
    Machine small = newDiskWithoutRoomForAPin(Taker.OTHER_PROGRAMS);
    small.setDiskFull(true);
    scene.world.run(SECONDS);
    int[] asked = {0};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (message instanceof PeerMessage.Read read
                && read.query() instanceof PeerMessage.Replaced) {
              asked[0]++;
            }
            return true;
          }
        });
    scene.world.run(70 * SECONDS);
    assertThat(asked[0]).isZero();

    small.setDiskFull(false);
    small.setSpareForHistory(1 << 30);
    awaitSafety();
    assertThat(asked[0]).isPositive();
  }

  @Test
  void aPinOlderThanTheHistorySurvivesMovingEverythingToNewNodes() {
    Snapshot snapshot = pinAndOutlive();
    for (Machine old : founders) {
      Machine added = scene.cluster.addMachine();
      added.start();
      scene.order(old, new Request.Admin.AddNode(added.id(), added.address(), ""));
      scene.order(added, new Request.Admin.DrainNode(old.id()));
      scene.await("draining", () -> added.status().members().size() == 3);
      old.crash();
    }
    assertThat(scan(snapshot)).containsExactly((byte) 2, (byte) 2, (byte) 2);
    assertThat(user.<Byte>call(_ -> snapshot.get(counters[1])[0])).isEqualTo((byte) 2);
  }

  @Test
  void aYoungPinSurvivesTheLossOfEachDiskInTurnWhereNoHistoryIsKept() {
    scene.cluster.limitHistory(0, 0);
    Snapshot snapshot = user.call(db -> db.snapshot());
    work(1);
    for (Machine machine : founders) {
      machine.replaceDisk(new Disk());
      machine.start();
      awaitSafety();
    }
    assertThat(scan(snapshot)).containsExactly((byte) 0, (byte) 0, (byte) 0);
  }

  @Test
  void oneNodeWithASmallShareShortensNobodysHistory() {
    scene.followers().getFirst().keepNoHistory();
    work(5);
    settle();
    assertWholeHistory();
  }

  @Test
  void aCommitThatTheOtherReplicasMayNotKeepCannotBeOpened() {
    work(5);
    settle();
    scene.followers().forEach(Machine::keepNoHistory);
    settle();

    assertThatThrownBy(() -> user.call(db -> db.history().asOf(1)))
        .isInstanceOf(SnapshotTooOldException.class);
  }

  @Test
  void theOldestCommitOutlastsAnyOneDiskAsSoonAsItIsOpened() {
    scene.cluster.limitHistory(10_000, 1 << 20);
    for (Machine lost : founders) {
      work(15);
      Snapshot snapshot = user.call(db -> db.history().asOf(db.history().oldest()));
      lost.replaceDisk(new Disk());
      founders.forEach(Machine::crash);
      founders.forEach(Machine::start);
      settle();

      byte[] state = states.get((int) snapshot.commitNumber());
      assertThat(scan(snapshot)).containsExactlyInAnyOrder(state[0], state[1], state[2]);
    }
  }

  @Test
  void theLastSecondsOutlastAFullShareSoThatAPinCanArrive() {
    Tuning tiny =
        new Tuning(
            1 << 10,
            100_000,
            1 << 10,
            100_000,
            16,
            1 << 20,
            16 << 20,
            1 << 20,
            1 << 30,
            300 * SECONDS,
            64,
            0,
            1);
    Scene small = new Scene(3, Conditions.CALM, tiny);
    small.cluster.limitHistory(Long.MAX_VALUE, 1 << 10);
    User writer = small.connect(small.leader());
    long id = writer.create(1)[0];
    small.world.run(15 * SECONDS);
    long number = writer.increment(id);
    for (int i = 0; i < 10; i++) {
      writer.call(db -> db.write(tx -> tx.overwrite(id, new byte[5000])));
      small.world.run(SECONDS / 5);
    }

    assertThat(writer.<Long>call(db -> db.history().oldest())).isLessThanOrEqualTo(number);
    small.world.run(10 * SECONDS);
    assertThat(writer.<Long>call(db -> db.history().oldest())).isGreaterThan(number);
  }

  @Test
  void shortReadsOfOldCommitsMakeNoNodeFetch() {
    scene.cluster.limitHistory(2000, 1 << 20);
    work(20);
    int[] asked = {0};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (message instanceof PeerMessage.Read read
                && read.query() instanceof PeerMessage.Replaced) {
              asked[0]++;
            }
            return true;
          }
        });
    for (long number = 1; number < 20; number++) {
      long old = number;
      assertThatThrownBy(() -> read(user, old)).isInstanceOf(SnapshotTooOldException.class);
      scene.world.run(SECONDS / 2);
    }
    assertThat(asked[0]).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneDeadNodeMakesNoCallFail(boolean isNew) {
    scene.cluster.limitHistory(10_000, 1 << 20);
    Instant early = now();
    work(30);
    // The horizon rises once a second, and must not between asking for it and reading there.
    long horizon = user.call(db -> db.history().oldest());
    for (int i = 0; i < 200 && user.call(db -> db.history().oldest()) == horizon; i++) {
      scene.world.run(SECONDS / 100);
    }
    Machine dead = isNew ? scene.cluster.addMachine() : scene.followers().getFirst();
    if (isNew) {
      dead.start();
      scene.order(scene.leader(), new Request.Admin.AddNode(dead.id(), dead.address(), ""));
      scene.world.run(SECONDS / 10);
    }
    dead.crash();
    long start = scene.world.nowMicros();

    List<Function<History, Object>> calls =
        List.of(
            history -> history.commit(2),
            history -> history.asOf(2),
            history -> history.changes(2),
            history -> history.undo(2),
            history -> history.keep("gone", 2),
            history -> history.between(2, history.newest()),
            history -> history.commitsAfter(2).toList(),
            history -> history.follow(2).next(Duration.ZERO),
            history -> history.commit(history.oldest()),
            history -> history.commitAt(early));
    for (Function<History, Object> call : calls) {
      assertThatThrownBy(() -> user.call(db -> call.apply(db.history())))
          .isInstanceOf(SnapshotTooOldException.class);
    }
    List<History.Revision> kept = user.call(db -> db.history().versions(counters[0]).toList());
    assertThat(kept).hasSizeBetween(5, 15).noneMatch(History.Revision::first);
    long oldest = user.call(db -> db.history().oldest());
    assertThat(read(user, oldest)).isEqualTo(states.get((int) oldest));
    assertThat(scene.world.nowMicros() - start).as("none waits for it").isLessThan(SECONDS);
    assertThat(read(user, states.size() - 1)).isEqualTo(states.getLast());

    dead.start();
    work(30);
    for (Function<History, Object> call : calls) {
      assertThatThrownBy(() -> user.call(db -> call.apply(db.history())))
          .isInstanceOf(SnapshotTooOldException.class);
    }
    kept = user.call(db -> db.history().versions(counters[0]).toList());
    assertThat(kept).hasSizeBetween(5, 15).noneMatch(History.Revision::first);
  }

  @Test
  void whatOneShardOutgrewIsTooOldThoughOneOfItsReplicasIsDead() {
    Scene four = new Scene(4, 1 << 12);
    four.cluster.limitHistory(Long.MAX_VALUE, 400_000);
    User writer = four.connect(four.leader());
    long id = writer.create(1)[0];
    outgrowHistory(four, writer, id);
    List<NodeStatus.Shard> shards = four.leader().status().shards();
    Machine dead =
        four.cluster.machines().stream()
            .filter(each -> shards.stream().allMatch(shard -> shard.replicas().contains(each.id())))
            .findFirst()
            .orElseThrow();
    dead.crash();
    assertOldReadsFail(writer, 1, id, SnapshotTooOldException.class);
    dead.start();
    four.world.run(15 * SECONDS);
    assertOldReadsFail(writer, 1, id, SnapshotTooOldException.class);
  }

  @Test
  void whatOnlyADeadNodeHasIsUnavailableUntilItReturns() {
    Instant early = now();
    work(5);
    settle();
    Machine keeper = scene.followers().getFirst();
    List<Machine> others = founders.stream().filter(other -> !other.equals(keeper)).toList();
    for (Machine machine : others) {
      machine.setCrammed(true);
      machine.setDiskFull(true);
    }
    scene.world.run(10 * SECONDS);
    keeper.crash();
    others.forEach(machine -> machine.setDiskFull(false));

    List<Function<History, Object>> calls =
        List.of(
            history -> history.commit(2),
            history -> history.changes(2),
            history -> history.commitAt(early.plusSeconds(1)),
            history -> history.versions(counters[0]).count());
    for (Function<History, Object> call : calls) {
      assertThatThrownBy(() -> user.call(db -> call.apply(db.history())))
          .isInstanceOf(UnavailableException.class);
    }
    assertOldReadsFail(user, 2, counters[0], UnavailableException.class);
    assertThat(user.<Long>call(db -> db.history().oldest())).isZero();
    work(1);
    Instant late = now();
    assertThat(user.<Long>call(db -> db.history().commitAt(late))).isEqualTo(states.size() - 1);

    // Many questions that wait for it keep nobody from the log.
    Probe probe = scene.open(scene.leader());
    List<Reply> replies = new ArrayList<>();
    for (int i = 0; i < 64; i++) {
      probe.send(new Request.Versions(counters[0], 2, 1), replies::add);
    }
    scene.world.run(SECONDS / 10);
    assertThat(replies).hasSizeLessThan(64);
    assertThat(scene.ask(probe, new Request.Log(states.size() - 2, 1)))
        .isInstanceOf(Reply.Scanned.class);

    keeper.start();
    settle();
    assertWholeHistory();
  }

  @ParameterizedTest
  @EnumSource
  void theHorizonPassesWhatMostReplicasHaveLongHadNoRoomFor(Taker taker) {
    work(5);
    settle();
    scene.followers().forEach(machine -> machine.setSpareForHistory(-(1 << 20), taker));
    scene.world.run(60 * SECONDS);
    assertThat(user.<Long>call(db -> db.history().oldest())).isZero();

    scene.world.run(scene.cluster.tuning().deadNodeMicros());

    assertThat(user.<Long>call(db -> db.history().oldest())).isEqualTo(states.size() - 1);
  }

  @Test
  void everyCommitFromTheOldestOnCanBeReadThoughNodesKeepDifferentParts() {
    Scene four = new Scene(4, 1 << 12);
    four.cluster.limitHistory(Long.MAX_VALUE, 400_000);
    User writer = four.connect(four.leader());
    long id = writer.create(1)[0];
    outgrowHistory(four, writer, id);
    writer.call(
        db -> {
          History history = db.history();
          long oldest = history.oldest();
          assertThat(oldest).isBetween(2L, 55L);
          for (long number = oldest; number <= 61; number++) {
            try (Snapshot past = history.asOf(number)) {
              assertThat(past.version(id)).isEqualTo(number);
            }
          }
          assertThat(history.commitsAfter(oldest).count()).isEqualTo(61 - oldest);
          assertThat(history.versions(id).map(History.Revision::number))
              .containsAll(LongStream.rangeClosed(oldest, 61).boxed().toList());
          return true;
        });
  }

  @Test
  void aFollowerThatIsFarBehindGetsEveryChangeThoughItsGatewayRestarts() {
    for (int i = 0; i < 3000; i++) {
      user.increment(counters[i % 3]);
    }
    settle();

    for (int i = 0; i < 3000; i++) {
      long number = i + 2L;
      assertThat(user.<List<History.Change>>call(db -> db.history().changes(number)))
          .singleElement()
          .satisfies(
              change -> {
                assertThat(change.id()).isEqualTo(counters[(int) (number - 2) % 3]);
                assertThat(change.before()).containsExactly((byte) ((number - 2) / 3));
                assertThat(change.after()).containsExactly((byte) ((number - 2) / 3 + 1));
              });
      if (i == 500) {
        founders.forEach(Machine::crash);
        founders.forEach(Machine::start);
      }
    }
  }

  @Test
  void aNodeThatWasAwayFetchesWhatItMissed() {
    Machine away = scene.followers().getFirst();
    work(2);
    away.crash();
    work(8);
    away.start();
    settle();
    founders.stream().filter(other -> !other.equals(away)).forEach(this::loseHistory);
    assertWholeHistory();
  }

  @Test
  void itSurvivesMovingEverythingToNewNodes() {
    work(30);
    slowDownFetching();
    for (int i = 0; i < founders.size(); i++) {
      Machine added = scene.cluster.addMachine();
      added.start();
      scene.order(scene.leader(), new Request.Admin.AddNode(added.id(), added.address(), ""));
    }
    Machine gateway = scene.cluster.machines().getLast();
    founders.forEach(old -> scene.order(gateway, new Request.Admin.DrainNode(old.id())));
    scene.await(
        "draining",
        () -> scene.cluster.leader().map(l -> l.status().members().size() == 3).orElse(false));
    founders.forEach(Machine::crash);
    assertWholeHistory();
  }

  @Test
  void aScanOutlastsARollingRestartWhileOtherHistoryGoes() {
    scene.cluster.limitHistory(2000, 1 << 20);
    work(3);
    Snapshot snapshot = user.call(Database::snapshot);
    for (Machine machine : founders) {
      machine.crash();
      work(3);
      machine.start();
      settle();
    }
    assertThat(scan(snapshot)).containsExactly((byte) 2, (byte) 2, (byte) 2);
    assertThatThrownBy(() -> user.call(db -> db.history().asOf(snapshot.commitNumber() + 9)))
        .isInstanceOf(SnapshotTooOldException.class);
  }

  @Test
  void aTimeLeadsToTheLastCommitBeforeItOrToAnError() {
    scene.cluster.limitHistory(20_000, 1 << 20);
    Instant early = now();
    work(40);
    Instant then = now();
    long commit = states.size() - 1L;
    scene.world.run(SECONDS);
    work(3);
    assertThat(user.<Long>call(db -> db.history().commitAt(then))).isEqualTo(commit);
    assertThatThrownBy(() -> user.call(db -> db.history().commitAt(early)))
        .isInstanceOf(SnapshotTooOldException.class);
    scene.world.run(60 * SECONDS);
    Instant idle = now().minusSeconds(15);
    assertThat(user.<Long>call(db -> db.history().commitAt(idle))).isEqualTo(states.size() - 1);
  }

  @Test
  void theNewestCommitsTimeIsNotTooOldWhileTheOldestPartIsDropped() {
    scene.cluster.limitHistory(Long.MAX_VALUE, 200_000);
    for (int i = 0; i < 40; i++) {
      long commit = user.call(db -> db.write(tx -> tx.overwrite(counters[0], new byte[20_000])));
      Instant time = user.call(db -> db.history().commit(commit).time());
      for (long end = scene.world.nowMicros() + SECONDS / 2; scene.world.nowMicros() < end; ) {
        assertThat(user.<Long>call(db -> db.history().commitAt(time))).isEqualTo(commit);
      }
    }
    assertThat(user.<Long>call(db -> db.history().oldest())).isPositive();
  }

  /** Loses each request for versions for its first two seconds, so that moves are the quicker. */
  private void slowDownFetching() {
    Map<Long, Long> firstAsked = new HashMap<>();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            long now = scene.world.nowMicros();
            return !(message instanceof PeerMessage.Read read
                && read.query() instanceof PeerMessage.VersionsIn
                && now < firstAsked.computeIfAbsent(read.call(), _ -> now) + 2 * SECONDS);
          }
        });
  }

  private static void assertOldReadsFail(User reader, long number, long id, Class<?> failure) {
    List<Consumer<Snapshot>> reads = List.of(past -> past.get(id), past -> past.scan((_, _) -> {}));
    for (Consumer<Snapshot> read : reads) {
      Function<Database, Boolean> task =
          db -> {
            try (Snapshot past = db.history().asOf(number)) {
              read.accept(past);
              return true;
            }
          };
      assertThatThrownBy(() -> reader.call(task)).isInstanceOf(failure);
    }
  }

  private static void outgrowHistory(Scene on, User writer, long id) {
    for (int i = 0; i < 60; i++) {
      writer.call(db -> db.write(tx -> tx.overwrite(id, new byte[20_000])));
      on.world.run(SECONDS / 2);
    }
    on.world.run(15 * SECONDS);
  }

  private Snapshot pinAndOutlive() {
    scene.cluster.limitHistory(2000, 1 << 20);
    work(3);
    Snapshot snapshot = user.call(Database::snapshot);
    work(20);
    return snapshot;
  }

  /** The snapshot needs several megabytes that the present does not have. */
  private Snapshot pinLargeValuesAndOutlive() {
    List<Long> large =
        user.call(
            db ->
                db.update(
                    tx ->
                        Stream.generate(() -> tx.createApart(new byte[600_000]))
                            .limit(5)
                            .toList()));
    states.add(states.getLast());
    Snapshot snapshot = pinAndOutlive();
    user.call(db -> db.write(tx -> large.forEach(id -> tx.overwrite(id, new byte[1]))));
    states.add(states.getLast());
    work(10);
    return snapshot;
  }

  private void close(Snapshot snapshot) {
    user.call(
        _ -> {
          snapshot.close();
          return true;
        });
  }

  private List<Byte> scan(Snapshot snapshot) {
    return user.call(
        _ -> {
          List<Byte> values = new ArrayList<>();
          snapshot.scan((_, value) -> values.add(value[0]));
          return values;
        });
  }

  /** No longer than an operator would wait, who goes by the status. */
  private void awaitSafety() {
    scene.world.run(SECONDS / 10);
    scene.await(
        "safety",
        () ->
            scene.total("history_fetching") == 0
                && founders.stream().allMatch(machine -> machine.status().waiting().isEmpty()));
  }

  private Instant now() {
    return Instant.ofEpochMilli(Cluster.START_MILLIS + scene.world.nowMicros() / 1000);
  }

  /** Two commits a second. */
  private void work(int seconds) {
    for (int i = 0; i < 2 * seconds; i++) {
      byte[] next = states.getLast().clone();
      next[i % 3]++;
      assertThat(user.increment(counters[i % 3])).isEqualTo(states.size());
      states.add(next);
      scene.world.run(SECONDS / 2);
    }
  }

  private void settle() {
    scene.world.run(15 * SECONDS);
    awaitSafety();
  }

  private void loseHistory(Machine machine) {
    machine.crash();
    machine.disk().loseHistory();
    machine.start();
    settle();
  }

  private void assertWholeHistory() {
    scene.await("leader", () -> scene.cluster.leader().isPresent());
    User reader = scene.connect(scene.leader());
    for (int number = 1; number < states.size(); number++) {
      assertThat(read(reader, number)).as("commit %d", number).isEqualTo(states.get(number));
    }
    List<Commit> log = reader.call(db -> db.history().commitsAfter(0).toList());
    assertThat(log)
        .map(Commit::number)
        .containsExactlyElementsOf(LongStream.range(1, states.size()).boxed().toList());
  }

  private byte[] read(User reader, long number) {
    return reader.call(
        db -> {
          try (Snapshot past = db.history().asOf(number)) {
            return new byte[] {
              past.get(counters[0])[0], past.get(counters[1])[0], past.get(counters[2])[0]
            };
          }
        });
  }
}
