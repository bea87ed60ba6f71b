package dev.keelson.server.replication;

import static dev.keelson.server.support.ScriptedNetwork.ANY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.support.ScriptedNetwork;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.Install;
import dev.keelson.server.wire.WalRecord;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 3 has missed more of the log than the leader keeps, and so needs its snapshot. */
class SnapshotTransferTest {
  private static final int MIB = 1 << 20;

  private final RaftGroup group = RaftGroup.of(3, 1);

  @BeforeEach
  void leaveNodeThreeBehind() {
    group.node(3).crash();
    write(10 * MIB);
    group.run(20);
    group.forgetSent();
  }

  @Test
  void noMessageOrLogRecordGrowsWithTheSnapshot() {
    group.node(3).start();
    awaitCaughtUp();

    assertThat(group.sent(PeerMessage.class, 1, 3).stream().map(PeerMessage.CODEC::encode))
        .allSatisfy(frame -> assertThat(frame.length).isLessThan(MIB));
    assertThat(group.node(3).log().stream().map(WalRecord.CODEC::encode))
        .allSatisfy(record -> assertThat(record.length).isLessThan(MIB));
    group.node(3).restart();
    assertHasAllText(3);
  }

  @Test
  void leaderGoesOnCommittingWhileAnotherThreadEncodes() {
    group.node(1).workersStalled = true;
    group.node(3).start();
    group.run(500);
    group.propose(1, "meanwhile");

    assertThat(group.text(1).endsWith("meanwhile")).isTrue();
    assertThat(group.node(1).logic().encodings).isZero();
    group.node(1).workersStalled = false;
    awaitCaughtUp();
  }

  @Test
  void leaderSendsOnlyAWindowAheadOfWhatHasArrived() {
    var pieces = startAndHoldPieces();
    group.run(1000);

    assertThat(bytesSent()).isLessThan(5 * MIB);
    pieces.release();
    awaitCaughtUp();
  }

  @Test
  void lostPieceIsSentAgainWithoutStartingOver() {
    int[] seen = {0};
    group.hold(envelope -> envelope.message() instanceof Install && ++seen[0] == 36);
    group.node(3).start();
    awaitCaughtUp();

    assertThat(seen[0]).isGreaterThan(36);
    assertThat(bytesSent()).isLessThan(15 * MIB);
  }

  @Test
  void followerThatRestartsMidwayGetsAllOfItAgain() {
    int[] seen = {0};
    var rest = group.hold(envelope -> envelope.message() instanceof Install && ++seen[0] > 5);
    group.node(3).start();
    group.runUntil(() -> !rest.held().isEmpty());
    group.node(3).restart();
    rest.release();
    awaitCaughtUp();
  }

  @Test
  void crashWhileLoggingThePiecesLeavesTheOldLog() {
    List<WalRecord> log = group.node(3).log();
    int before = log.size();
    group.node(3).start();
    awaitCaughtUp();
    group.node(3).crash();
    log.subList(before + 10, log.size()).clear();

    group.node(3).start();
    assertThat(group.text(3).length()).isZero();
    awaitCaughtUp();
    group.node(3).restart();
    assertHasAllText(3);
  }

  @Test
  void leaderKeepsTheEntriesThatFollowASnapshotOnItsWay() {
    var pieces = startAndHoldPieces();
    write(3 * MIB);
    group.run(100);
    pieces.release();
    awaitCaughtUp();

    assertThat(group.node(1).logic().encodings).isEqualTo(1);
  }

  @Test
  void followersThatLagTogetherShareOneEncoding() {
    group.node(4).wipe();
    group.node(4).start();
    var pieces = startAndHoldPieces();
    group.run(200);
    pieces.release();
    awaitCaughtUp();

    assertHasAllText(4);
    assertThat(group.node(1).logic().encodings).isEqualTo(1);
  }

  @Test
  void leaderGivesUpOnASilentFollower() {
    var pieces = startAndHoldPieces();
    group.node(3).crash();
    pieces.discard();
    group.run(15_000);
    group.forgetSent();
    group.run(5_000);

    assertThat(bytesSent()).isZero();
  }

  @Test
  void latePiecesDoNotTakeAFollowerBack() {
    group.node(3).start();
    awaitCaughtUp();
    write(3 * MIB);
    group.run(20);
    group.sent(Install.class, 1, 3).forEach(piece -> group.deliver(1, 3, piece));

    assertHasAllText(3);
  }

  private ScriptedNetwork<RaftGroup.Member>.Hold startAndHoldPieces() {
    var pieces = group.hold(Install.class, 1, ANY);
    group.node(3).start();
    group.runUntil(() -> !group.sent(Install.class, 1, 3).isEmpty());
    return pieces;
  }

  private void write(int bytes) {
    for (int written = 0; written < bytes; written += 1 << 16) {
      group.propose(1, "%08d".formatted(group.raft(1).lastIndex()).repeat(1 << 13));
    }
  }

  private int bytesSent() {
    return group.sent(Install.class, 1, 3).stream()
        .mapToInt(piece -> PeerMessage.CODEC.encode(piece).length)
        .sum();
  }

  private void awaitCaughtUp() {
    group.runUntil(() -> !group.raft(3).isRejoining());
    assertHasAllText(3);
  }

  private void assertHasAllText(int node) {
    assertThat(group.text(node).equals(group.text(1))).as("node %d has all", node).isTrue();
  }
}
