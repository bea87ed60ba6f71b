package dev.keelson.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InterestTest {
  private final Map<Integer, Session> sessions = new HashMap<>();

  @Test
  void aFullTableRefusesNewPagesAndLosesNoHolder() {
    Interest interest = new Interest(160, sessions::get);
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
    tracked.forEach((page, holders) -> assertThat(holders(interest, page)).isEqualTo(holders));
  }

  @Test
  void forgettingOnePageLeavesItsNeighbour() {
    Interest interest = new Interest(1000, sessions::get);
    Session session = connect(1);
    interest.track(session, 64, Ids.ALL_SLOTS);
    interest.track(session, 95, Ids.ALL_SLOTS);
    interest.forget(session, 95, Ids.ALL_SLOTS);
    assertThat(holders(interest, 64)).containsExactly(session);
    assertThat(holders(interest, 95)).isEmpty();
  }

  @Test
  void memoryReturnsToNothingWhenEveryoneHasGone() {
    Interest interest = new Interest(1 << 24, sessions::get);
    SplittableRandom random = new SplittableRandom(5);
    for (int number = 1; number <= 50; number++) {
      Session session = connect(number);
      random
          .longs(2000, 0, 1 << 20)
          .forEach(page -> interest.track(session, page, page % 2 == 0 ? Ids.ALL_SLOTS : page));
    }
    assertThat(interest.bytes()).isPositive();
    sessions.values().forEach(interest::onSessionClosed);
    sessions.clear();
    for (int pass = 0; pass < 100; pass++) {
      interest.sweep();
    }
    assertThat(interest.bytes()).isZero();
  }

  @Test
  void pagesThatAreForgottenDuringASweepLeaveNothingUnswept() {
    Interest interest = new Interest(1 << 24, sessions::get);
    Session staying = connect(1);
    Session leaving = connect(2);
    for (long extent = 0; extent < 10_000; extent++) {
      interest.track(extent % 2 == 0 ? staying : leaving, extent << 5, Ids.ALL_SLOTS);
    }
    interest.onSessionClosed(sessions.remove(2));
    for (long extent = 0; extent < 10_000; extent += 2) {
      interest.forget(staying, extent << 5, Ids.ALL_SLOTS);
      if (extent % 500 == 0) {
        interest.sweep();
      }
    }
    assertThat(interest.bytes()).isZero();
  }

  @Test
  void eachSessionHoldsExactlyTheObjectsThatItTracks() {
    Interest interest = new Interest(1 << 20, sessions::get);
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
      List<Integer> holders = new ArrayList<>();
      interest.forEachHolder(id, session -> holders.add(session.number));
      assertThat(holders)
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, expected.length)
                  .filter(other -> (expected[other][page] & Ids.bit(id)) != 0)
                  .boxed()
                  .toList());
    }
  }

  @Test
  void aFullTableKeepsAWholePageOfWhichOnlyAPartIsForgotten() {
    Interest interest = new Interest(16, sessions::get);
    Session session = connect(1);
    interest.track(session, 7, Ids.ALL_SLOTS);
    assertThat(interest.track(session, 8, 1)).isFalse();
    interest.forget(session, 7, 2);
    assertThat(holders(interest, 7)).containsExactly(session);
  }

  private static List<Session> holders(Interest interest, long page) {
    List<Session> holders = new ArrayList<>();
    interest.forEachHolder(Ids.of(page, 0), holders::add);
    return holders;
  }

  private Session connect(int number) {
    return sessions.computeIfAbsent(number, TestSessions::unheard);
  }
}
