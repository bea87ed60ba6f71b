package dev.keelson.server.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.support.ManualHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TurnsTest {
  private static final long PLAN = 128;
  private static final long KEEL = 129;

  private final ManualHost host = new ManualHost();
  private final List<Integer> hurried = new ArrayList<>();
  private final Turns turns =
      new Turns(host.context(Tuning.forHeap(1 << 26)), (_, pages) -> hurried.add(pages.length));
  private final List<Long> granted = new ArrayList<>();

  @Test
  void allWaitingWritersGoBeforeTheNextReaders() {
    read(1, PLAN);
    write(2, PLAN);
    read(3, PLAN);
    write(4, PLAN);
    read(5, PLAN);
    assertThat(granted).containsExactly(1L);
    release(1);
    release(2);
    release(4);
    assertThat(granted).containsExactly(1L, 2L, 4L, 3L, 5L);
  }

  @Test
  void quickReadersDoNotFallBetweenEveryTwoQueuedWriters() {
    write(1, PLAN);
    for (long reader = 2; reader <= 6; reader += 2) {
      host.now += 1_000;
      reserve(new Request.Reserve(reader, ObjectSet.of(PLAN), ObjectSet.EMPTY, 0));
      host.now += 1_000;
      write(reader + 1, PLAN);
    }
    release(1);
    assertThat(granted).containsExactly(1L, 2L, 4L, 6L);
    List.of(2L, 4L, 6L, 3L, 5L).forEach(this::release);
    assertThat(granted).endsWith(3L, 5L, 7L);
  }

  @Test
  void aReaderThatWaitsForAnotherHoldsUpNoWriter() {
    reserve(new Request.Reserve(1, ObjectSet.EMPTY, ObjectSet.of(KEEL), 20));
    reserve(new Request.Reserve(2, ObjectSet.of(PLAN), ObjectSet.of(KEEL), 20));
    host.now += 900_000;
    write(3, PLAN);
    assertThat(granted).containsExactly(1L, 3L);
    release(1);
    release(3);
    assertThat(granted).containsExactly(1L, 3L, 2L);
  }

  @Test
  void aReaderThatCannotGoYetIsPassedOnlySoOften() {
    reserve(new Request.Reserve(1, ObjectSet.EMPTY, ObjectSet.of(KEEL), 20));
    reserve(new Request.Reserve(2, ObjectSet.EMPTY, ObjectSet.of(KEEL, PLAN), 20));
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
  void writersThatNeverLetUpGiveWayToAllReadersThatAreDue() {
    write(100, PLAN);
    read(1, PLAN);
    host.now += 10_000;
    read(2, PLAN);
    for (long writer = 100; granted.getLast() == writer; writer++) {
      host.now += 5_000;
      write(writer + 1, PLAN);
      release(writer);
    }
    assertThat(granted).endsWith(1L, 2L);
    assertThat(host.now).isBetween(80_000L, 200_000L);
  }

  @Test
  void aShortTurnIsHurriedOnlyWhileAnotherWaitsForIt() {
    write(1, PLAN);
    assertThat(hurried).isEmpty();
    write(2, PLAN);
    write(3, PLAN);
    assertThat(hurried).hasSize(1);
    release(1);
    release(2);
    release(3);
    assertThat(hurried).hasSize(2);
    read(4, PLAN);
    write(5, PLAN);
    assertThat(hurried).hasSize(2);
  }

  @Test
  void neighboursOnAPageDoNotWaitForEachOther() {
    write(1, PLAN);
    write(2, KEEL);
    assertThat(granted).containsExactly(1L, 2L);
  }

  @Test
  void aSilentHolderLapsesAndOneThatRenewsDoesAfterTenSeconds() {
    read(1, PLAN);
    read(2, KEEL);
    turns.park(ObjectSet.of(PLAN), _ -> granted.add(host.now));
    turns.park(ObjectSet.of(KEEL), _ -> granted.add(host.now));
    for (; host.now < 11_000_000; host.now += 250_000) {
      turns.renew("ann", 2);
      turns.renew("bob", 1);
      turns.lapseSilentHolders();
      turns.step();
    }
    assertThat(granted).containsExactly(1L, 2L, 1_250_000L, 10_250_000L);
  }

  @Test
  void onlyItsOwnerEndsAReservation() {
    read(1, PLAN);
    assertThat(turns.release("bob", 1)).isFalse();
    assertThat(turns.isReserved(new long[] {PLAN})).isTrue();
  }

  @Test
  void overlappingSetsNeverClashAndAllGetTheirTurn() {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Map<Long, Request.Reserve> asked = new HashMap<>();
      granted.clear();
      for (long id = 1; id <= 60 || !granted.isEmpty(); ) {
        if (id <= 60 && (granted.isEmpty() || random.nextBoolean())) {
          Request.Reserve request =
              new Request.Reserve(
                  id++, someOf(random, 3), someOf(random, 2), 10L * random.nextInt(4));
          host.now += random.nextInt(20_000);
          asked.put(request.reservation(), request);
          reserve(request);
        } else {
          long holder = granted.remove(random.nextInt(granted.size()));
          asked.remove(holder);
          release(holder);
        }
        for (long one : granted) {
          asked
              .get(one)
              .exclusive()
              .forEach(
                  object ->
                      assertThat(granted)
                          .noneMatch(
                              other ->
                                  other != one
                                      && (asked.get(other).shared().contains(object)
                                          || asked.get(other).exclusive().contains(object))));
        }
      }
      assertThat(asked).as("left waiting with seed %d", seed).isEmpty();
    }
  }

  private static ObjectSet someOf(SplittableRandom random, int bound) {
    return ObjectSet.of(random.longs(random.nextInt(bound), 4, 10).map(n -> n * 32).toArray());
  }

  @Test
  void aTurnEndsWithItsGateway() {
    write(1, PLAN);
    turns.reserve(
        "bob",
        2,
        new Request.Reserve(2, ObjectSet.EMPTY, ObjectSet.of(PLAN), 0),
        ok -> granted.add(ok ? 2L : -1L));
    turns.onGatewayLost(3);
    turns.step();
    assertThat(granted).containsExactly(1L);
    turns.onGatewayLost(1);
    turns.step();
    assertThat(granted).containsExactly(1L, 2L);
  }

  private void read(long reservation, long id) {
    reserve(new Request.Reserve(reservation, ObjectSet.of(id), ObjectSet.EMPTY, 20));
  }

  private void write(long reservation, long id) {
    reserve(new Request.Reserve(reservation, ObjectSet.EMPTY, ObjectSet.of(id), 0));
  }

  private void reserve(Request.Reserve request) {
    turns.reserve("ann", 1, request, ok -> granted.add(ok ? request.reservation() : -1));
    turns.step();
  }

  private void release(long reservation) {
    assertThat(turns.release("ann", reservation)).isTrue();
    turns.step();
  }
}
