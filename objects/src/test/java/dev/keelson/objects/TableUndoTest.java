package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.DanglingReferenceException;
import dev.keelson.client.DuplicateKeyException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.objects.Yard.Part;
import dev.keelson.testkit.TestDatabase;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Undoing the commits that create and drop tables. */
class TableUndoTest {
  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  static final int PARTS = 3000;

  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());
  final Yard yard =
      db.update(
          tx -> {
            Yard made = Yard.create(tx);
            IntStream.range(0, PARTS).forEach(i -> made.add(tx, "P-" + i));
            return made;
          });
  final long creation = db.history().newest();

  @Test
  void laterMembersAreInTheWayOfUndoingTheCreation() {
    Ref<Part> later = db.update(tx -> yard.add(tx, "later"));
    assertThatThrownBy(() -> db.history().undo(creation))
        .isInstanceOfSatisfying(
            UndoRefusedException.class, e -> assertThat(e.objects()).containsExactly(later.id()));

    db.write(tx -> tx.delete(later));
    Ref<Yard.Item> unused = db.update(tx -> yard.catalogue().create(tx, new Yard.Item("tee")));
    assertThatThrownBy(() -> db.history().undo(creation))
        .isInstanceOfSatisfying(
            UndoRefusedException.class, e -> assertThat(e.objects()).containsExactly(unused.id()));
    assertThat(db.read(yard::tags)).hasSize(PARTS);
  }

  @Test
  void aLaterIndexIsInTheWayUntilItIsDropped() {
    db.addIndex(yard.parts(), Yard.GRAMS);
    assertThatThrownBy(() -> db.history().undo(creation)).isInstanceOf(UndoRefusedException.class);
    db.dropIndex(yard.parts(), Yard.GRAMS);
    assertThat(db.history().undo(creation)).isPositive();
  }

  @Test
  void anUndoneCreationLeavesNoTableAndCanBeUndoneInTurn() {
    long undo = db.history().undo(creation);
    assertThatThrownBy(() -> db.write(tx -> yard.catalogue().create(tx, new Yard.Item("tee"))))
        .isInstanceOf(NoSuchObjectException.class);

    db.history().undo(undo);
    assertIsWhole();
  }

  @Test
  void aDroppedTableReturnsAndThenItsMembers() {
    long deletion = db.write(tx -> yard.parts().all(tx).forEach(tx::delete));
    db.dropTable(yard.parts());

    db.history().undo(db.history().newest());
    db.history().undo(deletion);
    assertIsWhole();
  }

  private void assertIsWhole() {
    assertThat(db.read(yard::tags)).hasSize(PARTS);
    assertThat(Yard.faults(db)).isEmpty();
    assertThatThrownBy(() -> db.write(tx -> yard.add(tx, "P-7")))
        .isInstanceOf(DuplicateKeyException.class);
    assertThatThrownBy(() -> db.write(tx -> tx.delete(yard.items().getFirst())))
        .isInstanceOf(DanglingReferenceException.class);
  }
}
