package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.assertRefused;
import static dev.keelson.server.guards.Client.blind;
import static dev.keelson.server.guards.Client.delete;
import static dev.keelson.server.guards.Client.put;
import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Write;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Read;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Stage;
import dev.keelson.server.wire.StageAssembler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which commits a full disk takes. No client has a say in that. */
class FullDiskGuardsTest {
  private final Cluster cluster = new Cluster();
  private final Client ann = cluster.connect(2);
  private final long a = cluster.a;
  private final long b = cluster.b;
  private final long z = cluster.z;

  @ParameterizedTest
  @ValueSource(ints = {100, 20_000, 2 * Limits.BULK_BYTES})
  void onlyCommitsThatDeletePass(int bytes) {
    ann.commit(put(z, text(bytes)));
    fillDisks();
    cluster.forgetSent();

    assertFull(put(a, text(bytes)));
    assertFull(blind(a, ""));
    assertThat(cluster.sent(Stage.class, ANY, ANY)).isEmpty();
    ann.commit(put(a, text(bytes)), delete(z));
    cluster.run(100);
    assertThat(cluster.measure(3, "staged_bytes")).isZero();
  }

  @Test
  void aDeletionInSeveralPiecesThatAddsNothingPasses() {
    spendTheBudgetBesideALargeObject();

    ann.commit(put(a, text(3 << 19)), put(a + 2, text(3 << 19)), delete(a + 3));
  }

  @Test
  void oneOverTwoShardsPassesAndIsInEachLog() {
    spendTheBudgetBesideALargeObject();
    cluster.nodes().forEach(node -> node.checkpointsStalled = true);

    ann.commit(delete(a + 3), put(z + 1, text(3 << 19)), put(z + 2, text(3 << 19)));

    cluster.run(100);
    for (var node : cluster.nodes()) {
      List<Long> logged = new ArrayList<>();
      StageAssembler replay = new StageAssembler();
      for (var record : node.log()) {
        replay.replay(record, whole -> whole.writes().forEach(write -> logged.add(write.id())));
      }
      assertThat(logged).contains(a + 3, z + 1, z + 2);
    }
  }

  @Test
  void aDeletionInSeveralPiecesThatAddsDataIsRefusedAndLeavesRoomForOthers() {
    spendTheBudgetBesideALargeObject();

    for (int i = 0; i < 3; i++) {
      assertIsFull(
          ann.ask(
              ann.transaction(put(a, text(5 << 19)), put(a + 2, text(5 << 19)), delete(a + 3))));
      cluster.run(1500);
    }
    ann.commit(put(a, "2"), delete(a + 3));
  }

  private void spendTheBudgetBesideALargeObject() {
    ann.commit(put(a + 3, text(4 << 20)));
    cluster.nodes().forEach(node -> node.marginBytes = 10 << 20);
    fillDisks();
    ann.commit(put(a, "1"), delete(z));
    cluster.nodes().forEach(node -> node.storedBytes = 20 << 20);
    cluster.run(1500);
  }

  @Test
  void oneFullReplicaStopsOnlyItsOwnShardsUntilItHasRoom() {
    Cluster five = new Cluster(5);
    Client bob = five.connect(2);
    five.hold(Read.class, ANY, ANY); // So no move ends.
    five.node(5).diskFull = true;
    five.run(1000);

    assertIsFull(bob.ask(bob.transaction(put(five.z, "1"))));
    bob.commit(put(five.a, "1"));

    five.node(5).diskFull = false;
    five.run(1000);
    bob.commit(put(five.z, "1"));
  }

  @Test
  void growthThatWasStagedBeforeTheDiskFilledIsRefused() {
    var requests = cluster.hold(Decide.class, 2, 1);
    var reply = ann.send(ann.transaction(put(a, text(100_000))));
    cluster.runUntil(() -> !requests.held().isEmpty());
    fillDisks();
    requests.release();
    assertIsFull(ann.await(reply));
  }

  @Test
  void aFullReplicaFetchesWhatCommittedBeforeGrowthWasStopped() {
    cluster.node(3).diskFull = true;
    long number = ann.commit(put(a, "1"));
    cluster.run(1000);
    assertThat(cluster.replica(3, number)).isEqualTo("1,0");
    assertFull(put(a, "2"));
  }

  @Test
  void aFullReplicaThatDiesStopsNothing() {
    cluster.node(3).diskFull = true;
    awaitNoGrowth();
    cluster.node(3).crash();
    cluster.run(5000);
    cluster.connect(2).commit(put(a, "1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2 * Limits.BULK_BYTES})
  void whatDeletionsAlsoWriteHasABudgetThatPlainDeletionsRestore(int bytes) {
    cluster.nodes().forEach(node -> node.marginBytes = 5000);
    fillDisks();
    ann.commit(put(a, text(bytes)), delete(z));

    cluster.nodes().forEach(node -> node.storedBytes = 5000);
    cluster.run(1500);
    assertFull(put(a, text(bytes + 100)), delete(b));
    ann.commit(delete(a));

    cluster.nodes().forEach(node -> node.storedBytes = 0);
    cluster.run(1500);
    ann.commit(delete(b), put(a + 2, text(bytes)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2 * Limits.BULK_BYTES})
  void deletionsThatAddNothingHaveABudgetOfTheirOwn(int bytes) {
    ann.commit(put(a + 2, "member"), put(a + 3, "member"));
    cluster.nodes().forEach(node -> node.marginBytes = 5000);
    fillDisks();
    ann.commit(put(a, text(bytes)), delete(z));
    cluster.nodes().forEach(node -> node.storedBytes = 9000);
    cluster.run(1500);

    assertFull(put(a, text(bytes + 100)), delete(a + 2));
    ann.commit(put(a, text(bytes - 1)), delete(a + 2));

    cluster.nodes().forEach(node -> node.storedBytes = 14_000); // As under a baseline.
    cluster.run(1500);
    assertFull(put(a, text(bytes - 2)), delete(a + 3));
  }

  @Test
  void racingOverwritesBesideDeletionsBothCommit() {
    assertThat(decideTogether(List.of(blind(a, ""), delete(b)), List.of(blind(a, "2"), delete(z))))
        .hasOnlyElementsOfType(Reply.Committed.class);
  }

  /** Both commits are staged on full disks, and are then decided in this order. */
  private List<Reply> decideTogether(List<Write> first, List<Write> second) {
    List<Client> clients = List.of(cluster.connect(2), cluster.connect(3));
    fillDisks();
    var requests = cluster.hold(Decide.class, ANY, 1);
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (List<Write> writes : List.of(first, second)) {
      Client client = clients.get(replies.size());
      replies.add(client.send(client.transaction(writes.toArray(Write[]::new))));
      cluster.runUntil(() -> requests.held().size() == replies.size());
    }
    requests.release();
    return replies.stream().map(ann::await).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionsPassWithOneNodeFullAndAnotherDown(boolean isOverfull) {
    ann.commit(put(a, text(100)));
    cluster.node(2).diskFull = true;
    cluster.node(2).diskOverfull = isOverfull;
    cluster.node(3).crash();
    awaitNoGrowth();
    ann.commit(delete(a), put(b, text(50)));
  }

  @Test
  void aFailedReplicaIsLeftBehindUntilItsShardNeedsIt() {
    cluster.node(3).diskOverfull = true;
    cluster.node(2).checkpointsStalled = true; // So the floor does not pass node 3.
    ann.commit(put(a, "more"));
    cluster.run(1000);
    assertThat(cluster.node(3).logic().status().standing().shardsBehind()).containsExactly(0);

    cluster.node(2).crash();
    awaitNoGrowth();
    long deletion = cluster.connect(1).commit(delete(b));
    cluster.run(100);
    assertThat(cluster.replica(3, deletion)).isEqualTo("more,DELETED");
  }

  @Test
  void aFailedReplicaHandsOnADeletionThatItHasYetToApply() {
    cluster.node(3).diskOverfull = true;
    cluster.node(3).workingBytes = 0;
    cluster.node(2).checkpointsStalled = true; // So the floor does not pass node 3.
    cluster.run(1000);
    ann.commit(put(a, text(2000)));
    cluster.run(100);
    var stages = cluster.hold(Stage.class, ANY, 1);
    cluster.hold(Read.class, 1, 2);
    long deletion = ann.commit(delete(b));
    stages.discard();
    cluster.node(2).crash();

    cluster.run(3000);
    assertThat(cluster.replica(1, deletion)).endsWith(",DELETED");
  }

  @Test
  void anOverfullReplicaAppliesADeletionThatItWasNotSent() {
    cluster.node(3).diskOverfull = true;
    cluster.node(3).workingBytes = 0;
    cluster.hold(Stage.class, ANY, 3);
    cluster.hold(Read.class, 3, ANY);
    long deletion = ann.commit(delete(b));
    cluster.run(100);
    assertThat(cluster.replica(3, deletion)).isEqualTo("0,DELETED");
  }

  @Test
  void writesBesideDeletionsWaitForTheStoreButDeletionsDoNot() {
    int bytes = 100_000;
    Write[] page =
        LongStream.range(a, a + Ids.SLOTS)
            .mapToObj(id -> put(id, text(bytes)))
            .toArray(Write[]::new);
    ann.commit(page);
    cluster.run(3000);
    fillDisks();
    ann.commit(delete(z));
    cluster.nodes().forEach(node -> node.checkpointsStalled = true);
    cluster.node(1).workingBytes = cluster.node(2).workingBytes = 6L * bytes;

    for (int i = 0; i < 2; i++) {
      ann.commit(put(a + i, text(bytes - 1)), delete(a + 10 + i));
      cluster.run(10);
    }
    assertRefused(
        ann.ask(ann.transaction(put(a + 2, text(bytes - 1)), delete(a + 12))), Reason.OVERLOADED);
    ann.commit(delete(a + 3));

    cluster.nodes().forEach(node -> node.checkpointsStalled = false);
    cluster.run(3000);
    ann.commit(put(a + 2, text(bytes - 1)), delete(a + 12));
  }

  @Test
  void aShortDiskGetsBackTheLogThatRefusedCommitsTook() {
    cluster.run(3000);
    Client bob = cluster.connect(1, "bob");
    assertThat(bob.ask(bob.locking(1, a))).isNotInstanceOf(Reply.Refused.class);
    cluster.awaitCheckpoint(3);
    long checkpoints = cluster.measure(3, "checkpoints");
    for (int i = 0; i < 3; i++) {
      assertThat(ann.ask(ann.transaction(blind(a, text(100_000)))))
          .isNotInstanceOf(Reply.Committed.class);
    }
    fillDisks();
    cluster.run(1500);
    assertThat(cluster.measure(3, "checkpoints")).isEqualTo(checkpoints + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aRepairThatWaitsForRoomEndsWheneverInAStepTheRoomComes(int looks) {
    var stages = cluster.hold(Stage.class, ANY, 3);
    var answers = cluster.hold(ReadResult.class, ANY, 3);
    long number = ann.commit(put(a, "1"));
    stages.discard();
    cluster.runUntil(() -> !answers.held().isEmpty());
    cluster.node(3).diskOverdrawn = true;
    answers.release();
    cluster.run(1);

    cluster.node(3).diskOverdrawn = false;
    cluster.node(3).overdrawnLooks = looks;
    cluster.run(100);
    assertThat(cluster.replica(3, number)).isEqualTo("1,0");
  }

  private void fillDisks() {
    cluster.nodes().forEach(node -> node.diskFull = true);
    awaitNoGrowth();
  }

  private void awaitNoGrowth() {
    cluster.runUntil(() -> cluster.node(1).logic().status().shards().getFirst().noGrowth());
    cluster.run(150);
  }

  private void assertFull(Write... writes) {
    assertIsFull(ann.ask(ann.transaction(writes)));
  }

  private static void assertIsFull(Reply reply) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Refused.class,
            refused -> assertThat(refused.message()).contains("out of disk space"));
  }

  private static String text(int length) {
    return "x".repeat(length);
  }
}
