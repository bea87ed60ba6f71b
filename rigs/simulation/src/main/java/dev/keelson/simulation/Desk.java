package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Outcome;
import dev.keelson.simulation.oracle.Operation;
import dev.keelson.simulation.oracle.Operation.Kind;
import dev.keelson.simulation.oracle.Run;
import dev.keelson.simulation.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One editing session, from its first edit to its save. To the oracle a save is one transaction
 * that does what the edits that are left did, one after another. So it also checks that {@code
 * discard} and {@code redo} leave no edit that rests on what they took away.
 */
final class Desk {
  private final World world;
  private final Workload workload;
  private final Seat seat;
  private final Work.Session session;

  /** By label, the last run of each edit's body, and the one that the session holds. */
  private final Map<String, Run> lastRuns = new HashMap<>();

  private final Map<String, Run> heldRuns = new HashMap<>();

  /** If set, most of its edits and displays run on the recent snapshot. */
  private final @Nullable Duration maxAge;

  Desk(Workload workload, Seat seat, Work work) {
    this.world = workload.world();
    this.workload = workload;
    this.seat = seat;
    this.session = work.openSession();
    seat.keep(session);
    maxAge = !workload.isRushing() && world.chance(0.3) ? seat.someAge() : null;
  }

  void work() {
    int edits = workload.isRushing() && world.chance(0.8) ? 1 : world.random().nextInt(1, 5);
    for (int i = 0; i < edits; i++) {
      String label = "edit " + i;
      attempt(() -> edit(label));
      if (edits > 1) {
        ponder();
      }
    }
    if (!workload.isRushing() && world.chance(0.1)) {
      seat.linger();
    }
    for (int tries = 0; tries < 3 && clashesOnSave(); tries++) {
      attempt(this::redo);
    }
  }

  private void edit(String label) {
    session.edit(
        label,
        nextAge(),
        () -> {
          Run run = workload.oracle().newEdit(seat.workstation());
          lastRuns.put(label, run);
          return run;
        });
    hold(label);
  }

  private void ponder() {
    seat.workstation()
        .sleep(world.spread(MILLIS, workload.isRushing() ? 20 * MILLIS : SECONDS / 2));
    List<Edit> edits = session.raw().edits();
    switch (world.random().nextInt(8)) {
      case 0 -> attempt(this::redo);
      case 1 -> {
        if (!edits.isEmpty()) {
          attempt(() -> session.raw().discard(world.pick(edits)));
        }
      }
      case 2, 3, 4, 5 -> {
        if (nextAge() instanceof Duration age) {
          seat.viewRecent(age, operation -> display(operation, age));
        } else {
          seat.transact(Kind.READ, operation -> display(operation, null));
        }
      }
      default -> {}
    }
  }

  private void redo() {
    for (Edit edit : session.raw().redo(session.raw().clashes())) {
      hold(edit.label());
      world.trace().count("edits redone", 1);
    }
  }

  private @Nullable Duration nextAge() {
    return maxAge != null && world.chance(0.8) ? maxAge : null;
  }

  private long display(Operation operation, @Nullable Duration age) {
    session.display(
        age,
        () -> {
          Run run = operation.newRun();
          held().forEach(run::show);
          return run;
        });
    world.trace().count("sessions displayed", 1);
    return 0;
  }

  private boolean clashesOnSave() {
    return seat.transact(Kind.UPDATE, this::save).orElse(null) instanceof ConflictException;
  }

  /** A save that is in doubt may be resolved and repeated, and must then take effect once. */
  private long save(Operation operation) {
    LongSupplier call = session.saving(() -> gather(operation));
    try {
      return saveOnce(call);
    } catch (InDoubtException e) {
      if (world.chance(0.5)) {
        throw e;
      }
      return saveAgain(call, e);
    }
  }

  private long saveAgain(LongSupplier call, InDoubtException doubt) {
    try {
      return switch (session.raw().resolve()) {
        case Outcome.Committed(long number) -> number;
        case Outcome.Aborted _ -> saveOnce(call);
        case Outcome.Unknown _ -> throw doubt;
      };
    } catch (InDoubtException e) {
      throw e;
    } catch (KeelsonException e) {
      throw doubt;
    }
  }

  private long saveOnce(LongSupplier call) {
    long number = call.getAsLong();
    world.trace().count("sessions saved", 1);
    return number;
  }

  private Run gather(Operation operation) {
    Run run = operation.newRun();
    session.raw().edits().stream()
        .map(Edit::label)
        .forEach(label -> run.repeat(Objects.requireNonNull(heldRuns.get(label)), label));
    return run;
  }

  private void hold(String label) {
    heldRuns.put(label, Objects.requireNonNull(lastRuns.get(label)));
  }

  private List<Run> held() {
    return session.raw().edits().stream()
        .map(edit -> Objects.requireNonNull(heldRuns.get(edit.label())))
        .toList();
  }

  /** Whatever is thrown, the session stays as it was. */
  private void attempt(Runnable step) {
    try {
      seat.tolerate(step);
    } catch (Body.GaveUp e) {
      world.trace().count("edits given up", 1);
    }
  }
}
