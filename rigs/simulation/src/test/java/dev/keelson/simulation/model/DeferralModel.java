package dev.keelson.simulation.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Deferred commit numbers, reduced to a log and a few transactions, and a search of all their
 * interleavings. Reservations are left out: any commit may be deferred or numbered at any time, so
 * safety cannot depend on them. Sets of objects are bit masks.
 */
final class DeferralModel {
  /** The scheme, or the omission of one rule, which the search must refute. */
  enum Omission {
    NONE,
    /** A value is shown before the entry that defers it is durable. */
    SHOWN_ONLY_WHEN_DURABLE,
    /** A commit that read a deferred value may be numbered before it. */
    FOLLOWS_WHAT_IT_READ,
    /** A commit is deferred although it read what a deferred one replaces. */
    DEFERRED_ONLY_IF_NEWEST,
    /** A commit that writes what a deferred one read goes ahead of it. */
    FOLLOWS_DEFERRED_READERS,
    /** A commit that writes what a run saw beside a deferred value goes ahead of that. */
    GUARDS_WHAT_WAS_SHOWN,
    /** A new leader lets other commits go ahead of the deferred ones. */
    NEW_LEADER_NUMBERS_FIRST
  }

  /** What a transaction reads and writes. A write that is not read is blind. */
  record Shape(int reads, int writes) {}

  private record Entry(int transaction, boolean defers) {}

  private enum Stage {
    NEW,
    GRANTED,
    RUNNING,
    ENDED
  }

  /**
   * One transaction.
   *
   * @param view by object, the transaction whose value it gets, or -1
   * @param needed how much of the log must be durable before it runs
   * @param guarded while it is deferred, what no commit may write before it. This is soft state.
   * @param follows while it is deferred, those that are numbered first. This is soft state too.
   */
  private record Run(
      Stage stage, List<Integer> view, int needed, int guarded, List<Integer> follows) {
    Run(Stage stage, List<Integer> view, int needed) {
      this(stage, view, needed, 0, List.of());
    }

    Run at(Stage next) {
      return new Run(next, view, 0);
    }

    Run guarding(int objects) {
      return new Run(stage, view, needed, objects, follows);
    }
  }

  private record State(List<Entry> log, int durable, List<Run> runs, int failOvers) {
    State with(int transaction, Run run) {
      List<Run> changed = new ArrayList<>(runs);
      changed.set(transaction, run);
      return new State(log, durable, changed, failOvers);
    }

    State append(Entry entry) {
      List<Entry> longer = new ArrayList<>(log);
      longer.add(entry);
      return new State(longer, durable, runs, failOvers);
    }

    List<Integer> numbered(int entries) {
      return log.stream().limit(entries).filter(e -> !e.defers).map(Entry::transaction).toList();
    }

    List<Integer> deferred() {
      List<Integer> deferred = new ArrayList<>();
      for (Entry entry : log) {
        if (entry.defers) {
          deferred.add(entry.transaction);
        } else {
          deferred.remove((Object) entry.transaction);
        }
      }
      return deferred;
    }
  }

  private static final Run UNBEGUN = new Run(Stage.NEW, List.of(), 0);

  private final int objects;
  private final List<Shape> shapes;
  private final Omission omission;
  private final Set<State> seen = new HashSet<>();
  private @Nullable String violation;

  DeferralModel(int objects, List<Shape> shapes, Omission omission) {
    this.objects = objects;
    this.shapes = shapes;
    this.omission = omission;
  }

  /** What goes wrong in some interleaving with up to one fail-over, or null. */
  @Nullable String search() {
    visit(new State(List.of(), 0, Collections.nCopies(shapes.size(), UNBEGUN), 1));
    return violation;
  }

  private void visit(State state) {
    if (violation != null || !seen.add(state)) {
      return;
    }
    if (state.deferred().isEmpty()) {
      check(state);
    }
    for (int t = 0; t < shapes.size(); t++) {
      Run run = state.runs.get(t);
      if (run.stage == Stage.NEW) {
        visit(state.with(t, new Run(Stage.RUNNING, viewOf(t, state.numbered(state.durable)), 0)));
        visit(grant(state, t));
      } else if (run.stage == Stage.GRANTED && state.durable >= run.needed) {
        visit(state.with(t, run.at(Stage.RUNNING)));
      } else if (run.stage == Stage.RUNNING) {
        decide(state.with(t, run.at(Stage.ENDED)), t);
      }
    }
    state.deferred().forEach(t -> visit(number(state, t)));
    if (state.durable < state.log.size()) {
      visit(new State(state.log, state.durable + 1, state.runs, state.failOvers));
    }
    if (state.failOvers > 0) {
      visit(failOver(state));
    }
  }

  /** Shows a transaction the deferred values of what it reads. */
  private State grant(State state, int t) {
    int reads = shapes.get(t).reads;
    List<Integer> order = new ArrayList<>(state.numbered(state.log.size()));
    int needed = 0;
    for (int i = 0; i < state.log.size(); i++) {
      Entry entry = state.log.get(i);
      if ((shapes.get(entry.transaction).writes & reads) != 0
          && !(entry.defers && omission == Omission.SHOWN_ONLY_WHEN_DURABLE)) {
        needed = i + 1;
      }
    }
    for (int earlier : state.deferred()) {
      if ((shapes.get(earlier).writes & reads) != 0) {
        order.add(earlier);
        Run run = state.runs.get(earlier);
        if (omission != Omission.GUARDS_WHAT_WAS_SHOWN) {
          state = state.with(earlier, run.guarding(run.guarded | reads));
        }
      }
    }
    return state.with(t, new Run(Stage.GRANTED, viewOf(t, order), needed));
  }

  private void decide(State state, int t) {
    Run run = state.runs.get(t);
    List<Integer> order = new ArrayList<>(state.numbered(state.log.size()));
    boolean current = run.view.equals(viewOf(t, order));
    order.addAll(state.deferred());
    boolean newest = run.view.equals(viewOf(t, order));
    if (newest || (current && omission == Omission.DEFERRED_ONLY_IF_NEWEST)) {
      int guarded = omission == Omission.FOLLOWS_DEFERRED_READERS ? 0 : shapes.get(t).reads;
      Run deferred = new Run(Stage.ENDED, run.view, 0, guarded, predecessors(state, t));
      visit(state.with(t, deferred).append(new Entry(t, true)));
    }
    State cleared = numberAll(state, predecessors(state, t));
    boolean valid = run.view.equals(viewOf(t, cleared.numbered(cleared.log.size())));
    visit(
        valid || (newest && omission == Omission.FOLLOWS_WHAT_IT_READ)
            ? cleared.append(new Entry(t, false))
            : cleared);
  }

  private State number(State state, int t) {
    Run run = state.runs.get(t);
    return numberAll(state, run.follows).with(t, run.at(Stage.ENDED)).append(new Entry(t, false));
  }

  private State numberAll(State state, List<Integer> transactions) {
    for (int t : transactions) {
      state = state.deferred().contains(t) ? number(state, t) : state;
    }
    return state;
  }

  /** The deferred commits that must come before one that arrives now. */
  private List<Integer> predecessors(State state, int t) {
    List<Integer> predecessors = new ArrayList<>();
    for (int earlier : state.deferred()) {
      int fixed = state.runs.get(earlier).guarded | shapes.get(earlier).writes;
      boolean wasRead =
          state.runs.get(t).view.contains(earlier) && omission != Omission.FOLLOWS_WHAT_IT_READ;
      if (wasRead || (shapes.get(t).writes & fixed) != 0) {
        predecessors.add(earlier);
      }
    }
    return predecessors;
  }

  /** What was not durable is lost, with the soft state and the grants that had not left. */
  private State failOver(State state) {
    List<Run> runs =
        state.runs.stream()
            .map(run -> run.stage == Stage.GRANTED ? UNBEGUN : run.at(run.stage))
            .toList();
    State next =
        new State(state.log.subList(0, state.durable), state.durable, runs, state.failOvers - 1);
    if (omission != Omission.NEW_LEADER_NUMBERS_FIRST) {
      for (int t : next.deferred()) {
        next = next.append(new Entry(t, false));
      }
    }
    return next;
  }

  /** Each commit read the state just before it, and every run saw the state after some commit. */
  private void check(State state) {
    List<Integer> order = state.numbered(state.log.size());
    for (int t = 0; t < shapes.size(); t++) {
      Run run = state.runs.get(t);
      boolean fits = run.stage == Stage.NEW || run.stage == Stage.GRANTED;
      for (int place = 0; place <= order.size(); place++) {
        fits |=
            (!order.contains(t) || order.indexOf(t) == place)
                && run.view.equals(viewOf(t, order.subList(0, place)));
      }
      if (!fits) {
        violation = "transaction %d of %s saw %s in %s".formatted(t, shapes, run.view, state.log);
      }
    }
  }

  private List<Integer> viewOf(int t, List<Integer> order) {
    List<Integer> view = new ArrayList<>(Collections.nCopies(objects, -1));
    for (int writer : order) {
      for (int object = 0; object < objects; object++) {
        if ((shapes.get(writer).writes & shapes.get(t).reads & 1 << object) != 0) {
          view.set(object, writer);
        }
      }
    }
    return view;
  }
}
