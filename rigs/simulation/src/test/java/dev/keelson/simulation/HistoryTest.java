package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Disk;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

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
    List<Byte> values = new ArrayList<>();
    user.call(
        _ -> {
          snapshot.scan((_, value) -> values.add(value[0]));
          return true;
        });
    assertThat(values).containsExactly((byte) 2, (byte) 2, (byte) 2);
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
    scene.await(
        "readiness",
        () ->
            scene.total("history_fetching") == 0
                && founders.stream().allMatch(machine -> machine.status().waiting().isEmpty()));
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
