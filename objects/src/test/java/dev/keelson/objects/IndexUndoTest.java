package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.UndoRefusedException;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

  private long add(int first, int last) {
    Map<Integer, Ref<Part>> entries =
        IntStream.rangeClosed(first, last).boxed().collect(Collectors.toMap(key -> key, _ -> part));
    return db.write(tx -> index.putAll(tx, entries));
  }

  private List<Integer> keys() {
    return db.read(view -> index.entries(view).map(Map.Entry::getKey).toList());
  }
}
