package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.internal.table.Upkeep;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Indexes that programs, or releases, declare in different ways. */
class IndexVariantsTest {
  @StoredAs("Mark")
  record FloatMark(float x) {}

  @StoredAs("Mark")
  record DoubleMark(double x) {}

  @StoredAs("Mark")
  record BareMark() {}

  record Mark(@MayBeAbsent double x) {}

  static final KeyIndex<Mark, Double> BY_X = KeyIndex.of(Mark.class, "x", Double.class);

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());

  @Test
  void aQueryWithAnotherDefaultUsesTheVariantOfItsWidth() {
    var narrow = KeyIndex.of(FloatMark.class, "x", Float.class);
    db.write(
        tx ->
            tx.setRoot(
                Root.ofTable("marks", FloatMark.class), tx.createTable(FloatMark.class, narrow)));
    db.addIndex(marks(DoubleMark.class), KeyIndex.of(DoubleMark.class, "x", Double.class));
    Table<Mark> marks = marks(Mark.class);
    db.write(tx -> marks.create(tx, new Mark(250_000.001)));
    assertThat(at(marks, 250_000.004)).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void anEntryGoesThoughAnOlderClientHasRewrittenTheDefinition() {
    Table<Mark> marks = db.update(tx -> tx.createTable(Mark.class, BY_X));
    Ref<Mark> mark = addBareMark(marks);
    dropTypes(marks);
    db.write(tx -> tx.put(mark, new Mark(5)));
    assertThat(at(marks, 0)).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void addingAnIndexAgainGivesAnOlderTableItsDefault() {
    Table<Mark> marks = db.update(tx -> tx.createTable(Mark.class, BY_X));
    dropTypes(marks);
    db.addIndex(marks, BY_X);
    Ref<Mark> mark = addBareMark(marks);
    assertThat(at(marks, 0)).containsExactly(mark);
  }

  private <T> Table<T> marks(Class<T> type) {
    return db.read(view -> view.root(Root.ofTable("marks", type)));
  }

  private List<Ref<Mark>> at(Table<Mark> marks, double x) {
    return db.read(view -> marks.where(view, BY_X, x).toList());
  }

  private Ref<Mark> addBareMark(Table<Mark> marks) {
    Ref<Mark> mark = db.update(tx -> tx.create(new BareMark())).as(Mark.class);
    db.write(tx -> marks.add(tx, mark));
    return mark;
  }

  /** Leaves the definition as release 0.5.0 writes it, when it makes a table or adds any index. */
  private void dropTypes(Table<?> table) {
    db.raw()
        .write(
            tx -> {
              Upkeep.bypass(tx);
              Document definition = Document.decode(Objects.requireNonNull(tx.get(table.id())));
              ObjectNode fields = definition.fields();
              fields
                  .findParents("path")
                  .forEach(field -> ((ObjectNode) field).remove(List.of("type", "defaults")));
              tx.put(table.id(), new Document(definition.type(), fields).encode());
            });
  }
}
