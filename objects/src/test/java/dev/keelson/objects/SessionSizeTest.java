package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A session takes the edits that fit, and can save all that it has taken. */
class SessionSizeTest {
  record Sheet(List<String> notes) {}

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());
  final ObjectEditingSession session = db.edit();

  @Test
  void membersWithLargeEntriesAreRefusedBeforeTheSaveWouldBe() {
    var byNote = KeyIndex.of(Sheet.class, "notes", String.class);
    Table<Sheet> sheets = db.update(tx -> tx.createTable(Sheet.class, byNote));
    session
        .raw()
        .write("meshes", tx -> IntStream.range(0, 4).forEach(_ -> tx.create(new byte[15 << 20])));
    Sheet sheet = new Sheet(IntStream.range(0, 200).mapToObj(i -> i + "-".repeat(500)).toList());
    assertThatThrownBy(
            () ->
                IntStream.range(0, 100)
                    .forEach(_ -> session.write("add", tx -> sheets.create(tx, sheet))))
        .isInstanceOf(LimitExceededException.class);

    int added = session.edits().size() - 1;
    session.save();
    assertThat(db.<Long>read(view -> sheets.all(view).count())).isPositive().isEqualTo(added);
  }

  @Test
  void anEditRecordsNoneOfTheRemovedKeysThatItPasses() {
    Ref<Sheet> job = db.update(tx -> tx.create(new Sheet(List.of())));
    Index<Integer, Sheet> queue = db.update(tx -> tx.createIndex(Integer.class, Sheet.class));
    db.write(tx -> IntStream.range(0, 200).forEach(i -> queue.put(tx, 2 * i, job)));
    IntStream.range(0, 150)
        .forEach(
            _ ->
                session.write(
                    "take",
                    tx -> queue.remove(tx, queue.entries(tx).findFirst().orElseThrow().getKey())));
    List<Edit> edits = session.edits();
    assertThat(((RecordedEdit) edits.getLast()).heapBytes())
        .isLessThan(2 * ((RecordedEdit) edits.getFirst()).heapBytes());

    assertThat(session.clashes()).isEmpty();
    db.write(tx -> queue.put(tx, 199, job));
    assertThat(session.clashes()).map(Clash::edit).isEqualTo(edits.subList(100, 150));
    assertThat(session.discard(edits.get(90))).isEqualTo(edits.subList(90, 150));
    session.save();
  }
}
