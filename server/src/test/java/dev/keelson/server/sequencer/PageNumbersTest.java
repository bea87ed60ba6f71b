package dev.keelson.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PageNumbersTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void newDatabasesAndThoseOfTheFirstReleaseStartFarApart() {
    assertApart(10_000, () -> term().allocate(0, Ids.FIRST_FREE_PAGE));
    assertApart(10_000, () -> term().allocate(0, 300_000));
  }

  @Test
  void restoresOfOneBackupStayClearOfTheOriginalAndOfEachOther() {
    long backedUp = term().allocate(0, Ids.FIRST_FREE_PAGE);
    assertThat(term().provision(Ids.FIRST_FREE_PAGE, backedUp))
        .isGreaterThan(backedUp + 50_000_000);
    assertApart(10_000, () -> term().provision(Ids.FIRST_FREE_PAGE, backedUp));
  }

  @Test
  void aTermLeapsOnceOverWhatARolledBackHistoryMayHaveUsed() {
    long next = term().allocate(0, Ids.FIRST_FREE_PAGE);
    PageNumbers term = term();
    long first = term.allocate(0, next);
    assertThat(first).isGreaterThan(next + 50_000);
    assertThat(term.allocate(0, first + 8)).isEqualTo(first + 8);
  }

  @Test
  void aLongChainOfRestoresUsesAShardUpWithoutLeavingIt() {
    long next = term().allocate(0, Ids.FIRST_FREE_PAGE);
    while (PageNumbers.hasPagesLeft(next)) {
      long end = term().allocate(0, next) + Limits.ALLOCATION_PAGES;
      next = term().provision(Ids.FIRST_FREE_PAGE, end);
      assertThat(next).isGreaterThanOrEqualTo(end).matches(Ids::isValidPageNumber);
    }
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
