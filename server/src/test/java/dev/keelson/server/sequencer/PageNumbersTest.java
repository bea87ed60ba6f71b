package dev.keelson.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.TakeOver;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PageNumbersTest {
  private static final class AmongRandomStarts extends RuntimeException {}

  private static final long MANY_PAGES = 30_000_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void newDatabasesAndThoseOfTheFirstReleaseStartFarApart() {
    assertApart(10_000, () -> term().allocate(0, Ids.FIRST_FREE_PAGE, 0));
    assertApart(10_000, () -> term().allocate(0, 300_000, 0));
  }

  @Test
  void restoresOfOneBackupStayClearOfTheOriginalAndOfEachOther() {
    long backedUp = term().allocate(0, Ids.FIRST_FREE_PAGE, 0);
    assertThat(term().provision(Ids.FIRST_FREE_PAGE, backedUp))
        .isGreaterThan(backedUp + 50_000_000);
    assertApart(10_000, () -> term().provision(Ids.FIRST_FREE_PAGE, backedUp));
  }

  @Test
  void aTermLeapsOnceOverWhatARolledBackHistoryMayHaveUsed() {
    long next = term().allocate(0, Ids.FIRST_FREE_PAGE, 0);
    PageNumbers term = term();
    long first = term.allocate(0, next, 0);
    assertThat(first).isGreaterThan(next + 50_000);
    assertThat(term.allocate(0, first + 8, 0)).isEqualTo(first + 8);
  }

  @Test
  void aLongChainOfRestoresUsesAShardUpWithoutLeavingIt() {
    long next = term().allocate(0, Ids.FIRST_FREE_PAGE, 0);
    while (PageNumbers.hasPagesLeft(next)) {
      long end = term().allocate(0, next, 0) + Limits.ALLOCATION_PAGES;
      next = term().provision(Ids.FIRST_FREE_PAGE, end);
      assertThat(next).isGreaterThanOrEqualTo(end).matches(Ids::isValidPageNumber);
    }
  }

  @Test
  void aShardThatIsOpenedAgainStaysClearOfItsNamesakeInEveryLostHistory() {
    long highestUsed = Limits.HIGHEST_START_PAGE + MANY_PAGES;
    long commit = 5000;
    for (int takeOvers = 0; takeOvers < 200; takeOvers++) {
      commit = TakeOver.resumeAfter(commit) + random.nextInt(1_000_000_000);
      long first = term().allocate(0, Ids.FIRST_FREE_PAGE, commit);
      assertThat(first).isGreaterThan(highestUsed);
      highestUsed = first + MANY_PAGES;
    }
  }

  @Test
  @ExpectedToFail(
      value = "A shard has too few pages to give each history its own, so the floor goes round",
      withExceptions = AmongRandomStarts.class)
  void noLaterShardBeginsWhereTheFirstHistorysMayHave() {
    long commit = 0;
    for (int takeOvers = 0; takeOvers < 300; takeOvers++) {
      commit = TakeOver.resumeAfter(commit);
      if (term().allocate(0, Ids.FIRST_FREE_PAGE, commit) < Limits.HIGHEST_START_PAGE) {
        throw new AmongRandomStarts();
      }
    }
  }

  @Test
  void aRestoreStaysClearOfTheTakeOversSinceItsBackup() {
    long backedUp = Limits.HIGHEST_START_PAGE + (1L << 31); // The floor is far below.
    long next = backedUp + MANY_PAGES;
    long commit = 0;
    for (int takeOvers = 0; takeOvers < Limits.TAKE_OVERS_SINCE_BACKUP; takeOvers++) {
      commit = TakeOver.resumeAfter(commit);
      next = PageNumbers.afterTakeOver(next, commit);
    }
    for (int restores = 0; restores < 100; restores++) {
      assertThat(term().provision(Ids.FIRST_FREE_PAGE, backedUp)).isGreaterThan(next + MANY_PAGES);
    }
  }

  @Test
  void aNewShardHasPagesAtEveryCommitNumber() {
    random
        .longs(100_000, 0, Limits.HIGHEST_SKIPPED_COMMIT)
        .map(commit -> term().allocate(0, Ids.FIRST_FREE_PAGE, commit))
        .forEach(first -> assertThat(PageNumbers.hasPagesLeft(first + MANY_PAGES)).isTrue());
  }

  private PageNumbers term() {
    return new PageNumbers(random::nextLong);
  }

  private static void assertApart(long pages, LongSupplier start) {
    long[] starts = LongStream.generate(start).limit(20).sorted().toArray();
    for (int i = 1; i < starts.length; i++) {
      assertThat(starts[i] - starts[i - 1]).isGreaterThan(pages);
    }
  }
}
