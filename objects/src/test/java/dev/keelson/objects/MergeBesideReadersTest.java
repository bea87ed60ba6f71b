package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.KeelsonException;
import dev.keelson.testkit.TestDatabase;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge by field does not end the clash of an edit that made something else from the object. */
class MergeBesideReadersTest {
  record Pipe(String name, int bore) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Pipe> main = bob.update(tx -> tx.create(new Pipe("main", 50)));
  final Ref<Pipe> branch = bob.update(tx -> tx.create(new Pipe("branch", 25)));
  final ObjectEditingSession session = ann.edit();

  @Test
  void itIsRefusedWhicheverClashItIsGiven() {
    fitBranch();
    renameWhileAColleagueWidens();
    for (Clash clash : session.clashes()) {
      assertThatThrownBy(() -> session.merge(clash, Pipe.class, _ -> true))
          .isExactlyInstanceOf(KeelsonException.class)
          .hasMessageContainingAll("\"fit\"", "Redo", "discard", "resolve");
    }
    assertThat(session.redo(session.clashes())).hasSize(2);
    session.save();
    assertThat(stored(branch).bore).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiscardOrAResolveGetsPastThat(boolean discards) {
    Edit fit = fitBranch();
    renameWhileAColleagueWidens();
    if (discards) {
      session.discard(fit);
    } else {
      session.resolve(
          session.clashes().getLast(),
          Pipe.class,
          (_, mine, theirs) ->
              mine == null || theirs == null ? null : new Pipe(mine.name, theirs.bore));
      bob.write(tx -> tx.put(main, new Pipe("main", 210)));
    }
    session.merge(session.clashes().getLast(), Pipe.class, _ -> true);
    session.save();
    assertThat(stored(main)).isEqualTo(new Pipe("riser", discards ? 200 : 210));
  }

  @Test
  void anEditThatChangedNothingIsNoObstacle() {
    session.write("look", tx -> tx.get(main));
    renameWhileAColleagueWidens();
    session.merge(session.clashes().getLast(), Pipe.class, _ -> true);
    session.save();
    assertThat(stored(main)).isEqualTo(new Pipe("riser", 200));
  }

  private Edit fitBranch() {
    return session.write(
        "fit", tx -> tx.modify(branch, old -> new Pipe(old.name, tx.get(main).bore)));
  }

  private void renameWhileAColleagueWidens() {
    session.write("rename", tx -> tx.modify(main, old -> new Pipe("riser", old.bore)));
    bob.write(tx -> tx.put(main, new Pipe("main", 200)));
  }

  private Pipe stored(Ref<Pipe> pipe) {
    return bob.read(view -> view.get(pipe));
  }
}
