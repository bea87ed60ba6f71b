package dev.keelson.server.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Limits;
import org.junit.jupiter.api.Test;

/** The orderings that the limits rely on. Whoever changes one limit learns here of the others. */
class LimitRelationsTest {
  @Test
  void aLeaderSurvivesLostHeartbeats() {
    assertAscending(
        3 * RaftLimits.HEARTBEAT_MICROS,
        RaftLimits.ELECTION_TIMEOUT_MICROS,
        RaftLimits.QUORUM_SILENCE_MICROS);
  }

  @Test
  void waitsOutlastAnElection() {
    long election = RaftLimits.ELECTION_TIMEOUT_MICROS * 3 / 2 + RaftLimits.VOTING_MICROS;
    assertAscending(election, GatewayLimits.STALLED_MICROS);
    assertAscending(election, GatewayLimits.STAGING_MICROS);
    assertAscending(election, RaftLimits.ABDICATION_MICROS);
  }

  @Test
  void stagedWritesOutliveTheirCommitsWaits() {
    assertAscending(
        (GatewayLimits.STAGING_MICROS + GatewayLimits.COMMIT_RESULT_MICROS) / 1000,
        GatewayLimits.STAGE_LIFE_MILLIS,
        GatewayLimits.LONGEST_STAGE_LIFE_MILLIS);
  }

  @Test
  void theLargestMessagesFitTheirWindows() {
    assertAscending(RaftLimits.APPEND_BYTES, RaftLimits.APPEND_WINDOW_BYTES);
    assertAscending(Limits.TRANSACTION_BYTES, ShardLimits.MAX_LOG_BACKLOG_BYTES);
  }

  @Test
  void windowsFillBeforeTheirLinkDoes() {
    assertAscending(RaftLimits.APPEND_WINDOW_BYTES, NetworkLimits.PEER_BACKLOG_BYTES);
    assertAscending(GatewayLimits.STAGE_WINDOW_BYTES, NetworkLimits.PEER_BACKLOG_BYTES);
  }

  @Test
  void writesLeaveTheLogBeforeItRefusesCommits() {
    assertAscending(
        SequencerLimits.LOGGED_WRITES_BACKLOG_BYTES + SequencerLimits.BATCH_BYTES,
        SequencerLimits.MAX_BACKLOG_BYTES);
  }

  @Test
  void oneUserLeavesRoomForOthers() {
    assertAscending(
        SequencerLimits.LOCKED_PAGES_FOR_LARGE_HOLDERS,
        SequencerLimits.MAX_LOCKED_PAGES_PER_NAME,
        SequencerLimits.MAX_LOCKED_PAGES);
    assertAscending(SequencerLimits.MAX_CLAIMS_PER_NAME, SequencerLimits.MAX_CLAIMS);
    assertAscending(SequencerLimits.MAX_CLAIMED_PAGES_PER_NAME, SequencerLimits.MAX_CLAIMED_PAGES);
  }

  private static void assertAscending(long... limits) {
    assertThat(limits).isSorted().doesNotHaveDuplicates();
  }
}
