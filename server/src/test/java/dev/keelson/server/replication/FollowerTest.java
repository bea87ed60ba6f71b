package dev.keelson.server.replication;

import static dev.keelson.server.replication.Raft.FOUNDING_VOTER_CHANGES;
import static dev.keelson.server.replication.RaftGroup.IDENTITY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.LogSnapshot;
import dev.keelson.server.wire.PeerMessage.Append;
import dev.keelson.server.wire.PeerMessage.Appended;
import dev.keelson.server.wire.PeerMessage.Install;
import dev.keelson.server.wire.SnapshotPiece;
import dev.keelson.server.wire.WalRecord;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 3 runs alone, from index 1 of term 1, and the script plays its leaders. */
class FollowerTest {
  private static final List<Integer> VOTERS = List.of(1, 2, 3);

  private final RaftGroup group = RaftGroup.stopped(3);

  @BeforeEach
  void start() {
    group.node(3).start();
  }

  @Test
  void acknowledgesOnlyWhatIsDurable() {
    append(2, 1, 1, 1, "a");
    group.node(3).logStalled = true;
    append(2, 2, 2, 1, "b");
    group.run(50);
    append(2, 3, 2, 1, "");
    assertThat(lastAnswer().index()).isEqualTo(2);

    group.node(3).logStalled = false;
    group.settle();
    assertThat(lastAnswer().index()).isEqualTo(3);
  }

  @Test
  void acknowledgesNothingUntilTheTermIsDurable() {
    group.node(3).logStalled = true;
    append(2, 1, 1, 1, "");
    assertThat(group.sent(Appended.class, 3, 1)).isEmpty();
  }

  @Test
  void fsyncOfReplacedEntriesDoesNotCoverTheirReplacements() {
    append(2, 1, 1, 1, "ab");
    append(3, 1, 1, 1, "");
    group.node(3).logStalled = true;
    append(3, 1, 1, 1, "xy");

    assertThat(lastAnswer().index()).isEqualTo(1);
  }

  @Test
  void lateFsyncOfReplacedEntriesDoesNotCoverTheirReplacements() {
    group.node(3).logStalled = true;
    append(2, 1, 1, 1, "ab");
    append(3, 1, 1, 1, "xy");
    group.node(3).syncAllBut(1);
    group.settle();

    assertThat(lastAnswer().index()).isEqualTo(1);
  }

  @Test
  void acknowledgesAndAppliesOnlyWhatMatchesTheLeader() {
    append(2, 1, 1, 1, "ab");
    append(3, 1, 1, 3, "");

    assertThat(lastAnswer().index()).isEqualTo(1);
    assertThat(group.text(3)).isEmpty();
  }

  @Test
  void refusesEntriesThatDoNotFollowItsLog() {
    append(2, 1, 1, 1, "a");
    append(4, 2, 3, 3, "b");

    assertThat(lastAnswer().accepted()).isFalse();
    assertThat(group.raft(3).lastIndex()).isEqualTo(2);
  }

  @Test
  void refusesALeaderOfAnEarlierTerm() {
    append(3, 1, 1, 1, "");
    append(2, 1, 1, 2, "a");

    assertThat(lastAnswer()).matches(answer -> !answer.accepted() && answer.term() == 3);
    assertThat(group.raft(3).lastIndex()).isEqualTo(1);
  }

  @Test
  void repeatedAppendCutsNothingOff() {
    append(2, 1, 1, 1, "abc");
    append(2, 1, 1, 1, "a");
    assertThat(group.raft(3).lastIndex()).isEqualTo(4);
  }

  @Test
  void conflictingEntriesAreReplacedOnDiskToo() {
    append(2, 1, 1, 1, "abc");
    append(3, 2, 2, 1, "x");
    group.node(3).restart();
    assertThat(group.raft(3).lastIndex()).isEqualTo(3);

    append(3, 3, 3, 3, "");
    assertThat(group.text(3)).isEqualTo("ax");
  }

  @Test
  void haltsIfTheLeaderLacksWhatItHasApplied() {
    append(2, 1, 1, 2, "a");
    assertThatIllegalStateException()
        .isThrownBy(() -> append(3, 1, 1, 1, "x"))
        .withMessage(Raft.DIVERGED);
    assertThatIllegalStateException()
        .isThrownBy(() -> append(3, 2, 3, 1, ""))
        .withMessage(Raft.DIVERGED);
  }

  @Test
  void doesNotStartOnALogWithAGap() {
    group.node(3).log().add(new WalRecord.Entries(3, entries(1, "a")));
    assertThatIllegalStateException().isThrownBy(group.node(3)::restart);
  }

  @Test
  void emptyNodeTakesNoEntriesBeforeASnapshot() {
    group.node(3).wipe();
    group.node(3).start();
    append(2, 0, 0, 1, "a");

    assertThat(lastAnswer().accepted()).isFalse();
  }

  @Test
  void countsOnceItsOwnMarkerIsCommittedAndOnItsDisk() {
    append(2, 1, 1, 1, "a");
    long boot = lastAnswer().boot();
    group.deliver(
        1, 3, new Append(IDENTITY, 2, 2, 2, List.of(), 2, boot + 1, 2, FOUNDING_VOTER_CHANGES));
    assertThat(group.raft(3).isRejoining()).as("admitted as another incarnation").isTrue();

    group.node(3).logStalled = true;
    group.deliver(
        1, 3, new Append(IDENTITY, 2, 2, 2, entries(2, "m"), 3, boot, 3, FOUNDING_VOTER_CHANGES));
    assertThat(group.raft(3).isRejoining()).as("admitted before its fsync").isTrue();

    group.node(3).logStalled = false;
    group.settle();
    assertThat(group.raft(3).isRejoining()).isFalse();
  }

  @Test
  void snapshotOfEntriesThatItHoldsKeepsThoseAfterThem() {
    append(2, 1, 1, 1, "abc");
    install(3, "ab");

    assertThat(group.raft(3).lastIndex()).isEqualTo(4);
    assertThat(group.text(3)).isEqualTo("ab");
  }

  @Test
  void snapshotIsAcknowledgedOnlyOnceItIsDurable() {
    append(2, 1, 1, 1, "");
    group.node(3).logStalled = true;
    install(9, "state");
    assertThat(lastAnswer().index()).isLessThan(9);

    group.node(3).logStalled = false;
    group.settle();
    assertThat(lastAnswer().index()).isEqualTo(9);
    group.node(3).restart();
    assertThat(group.text(3)).isEqualTo("state");
  }

  @Test
  void fsyncOfTheLogThatASnapshotReplacesDoesNotCoverIt() {
    append(2, 1, 1, 1, "abcdef");
    append(3, 1, 1, 1, "");
    group.run(50);
    group.node(3).logStalled = true;
    send(3, new SnapshotPiece(4, 3, VOTERS, 1, 0, new byte[1]));

    assertThat(lastAnswer().index()).isLessThan(4);
  }

  @Test
  void piecesOfTwoSnapshotsAreNeverJoined() {
    send(2, new SnapshotPiece(8, 2, VOTERS, 9, 0, "oo".getBytes(ISO_8859_1)));
    send(2, new SnapshotPiece(9, 2, VOTERS, 3, 2, "n".getBytes(ISO_8859_1)));
    assertThat(group.text(3)).isEmpty();

    install(9, "n");
    assertThat(group.text(3)).isEqualTo("n");
  }

  /** Sends an entry for each letter. */
  private void append(long term, long previous, long previousTerm, long commit, String letters) {
    group.deliver(
        1,
        3,
        new Append(
            IDENTITY,
            term,
            previous,
            previousTerm,
            entries(term, letters),
            commit,
            0,
            0,
            FOUNDING_VOTER_CHANGES));
  }

  private void install(long index, String state) {
    var snapshot = new LogSnapshot(index, 2, VOTERS, state.getBytes(ISO_8859_1));
    send(2, SnapshotPiece.of(snapshot, 0));
  }

  private void send(long term, SnapshotPiece piece) {
    group.deliver(1, 3, new Install(IDENTITY, term, piece));
  }

  private static List<LogEntry> entries(long term, String letters) {
    return letters
        .chars()
        .mapToObj(letter -> new LogEntry(term, new LogEntry.Data(new byte[] {(byte) letter})))
        .toList();
  }

  private Appended lastAnswer() {
    return group.sent(Appended.class, 3, 1).getLast();
  }
}
