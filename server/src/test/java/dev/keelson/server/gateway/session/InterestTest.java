package dev.keelson.server.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InterestTest {
  private final Map<Integer, Session> sessions = new HashMap<>();
  private Interest interest = new Interest(0);

  @Test
  void aFullTableRefusesNewPagesAndLosesNoHolder() {
    interest = new Interest(160);
    Map<Long, List<Session>> tracked = new HashMap<>();
    int refused = 0;
    for (int number = 1; number <= 40; number++) {
      Session session = connect(number);
      for (long page = 0; page < 640; page += 50) {
        if (interest.track(session, page, Ids.ALL_SLOTS)) {
          tracked.computeIfAbsent(page, _ -> new ArrayList<>()).add(session);
        } else {
          refused++;
        }
      }
    }
    assertThat(refused).isPositive();
    tracked.forEach((page, holders) -> assertThat(holders(Ids.of(page, 0))).isEqualTo(holders));
  }

  @Test
  void forgettingOnePageLeavesItsNeighbour() {
    interest = new Interest(1000);
    Session session = connect(1);
    interest.track(session, 64, Ids.ALL_SLOTS);
    interest.track(session, 95, Ids.ALL_SLOTS);
    interest.forget(session, 95, Ids.ALL_SLOTS);
    assertThat(holders(Ids.of(64, 0))).containsExactly(session);
    assertThat(holders(Ids.of(95, 0))).isEmpty();
  }

  @Test
  void memoryReturnsToNothingWhenEveryoneHasGone() {
    interest = new Interest(1 << 24);
    SplittableRandom random = new SplittableRandom(5);
    for (int number = 1; number <= 50; number++) {
      Session session = connect(number);
      random
          .longs(2000, 0, 1 << 20)
          .forEach(page -> interest.track(session, page, page % 2 == 0 ? Ids.ALL_SLOTS : page));
    }
    assertThat(interest.bytes()).isPositive();
    sessions.values().forEach(interest::vacate);
    sessions.clear();
    for (int pass = 0; pass < 100; pass++) {
      interest.sweep();
    }
    assertThat(interest.bytes()).isZero();
  }

  @Test
  void pagesThatAreForgottenDuringASweepLeaveNothingUnswept() {
    interest = new Interest(1 << 24);
    Session staying = connect(1);
    Session leaving = connect(2);
    for (long extent = 0; extent < 10_000; extent++) {
      interest.track(extent % 2 == 0 ? staying : leaving, extent << 6, Ids.ALL_SLOTS);
    }
    interest.vacate(sessions.remove(2));
    for (long extent = 0; extent < 10_000; extent += 2) {
      interest.forget(staying, extent << 6, Ids.ALL_SLOTS);
      if (extent % 500 == 0) {
        interest.sweep();
      }
    }
    assertThat(interest.bytes()).isZero();
  }

  @Test
  void eachSessionHoldsExactlyTheObjectsThatItTracks() {
    interest = new Interest(1 << 20);
    SplittableRandom random = new SplittableRandom(2);
    long[][] expected = new long[20][3];
    for (int step = 0; step < 5000; step++) {
      int number = random.nextInt(expected.length);
      int page = random.nextInt(3);
      long[] masks = {Ids.ALL_SLOTS, ~expected[number][page], 1L << step, random.nextLong()};
      long slots = masks[random.nextInt(masks.length)];
      if (random.nextBoolean()) {
        assertThat(interest.track(connect(number), page, slots)).isTrue();
        expected[number][page] |= slots;
      } else {
        interest.forget(connect(number), page, slots);
        expected[number][page] &= ~slots;
      }
      long id = Ids.of(page, random.nextInt(Ids.SLOTS));
      assertThat(holders(id).stream().map(session -> session.number))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, expected.length)
                  .filter(other -> (expected[other][page] & Ids.bit(id)) != 0)
                  .boxed()
                  .toList());
    }
  }

  @Test
  void aFullTableKeepsAWholePageOfWhichOnlyAPartIsForgotten() {
    interest = new Interest(16);
    Session session = connect(1);
    interest.track(session, 7, Ids.ALL_SLOTS);
    assertThat(interest.track(session, 8, 1)).isFalse();
    interest.forget(session, 7, 2);
    assertThat(holders(Ids.of(7, 0))).containsExactly(session);
  }

  @Test
  void aSeatGoesToAnotherSessionOnlyOnceItsEntriesAreGone() {
    interest = new Interest(1 << 20);
    Session first = connect(1);
    interest.track(first, 7, Ids.ALL_SLOTS);
    interest.vacate(first);
    assertThat(connect(2).seat).isNotEqualTo(first.seat);
    interest.sweep();
    assertThat(connect(3).seat).isEqualTo(first.seat);
    assertThat(holders(Ids.of(7, 0))).isEmpty();
  }

  @Test
  void noPageIsLostAsTheTableGrowsAndShrinks() {
    interest = new Interest(1 << 24);
    Session session = connect(1);
    SplittableRandom random = new SplittableRandom(3);
    boolean[] tracked = new boolean[3000];
    for (int step = 0; step < 100_000; step++) {
      int page = random.nextInt(tracked.length);
      assertThat(holders(Ids.of(page, 0)).size()).isEqualTo(tracked[page] ? 1 : 0);
      tracked[page] = random.nextInt(100) < (step / 20_000 % 2 == 0 ? 90 : 2);
      if (tracked[page]) {
        interest.track(session, page, 1);
      } else {
        interest.forget(session, page, 1);
      }
    }
  }

  @Test
  void scatteredObjectsTakeSixteenBytesEachAndOutliveOthersSweeps() {
    int each = 2000;
    interest = new Interest(1 << 19);
    long[] ids = new SplittableRandom(4).longs(0, 1 << 28).distinct().limit(100L * each).toArray();
    for (int i = 0; i < ids.length; i++) {
      assertThat(interest.track(connect(i / each), Ids.page(ids[i]), Ids.bit(ids[i]))).isTrue();
    }
    assertThat(interest.bytes()).isLessThan(17L * ids.length);
    IntStream.range(0, 50).forEach(number -> interest.vacate(connect(2 * number)));
    IntStream.range(0, 10).forEach(_ -> interest.sweep());
    for (int i = 0; i < ids.length; i++) {
      assertThat(holders(ids[i]))
          .isEqualTo(i / each % 2 == 0 ? List.of() : List.of(connect(i / each)));
    }
  }

  @Test
  void theFilterHidesNoHolderWhileItIsRebuiltAndLosesForgottenPages() {
    interest = new Interest(1 << 24);
    Session session = connect(1);
    SplittableRandom random = new SplittableRandom(6);
    long[] pages = random.longs(0, 1 << 30).distinct().limit(60_000).toArray();
    for (int i = 0; i < pages.length; i++) {
      interest.track(session, pages[i], i % 3 == 0 ? 1 : Ids.ALL_SLOTS);
      // A whole page becomes a part, in another segment.
      interest.forget(session, pages[random.nextInt(i + 1)], 2);
      if (i % 500 == 0) {
        interest.sweep();
      }
    }
    for (long page : pages) {
      assertThat(holders(Ids.of(page, 0))).containsExactly(session);
      interest.forget(session, page, Ids.ALL_SLOTS);
    }

    random.longs(60_000, 1 << 30, 1L << 31).forEach(page -> interest.track(session, page, 1));
    IntStream.range(0, 200).forEach(_ -> interest.sweep());
    assertThat(Arrays.stream(pages).filter(page -> interest.mayHoldAny(new long[] {page << 6})))
        .hasSizeLessThan(pages.length / 10);
  }

  private List<Session> holders(long id) {
    IntArrayList seats = new IntArrayList();
    interest.collectHolders(id, seats);
    return seats
        .intStream()
        .mapToObj(seat -> Objects.requireNonNull(interest.sessionAt(seat)))
        .toList();
  }

  private Session connect(int number) {
    return sessions.computeIfAbsent(
        number,
        _ -> {
          Session session = TestSessions.unheard(number);
          interest.seat(session);
          return session;
        });
  }
}
