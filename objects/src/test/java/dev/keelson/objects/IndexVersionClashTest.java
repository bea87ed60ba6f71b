package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.testkit.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The clash of an edit that read the version of an index. */
class IndexVersionClashTest {
  record Check(long version) {}

  @AutoClose final TestDatabase yard = TestDatabase.start();
  final Keelson db = Keelson.of(yard.connect());

  final Index<String, Check> checks = db.update(tx -> tx.createIndex(String.class, Check.class));
  final ObjectEditingSession session = db.edit();

  @BeforeEach
  void clash() {
    session.write(
        "check", tx -> checks.put(tx, "B", tx.create(new Check(tx.raw().version(checks.id())))));
    db.write(tx -> checks.put(tx, "A", tx.create(new Check(0))));
  }

  @Test
  void anEditThatReadTheVersionCanBeKept() {
    session.keepMine(session.clashes().getFirst());
    session.save();
    assertThat(db.<Long>read(view -> checks.entries(view).count())).isEqualTo(2);
  }

  @Test
  void aMergeCannotReplaceTheIndex() {
    assertThatThrownBy(
            () -> session.raw().resolve(session.clashes().getFirst(), (base, _, _) -> base))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aLaterDeletionOfTheIndexStillClashes() {
    session.keepMine(session.clashes().getFirst());
    db.write(checks::delete);
    assertThatThrownBy(() -> session.keepMine(session.clashes().getFirst()))
        .hasMessageContaining("deleting");
  }
}
