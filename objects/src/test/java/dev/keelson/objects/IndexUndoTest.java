package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.NoSuchObjectException;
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyIsPutBackWhereLaterSplitsHaveMovedItsPlace(boolean isTyped) {
    add(65, 80);
    add(81, 96);
    add(97, 97);
    var _ = isTyped ? db.history().undo(mistake) : db.raw().history().undo(mistake);
    assertThat(keys()).isSorted().hasSize(98).endsWith(HIGHEST);
    assertThat(db.<Boolean>read(view -> index.get(view, HIGHEST).isPresent())).isTrue();
  }

  @Test
  void onlyALaterChangeOfTheSameKeyStandsInTheWay() {
    long batch = add(100, 5000);
    add(6000, 7000);
    long removal = remove(4000, 4000);
    assertThatThrownBy(() -> db.history().undo(batch))
        .hasMessageContaining("key 4000 of Index<Integer> " + index.id());

    db.history().undo(removal);
    db.history().undo(batch);
    assertThat(keys()).isSorted().hasSize(64 + 1001);
    assertThatThrownBy(() -> db.history().undo(batch)).isInstanceOf(UndoRefusedException.class);
  }

  @Test
  void theCreationAndTheDeletionOfAnIndexAreUndone() {
    long creation =
        db.write(
            tx -> {
              index = tx.createIndex(Integer.class, Part.class);
              IntStream.range(0, 300).forEach(key -> index.put(tx, key, part));
            });
    long later = add(500, 600);
    assertThatThrownBy(() -> db.history().undo(creation)).hasMessageContaining("key 500");
    db.history().undo(db.write(index::delete));
    db.history().undo(later);
    long undone = db.history().undo(creation);
    assertThatThrownBy(this::keys).isInstanceOf(NoSuchObjectException.class);
    db.history().undo(undone);
    assertThat(keys()).isSorted().hasSize(300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCommitOfAnEarlierReleaseIsUndoneOnlyIfItsNodesAreUntouched(boolean isTouched) {
    storeLeavesAsEarlierReleasesDid();
    long old =
        db.write(
            tx -> {
              index.put(tx, 70, part);
              Document top = Document.decode(tx.raw().get(index.id()));
              long leafId = Document.target(top.fields().path("refs").path(1));
              Document leaf = Document.decode(tx.raw().get(leafId));
              leaf.fields().remove("root");
              tx.raw().put(leafId, leaf.encode());
            });
    if (isTouched) {
      add(71, 71);
      assertRefusedForGood(old, "written since");
    } else {
      assertRefusedForGood(db.history().undo(old), "itself an undo");
      assertThat(keys()).hasSize(64);
    }
  }

  private void assertRefusedForGood(long commit, String reason) {
    assertThatThrownBy(() -> db.history().undo(commit))
        .isInstanceOf(UndoRefusedException.class)
        .hasMessageContainingAll(reason, "Undoing later commits will not help");
  }

  @Test
  void aJoinWithALeafOfAnEarlierReleaseIsUndone() {
    storeLeavesAsEarlierReleasesDid();
    long join = remove(1, 60);
    add(100, 200);
    db.history().undo(join);
    assertThat(keys()).isSorted().hasSize(64 + 101);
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

  private void storeLeavesAsEarlierReleasesDid() {
    db.raw()
        .write(
            tx -> {
              for (var child : Document.decode(tx.get(index.id())).fields().path("refs")) {
                Document leaf = Document.decode(tx.get(Document.target(child)));
                leaf.fields().remove("root");
                tx.put(Document.target(child), leaf.encode());
              }
            });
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
