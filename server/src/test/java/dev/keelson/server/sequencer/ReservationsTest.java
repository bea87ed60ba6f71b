package dev.keelson.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.support.ManualHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReservationsTest {
  private static final long PLAN = 128;
  private static final long KEEL = 129;
  private static final long NO_LIMIT = 10_000;
  private static final long[] NONE = {};

  private final ManualHost host = new ManualHost();
  private final Reservations reservations = new Reservations(host.context(Tuning.forHeap(1 << 26)));
  private final List<Long> granted = new ArrayList<>();
  private final List<Long> committed = new ArrayList<>();

  @Test
  void allWaitingWritersGoBeforeTheNextReaders() {
    read(1, PLAN);
    write(2, PLAN);
    read(3, PLAN);
    write(4, PLAN);
    read(5, PLAN);
    release(1);
    commit(2, PLAN);
    assertThat(granted).containsExactly(1L, 2L, 4L);
    commit(4, PLAN);
    assertThat(granted).containsExactly(1L, 2L, 4L, 3L, 5L);
  }

  @Test
  void aRetryKeepsItsPlaceInALongQueue() {
    write(10, PLAN);
    write(20, PLAN);
    write(30, PLAN);
    write(40, PLAN);
    pass(2_000_000);
    release(10);
    release(20);
    write(21, PLAN);
    release(30);
    assertThat(granted).containsExactly(10L, 20L, 30L, 21L);
  }

  @Test
  void quickReadersDoNotFallBetweenEveryTwoQueuedWriters() {
    write(1, PLAN);
    for (long reader = 2; reader <= 6; reader += 2) {
      pass(1_000);
      reserve(reader, ObjectSet.of(PLAN), ObjectSet.EMPTY, 1, NO_LIMIT);
      pass(1_500);
      write(reader + 1, PLAN);
    }
    commit(1, PLAN);
    assertThat(granted).containsExactly(1L, 2L, 4L, 6L, 3L);
    List.of(2L, 4L, 6L, 3L, 5L).forEach(this::release);
    assertThat(granted).endsWith(3L, 5L, 7L);
  }

  @Test
  void aWriterRunsBesideReadersAndItsCommitWaitsForThem() {
    read(1, PLAN);
    read(2, PLAN);
    write(3, PLAN);
    write(4, PLAN);
    assertThat(granted).containsExactly(1L, 2L, 3L);
    commit(3, PLAN);
    commit(1, KEEL);
    assertThat(granted).containsExactly(1L, 2L, 3L);
    commit(2, KEEL);
    assertThat(committed).containsExactly(1L, 2L, 3L);
    assertThat(granted).endsWith(4L);
  }

  @Test
  void deferredCommitsLetWritersGoOnAndEndTogetherBeforeTheNextReaders() {
    read(1, PLAN);
    LongStream.of(2, 3, 4).forEach(writer -> writeDeferring(writer, PLAN));
    commit(2, PLAN);
    read(5, PLAN);
    commit(3, PLAN);
    assertThat(granted).containsExactly(1L, 2L, 3L, 4L);
    assertThat(committed).isEmpty();
    release(1);
    assertThat(committed).containsExactly(2L, 3L);
    assertThat(granted).endsWith(4L, 5L);
  }

  @Test
  void slowReadersWaitForARoundOnlyOnceTheyHaveHeldUpWriters() {
    readSlowly(1);
    release(1);
    readSlowly(2);
    changePlan(101, 3);
    pass(1_000);
    readSlowly(4);
    pass(99_000);
    release(2);
    readSlowly(5);
    readSlowly(6);
    release(6);
    write(7, PLAN);
    commit(7, PLAN);
    pass(199_000);
    assertThat(committed).containsExactly(101L, 102L, 103L, 7L);
    assertThat(granted).containsExactly(1L, 2L, 101L, 102L, 103L, -1L, 7L);
    pass(1_000);
    assertThat(granted).endsWith(7L, 4L, 5L);
  }

  @Test
  void aBurstOfSlowWritersShortensThePausesByTheTimeThatRoundsLeftUnused() {
    LongStream.rangeClosed(1, 6).forEach(id -> writeSlowly(id, true));
    List<Long> pauseMillis = new ArrayList<>();
    for (long writer = 1; writer < 6; writer++) {
      LongStream.range(100 * writer, 100 * writer + 3).forEach(quick -> write(quick, PLAN));
      pass(1_000_000);
      commit(writer, PLAN);
      LongStream.range(100 * writer, 100 * writer + 3).forEach(quick -> commit(quick, PLAN));
      long millis = 0;
      for (; !granted.contains(writer + 1) && millis < 5_000; millis += 100) {
        pass(100_000);
      }
      pauseMillis.add(millis);
    }
    assertThat(pauseMillis).containsExactly(1_000L, 1_000L, 1_000L, 2_000L, 2_000L);
  }

  @Test
  void aChangeThatHasWaitedForALongReaderDoesNotWaitForARoundAsWell() {
    read(1, PLAN);
    changePlan(101, 1);
    pass(400_000);
    readSlowly(2);
    release(1);
    assertThat(committed).containsExactly(101L);
    assertThat(granted).endsWith(2L);
  }

  @Test
  void aStreamOfWaitingChangesKeepsNoRoundOut() {
    read(1, PLAN);
    changePlan(101, 1);
    pass(50_000);
    reserveSlowly(2, ObjectSet.of(PLAN, KEEL), ObjectSet.EMPTY, 150);
    read(3, KEEL);
    writeDeferring(102, KEEL);
    commit(102, KEEL);
    pass(50_000);
    assertThat(granted).doesNotContain(2L);
    release(1);
    assertThat(granted).endsWith(2L);
  }

  @Test
  void aReaderThatPassesAWaitingChangeCannotMakeItWaitLongAgain() {
    reserve(1, ObjectSet.of(PLAN), ObjectSet.EMPTY, 500, NO_LIMIT);
    changePlan(101, 1);
    pass(400_000);
    read(2, PLAN);
    assertThat(granted).endsWith(2L);
    pass(100_000);
    release(1);
    assertThat(committed).containsExactly(101L);
  }

  @Test
  void aReaderAsLongAsTheSlowOneDoesNotPassAWaitingChange() {
    reserveSlowly(1, ObjectSet.of(PLAN), ObjectSet.EMPTY, 800);
    changePlan(101, 1);
    pass(90_000);
    reserve(2, ObjectSet.of(PLAN), ObjectSet.of(KEEL), 100, 800);
    pass(10_000);
    release(1);
    assertThat(committed).containsExactly(101L);
    assertThat(granted).endsWith(2L);
  }

  @Test
  void oneThatClaimsToBeSlowAndIsNotHoldsOnlyForItsLimit() {
    reserve(1, ObjectSet.of(KEEL), ObjectSet.EMPTY, 60, NO_LIMIT);
    reserveSlowly(2, ObjectSet.EMPTY, ObjectSet.of(PLAN), 150);
    write(3, PLAN);
    pass(149_000);
    assertThat(granted).containsExactly(1L, 2L);
    pass(1_000);
    assertThat(granted).endsWith(3L);
  }

  @Test
  void aSlowRequestForOtherObjectsNeedsNoRound() {
    readSlowly(1);
    changePlan(101, 3);
    pass(100_000);
    release(1);
    readSlowly(2);
    reserveSlowly(3, ObjectSet.EMPTY, ObjectSet.of(KEEL), NO_LIMIT);
    assertThat(granted).endsWith(103L, 3L);
  }

  @Test
  void aQuickWriterWaitsForOneOfAQueueOfSlowOnes() {
    LongStream.rangeClosed(1, 20).forEach(this::writeSlowly);
    write(100, PLAN);
    release(1);
    assertThat(granted).containsExactly(1L, 100L);
    commit(100, PLAN);
    assertThat(granted).endsWith(2L);
  }

  @Test
  void aSlowWriterGetsPastQuickOnesThatNeverLetUp() {
    writeSlowly(1);
    writeSlowly(2);
    LongStream.range(100, 110).forEach(writer -> write(writer, PLAN));
    pass(100_000);
    release(1);
    for (long writer = 100; !granted.contains(2L); writer++) {
      assertThat(writer).isLessThan(125);
      pass(10_000);
      write(writer + 10, PLAN);
      commit(writer, PLAN);
    }
    assertThat(committed).hasSizeGreaterThanOrEqualTo(20);
  }

  /** They come faster than they can go, clash with one another, and a tenth never commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowUpdatesOfAnyNumberLeaveThePlanMostOfItsTimeAndAllGetThrough(boolean someWritePlan) {
    SplittableRandom random = new SplittableRandom(1);
    Map<Long, Long> endMicros = new HashMap<>();
    int slowOnes = 600;
    int seen = 0;
    int changes = 0;
    int delayed = 0;
    for (long next = 1; endMicros.size() < slowOnes; next++) {
      assertThat(host.now).isLessThan(200_000_000);
      if (next <= slowOnes) {
        long part = someWritePlan && next % 20 == 0 ? PLAN : apart(random.nextInt(8));
        reserveSlowly(next, ObjectSet.of(PLAN, apart(random.nextInt(8))), ObjectSet.of(part), 150);
      }
      pass(10_000);
      long change = 1000L + changes++;
      writeDeferring(change, PLAN);
      while (seen < granted.size()) {
        long id = granted.get(seen++);
        assertThat(id).isPositive();
        if (id <= slowOnes) {
          endMicros.put(id, id % 10 == 3 ? Long.MAX_VALUE : host.now + 100_000);
        } else {
          commit(id, PLAN);
        }
      }
      delayed += committed.contains(change) ? 0 : 1;
      endMicros.forEach(
          (id, end) -> {
            if (end == host.now) {
              release(id);
            }
          });
    }
    assertThat(delayed).isLessThan(changes * 2 / 5);
  }

  @Test
  void aSlowHolderPastItsLimitGivesWayToQuickRequestsSoonerThanToSlowOnes() {
    reserveSlowly(1, ObjectSet.EMPTY, ObjectSet.of(PLAN), 150);
    writeSlowly(2);
    pass(300_000);
    assertThat(granted).containsExactly(1L);
    write(3, PLAN);
    assertThat(granted).containsExactly(1L, 3L);
  }

  @Test
  void aSlowReaderGivesWayAsSoonToAQuickChangeThatWaitsBehindASlowOne() {
    readSlowly(1);
    writeSlowly(2, true);
    commit(2, PLAN);
    changePlan(3, 1);
    pass(149_000);
    assertThat(committed).isEmpty();
    pass(1_000);
    assertThat(committed).containsExactly(2L, 3L);
  }

  @Test
  void slowRequestsLeaveRoomForQuickOnes() {
    LongStream.rangeClosed(1, SequencerLimits.MAX_RESERVATIONS)
        .forEach(id -> reserveSlowly(id, ObjectSet.EMPTY, ObjectSet.of(apart(id)), NO_LIMIT));
    write(100_000, PLAN);
    assertThat(granted).endsWith(-1L, 100_000L);
  }

  @Test
  void aCommitIsNotDeferredBehindAFirmReader() {
    reservations.reserve(
        "ann",
        1,
        new Request.Reserve(
            1, ObjectSet.of(PLAN), ObjectSet.EMPTY, 2000, NO_LIMIT, List.of(), false, true, 0),
        0,
        ok -> granted.add(ok ? 1L : -1));
    reservations.step();
    writeDeferring(2, PLAN);
    writeDeferring(3, PLAN);
    commit(2, PLAN);
    assertThat(granted).containsExactly(1L, 2L);
  }

  @Test
  void overlappingChangesKeepAReaderOutOnlyForSoLong() {
    long[] others = {KEEL, KEEL + 1};
    for (int round = 0; round < 50 && !granted.contains(1L); round++) {
      // Each change of the plan is deferred behind a reader of another object, which ends late.
      long other = others[round % 2];
      read(100 + round, other);
      writeDeferring(200 + round, PLAN, other);
      if (granted.contains(200L + round)) {
        commit(200 + round, PLAN, other);
      }
      if (round == 0) {
        read(1, PLAN);
      }
      release(99 + round);
      pass(15_000);
    }
    assertThat(granted).contains(202L, 1L);
  }

  @Test
  void aWaitingCommitKeepsWhatItReserved() {
    read(1, PLAN);
    reserve(2, ObjectSet.of(KEEL), ObjectSet.of(PLAN), 0, NO_LIMIT);
    commit(2, PLAN);
    commit(0, KEEL);
    assertThat(committed).isEmpty();
    release(1);
    assertThat(committed).containsExactly(2L, 0L);
  }

  @Test
  void holdersThatWriteEachOthersObjectsDoNotDeadlock() {
    write(1, PLAN);
    write(2, KEEL);
    commit(2, PLAN, KEEL);
    assertThat(committed).isEmpty();
    commit(1, PLAN, KEEL);
    assertThat(committed).containsExactly(1L, 2L);
  }

  @Test
  void aReaderPastItsLimitHoldsUpNoWriter() {
    reserve(1, ObjectSet.of(PLAN), ObjectSet.EMPTY, 10, 15);
    write(2, PLAN);
    commit(2, PLAN);
    pass(14_999);
    assertThat(committed).isEmpty();
    pass(1);
    assertThat(committed).containsExactly(2L);
  }

  @Test
  void aWriterPastItsLimitHoldsUpNoOther() {
    reserve(1, ObjectSet.EMPTY, ObjectSet.of(PLAN), 0, 100);
    write(2, PLAN);
    pass(100_000);
    assertThat(granted).containsExactly(1L, 2L);
    commit(1, PLAN);
    assertThat(committed).isEmpty();
  }

  @Test
  void shortReadersGoBesideLongOnesUntilThoseAreNearlyDone() {
    reserve(1, ObjectSet.of(PLAN), ObjectSet.EMPTY, 500, 750);
    write(2, PLAN);
    commit(2, PLAN);
    pass(400_000);
    read(3, PLAN);
    reserve(4, ObjectSet.of(PLAN), ObjectSet.EMPTY, 500, 750);
    pass(70_000);
    read(5, PLAN);
    assertThat(granted).containsExactly(1L, 2L, 3L);
  }

  @Test
  void writersThatQueuedBehindALongReaderWaitForNoLaterOne() {
    reserve(1, ObjectSet.of(PLAN), ObjectSet.EMPTY, 500, 750);
    write(2, PLAN);
    commit(2, PLAN);
    pass(400_000);
    reserve(3, ObjectSet.of(PLAN), ObjectSet.EMPTY, 55, 80);
    pass(200_000);
    write(4, PLAN);
    release(1);
    assertThat(granted).containsExactly(1L, 2L, 4L);
  }

  @Test
  void aLongReaderDoesNotJoinShortOnesAheadOfWriters() {
    write(1, PLAN);
    read(2, PLAN);
    reserve(3, ObjectSet.of(PLAN), ObjectSet.EMPTY, 60, 90);
    pass(30_000);
    write(4, PLAN);
    commit(1, PLAN);
    assertThat(granted).containsExactly(1L, 2L, 4L);
  }

  @Test
  void writersGoOnHoweverLongAReaderWaitsBehindASlowHolder() {
    read(1, PLAN);
    writeDeferring(2, PLAN);
    commit(2, PLAN);
    read(3, PLAN);
    for (long writer = 4; writer < 40; writer++) {
      pass(20_000);
      writeDeferring(writer, PLAN);
      assertThat(granted).endsWith(writer);
      commit(writer, PLAN);
    }
    assertThat(committed).isEmpty();
    release(1);
    assertThat(committed).hasSize(37);
    assertThat(granted).endsWith(3L);
  }

  @Test
  void aReaderThatAlsoWritesThePlanIsPassedByFewWriters() {
    writeDeferring(1, PLAN);
    reserve(100, ObjectSet.of(KEEL), ObjectSet.of(PLAN), 10, NO_LIMIT);
    for (long writer = 2; !granted.contains(100L); writer++) {
      assertThat(writer).isLessThan(6);
      pass(20_000);
      writeDeferring(writer, PLAN);
      commit(writer - 1, PLAN);
    }
  }

  @Test
  void aNearReaderThatTakesFarLongerThanMostWaitsForARound() {
    read(1, PLAN);
    release(1);
    reserve(2, ObjectSet.of(PLAN), ObjectSet.EMPTY, 300, 450);
    changePlan(101, 3);
    pass(300_000);
    release(2);
    reserve(4, ObjectSet.of(PLAN), ObjectSet.EMPTY, 300, 450);
    pass(599_000);
    assertThat(granted).containsExactly(1L, 2L, 101L, 102L, 103L);
    pass(1_000);
    assertThat(granted).endsWith(4L);
  }

  @Test
  void aQuickReaderIsNotWaitedForMuchLongerThanOthersHaveNeeded() {
    for (long reader = 1; reader <= 2000; reader++) {
      reserve(reader, ObjectSet.of(PLAN), ObjectSet.EMPTY, 20, 30);
      pass(5_000);
      release(reader);
    }
    reserve(3000, ObjectSet.of(PLAN), ObjectSet.EMPTY, 20, 30);
    writeDeferring(3001, PLAN);
    commit(3001, PLAN);
    pass(5_000);
    assertThat(committed).isEmpty();
    pass(5_000);
    assertThat(committed).containsExactly(3001L);
  }

  @Test
  void aWritersFirstAttemptIsWaitedForAFewUsualHoldsAndItsRetryForLonger() {
    changePlanInTurnsOfFiveMillis();
    writeWithTurn(1000, 5_000);
    writeWithTurn(2000, 5_000);
    pass(15_000);
    assertThat(granted).endsWith(1000L);
    pass(10_000);
    assertThat(granted).endsWith(2000L);

    commit(2000, PLAN);
    writeWithTurn(1001, 5_000);
    writeWithTurn(3000, 5_000);
    pass(500_000);
    assertThat(granted).endsWith(1001L);
  }

  @Test
  void aWritersTurnIsNotCutShortWhileAllTakeLongerThanTheyAskFor() {
    for (long writer = 2; writer <= 200; writer += 2) {
      writeWithLimit(writer, 100);
      pass(120_000);
      commit(writer, PLAN);
    }
    writeWithLimit(1000, 100);
    writeWithLimit(2000, 100);
    pass(120_000);
    assertThat(granted).endsWith(1000L);
    pass(200_000);
    assertThat(granted).endsWith(2000L);
  }

  @Test
  void aLateWritersRetryGetsLongerThanItHad() {
    changePlanInTurnsOfFiveMillis();
    writeWithLimit(1000, 100);
    pass(120_000);
    release(1000);
    writeWithLimit(1001, 100);
    writeWithLimit(2000, 100);
    pass(120_000);
    assertThat(granted).endsWith(1001L);
  }

  @Test
  void aReaderThatWouldOutlastAWritersTurnWaitsForIt() {
    changePlanInTurnsOfFiveMillis();
    writeWithTurn(1000, 5_000);
    read(1, PLAN);
    reserve(3, ObjectSet.of(PLAN), ObjectSet.EMPTY, 3, NO_LIMIT);
    assertThat(granted).endsWith(1000L, 3L);
    release(3);
    commit(1000, PLAN);
    assertThat(committed).endsWith(1000L);
    assertThat(granted).endsWith(1L);
  }

  @Test
  void aReaderWaitsForTurnsOnlyForAWhileAndThenTakesTheLaterReadersAlong() {
    changePlanInTurnsOfFiveMillis();
    writeWithTurn(1000, 5_000);
    read(1, PLAN);
    LongStream.range(501, 520).forEach(writer -> writeWithTurn(2 * writer, 5_000));
    for (long writer = 1000; writer < 1016; writer += 2) {
      assertThat(granted).endsWith(writer);
      read(writer + 1001, PLAN);
      pass(5_000);
      commit(writer, PLAN);
    }
    assertThat(committed).endsWith(1014L);
    assertThat(granted).contains(1L, 2001L, 2015L);
  }

  @Test
  void aReaderWaitsForASilentWriterOnlyUntilItsLimit() {
    changePlanInTurnsOfFiveMillis();
    writeWithTurn(1000, 5_000);
    read(1, PLAN);
    pass(15_000);
    assertThat(granted).endsWith(1000L);
    pass(10_000);
    assertThat(granted).endsWith(1L);
  }

  @Test
  void aReadersTimeRunsOnlyOnceTheLastChangeIsDurable() {
    List<Runnable> onceDurable = new ArrayList<>();
    Reservations.Waiter reader =
        new Reservations.Waiter() {
          @Override
          public void onOutcome(boolean ok) {
            granted.add(1L);
          }

          @Override
          public boolean putsOff(Runnable task) {
            return onceDurable.isEmpty() && onceDurable.add(task);
          }
        };
    reservations.reserve(
        "ann", 1, request(1, ObjectSet.of(PLAN), ObjectSet.EMPTY, 10, 15), 0, reader);
    pass(0);
    changePlan(2, 1);
    pass(200_000);
    assertThat(committed).containsExactly(2L);

    onceDurable.getFirst().run();
    pass(0);
    changePlan(3, 1);
    pass(14_000);
    assertThat(granted).containsExactly(2L, 1L, 3L);
    assertThat(committed).containsExactly(2L);
  }

  @Test
  void aQuickWriterWaitsForOneOfAQueueOfWritersThatLag() {
    changePlanInTurnsOfFiveMillis();
    writeWithTurn(1000, 100_000);
    writeWithTurn(2000, 100_000);
    writeWithTurn(3000, 5_000);
    pass(100_000);
    commit(1000, PLAN);
    assertThat(granted).endsWith(1000L, 3000L);
  }

  @Test
  void aLateCommitWaitsOnlyForTheHolder() {
    LongStream.of(1, 2, 3).forEach(id -> reserve(id, ObjectSet.EMPTY, ObjectSet.of(PLAN), 0, 100));
    pass(100_000);
    commit(1, PLAN);
    assertThat(committed).isEmpty();
    pass(100_000);
    assertThat(committed).containsExactly(1L);
  }

  @Test
  void aParkedCommitThatHasLostHoldsUpNoWriter() {
    read(1, PLAN);
    writeDeferring(2, PLAN);
    boolean[] doomed = {false};
    Reservations.Waiter parked =
        new Reservations.Waiter() {
          @Override
          public void onOutcome(boolean ok) {}

          @Override
          public boolean isDoomed() {
            return doomed[0];
          }
        };
    reservations.admitCommit("bob", 0, new long[] {PLAN}, NONE, () -> false, parked);
    writeDeferring(3, PLAN);
    doomed[0] = true;
    commit(2, PLAN);
    assertThat(granted).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aReaderThatWaitsForAnotherHoldsUpNoWriter() {
    reserve(1, ObjectSet.EMPTY, ObjectSet.of(KEEL), 20, NO_LIMIT);
    reserve(2, ObjectSet.of(PLAN), ObjectSet.of(KEEL), 20, NO_LIMIT);
    pass(900_000);
    write(3, PLAN);
    assertThat(granted).containsExactly(1L, 3L);
    release(1);
    release(3);
    assertThat(granted).containsExactly(1L, 3L, 2L);
  }

  @Test
  void aReaderThatCannotGoYetIsPassedOnlySoOften() {
    reserve(1, ObjectSet.EMPTY, ObjectSet.of(KEEL), 20, NO_LIMIT);
    reserve(2, ObjectSet.EMPTY, ObjectSet.of(KEEL, PLAN), 20, NO_LIMIT);
    for (long passer = 101; passer <= 132; passer++) {
      read(passer, PLAN);
      release(passer);
    }
    read(133, PLAN);
    assertThat(granted).endsWith(132L);
    release(1);
    release(2);
    assertThat(granted).endsWith(2L, 133L);
  }

  @Test
  void aReaderThatCannotGoYetIsPassedOnlyForTwoSeconds() {
    reserve(1, ObjectSet.EMPTY, ObjectSet.of(KEEL), 20, NO_LIMIT);
    reserve(2, ObjectSet.EMPTY, ObjectSet.of(KEEL, PLAN), 20, NO_LIMIT);
    pass(1_900_000);
    read(101, PLAN);
    release(101);
    pass(200_000);
    read(102, PLAN);
    release(1);
    release(2);
    assertThat(granted).containsExactly(1L, 101L, 2L, 102L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowRequestPassesAReaderLeftFromTheLastRoundOnlyIfThatCameLate(boolean late) {
    reserve(101, ObjectSet.EMPTY, ObjectSet.of(PLAN), 20, NO_LIMIT);
    reserve(102, ObjectSet.EMPTY, ObjectSet.of(PLAN), 20, NO_LIMIT);
    reserveSlowly(1, ObjectSet.EMPTY, ObjectSet.of(PLAN), NO_LIMIT);
    reserveSlowly(2, ObjectSet.EMPTY, ObjectSet.of(PLAN), NO_LIMIT);
    release(101);
    pass(late ? 2_100_000 : 1_900_000);
    reserve(103, ObjectSet.EMPTY, ObjectSet.of(PLAN), 20, NO_LIMIT);
    release(1);
    pass(2_000_000);
    release(102);
    assertThat(granted).containsExactly(101L, 1L, 102L, late ? 2L : 103L);
  }

  @Test
  void writersThatNeverLetUpGiveWayToAllWaitingReadersAtOnce() {
    write(100, PLAN);
    read(1, PLAN);
    host.now += 10_000;
    read(2, PLAN);
    for (long writer = 100; granted.getLast() == writer && !granted.contains(1L); writer++) {
      host.now += 6_000;
      write(writer + 1, PLAN);
      release(writer);
    }
    assertThat(granted).containsExactly(100L, 101L, 1L, 2L, 102L);
  }

  @Test
  void neighboursOnAPageDoNotWaitForEachOther() {
    write(1, PLAN);
    write(2, KEEL);
    assertThat(granted).containsExactly(1L, 2L);
  }

  @Test
  void aSilentHolderExpiresAndOneThatRenewsDoesAfterTenSeconds() {
    read(1, PLAN);
    reserve(2, ObjectSet.of(KEEL), ObjectSet.EMPTY, 20, Long.MAX_VALUE);
    for (long id : new long[] {PLAN, KEEL}) {
      reservations.admitCommit(
          "bob", 0, new long[] {id}, NONE, () -> false, _ -> committed.add(host.now));
    }
    for (; host.now < 11_000_000; host.now += 250_000) {
      reservations.renew("ann", 2);
      reservations.renew("bob", 1);
      reservations.sweep();
      reservations.step();
    }
    assertThat(committed).containsExactly(1_250_000L, 10_000_000L);
  }

  @Test
  void aWriterWhoseCommitIsSentBackKeepsItsObjectsUntilThatHasComeAgain() {
    read(1, PLAN);
    reserve(2, ObjectSet.EMPTY, ObjectSet.of(PLAN), 0, 100);
    write(3, PLAN);
    assertThat(reservations.keepPlace("ann", 1, 2, new long[] {PLAN}, NONE)).isEqualTo(2);
    granted.clear();
    reserve(2, ObjectSet.EMPTY, ObjectSet.EMPTY, 0, 0);
    pass(200_000);
    assertThat(granted).isEmpty();

    release(1);
    pass(200_000);
    assertThat(granted).containsExactly(2L);
    assertThat(reservations.endTurn("ann", 2)).isTrue();
    reservations.step();
    assertThat(granted).containsExactly(2L, 3L);
  }

  @Test
  void aKeptPlaceWaitsForReadersAndEndsIfItsClientFallsSilent() {
    read(1, PLAN);
    long place = reservations.keepPlace("ann", 1, 0, new long[] {PLAN}, NONE);
    reserve(place, ObjectSet.EMPTY, ObjectSet.EMPTY, 0, 0);
    read(2, PLAN);
    assertThat(granted).containsExactly(1L);

    release(1);
    assertThat(granted).containsExactly(1L, place);
    pass(2_000_000);
    reservations.renew("ann", 2);
    reservations.sweep();
    reservations.step();
    assertThat(granted).containsExactly(1L, place, 2L);
  }

  @Test
  void onlyItsOwnerEndsAReservation() {
    write(1, PLAN);
    reservations.release("bob", 1);
    assertThat(reservations.admitCommit("bob", 1, NONE, new long[] {PLAN}, () -> false, _ -> {}))
        .isFalse();
  }

  @Test
  void noCommitWritesWhatAnotherHoldsAndAllGetThrough() {
    for (int seed = 0; seed < 500; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Map<Long, Request.Reserve> holding = new HashMap<>();
      List<Long> running = new ArrayList<>();
      int[] done = {0};
      for (long next = 1; next <= 60 || !running.isEmpty(); ) {
        if (next <= 60 && (running.isEmpty() || random.nextBoolean())) {
          host.now += random.nextInt(20_000);
          Request.Reserve request =
              request(
                  next++, someOf(random, 3), someOf(random, 2), 15L * random.nextInt(4), NO_LIMIT);
          reservations.reserve(
              "ann",
              1,
              request,
              0,
              ok -> {
                assertThat(ok).isTrue();
                request
                    .exclusive()
                    .forEach(
                        object ->
                            assertThat(holding.values())
                                .noneMatch(other -> other.exclusive().contains(object)));
                running.add(request.reservation());
                holding.put(request.reservation(), request);
              });
        } else {
          long id = running.remove(random.nextInt(running.size()));
          LongStream.Builder ids = LongStream.builder();
          Objects.requireNonNull(holding.remove(id)).exclusive().forEach(ids);
          someOf(random, 2).forEach(ids);
          long[] writes = ids.build().toArray();
          Reservations.Waiter check =
              ok -> {
                done[0] += ok ? 1 : 0;
                for (long object : writes) {
                  assertThat(holding.values())
                      .noneMatch(
                          other ->
                              other.shared().contains(object)
                                  || other.exclusive().contains(object));
                }
              };
          if (reservations.admitCommit("ann", id, writes, NONE, () -> false, check)) {
            check.onOutcome(true);
          }
        }
        reservations.step();
      }
      assertThat(done[0]).as("commits with seed %d", seed).isEqualTo(60);
    }
  }

  private static ObjectSet someOf(SplittableRandom random, int bound) {
    return ObjectSet.of(random.longs(random.nextInt(bound), 4, 10).map(n -> n * 32).toArray());
  }

  @Test
  void aReservationEndsWithItsGateway() {
    write(1, PLAN);
    reservations.reserve(
        "bob",
        2,
        request(2, ObjectSet.EMPTY, ObjectSet.of(PLAN), 0, NO_LIMIT),
        0,
        ok -> granted.add(ok ? 2L : -1L));
    reservations.onGatewayLost(3);
    reservations.step();
    assertThat(granted).containsExactly(1L);
    reservations.onGatewayLost(1);
    reservations.step();
    assertThat(granted).containsExactly(1L, 2L);
  }

  @Test
  void aWriterThatCannotDeferKeepsReadersOutOnlyOnceItIsNext() {
    writeDeferring(1, PLAN);
    writeDeferring(2, PLAN);
    write(3, PLAN);
    read(4, PLAN);
    release(4);
    commit(1, PLAN);
    read(5, PLAN);
    commit(2, PLAN);
    assertThat(granted).containsExactly(1L, 4L, 2L, 3L);
    commit(3, PLAN);
    assertThat(granted).endsWith(5L);
  }

  @Test
  void aWaitingCommitIsRefusedWhenItsGatewayGivesUp() {
    read(1, PLAN);
    write(2, PLAN);
    commit(2, PLAN);
    release(2);
    release(1);
    assertThat(committed).containsExactly(-1L);
  }

  @Test
  void theLargestReadSetsCanBeReservedSideBySideAndHoldUpTheirWriters() {
    ObjectSet ship = objectsApart(Limits.TRANSACTION_READS);
    write(1, apart(7));
    reserve(2, ship, ObjectSet.of(PLAN), 20, NO_LIMIT);
    reserve(3, ship, ObjectSet.of(KEEL), 20, NO_LIMIT);
    assertThat(granted).containsExactly(1L);
    commit(1, apart(7));
    assertThat(granted).containsExactly(1L, 2L, 3L);

    commit(0, apart(1_999_999) + 1);
    assertThat(committed).containsExactly(1L, 0L);
    commit(4, apart(1_999_999));
    write(5, apart(12));
    release(2);
    assertThat(committed).containsExactly(1L, 0L);
    assertThat(granted).containsExactly(1L, 2L, 3L);
    release(3);
    assertThat(committed).containsExactly(1L, 0L, 4L);
    assertThat(granted).endsWith(5L);
  }

  @Test
  void aLargeReadSetIsFiledOnlyWhereAnotherReservationMeetsIt() {
    ReservationIndex index = new ReservationIndex();
    Reservation large = new Reservation(1, "ann", 1, _ -> {});
    Reservation small = new Reservation(2, "bob", 2, _ -> {});
    index.add(large, objectsApart(800_000), ObjectSet.of(PLAN));
    index.add(small, ObjectSet.EMPTY, ObjectSet.of(apart(5)));

    assertThat(large.entries).hasSize(2);
    assertThat(index.findClash(small, (_, _) -> true)).isEqualTo(large);
    index.remove(large);
    index.remove(small);
    assertThat(index.size()).isZero();
  }

  private static ObjectSet objectsApart(int count) {
    return ObjectSet.of(LongStream.range(0, count).map(ReservationsTest::apart).toArray());
  }

  private static long apart(long number) {
    return Ids.of(1000 + number, 0);
  }

  private void read(long reservation, long id) {
    reserve(reservation, ObjectSet.of(id), ObjectSet.EMPTY, 20, NO_LIMIT);
  }

  private void writeSlowly(long id) {
    writeSlowly(id, false);
  }

  private void writeSlowly(long id, boolean defers) {
    reservations.reserve(
        "ann",
        1,
        new Request.Reserve(
            id, ObjectSet.EMPTY, ObjectSet.of(PLAN), 0, NO_LIMIT, List.of(), defers, false, 100),
        0,
        ok -> granted.add(ok ? id : -1));
    reservations.step();
  }

  private void readSlowly(long id) {
    reserveSlowly(id, ObjectSet.of(PLAN), ObjectSet.EMPTY, 150);
  }

  private void reserveSlowly(long id, ObjectSet shared, ObjectSet exclusive, long limit) {
    reservations.reserve(
        "ann",
        1,
        new Request.Reserve(id, shared, exclusive, 100, limit, List.of(), false, false, 100),
        0,
        ok -> granted.add(ok ? id : -1));
    reservations.step();
  }

  private void changePlan(long firstId, int times) {
    for (long id = firstId; id < firstId + times; id++) {
      writeDeferring(id, PLAN);
      commit(id, PLAN);
    }
  }

  private void changePlanInTurnsOfFiveMillis() {
    for (long id = 2; id < 200; id += 2) {
      writeWithTurn(id, 5_000);
      pass(5_000);
      commit(id, PLAN);
    }
  }

  private void writeWithTurn(long id, long turnMicros) {
    reservations.reserve(
        "ann",
        1,
        new Request.Reserve(id, ObjectSet.EMPTY, ObjectSet.of(PLAN), 0, NO_LIMIT, List.of(), true),
        turnMicros,
        ok -> granted.add(ok ? id : -1));
    reservations.step();
  }

  private void writeWithLimit(long id, long limitMillis) {
    reservations.reserve(
        "ann",
        1,
        new Request.Reserve(
            id, ObjectSet.EMPTY, ObjectSet.of(PLAN), 0, limitMillis, List.of(), true),
        0,
        ok -> granted.add(ok ? id : -1));
    reservations.step();
  }

  private void write(long reservation, long id) {
    reserve(reservation, ObjectSet.EMPTY, ObjectSet.of(id), 0, NO_LIMIT);
  }

  private void writeDeferring(long id, long... objects) {
    reservations.reserve(
        "ann",
        1,
        new Request.Reserve(
            id, ObjectSet.EMPTY, ObjectSet.of(objects), 0, NO_LIMIT, List.of(), true),
        0,
        ok -> granted.add(ok ? id : -1));
    reservations.step();
  }

  private void reserve(long id, ObjectSet shared, ObjectSet exclusive, long hold, long limit) {
    reservations.reserve(
        "ann", 1, request(id, shared, exclusive, hold, limit), 0, ok -> granted.add(ok ? id : -1));
    reservations.step();
  }

  private static Request.Reserve request(
      long id, ObjectSet shared, ObjectSet exclusive, long hold, long limit) {
    return new Request.Reserve(id, shared, exclusive, hold, limit, List.of(), false);
  }

  private void commit(long reservation, long... written) {
    if (reservations.admitCommit(
        "ann",
        reservation,
        written,
        NONE,
        () -> true,
        ok -> committed.add(ok ? reservation : -1))) {
      committed.add(reservation);
    }
    reservations.step();
  }

  private void release(long reservation) {
    reservations.release("ann", reservation);
    reservations.step();
  }

  private void pass(long micros) {
    host.now += micros;
    reservations.step();
  }
}
