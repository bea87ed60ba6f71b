package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The edits of one object are undone, newest first. */
class UndoStackTest {
  record Pipe(int length) {}

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());

  @Test
  void anUndoMakesNoCallForEachUndoBeforeIt() {
    Ref<Pipe> pipe = db.update(tx -> tx.create(new Pipe(0)));
    List<Long> edits =
        IntStream.range(0, 100)
            .mapToObj(_ -> db.write(tx -> tx.modify(pipe, old -> new Pipe(old.length + 1))))
            .toList();
    edits.subList(1, edits.size()).reversed().forEach(db.history()::undo);
    long before = db.raw().stats().requests();

    db.history().undo(edits.getFirst());

    assertThat(db.raw().stats().requests() - before).isLessThan(50);
    assertThat(db.<Pipe>read(view -> view.get(pipe)).length).isZero();
  }
}
