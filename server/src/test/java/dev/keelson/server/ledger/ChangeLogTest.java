package dev.keelson.server.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Version;
import dev.keelson.server.wire.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
  @Test
  void knowsEveryChangeAboveItsFloorAsTheRingTurns() {
    SplittableRandom random = new SplittableRandom(4);
    ChangeLog log = new ChangeLog(64, 0);
    List<Version> all = new ArrayList<>();
    for (long number = 1; number <= 3000; number++) {
      long[] ids =
          random
              .longs(random.nextInt(1, 6), 0, 200)
              .map(n -> Ids.of(n / 4, (int) n % 4))
              .sorted()
              .distinct()
              .toArray();
      boolean deleting = random.nextInt(5) == 0;
      log.add(commit(deleting ? new long[0] : ids, deleting ? ids : new long[0]), number);
      for (long id : ids) {
        all.add(Version.mark(id, number, deleting));
      }

      long page = random.nextLong(50);
      long mask = random.nextLong(1, 16);
      long after = random.nextLong(log.completeAfter(), number + 1);
      long through = random.nextLong(after, number + 1);
      Map<Long, Version> expected = new HashMap<>();
      all.stream()
          .filter(
              v ->
                  Ids.page(v.id()) == page
                      && (mask & Ids.bit(v.id())) != 0
                      && v.number() > after
                      && v.number() <= through)
          .forEach(v -> expected.put(v.id(), v));
      List<Version> found = new ArrayList<>();
      log.newest(page, mask, after, through, found);
      assertThat(found).containsExactlyInAnyOrderElementsOf(expected.values());
    }
    assertThat(log.completeAfter()).isBetween(2900L, 2990L);
  }

  @Test
  void tellsWhenASetOfObjectsLastChanged() {
    ChangeLog log = new ChangeLog(64, 2);
    log.add(commit(new long[] {128, 256}, new long[0]), 3);
    log.add(commit(new long[] {129}, new long[0]), 4);
    log.add(commit(new long[] {130}, new long[] {257}), 5);
    assertThat(log.lastChange(ObjectSet.of(128, 129, 256), 0)).isEqualTo(4);
    assertThat(log.lastChange(ObjectSet.of(128, 257), 0)).isEqualTo(5);
    assertThat(log.lastChange(ObjectSet.of(128), 4)).isEqualTo(4);
    assertThat(log.lastChange(ObjectSet.of(131), 0)).as("the floor").isEqualTo(2);
  }

  @Test
  void aBlindWriteConflictsOnlyWithADeletion() {
    ChangeLog log = new ChangeLog(64, 0);
    log.add(commit(new long[] {128}, new long[] {129}), 1);
    assertThat(log.conflicts(ObjectSet.EMPTY, ObjectSet.of(128, 129), 0))
        .containsExactly(Version.deleted(129, 1));
    assertThat(log.conflicts(ObjectSet.of(128), ObjectSet.EMPTY, 0))
        .containsExactly(Version.withheld(128, 1));
    assertThat(log.conflicts(ObjectSet.of(128, 129), ObjectSet.EMPTY, 1)).isEmpty();
  }

  private static Command.Commit commit(long[] written, long[] deleted) {
    return new Command.Commit(new TxId(1, 0, 1), 1, 0, written, deleted);
  }
}
