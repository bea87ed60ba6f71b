package dev.keelson.examples;

import dev.keelson.client.ConflictException;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;
import dev.keelson.objects.StaleValueException;
import java.util.function.Predicate;

/**
 * A tool with a dialog and a drag, which both keep a value while colleagues work on.
 *
 * <p>Each writes with {@code put(ref, from, to)}, so it changes only the fields that the user has
 * changed. The user hears of a colleague only if both have changed the same field.
 */
final class ValveEditor {
  record Position(int x, int y) {}

  record Valve(String tag, int bore, Position position) {
    Valve withBore(int bore) {
      return new Valve(tag, bore, position);
    }

    Valve at(Position position) {
      return new Valve(tag, bore, position);
    }
  }

  /** It may stay open for any time, while the rest of the tool redraws. */
  final class BoreDialog {
    private Valve shown = draw();

    Valve shown() {
      return shown;
    }

    /** Returns false, and shows the present value, if somebody else has changed the bore. */
    boolean apply(int bore) {
      Valve from = shown;
      Valve to = from.withBore(bore);
      try {
        session.write("set the bore", tx -> tx.put(valve, from, to));
        shown = to;
        return true;
      } catch (StaleValueException changed) {
        shown = draw();
        return false;
      }
    }
  }

  final class Drag {
    private Valve held = draw();

    /** Returns false if somebody else has moved the valve, which ends the drag. */
    boolean moveTo(int x, int y) {
      // A body may be redone, so it uses no field that changes later.
      Valve from = held;
      Valve to = from.at(new Position(x, y));
      try {
        session.write("move", tx -> tx.put(valve, from, to));
        held = to;
        return true;
      } catch (StaleValueException moved) {
        return false;
      }
    }
  }

  private final ObjectEditingSession session;
  private final Ref<Valve> valve;

  ValveEditor(ObjectEditingSession session, Ref<Valve> valve) {
    this.session = session;
    this.valve = valve;
  }

  Valve draw() {
    return session.read(view -> view.get(valve));
  }

  BoreDialog openDialog() {
    return new BoreDialog();
  }

  Drag startDrag() {
    return new Drag();
  }

  /** Asks the user about each field that a colleague has changed too. */
  void save(Predicate<String> userKeepsOwn) {
    try {
      session.save();
    } catch (ConflictException e) {
      session.merge(session.clashes().getFirst(), Valve.class, userKeepsOwn);
      session.save();
    }
  }
}
