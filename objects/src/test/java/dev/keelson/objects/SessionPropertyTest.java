package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.objects.ShipModel.Calls;
import dev.keelson.objects.ShipModel.Trace;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A session, a colleague, an open transaction and undo, against {@link ShipModel}. A save must
 * equal its edits' bodies run at that moment, and an entry may clash only if such a run would
 * differ. Give {@code -Dseeds=N} for a longer search.
 */
class SessionPropertyTest {
  private static final int STEPS = 150;

  /** An edit, with the last run of its body in Keelson and the same run in the model. */
  private static final class Made {
    final Consumer<Calls> program;
    Trace real = new Trace();
    Trace expected = new Trace();

    Made(Consumer<Calls> program) {
      this.program = program;
    }
  }

  private record Committed(long number, ShipModel before, ShipModel after) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect(DATABASE.options().withName("ann")));
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect(DATABASE.options().withName("bob")));
  final ShipModel.Stored ship = bob.update(ShipModel.Stored::create);
  final ObjectEditingSession session = ann.edit();

  private final Map<String, Made> edits = new LinkedHashMap<>();
  private final List<Committed> commits = new ArrayList<>();
  private final UndoModel log = new UndoModel();
  private final Set<Long> saves = new HashSet<>();
  private final Set<Long> pipes = new HashSet<>();
  private ShipModel committed = new ShipModel();
  private Random random = new Random(0);
  private int keys;

  /** A display adds clashes of its own, so only a session without one is held to the fewest. */
  private boolean displays;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerAndEveryClashIsTheModels(long seed) {
    random = new Random(seed);
    displays = seed % 2 == 0;
    if (seed % 4 < 2) {
      ShipModel.spread(ship.sum(), ann, bob);
    }
    keys = List.of(30, 400, 3000).get((int) (seed % 3));
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(16)) {
        case 0, 1, 2, 3, 4, 5 -> edit("edit " + step);
        case 6, 7, 8 -> colleagueWrites();
        case 9 -> colleagueCommitsLate();
        case 10 -> undo();
        case 11 -> discard();
        case 12 -> redo();
        case 13 -> save();
        default -> display();
      }
      checkClashes();
    }
    assertSame(bob.read(view -> ship.read(view, pipes)), committed);
  }

  private void edit(String label) {
    Made made = new Made(ShipModel.program(random, keys));
    session.write(label, tx -> made.real = ship.run(made.program, tx));
    made.expected = follow(withEdits(), made.program, made.real);
    edits.put(label, made);
  }

  private void colleagueWrites() {
    Consumer<Calls> program = ShipModel.program(random, keys);
    Trace[] real = {new Trace()};
    long number = bob.write(tx -> real[0] = ship.run(program, tx));
    onCommit(number, model -> follow(model, program, real[0]));
  }

  /** If it commits after another, it must have seen what it would see then. */
  private void colleagueCommitsLate() {
    Consumer<Calls> program = ShipModel.program(random, keys);
    try (OpenObjectTransaction tx = bob.begin()) {
      Trace real = ship.run(program, tx);
      colleagueWrites();
      onCommit(tx.commit(), model -> follow(model, program, real));
    } catch (ConflictException e) {
      assertThat(e.author()).contains("bob");
    }
  }

  private void undo() {
    if (commits.isEmpty()) {
      return;
    }
    Committed undone = commits.reversed().get(random.nextInt(Math.min(6, commits.size())));
    if (log.allows(undone.number) && committed.copy().undo(undone.before, undone.after)) {
      long number = bob.history().undo(undone.number);
      onCommit(number, model -> model.undo(undone.before, undone.after));
      log.onUndo(number, undone.number);
    } else {
      assertThatThrownBy(() -> bob.history().undo(undone.number))
          .isInstanceOf(UndoRefusedException.class);
    }
  }

  private void discard() {
    List<Edit> all = session.edits();
    if (!all.isEmpty()) {
      session.discard(all.get(random.nextInt(all.size()))).forEach(e -> edits.remove(e.label()));
    }
  }

  private void redo() {
    Map<Made, Trace> former = new LinkedHashMap<>();
    edits.values().forEach(made -> former.put(made, made.real));
    List<String> redone = session.redo(session.clashes()).stream().map(Edit::label).toList();
    ShipModel model = committed.copy();
    edits.forEach(
        (label, made) -> {
          assertThat(made.real.created).isEqualTo(Objects.requireNonNull(former.get(made)).created);
          Trace now = follow(model, made.program, made.real);
          if (redone.contains(label)) {
            made.expected = now;
          }
        });
    assertThat(isStale()).isFalse();
  }

  private void save() {
    if (!session.clashes().isEmpty()) {
      assertThatThrownBy(session::save).isInstanceOf(ConflictException.class);
      if (random.nextBoolean()) {
        return;
      }
      while (!session.clashes().isEmpty()) {
        redo();
      }
    }
    long number = session.save();
    saves.add(number);
    onCommit(
        number, model -> edits.values().forEach(made -> follow(model, made.program, made.real)));
    edits.clear();
    assertSame(bob.read(view -> ship.read(view, pipes)), committed);
  }

  private void display() {
    if (displays) {
      assertSame(session.read(view -> ship.read(view, pipes)), withEdits());
      assertSameStructures(ship.read(session.offline(), Set.of()), withEdits());
    }
  }

  private void checkClashes() {
    List<Clash> clashes = session.clashes();
    if (isStale()) {
      assertThat(clashes).isNotEmpty();
    } else if (!displays) {
      assertThat(clashes).allMatch(clash -> clash.entry().isEmpty());
    }
    for (Clash clash : clashes) {
      clash.author().ifPresent(author -> assertThat(author).isEqualTo(authorOf(clash)));
    }
  }

  /** Checks that the named commit did change the key. */
  private String authorOf(Clash clash) {
    Committed culprit =
        commits.stream()
            .filter(one -> one.number == clash.currentVersion())
            .findAny()
            .orElseThrow();
    if (clash.key().orElse(null) instanceof Integer key) {
      assertThat(culprit.after.index.get(key)).isNotEqualTo(culprit.before.index.get(key));
    }
    return saves.contains(culprit.number) ? "ann" : "bob";
  }

  /** Whether a body would now read something other than it did. */
  private boolean isStale() {
    ShipModel model = committed.copy();
    return edits.values().stream()
        .anyMatch(
            made -> !model.run(made.program, made.real.created).read.equals(made.expected.read));
  }

  private ShipModel withEdits() {
    ShipModel model = committed.copy();
    edits.values().forEach(made -> made.expected.changes.forEach(change -> change.accept(model)));
    return model;
  }

  /** Runs a program in a model, and checks that Keelson told it the same. */
  private Trace follow(ShipModel model, Consumer<Calls> program, Trace real) {
    pipes.addAll(real.created);
    Trace expected = model.run(program, real.created);
    assertThat(real.told).isEqualTo(expected.told);
    return expected;
  }

  private void onCommit(long number, Consumer<ShipModel> change) {
    ShipModel before = committed;
    committed = before.copy();
    change.accept(committed);
    if (number == 0) {
      assertSame(committed, before);
    } else {
      commits.add(new Committed(number, before, committed));
      log.onWork(number, committed.changedSince(before));
    }
  }

  private static void assertSame(ShipModel found, ShipModel expected) {
    assertThat(found.bores).isEqualTo(expected.bores);
    assertSameStructures(found, expected);
  }

  private static void assertSameStructures(ShipModel found, ShipModel expected) {
    assertThat(found.index).isEqualTo(expected.index);
    assertThat(found.members).isEqualTo(expected.members);
    assertThat(found.sum).isEqualTo(expected.sum);
  }
}
