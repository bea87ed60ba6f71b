package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.UndoRefusedException;
import dev.keelson.testkit.TestDatabase;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Later work on a root or an entry is in an undo's way, even if it ends on the commit's value. */
class LinkUndoTest {
  record Part(int number) {}

  /** A state maps the index's keys and the roots' names to their parts. */
  private record Done(long commit, Map<Object, Ref<Part>> before, Map<Object, Ref<Part>> after) {}

  /** The first two share a bucket, since their hash codes are equal. */
  private static final List<String> ROOTS = List.of("Aa", "BB", "cover");

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  final Ref<Part> one = db.update(tx -> tx.create(new Part(1)));
  final Ref<Part> other = db.update(tx -> tx.create(new Part(2)));
  final Index<Integer, Part> index = db.update(tx -> tx.createIndex(Integer.class, Part.class));

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("keelson.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anUndoIsMadeExactlyIfNoWorkInForceHasTouchedItsLinks(long seed) {
    Random random = new Random(seed);
    int keys = seed % 2 == 0 ? 300 : 6000;
    UndoModel log = new UndoModel();
    List<Done> commits = new ArrayList<>();
    int refusedByLog = 0;
    for (int step = 0; step < 300; step++) {
      Map<Object, Ref<Part>> before = state();
      long commit = 0;
      if (commits.isEmpty() || random.nextBoolean()) {
        commit = db.write(someWork(random, keys));
        log.onWork(commit, UndoModel.changed(before, state()));
      } else {
        int among = Math.min(commits.size(), random.nextBoolean() ? 4 : 40);
        Done done = commits.reversed().get(random.nextInt(among));
        Set<Object> changed = UndoModel.changed(done.before, done.after);
        boolean isAsLeft =
            changed.stream().allMatch(key -> Objects.equals(before.get(key), done.after.get(key)));
        Map<Object, Ref<Part>> expected = new HashMap<>(before);
        if (isAsLeft && log.allows(done.commit)) {
          commit = db.history().undo(done.commit);
          log.onUndo(commit, done.commit);
          changed.forEach(key -> expected.compute(key, (_, _) -> done.before.get(key)));
        } else {
          assertRefused(done.commit, "cannot be undone");
          refusedByLog += isAsLeft ? 1 : 0;
        }
        assertThat(state()).as("step %d", step).isEqualTo(expected);
      }
      if (commit != 0) {
        commits.add(new Done(commit, before, state()));
      }
    }
    assertThat(refusedByLog).isPositive();
  }

  @Test
  void aRemovedKeyIsFollowedThroughSplitsAndJoins() {
    put(9000, 9000);
    long mistake = remove(9000, 9000);
    put(1, 5000);
    List<Long> later = List.of(put(9000, 9000), remove(9000, 9000));
    remove(1, 5000);

    assertRefused(mistake, "key 9000");
    later.reversed().forEach(db.history()::undo);
    db.history().undo(mistake);
    assertThat(state()).containsOnlyKeys(9000);
  }

  @Test
  void aDecimalIsOneKeyHoweverItIsSpelled() {
    var byWeight = db.update(tx -> tx.createIndex(BigDecimal.class, Part.class));
    db.write(tx -> byWeight.put(tx, new BigDecimal("1.5"), one));
    long mistake = db.write(tx -> byWeight.remove(tx, new BigDecimal("1.5")));
    db.write(tx -> byWeight.put(tx, new BigDecimal("1.50"), one));
    db.write(tx -> byWeight.remove(tx, new BigDecimal("1.50")));

    assertRefused(mistake, "key 1.5");
  }

  @Test
  void aKeyIsFollowedThroughTheDeletionAndReturnOfItsIndex() {
    put(1, 200);
    long mistake = put(300, 300);
    db.history().undo(db.write(index::delete));
    db.history().undo(mistake);
    assertThat(state()).hasSize(200);
  }

  @Test
  void writesOfOtherKeysInItsLeafCostNoCallEach() {
    put(1, 5000);
    long mistake = remove(70, 70);
    IntStream.range(0, 600)
        .forEach(i -> db.write(tx -> index.put(tx, 71, i % 2 == 0 ? other : one)));
    long before = db.raw().stats().requests();

    db.history().undo(mistake);

    assertThat(db.raw().stats().requests() - before).isLessThan(50);
  }

  @Test
  void norDoWritesOfOtherKeysInManyLeaves() {
    put(1, 5000);
    int[] keys = IntStream.range(0, 50).map(n -> 100 * n + 10).toArray();
    long mistake = db.write(tx -> IntStream.of(keys).forEach(key -> index.remove(tx, key)));
    for (int i = 0; i < 200; i++) {
      Ref<Part> part = i % 2 == 0 ? other : one;
      db.write(tx -> IntStream.of(keys).forEach(key -> index.put(tx, key + 1, part)));
    }
    long before = db.raw().stats().requests();

    db.history().undo(mistake);

    assertThat(db.raw().stats().requests() - before).isLessThan(100);
  }

  @Test
  void workOnItsKeyIsFoundAmongWritesThatSplitAllItsLeaves() {
    Random random = new Random(1);
    db.write(tx -> IntStream.range(0, 3000).forEach(n -> index.put(tx, 100 * n, one)));
    int[] keys = IntStream.range(0, 60).map(n -> 5000 * n).toArray();
    long mistake = db.write(tx -> IntStream.of(keys).forEach(key -> index.remove(tx, key)));
    List<Long> later = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      int[] others = random.ints(40, 0, 300_000).filter(key -> key % 100 != 0).toArray();
      db.write(tx -> IntStream.of(others).forEach(key -> index.put(tx, key, other)));
      if (i == 150) {
        later.add(put(keys[7], keys[7]));
        later.add(remove(keys[7], keys[7]));
      }
    }
    long before = db.raw().stats().requests();

    assertRefused(mistake, "key " + keys[7]);

    assertThat(db.raw().stats().requests() - before).isLessThan(100);
    later.reversed().forEach(db.history()::undo);
    db.history().undo(mistake);
  }

  /** Single keys are few, so that they are often set again. Runs split and join the leaves. */
  private Consumer<ObjectTransaction> someWork(Random random, int keys) {
    Ref<Part> part = random.nextInt(4) == 0 ? other : one;
    int hot = keys / 4 * random.nextInt(5);
    int first = random.nextInt(keys);
    int[] run =
        IntStream.range(first, first + random.nextInt(keys))
            .filter(key -> key % (keys / 4) != 0)
            .toArray();
    String name = ROOTS.get(random.nextInt(ROOTS.size()));
    return switch (random.nextInt(8)) {
      case 0 -> tx -> IntStream.of(run).forEach(key -> index.put(tx, key, part));
      case 1 -> tx -> IntStream.of(run).forEach(key -> index.remove(tx, key));
      case 2, 3 -> tx -> index.put(tx, hot, part);
      case 4, 5 -> tx -> index.remove(tx, hot);
      case 6 -> tx -> tx.setRoot(Root.of(name, Part.class), part);
      default -> tx -> tx.raw().removeRoot(name);
    };
  }

  private Map<Object, Ref<Part>> state() {
    return db.read(
        view -> {
          Map<Object, Ref<Part>> all = new HashMap<>();
          index.entries(view).forEach(entry -> all.put(entry.getKey(), entry.getValue()));
          view.raw().roots().forEach((name, id) -> all.put(name, Ref.of(Part.class, id)));
          return all;
        });
  }

  private void assertRefused(long commit, String reason) {
    assertThatThrownBy(() -> db.history().undo(commit))
        .isInstanceOf(UndoRefusedException.class)
        .hasMessageContaining(reason);
  }

  private long put(int first, int last) {
    return db.write(tx -> IntStream.rangeClosed(first, last).forEach(k -> index.put(tx, k, one)));
  }

  private long remove(int first, int last) {
    return db.write(tx -> IntStream.rangeClosed(first, last).forEach(k -> index.remove(tx, k)));
  }
}
