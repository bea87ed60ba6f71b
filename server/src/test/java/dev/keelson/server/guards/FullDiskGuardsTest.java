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
import dev.keelson.protocol.Version;
import dev.keelson.protocol.Write;
import dev.keelson.server.wire.PeerMessage.Decide;
import dev.keelson.server.wire.PeerMessage.Read;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.server.wire.PeerMessage.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void aCommitPassesIfItLeavesLessThanItFoundOnAnyShard(int bytes) {
    ann.commit(put(z, text(bytes)));
    fillDisks();

    assertFull(put(a, text(bytes + 20)), delete(z));
    ann.commit(put(a, text(bytes)), delete(z));
    assertFull(put(a, text(bytes)));
    ann.commit(blind(a, text(bytes - 1)));
    assertThat(cluster.measure(3, "staged_bytes")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2 * Limits.BULK_BYTES})
  void twoOverwritesDoNotBothCountTheBytesOfOneObject(int bytes) {
    ann.commit(put(z, text(bytes)));
    List<Reply> replies =
        decideTogether(
            List.of(put(a, text(bytes - 100)), blind(z, "")),
            List.of(put(b, text(bytes - 100)), blind(z, "")));

    assertThat(replies.getFirst()).isInstanceOf(Reply.Committed.class);
    assertIsFull(replies.getLast());
  }

  @Test
  void twoOverwritesThatBothShrinkAnObjectBothCommit() {
    ann.commit(put(z, text(1000)));
    assertThat(decideTogether(List.of(blind(z, text(500))), List.of(blind(z, text(400)))))
        .hasOnlyElementsOfType(Reply.Committed.class);
    cluster.run(100);
    assertThat(cluster.measure(3, "staged_bytes")).isZero();
  }

  @Test
  void aConflictOnAFullDiskNamesOnlyWhatWasRead() {
    ann.commit(put(z, text(1000)));
    List<Write> writes = List.of(put(a, "1"), blind(z, ""));
    assertThat(decideTogether(writes, writes).getLast())
        .isInstanceOfSatisfying(
            Reply.Conflict.class,
            conflict -> assertThat(conflict.newer()).map(Version::id).containsExactly(a));
  }

  @Test
  void anOverwriteWhoseBytesAreNotNeededIsNotWeighedAgain() {
    ann.commit(put(b, text(1000)), put(z, text(1000)));
    assertThat(decideTogether(List.of(blind(a, ""), delete(b)), List.of(blind(a, "2"), delete(z))))
        .hasOnlyElementsOfType(Reply.Committed.class);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 1000, 8", "true, 1000, 8", "false, 1000, 7", "true, 1000, 7",
    "false, 1000000, 8", "true, 1000000, 8", "false, 1000000, 7", "true, 1000000, 7"
  })
  void overwritesThatMakeRoomAreDecidedOnceThoughASmallOneBesideThemIsOvertaken(
      boolean sameShard, int bytes, int statusBytes) {
    long large = sameShard ? b : z;
    ann.commit(put(a, text(8)), put(large, text(bytes)), put(large + 1, text(bytes)));
    fillDisks();
    var requests = cluster.hold(Decide.class, 3, 1);
    Client bob = cluster.connect(3);
    var reply =
        bob.send(
            bob.transaction(
                blind(a, text(statusBytes)),
                blind(large, text(bytes / 2)),
                blind(large + 1, text(bytes / 2))));
    cluster.runUntil(() -> !requests.held().isEmpty());
    ann.commit(blind(a, ""));

    requests.release();
    assertThat(bob.await(reply)).isInstanceOf(Reply.Committed.class);
    assertThat(cluster.sent(Decide.class, 3, 1)).hasSize(1);
  }

  @Test
  void aSmallOverwriteIsNotCountedBesideLargeOnesThatKeepTheirSize() {
    ann.commit(put(a, text(8)), put(b, text(1000)), put(z, text(1000)), put(z + 1, text(1000)));
    List<Write> writes =
        List.of(blind(a, text(8)), delete(b), blind(z, text(1000)), blind(z + 1, text(1000)));
    assertThat(decisionsBesideBusyObject(writes, 8)).isEqualTo(1);
  }

  @Test
  void anOverwriteThatNeedsABusyObjectsBytesLosesTheRaceOnlyOnce() {
    ann.commit(put(a, text(1000)), put(z, text(1000)));
    assertThat(decisionsBesideBusyObject(List.of(blind(a, ""), blind(z, text(1000))), 999))
        .isEqualTo(2);
    ann.commit(blind(a, text(500)), blind(z, text(400)));
    assertThat(decisionsBesideBusyObject(List.of(blind(a, ""), blind(z, text(400))), 499))
        .as("nor does a client's next try")
        .isEqualTo(1);
  }

  @Test
  void anOverwriteThatLostARaceCommitsThoughTheDisksLendNothing() {
    cluster.nodes().forEach(node -> node.marginBytes = 0);
    ann.commit(put(z, text(1000)));
    assertThat(decideTogether(List.of(blind(z, text(500))), List.of(blind(z, text(400)))))
        .hasOnlyElementsOfType(Reply.Committed.class);
  }

  @Test
  void overwritesOnAShardWithRoomLoseOneRaceHoweverManyOfThemAreBusy() {
    Cluster five = new Cluster(5);
    Client cyd = five.connect(2);
    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      cyd.commit(blind(five.a + i, "0"));
      writes.add(blind(five.a + i, "1"));
    }
    cyd.commit(put(five.z, text(1000)));
    writes.add(blind(five.z, ""));
    List.of(4, 5).forEach(node -> five.node(node).diskFull = true);

    assertThat(decisions(five, writes, i -> cyd.commit(blind(five.a + i, "2")))).isEqualTo(2);
  }

  @Test
  void aBusyObjectThatWasReadIsNotChargedToWhatTheDisksLend() {
    ann.commit(put(a, text(1000)));
    decisionsBesideBusyObject(List.of(blind(a, text(500))), 999);
    cluster.nodes().forEach(node -> node.marginBytes = 0);
    Client bob = cluster.connect(3);
    cluster.forgetSent();

    bob.commit(put(a, text(400)));
    assertThat(cluster.sent(Stage.class, 3, 1)).as("refused once, and then taken").hasSize(2);
  }

  @Test
  void overwritesAreWeighedManyAtATimeAgainAfterALargeOne() {
    Cluster five = new Cluster(5);
    Client bob = five.connect(3);
    List<Write> writes = new ArrayList<>(List.of(blind(five.a, ""), blind(five.b, "1")));
    bob.commit(put(five.a, text(100_000)));
    List<Write> small = LongStream.range(0, 60).mapToObj(i -> blind(five.z + i, "1")).toList();
    bob.commit(small.toArray(Write[]::new));
    writes.addAll(small);
    five.nodes().forEach(node -> node.diskFull = true);
    five.forgetSent();

    bob.commit(writes.toArray(Write[]::new));
    assertThat(five.sent(Read.class, 3, ANY)).hasSizeBetween(1, 15);
  }

  /** Commits on full disks, while {@link #a} is made a byte smaller before each decision. */
  private int decisionsBesideBusyObject(List<Write> writes, int busyBytes) {
    fillDisks();
    return decisions(cluster, writes, i -> ann.commit(blind(a, text(busyBytes - i))));
  }

  /** How many decisions it takes to commit through node 3, if a rival acts before each. */
  private static int decisions(Cluster cluster, List<Write> writes, IntConsumer rival) {
    Client bob = cluster.connect(3);
    var requests = cluster.hold(Decide.class, 3, 1);
    var reply = bob.send(bob.transaction(writes.toArray(Write[]::new)));
    int decisions = 0;
    while (!reply.isDone() && decisions < 5) {
      var waiting = requests;
      cluster.runUntil(() -> reply.isDone() || !waiting.held().isEmpty());
      if (!reply.isDone()) {
        rival.accept(++decisions);
        requests =
            cluster.hold(
                each ->
                    each.message() instanceof Decide
                        && each.from() == 3
                        && !waiting.held().contains(each));
        waiting.release();
      }
    }
    requests.release();
    assertThat(reply.getNow(null)).isInstanceOf(Reply.Committed.class);
    return decisions;
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2 * Limits.BULK_BYTES})
  void fullNodesTakeOnlyTheirMarginFromCommitsThatDeleteElsewhere(int bytes) {
    Cluster five = new Cluster(5);
    Client bob = five.connect(2);
    for (int i = 0; i < 4; i++) {
      bob.commit(put(five.z + i, text(2 * bytes)));
    }
    five.nodes().forEach(node -> node.diskFull = true);
    five.nodes().forEach(node -> node.marginBytes = 5L * bytes / 2);

    bob.commit(put(five.a + 2, text(bytes)), delete(five.z));
    bob.commit(put(five.a + 3, text(bytes)), delete(five.z + 1));
    Write[] move = {put(five.a + 4, text(bytes)), delete(five.z + 2)};
    assertIsFull(bob.ask(bob.transaction(move)));
    bob.commit(put(five.a + 2, text(bytes)), delete(five.z + 3));

    five.nodes().forEach(node -> node.diskFull = false);
    bob.commit(put(five.a, "room"));
    five.nodes().forEach(node -> node.diskFull = true);
    bob.commit(move);
  }

  @Test
  void anOverwriteThatGrowsItsObjectIsCountedIfItsBytesAreNeeded() {
    ann.commit(put(a, text(1000)), put(z, text(100)));
    fillDisks();
    assertFull(blind(a, text(1100)), blind(z, ""));
    ann.commit(blind(a, text(1099)), blind(z, ""));
  }

  /** Both commits are weighed on full disks and staged, and are then decided in this order. */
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

  @Test
  void emptyObjectsAndIdleDeletionsFreeNothing() {
    fillDisks();
    assertFull(put(a, ""), put(a + 2, ""), delete(a + 3));
  }

  @Test
  void whatIsReplacedIsCountedOnceOverSeveralReads() {
    int half = Limits.FETCH_BYTES / 2;
    ann.commit(put(a, text(half)), put(b, text(half)), put(b + 1, text(half)));
    fillDisks();

    assertFull(delete(a), delete(b), delete(b + 1), put(z, text(3 * half + 100)));
    ann.commit(delete(a), delete(b), delete(b + 1), put(z, text(3 * half)));
  }

  @Test
  void itPassesWithOneNodeFullAndAnotherDown() {
    ann.commit(put(a, text(100)));
    cluster.node(2).diskFull = true;
    cluster.node(3).crash();
    ann.commit(delete(a), put(b, text(50)));
  }

  @Test
  void aStarvedReplicaHandsOnADeletionThatItHasYetToApply() {
    cluster.node(3).diskFull = true;
    cluster.node(2).checkpointsStalled = true; // So the floor does not pass node 3.
    ann.commit(put(a, "more"));
    cluster.run(100);
    var stages = cluster.hold(Stage.class, ANY, 1);
    cluster.hold(Read.class, 1, 2);
    long deletion = ann.commit(delete(b));
    stages.discard();
    cluster.node(2).crash();

    cluster.run(3000);
    assertThat(cluster.replica(1, deletion)).isEqualTo("more,DELETED");
  }

  @Test
  void shrinkingWaitsForTheStoreButDeletingDoesNot() {
    int bytes = 100_000;
    Write[] page =
        LongStream.range(a, a + Ids.SLOTS)
            .mapToObj(id -> put(id, text(bytes)))
            .toArray(Write[]::new);
    ann.commit(page);
    cluster.run(3000);
    fillDisks();
    ann.commit(put(z, ""));
    cluster.nodes().forEach(node -> node.checkpointsStalled = true);
    cluster.node(1).workingBytes = cluster.node(2).workingBytes = 6L * bytes;

    for (int i = 0; i < 2; i++) {
      ann.commit(put(a + i, text(bytes - 1)));
      cluster.run(10);
    }
    assertRefused(ann.ask(ann.transaction(put(a + 2, text(bytes - 1)))), Reason.OVERLOADED);
    ann.commit(delete(a + 3));

    cluster.nodes().forEach(node -> node.checkpointsStalled = false);
    cluster.run(3000);
    ann.commit(put(a + 2, text(bytes - 1)));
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
