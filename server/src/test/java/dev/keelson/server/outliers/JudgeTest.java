package dev.keelson.server.outliers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.wire.Outlier;
import dev.keelson.server.wire.Vitals;
import java.util.List;
import org.junit.jupiter.api.Test;

class JudgeTest {
  private static final Vitals SOUND = stalling(500, 20);
  private static final Vitals STARVED = stalling(90_000, 5);

  private final Judge judge = new Judge(1, 0);
  private long now;
  private boolean leading;

  @Test
  void aMomentOfSlownessConvictsNobody() {
    for (int i = 0; i < 20; i++) {
      review(200, STARVED, SOUND, SOUND);
      review(100, SOUND, SOUND, SOUND);
      assertThat(judge.diagnosis()).isNull();
    }
  }

  @Test
  void twoOfThreeCannotBothStandOut() {
    review(10_000, STARVED, STARVED, SOUND);
    assertThat(judge.diagnosis()).isNull();
  }

  @Test
  void aNodeThatIsTheBusiestOfABusyClusterKeepsItsWork() {
    review(60_000, stalling(90_000, 95), stalling(2_000, 50), stalling(2_000, 50));
    assertThat(judge.diagnosis()).isNull();
  }

  @Test
  void aNodeThatAloneIsBusyIsGivenTimeToWarmUp() {
    review(4_000, stalling(90_000, 95), SOUND, SOUND);
    assertThat(judge.diagnosis()).isNull();
    review(2_000, stalling(90_000, 95), SOUND, SOUND);
    assertThat(judge.diagnosis()).isEqualTo(new Outlier(1, Outlier.Reason.CPU, 90_000, 500));
  }

  @Test
  void aLeaderThatIsFullOfItsOwnWorkIsNotSlowAmongIdlePeers() {
    leading = true;
    review(600_000, new Vitals(60_000, 0, 27_000, 99, 0, 103_000, 0), SOUND, SOUND);
    assertThat(judge.diagnosis()).isNull();
  }

  @Test
  void aBusyLeaderThatIsRobbedOfItsCpuIsConvictedInTwoSeconds() {
    leading = true;
    Vitals busy = stalling(2_000, 66);
    review(30_000, busy, busy, busy);
    review(2_000, stalling(90_000, 66), busy, busy);
    assertThat(judge.diagnosis()).isNotNull();
  }

  @Test
  void aStarvedNodeAmongCalmPeersIsConvictedAtItsThirdPulse() {
    review(200, STARVED, SOUND, SOUND);
    assertThat(judge.diagnosis()).isNull();
    review(100, STARVED, SOUND, SOUND);
    assertThat(judge.diagnosis()).isNotNull();
  }

  @Test
  void amongPeersThatStruggleTooItTakesSeconds() {
    Vitals struggling = stalling(16_000, 20);
    review(3_000, STARVED, struggling, struggling);
    assertThat(judge.diagnosis()).isNull();
    review(1_000, STARVED, struggling, struggling);
    assertThat(judge.diagnosis()).isNotNull();
  }

  @Test
  void aSlowNetworkIsNotExcusedByBeingYoungAndBusy() {
    review(400, new Vitals(31_000, 0, 500, 90, 0, 1_000, 0), SOUND, SOUND);
    assertThat(judge.diagnosis()).isEqualTo(new Outlier(1, Outlier.Reason.NETWORK, 31_000, 1_000));
  }

  @Test
  void aNodeThatQueuesBehindItsOwnTrafficIsNotSlow() {
    review(10_000, new Vitals(62_000, 20, 500, 30, 400_000_000, 80_000, 90_000), SOUND, SOUND);
    assertThat(judge.diagnosis()).isNull();

    review(1_500, new Vitals(1_000, 0, 500, 30, 400_000_000, 2_000_000, 0), SOUND, SOUND);
    assertThat(judge.diagnosis()).isEqualTo(new Outlier(1, Outlier.Reason.DISK, 2_000_000, 1_000));
  }

  @Test
  void theQueuesThatABurstLeavesBehindConvictNobody() {
    review(100, new Vitals(1_000, 0, 500, 30, 400_000_000, 1_000, 0), SOUND, SOUND);
    review(2_500, new Vitals(44_000, 0, 500, 30, 0, 1_000, 0), SOUND, SOUND);
    assertThat(judge.diagnosis()).isNull();
    review(1_000, new Vitals(44_000, 0, 500, 30, 0, 1_000, 0), SOUND, SOUND);
    assertThat(judge.diagnosis()).isNotNull();
  }

  @Test
  void aNodeThatFillsCachesIsGivenTimeAlthoughItsCpuLooksIdle() {
    review(4_000, new Vitals(1_000, 0, 40_000, 30, 400_000_000, 1_000, 0), SOUND, SOUND);
    assertThat(judge.diagnosis()).isNull();
  }

  @Test
  void queuesConvictNobodyWhileTheClusterIsOverloaded() {
    Vitals queueing = new Vitals(800_000, 0, 500, 10, 3_000_000, 1_000, 0);
    for (int second = 0; second < 10; second++) {
      judge.onOverload(now);
      review(1_000, queueing, SOUND, SOUND);
      assertThat(judge.diagnosis()).isNull();
    }
    review(10_000, queueing, SOUND, SOUND);
    assertThat(judge.diagnosis()).isNotNull();
  }

  @Test
  void amongFullDisksOnlyOneThatHangsIsConvicted() {
    Vitals full = new Vitals(1_000, 0, 500, 10, 0, 100_000, 0);
    for (int second = 0; second < 10; second++) {
      judge.onOverload(now);
      review(1_000, new Vitals(1_000, 0, 500, 10, 0, 1_200_000, 0), full, full);
      assertThat(judge.diagnosis()).isNull();
    }
    judge.onOverload(now);
    review(1_500, new Vitals(1_000, 0, 500, 10, 0, 2_500_000, 0), full, full);
    assertThat(judge.diagnosis()).isNotNull();
  }

  @Test
  void aSlowDiskBesideIdleOnesIsConvictedThoughWritesAreHeldBack() {
    judge.onOverload(now);
    review(1_500, new Vitals(1_000, 0, 500, 10, 0, 1_200_000, 0), SOUND, SOUND);
    assertThat(judge.diagnosis()).isNotNull();
  }

  @Test
  void eachRelapseIsRememberedForLonger() {
    for (long millis : new long[] {3_000, 6_000, 12_000}) {
      review(1_000, STARVED, SOUND, SOUND);
      review(millis - 200, SOUND, SOUND, SOUND);
      assertThat(judge.diagnosis()).isNotNull();
      review(400, SOUND, SOUND, SOUND);
      assertThat(judge.diagnosis()).isNull();
    }
  }

  @Test
  void aRelapseMayShowAnotherSymptom() {
    review(1_000, STARVED, SOUND, SOUND);
    review(4_000, SOUND, SOUND, SOUND);
    review(1_000, new Vitals(54_000, 0, 500, 20, 0, 1_000, 0), SOUND, SOUND);
    review(5_800, SOUND, SOUND, SOUND);
    assertThat(judge.diagnosis()).isNotNull();
  }

  private void review(long millis, Vitals own, Vitals... peers) {
    for (long end = now + 1000 * millis; now < end; now += Prober.PULSE_MICROS) {
      judge.review(own, List.of(peers), leading, now);
    }
  }

  private static Vitals stalling(long micros, int cpuPercent) {
    return new Vitals(1_000, 0, micros, cpuPercent, 0, 1_000, 0);
  }
}
