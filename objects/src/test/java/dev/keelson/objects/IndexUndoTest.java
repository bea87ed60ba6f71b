package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.UndoRefusedException;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index of two leaves, from whose second the highest key has been removed by mistake. */
class IndexUndoTest {
  record Part(int number) {}

  private static final int HIGHEST = 9000;

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());

  private Ref<Part> part;
  private Index<Integer, Part> index;
  private long mistake;

  @BeforeEach
  void removeTheHighest() {
    part = db.update(tx -> tx.create(new Part(0)));
    index = db.update(tx -> tx.createIndex(Integer.class, Part.class));
    add(1, 64);
    add(HIGHEST, HIGHEST);
    mistake = db.write(tx -> index.remove(tx, HIGHEST));
  }

  @Test
  void aLeafThatASplitLeftWithTheSameBytesIsNotPutBack() {
    List<Long> later = new ArrayList<>(List.of(add(65, 80), add(81, 96), add(97, 97)));
    assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);
    assertThatThrownBy(() -> db.raw().history().undo(mistake))
        .isInstanceOf(UndoRefusedException.class);
    assertThat(keys()).isSorted().hasSize(97);

    later.reversed().forEach(db.history()::undo);
    db.history().undo(mistake);
    assertThat(keys()).isSorted().hasSize(65).endsWith(HIGHEST);
  }

  @Test
  void aSplitStandsInTheWayThoughItsMessageCallsItAnUndo() {
    long other = add(65, 65);
    db.write(
        tx -> {
          tx.setMessage("Undo commit " + other);
          IntStream.rangeClosed(66, 97).forEach(key -> index.put(tx, key, part));
        });
    assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);
  }

  @Test
  void aSplitThatWasUndoneAndThenRedoneStandsInTheWay() {
    db.history().undo(db.history().undo(add(65, 97)));
    assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);
  }

  @Test
  void aKeyThatCameAndWentDoesNotStandInTheWay() {
    add(70, 70);
    db.write(tx -> index.remove(tx, 70));
    db.history().undo(mistake);
    assertThat(keys()).isSorted().endsWith(HIGHEST);
  }

  @Test
  void batchesAreUndoneNewestFirstThoughASplitKeptALeafsBytes() {
    index = db.update(tx -> tx.createIndex(Integer.class, Part.class));
    List.of(add(1, 40), add(41, 80), add(81, 120)).reversed().forEach(db.history()::undo);
    assertThat(keys()).isEmpty();
  }

  @Test
  void aSplitIsNotRedoneOverAKeyThatWasAddedSince() {
    index = db.update(tx -> tx.createIndex(Integer.class, Part.class));
    add(1, 40);
    add(41, 80);
    long undone = db.history().undo(add(81, 120));
    add(100, 100);
    assertThatThrownBy(() -> db.history().undo(undone)).isInstanceOf(UndoRefusedException.class);
  }

  @Test
  void norIsItIfAnEarlierReleaseUndidItWithoutWritingThatLeaf() {
    index = db.update(tx -> tx.createIndex(Integer.class, Part.class));
    add(1, 40);
    add(41, 80);
    long split = add(81, 120);
    var changes = db.raw().history().changes(split);
    long undone =
        db.raw()
            .write(
                tx -> {
                  tx.setMessage("Undo commit " + split);
                  for (var change : changes) {
                    if (change.before() == null) {
                      tx.delete(change.id());
                    } else if (!Arrays.equals(change.before(), change.after())) {
                      tx.put(change.id(), change.before());
                    }
                  }
                });
    add(100, 100);
    assertThatThrownBy(() -> db.history().undo(undone)).isInstanceOf(UndoRefusedException.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void whateverIsUndoneEveryKeyIsInOrderAndFound(long seed) {
    Random random = new Random(seed);
    List<Long> commits = new ArrayList<>();
    for (int step = 0; step < 250; step++) {
      int first = 8 * random.nextInt(30);
      int last = first + (random.nextBoolean() ? 0 : 8 * random.nextInt(1, 7) - 1);
      try {
        commits.add(
            switch (commits.isEmpty() ? 0 : random.nextInt(5)) {
              case 0 -> add(first, last);
              case 1 -> remove(first, last);
              default ->
                  db.history().undo(commits.reversed().get(random.nextInt(4) % commits.size()));
            });
      } catch (UndoRefusedException refused) {
        continue;
      }
      commits.remove(Long.valueOf(0));
      List<Integer> keys = keys();
      assertThat(keys).isSorted().doesNotHaveDuplicates();
      boolean areFound =
          db.read(view -> keys.stream().allMatch(key -> index.get(view, key).isPresent()));
      assertThat(areFound).as("step %d", step).isTrue();
    }
  }

  private long remove(int first, int last) {
    return db.write(tx -> IntStream.rangeClosed(first, last).forEach(k -> index.remove(tx, k)));
  }

  private long add(int first, int last) {
    Map<Integer, Ref<Part>> entries =
        IntStream.rangeClosed(first, last).boxed().collect(Collectors.toMap(key -> key, _ -> part));
    return db.write(tx -> index.putAll(tx, entries));
  }

  private List<Integer> keys() {
    return db.read(view -> index.entries(view).map(Map.Entry::getKey).toList());
  }
}
