package dev.keelson.examples;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.examples.ValveEditor.Position;
import dev.keelson.examples.ValveEditor.Valve;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.testkit.TestDatabase;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Counts what a dialog that stays open, and a drag, cost their user. */
class ValveEditorTest {
  private record Outcome(int questions, int refusals, Valve saved) {}

  private static final Valve FIRST = new Valve("V-1", 50, new Position(0, 0));

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ada = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bo = Keelson.of(DATABASE.connect());
  final Ref<Valve> valve = bo.update(tx -> tx.create(FIRST));
  final ValveEditor tool = new ValveEditor(ada.edit(), valve);
  int questions;
  int refusals;

  @Test
  void aDialogThatStaysOpenCostsNothingBesideChangesOfOtherFields() {
    var dialog = tool.openDialog();
    for (int x = 1; x <= 10; x++) {
      Position moved = new Position(x, 0);
      boChanges(old -> old.at(moved));
      count(dialog.apply(50 + x));
      boChanges(old -> new Valve("V-" + moved.x(), old.bore(), old.position()));
      save();
    }
    assertThat(save()).isEqualTo(new Outcome(0, 0, new Valve("V-10", 60, new Position(10, 0))));
  }

  @Test
  void aDialogIsRefusedOnceIfItsFieldHasChanged() {
    var dialog = tool.openDialog();
    boChanges(old -> old.withBore(65));
    count(dialog.apply(80));
    assertThat(dialog.shown().bore()).isEqualTo(65);
    count(dialog.apply(80));
    assertThat(save()).isEqualTo(new Outcome(0, 1, FIRST.withBore(80)));
  }

  @Test
  void aDragCostsNothingBesideChangesOfAnotherField() {
    var drag = tool.startDrag();
    for (int x = 1; x <= 20; x++) {
      boChanges(old -> old.withBore(old.bore() + 1));
      count(drag.moveTo(x, 3));
    }
    assertThat(save()).isEqualTo(new Outcome(0, 0, new Valve("V-1", 70, new Position(20, 3))));
  }

  @Test
  void twoDragsOfOneValveCostOneQuestion() {
    var drag = tool.startDrag();
    for (int x = 1; x <= 20; x++) {
      count(drag.moveTo(x, 3));
      boChanges(old -> old.at(new Position(0, old.position().y() + 1)));
    }
    assertThat(save()).isEqualTo(new Outcome(1, 0, FIRST.at(new Position(20, 3))));
  }

  /** Her tool redraws after each of his changes. */
  private void boChanges(UnaryOperator<Valve> change) {
    bo.write(tx -> tx.modify(valve, change));
    tool.draw();
  }

  private void count(boolean isAccepted) {
    refusals += isAccepted ? 0 : 1;
  }

  private Outcome save() {
    tool.save(
        _ -> {
          questions++;
          return true;
        });
    return new Outcome(questions, refusals, bo.read(view -> view.get(valve)));
  }
}
