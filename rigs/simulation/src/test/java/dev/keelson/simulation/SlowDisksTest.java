package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that are slow, or that hang for a while, cost a pause and nothing else. */
class SlowDisksTest {
  /** A simulated fsync takes from half to twice its usual time, and 5 s at most. */
  @ParameterizedTest
  @CsvSource({
    "3, 2500, 100000",
    "3, 2500, 5000000",
    "7, 2500, 10",
    "3, 10000, 100000",
    "3, 10000, 5000000",
    "7, 10000, 5000000"
  })
  void writesAreStagedOnceHoweverSlowTheDisks(int nodes, int fsyncMillis, int bytes) {
    Scene scene = new Scene(cluster -> cluster.found(nodes, 2, 3));
    int slowness = (int) (fsyncMillis * 1000L / Conditions.CALM.fsyncMicros());
    Scene.User user = scene.connect(scene.followers().getFirst(), Duration.ofMinutes(2));
    long id = user.create(1)[0];
    scene.cluster.machines().forEach(machine -> machine.setDiskSlowness(slowness));
    scene.world.run(20 * SECONDS);
    user.increment(id);
    List<Reply> replies = scene.repliesTo(Request.Commit.class);

    user.call(db -> db.write(tx -> tx.put(id, new byte[bytes])));

    assertThat(replies).singleElement().isInstanceOf(Reply.Committed.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7})
  void anObjectIsFetchedThoughEveryDiskTakesSecondsToReadIt(int nodes) {
    Scene scene = new Scene(cluster -> cluster.found(nodes, 2, Math.min(3, nodes)));
    long id =
        scene.connect(scene.leader()).call(db -> db.update(tx -> tx.createApart(new byte[20_000])));
    scene.world.run(60 * SECONDS);
    // After a restart nothing is in memory.
    scene.cluster.machines().forEach(Machine::crash);
    scene.cluster.machines().forEach(Machine::start);
    scene.world.run(SECONDS);
    int slowness = (int) (10 * SECONDS / Conditions.CALM.fsyncMicros());
    scene.cluster.machines().forEach(machine -> machine.setDiskSlowness(slowness));
    scene.world.run(20 * SECONDS);

    Scene.User reader = scene.connect(scene.cluster.machine(nodes));
    assertThat(reader.<byte[]>call(db -> db.read(view -> view.get(id)))).hasSize(20_000);
  }

  @ParameterizedTest
  @CsvSource({"3, 200", "3, 2000", "5, 2000"})
  void anElectionTakesAFewFsyncs(int nodes, int fsyncMillis) {
    checkElection(nodes, fsyncMillis);
  }

  /** About one election in a hundred has a voter whose fsync is far quicker than the others'. */
  @Test
  void aVoterWithALuckyFsyncDoesNotStandAgainstItsCandidate() {
    Scene.onSeeds(80, () -> checkElection(5, 2000));
  }

  private static void checkElection(int nodes, int fsyncMillis) {
    Scene scene = new Scene(nodes, 1 << 12);
    int slowness = (int) (fsyncMillis * 1000L / Conditions.CALM.fsyncMicros());
    scene.cluster.machines().forEach(machine -> machine.setDiskSlowness(slowness));
    scene.world.run(20 * SECONDS);
    long campaigns = scene.total("campaigns") - scene.leader().measure("campaigns");
    long began = scene.world.nowMicros();

    scene.leader().crash();
    scene.await("a leader", () -> scene.cluster.leader().isPresent());

    assertThat(scene.world.nowMicros() - began).isLessThan(7L * fsyncMillis * 1000L);
    assertThat(scene.total("campaigns") - campaigns).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 1_000_000})
  void aCommitIsRefusedInTheEndIfItsReplicasDisksHang(int bytes) {
    Scene scene = new Scene(cluster -> cluster.found(5, 1, 3));
    Scene.User user = scene.connect(scene.cluster.machine(5), Duration.ofMinutes(2));
    long id = user.create(1)[0];
    List<Machine> hung = List.of(scene.cluster.machine(2), scene.cluster.machine(3));
    hung.forEach(machine -> machine.setDiskStuck(true));
    List<Reply> replies = scene.repliesTo(Request.Commit.class);

    var written = user.start(db -> db.write(tx -> tx.put(id, new byte[bytes])));
    scene.await("refusal", () -> !replies.isEmpty());
    hung.forEach(machine -> machine.setDiskStuck(false));

    assertThat(replies.getFirst()).asString().contains("does not have a majority");
    assertThat(written.get()).isPositive();
  }
}
