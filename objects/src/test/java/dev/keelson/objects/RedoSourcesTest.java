package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects that a redo changes keep their ids only if the body made them from the same sources. */
class RedoSourcesTest {
  record Pipe(int frame) {}

  record Route(List<Integer> frames) {}

  record Choice(Ref<Pipe> pipe) {}

  /** Those of one edit differ only in their sides. */
  record Hanger(int side, int frame) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Pipe> at10 = bob.update(tx -> tx.create(new Pipe(10)));
  final Ref<Pipe> at20 = bob.update(tx -> tx.create(new Pipe(20)));
  final Ref<Choice> choice = bob.update(tx -> tx.create(new Choice(at10)));
  final Index<Integer, Pipe> pipes = bob.update(tx -> tx.createIndex(Integer.class, Pipe.class));
  final ObjectEditingSession session = ann.edit();

  @Test
  void hangersOfAnotherPipeGetOtherIds() {
    hangAndRemoveTheLast(tx -> hang(tx, 2, tx.get(tx.get(choice).pipe).frame));
    assertRedoIsRefusedAfter(tx -> tx.put(choice, new Choice(at20)));
  }

  @Test
  void hangersAtAnotherEntryGetOtherIds() {
    bob.write(tx -> IntStream.of(10, 20, 30, 40).forEach(frame -> pipes.put(tx, frame, at10)));
    hangAndRemoveTheLast(tx -> hang(tx, 2, pipes.entries(tx).toList().getFirst().getKey()));
    assertRedoIsRefusedAfter(tx -> pipes.remove(tx, 10));
  }

  @Test
  void hangersGetOtherIdsIfTheirListHasShifted() {
    Ref<Route> route = bob.update(tx -> tx.create(new Route(List.of(10, 20, 30))));
    hangAndRemoveTheLast(tx -> hang(tx, 2, tx.get(route).frames.getFirst()));
    assertRedoIsRefusedAfter(tx -> tx.put(route, new Route(List.of(20, 30, 40))));
  }

  @Test
  void aListThatARedoneEditShiftsCountsToo() {
    Ref<Route> route =
        session.update(
            "route",
            tx -> {
              int first = tx.get(at10).frame;
              return tx.create(new Route(List.of(first, first + 10, first + 20)));
            });
    hangAndRemoveTheLast(tx -> hang(tx, 2, tx.get(route).frames.getFirst()));
    assertRedoIsRefusedAfter(tx -> tx.put(at10, new Pipe(20)));
  }

  @Test
  void changedHangersGetOtherIdsIfThereAreMoreOfThem() {
    hangAndRemoveTheLast(tx -> hang(tx, tx.get(at10).frame / 5, tx.get(at10).frame));
    assertRedoIsRefusedAfter(tx -> tx.put(at10, new Pipe(15)));
  }

  @Test
  void aChangedHangerGetsAnotherIdIfTheTypesComeInAnotherOrder() {
    hangAndRemoveTheLast(
        tx -> {
          int frame = tx.get(at10).frame;
          if (frame > 10) {
            tx.create(new Pipe(frame));
          }
          Ref<Hanger> only = hang(tx, 1, frame);
          if (frame == 10) {
            tx.create(new Pipe(frame));
          }
          return only;
        });
    assertRedoIsRefusedAfter(tx -> tx.put(at10, new Pipe(15)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theValueThatAHangerIsCreatedWithCountsThoughTheBodyReplacesIt(boolean losesSource) {
    hangAndRemoveTheLast(
        tx -> {
          int frame = tx.get(tx.get(choice).pipe).frame;
          var made = List.of(tx.create(new Hanger(0, frame)), tx.create(new Hanger(0, frame + 10)));
          made.forEach(each -> tx.put(each, new Hanger(made.indexOf(each), 0)));
          return made.getLast();
        });
    assertRedoIsRefusedAfter(
        tx -> {
          if (losesSource) {
            tx.put(choice, new Choice(tx.create(new Pipe(50))));
          } else {
            tx.put(at10, new Pipe(20));
          }
        });
  }

  @Test
  void hangersMoveWithTheirPipeThoughTheBodyReadsMore() {
    bob.write(tx -> pipes.put(tx, 10, at10));
    Ref<Hanger> held =
        session.update(
            "hang",
            tx -> {
              pipes.entries(tx).forEach(obstacle -> tx.get(obstacle.getValue()));
              return hang(tx, 2, tx.get(at10).frame);
            });
    bob.write(tx -> tx.put(at10, new Pipe(15)));
    bob.write(tx -> pipes.put(tx, 5, at20));

    session.redo(session.clashes());
    assertThat(session.<Hanger>read(view -> view.get(held))).isEqualTo(new Hanger(1, 15));
  }

  @Test
  void unchangedHangersNeedNoSources() {
    Ref<Hanger> held = session.update("hang", tx -> hang(tx, 2, tx.get(tx.get(choice).pipe).frame));
    bob.write(tx -> tx.put(choice, new Choice(tx.create(new Pipe(10)))));

    session.redo(session.clashes());
    assertThat(session.<Hanger>read(view -> view.get(held))).isEqualTo(new Hanger(1, 10));
  }

  /** Returns the last. */
  private static Ref<Hanger> hang(ObjectTransaction tx, int count, int frame) {
    return IntStream.range(0, count)
        .mapToObj(side -> tx.create(new Hanger(side, frame)))
        .toList()
        .getLast();
  }

  private void hangAndRemoveTheLast(Function<ObjectTransaction, Ref<Hanger>> body) {
    Ref<Hanger> held = session.update("hang", body);
    session.write("remove", tx -> tx.delete(held));
  }

  private void assertRedoIsRefusedAfter(Consumer<ObjectTransaction> change) {
    bob.write(change);
    List<Edit> edits = session.edits();
    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
    assertThat(session.edits()).isEqualTo(edits);
  }
}
