package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.client.Commit;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.UndoIncompleteException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.testkit.TestDatabase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Undos of commits that deleted or replaced more than a transaction can write. */
class LargeUndoTest {
  static final int DRAWINGS = 60;
  static final int MESH_BYTES = 1_400_000;

  record Drawing(String tag, List<Ref<Drawing>> uses, Blob mesh) {
    Drawing small(String otherTag, List<Ref<Drawing>> otherUses) {
      return new Drawing(otherTag, otherUses, Blob.of(new byte[1]));
    }

    String summary() {
      return tag + uses + mesh.size() + "/" + mesh.hashCode();
    }
  }

  /** All that a reader can see. */
  record State(
      Map<Ref<Drawing>, String> drawings,
      Map<String, Ref<Drawing>> entries,
      Optional<Ref<Drawing>> cover,
      long total) {}

  static final KeyIndex<Drawing, String> TAG =
      KeyIndex.of(Drawing.class, "tag", String.class).unique();
  static final KeyIndex<Drawing, Ref<Drawing>> USES =
      KeyIndex.ofRef(Drawing.class, "uses", Drawing.class).restrict();
  static final Root<Ref<Drawing>> COVER = Root.of("cover", Drawing.class);

  @AutoClose final TestDatabase database = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(database.connect());

  @AutoClose
  final Keelson colleague = Keelson.of(database.connect(database.options().withName("colleague")));

  final Table<Drawing> table = db.update(tx -> tx.createTable(Drawing.class, TAG, USES));
  final Index<String, Drawing> register =
      db.update(tx -> tx.createIndex(String.class, Drawing.class));
  final Sum count = db.update(ObjectTransaction::createSum);

  /** Each uses only those before it, and their ids are in another order. */
  final List<Ref<Drawing>> drawings = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anInterruptedUndoIsSoundAtEveryCommitAndFinishesWhenRunAgain(long seed) {
    Random random = new Random(seed);
    draw(random);
    long mistake = blunder(random);
    State before = stateAt(mistake - 1);
    State after = stateAt(mistake);

    // A connection closes as soon as a part is seen, wherever the undo is by then.
    var follower = db.history().follow(mistake);
    CompletableFuture<Long> killed;
    try (Keelson doomed = Keelson.of(database.connect())) {
      killed = CompletableFuture.supplyAsync(() -> doomed.history().undo(mistake));
      for (int parts = 1 + random.nextInt(2); parts > 0; parts--) {
        assertThat(follower.next(Duration.ofMinutes(1))).isPresent();
      }
    }
    killed.exceptionally(_ -> 0L).join();
    while (!stateAt(db.history().newest()).equals(before)) {
      long newest = db.history().newest();
      try {
        db.history().undo(mistake);
      } catch (UndoIncompleteException | UndoRefusedException e) {
        // Only a part that was still on its way can be in the way.
        assertThat(db.history().newest()).as("%s", e).isGreaterThan(newest);
      }
    }

    List<Commit> parts = db.history().commitsAfter(mistake).toList();
    assertThat(parts).hasSizeGreaterThan(3);
    for (Commit part : parts.subList(0, parts.size() - 1)) {
      assertThat(part.message()).contains("undo " + mistake + " again");
      assertIsBetween(stateAt(part.number()), before, after);
    }
    assertThat(Yard.faults(db)).isEmpty();
    assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);

    parts.reversed().forEach(part -> db.history().undo(part.number()));
    assertThat(stateAt(db.history().newest())).isEqualTo(after);
    db.history().undo(mistake);
    assertThat(stateAt(db.history().newest())).isEqualTo(before);
  }

  @Test
  void workOnWhatHasReturnedIsKeptWhenTheUndoGoesOn() {
    draw(new Random(4));
    Ref<Drawing> loose = db.update(tx -> tx.create(drawing("loose", List.of(), 1)));
    db.write(tx -> tx.setRoot(COVER, loose));
    List<Ref<Drawing>> spare =
        IntStream.range(0, 20)
            .mapToObj(i -> db.update(tx -> tx.create(drawing("s" + i, List.of(), MESH_BYTES))))
            .toList();
    long mistake =
        db.write(
            tx -> {
              drawings.forEach(tx::delete);
              spare.forEach(tx::delete);
              tx.modify(loose, old -> old.small("changed", List.of()));
              count.add(tx, -DRAWINGS);
            });

    UndoIncompleteException stop;
    try (var _ = colleague.lock(loose);
        Keelson hasty =
            Keelson.of(database.connect(database.options().withTimeout(Duration.ofSeconds(8))))) {
      stop =
          catchThrowableOfType(UndoIncompleteException.class, () -> hasty.history().undo(mistake));
    }
    assertThat(stop).hasCauseInstanceOf(LockedException.class).hasMessageContaining("again");
    assertThat(db.history().commitsAfter(mistake).map(Commit::number)).isEqualTo(stop.parts());

    Ref<Drawing> gone =
        spare.stream().filter(each -> db.read(v -> v.find(each)).isPresent()).findAny().get();
    colleague.write(tx -> tx.delete(gone));
    colleague.write(tx -> tx.modify(drawings.getFirst(), old -> old.small("edited", List.of())));
    long inTheWay = colleague.write(tx -> tx.modify(loose, old -> old.small("mine", List.of())));
    assertThatThrownBy(() -> db.history().undo(mistake))
        .isInstanceOf(UndoIncompleteException.class)
        .hasMessageContaining("Changed since: object " + loose.id() + ".");
    db.history().undo(inTheWay);
    db.history().undo(mistake);

    assertThat(db.<Optional<Drawing>>read(view -> view.find(gone))).isEmpty();
    assertThat(db.read(view -> view.get(drawings.getFirst())).tag()).isEqualTo("edited");
    assertThat(db.read(view -> view.get(loose)).tag()).isEqualTo("loose");
    assertThat(stateAt(db.history().newest()).drawings()).hasSize(DRAWINGS);
    assertThat(db.<Long>read(count::get)).isEqualTo(DRAWINGS);
  }

  @Test
  void laterWorkIsFoundBeforeAnythingChanges() {
    draw(new Random(5));
    Ref<Drawing> base = drawings.getFirst();
    Ref<Drawing> kept = db.update(tx -> table.create(tx, drawing("kept", List.of(), 1)));
    db.write(tx -> tx.modify(drawings.getLast(), old -> old.small(old.tag(), List.of(base))));
    long mistake =
        db.write(
            tx -> {
              drawings.stream().skip(1).forEach(tx::delete);
              tx.modify(kept, old -> old.small("renamed", List.of()));
              register.remove(tx, "D-7");
              count.add(tx, 2 - DRAWINGS);
              tx.setRoot(COVER, table.create(tx, drawing("new", List.of(), 1)));
            });
    Ref<Drawing> created = db.read(view -> view.root(COVER));

    List<Consumer<ObjectTransaction>> laterWork =
        List.of(
            tx -> tx.modify(kept, old -> old.small("again", List.of())),
            tx -> {
              tx.modify(kept, old -> old.small("imitated", List.of()));
              tx.setMessage("Undo commit " + mistake + ", part 1 of 2");
            },
            tx -> table.create(tx, drawing("D-" + (DRAWINGS - 1), List.of(), 1)),
            tx -> tx.delete(base),
            tx -> table.create(tx, drawing("user", List.of(created), 1)),
            tx -> register.put(tx, "D-7", kept),
            tx -> tx.setRoot(COVER, kept));
    for (var work : laterWork) {
      long later = colleague.write(work);
      assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);
      assertThat(db.history().newest()).isEqualTo(later);
      db.history().undo(later);
    }
    List<Long> thereAndBack =
        Stream.of("elsewhere", "renamed")
            .map(tag -> colleague.write(tx -> tx.modify(kept, old -> old.small(tag, List.of()))))
            .toList();
    assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);
    thereAndBack.reversed().forEach(db.history()::undo);
    List<Long> addedAndRemoved =
        List.of(
            colleague.write(tx -> register.put(tx, "D-7", kept)),
            colleague.write(tx -> register.remove(tx, "D-7")));
    assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(UndoRefusedException.class);
    addedAndRemoved.reversed().forEach(db.history()::undo);
    long newest = db.history().newest();
    for (long claimed : List.of(kept.id(), register.id(), count.id())) {
      colleague.raw().claim("deck", Duration.ofDays(1), claimed);
      assertThatThrownBy(() -> db.history().undo(mistake)).isInstanceOf(LockedException.class);
      assertThat(db.history().newest()).isEqualTo(newest);
      colleague.releaseClaim("deck");
    }

    assertThat(stateAt(db.history().undo(mistake))).isEqualTo(stateAt(mistake - 1));
  }

  @Test
  void replacementsThatTookOverKeysAndEntriesGoAsTheOriginalsReturn() {
    draw(new Random(8));
    long mistake =
        db.write(
            tx -> {
              drawings.forEach(tx::delete);
              for (int i = 0; i < DRAWINGS; i++) {
                Ref<Drawing> next = table.create(tx, drawing("D-" + i, List.of(), 1));
                register.put(tx, "D-" + i, next);
                tx.setRoot(COVER, next);
              }
            });
    State before = stateAt(mistake - 1);
    State after = stateAt(mistake);
    long last = db.history().undo(mistake);
    for (long part = mistake + 1; part < last; part++) {
      assertIsBetween(stateAt(part), before, after);
    }
    assertThat(stateAt(last)).isEqualTo(before);

    // Undoing the last parts leaves what a crash would have.
    db.history().undo(last);
    db.history().undo(last - 1);
    assertThat(stateAt(db.history().undo(mistake))).isEqualTo(before);
  }

  @Test
  void aCycleOfDeclaredReferencesThatNoTransactionHoldsIsRefused() {
    draw(new Random(6));
    for (int i = 0; i < DRAWINGS; i++) {
      use(drawings.get(i), List.of(drawings.get((i + 1) % DRAWINGS)));
    }
    long mistake = db.write(tx -> drawings.forEach(tx::delete));
    assertThatThrownBy(() -> db.history().undo(mistake))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("60 objects that constraints tie together");
    assertThat(db.history().newest()).isEqualTo(mistake);
  }

  @Test
  void theDropOfAnAlternativeThatNoTransactionHoldsIsRefused() {
    try (ObjectEditingSession large = db.alternative("large")) {
      for (int i = 0; i < 6; i++) {
        Ref<Drawing> old = db.update(tx -> tx.create(drawing("old", List.of(), 7 << 20)));
        large.write("mesh", tx -> tx.overwrite(old, drawing("new", List.of(), (7 << 20) + 1)));
      }
    }
    db.dropAlternative("large");
    long drop = db.history().newest();

    assertThatThrownBy(() -> db.history().undo(drop))
        .isInstanceOf(LimitExceededException.class)
        .hasMessageContaining("design alternative");
    assertThat(db.history().newest()).isEqualTo(drop);
  }

  @Test
  void aDeletedIndexReturnsWholeWithTheLastPart() {
    draw(new Random(7));
    Map<String, Ref<Drawing>> entries =
        IntStream.range(0, 20_000)
            .boxed()
            .collect(Collectors.toMap(i -> "k" + i, i -> drawings.get(i % DRAWINGS)));
    db.write(tx -> register.putAll(tx, entries));
    long mistake =
        db.write(
            tx -> {
              drawings.forEach(tx::delete);
              register.delete(tx);
            });
    long last = db.history().undo(mistake);
    assertThat(stateAt(last)).isEqualTo(stateAt(mistake - 1));
    try (var earlier = db.history().asOf(last - 1)) {
      assertThat(earlier.raw().get(register.id())).isNull();
    }

    db.history()
        .commitsAfter(mistake)
        .toList()
        .reversed()
        .forEach(part -> db.history().undo(part.number()));
    assertThat(db.<byte[]>read(view -> view.raw().get(register.id()))).isNull();
    assertThat(stateAt(db.history().undo(mistake))).isEqualTo(stateAt(mistake - 1));
  }

  @Test
  void noEntryReturnsForAnObjectThatWasDeletedAgainMidway() {
    List<Ref<Drawing>> spare =
        IntStream.range(0, 40)
            .mapToObj(i -> db.update(tx -> tx.create(drawing("s" + i, List.of(), 2 << 20))))
            .toList();
    Ref<Drawing> loose = db.update(tx -> tx.create(drawing("loose", List.of(), 1)));
    db.write(tx -> spare.forEach(each -> register.put(tx, "k" + each.id(), each)));
    long mistake =
        db.write(
            tx -> {
              spare.forEach(each -> register.remove(tx, "k" + each.id()));
              spare.forEach(tx::delete);
              tx.modify(loose, old -> old.small("changed", List.of()));
            });
    try (var _ = colleague.lock(loose);
        Keelson hasty =
            Keelson.of(database.connect(database.options().withTimeout(Duration.ofSeconds(8))))) {
      assertThatThrownBy(() -> hasty.history().undo(mistake))
          .isInstanceOf(UndoIncompleteException.class);
    }
    Ref<Drawing> gone =
        spare.stream().filter(each -> db.read(v -> v.find(each)).isPresent()).findAny().get();
    long deletion = colleague.write(tx -> tx.delete(gone));

    assertThatThrownBy(() -> db.history().undo(mistake))
        .isInstanceOf(UndoIncompleteException.class)
        .hasMessageContaining("object " + gone.id());
    assertThat(stateAt(db.history().newest()).entries()).isEmpty();

    db.history().undo(deletion);
    assertThat(stateAt(db.history().undo(mistake))).isEqualTo(stateAt(mistake - 1));
  }

  @Test
  @ExpectedToFail(
      value = "Sums and deleted indexes return with the last part",
      withExceptions = HalfUndone.class)
  void everyPartLeavesSumsAndIndexesWhole() {
    draw(new Random(9));
    long mistake =
        db.write(
            tx -> {
              drawings.forEach(tx::delete);
              register.delete(tx);
              count.add(tx, -DRAWINGS);
            });
    db.history().undo(mistake);
    try (var first = db.history().asOf(mistake + 1)) {
      if (count.get(first) != table.all(first).count() || first.raw().get(register.id()) == null) {
        throw new HalfUndone();
      }
    }
  }

  static final class HalfUndone extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  /** Everything is in one of two states, nothing dangles, and the sum has not changed yet. */
  private static void assertIsBetween(State state, State before, State after) {
    state.drawings.forEach(
        (ref, summary) ->
            assertThat(summary).isIn(before.drawings.get(ref), after.drawings.get(ref)));
    assertThat(state.drawings.keySet())
        .containsAll(before.drawings.keySet().stream().filter(after.drawings::containsKey).toList())
        .containsAll(state.entries.values())
        .contains(state.cover.orElseThrow());
    Stream.of(state, before, after)
        .flatMap(each -> each.entries.keySet().stream())
        .forEach(
            key ->
                assertThat(Optional.ofNullable(state.entries.get(key)))
                    .isIn(
                        Optional.ofNullable(before.entries.get(key)),
                        Optional.ofNullable(after.entries.get(key))));
    assertThat(state.cover).isIn(before.cover, after.cover);
    assertThat(state.total).isEqualTo(after.total);
  }

  /** Also checks the constraints, and the table's indexes against its members. */
  private State stateAt(long commit) {
    try (var view = db.history().asOf(commit)) {
      Map<Ref<Drawing>, String> summaries = new HashMap<>();
      List<Ref<Drawing>> members = table.all(view).toList();
      for (Ref<Drawing> member : members) {
        Drawing drawing = view.get(member);
        summaries.put(member, drawing.summary());
        assertThat(table.where(view, TAG, drawing.tag())).containsExactly(member);
        assertThat(members).containsAll(drawing.uses());
        drawing.uses().forEach(used -> assertThat(table.where(view, USES, used)).contains(member));
      }
      assertThat(table.range(view, TAG, null, null)).hasSameSizeAs(members);
      return new State(
          summaries,
          register.entries(view).collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
          view.findRoot(COVER),
          count.get(view));
    }
  }

  private void draw(Random random) {
    for (int i = 0; i < DRAWINGS; i++) {
      Drawing drawing = drawing("unnamed " + i, List.of(), 1);
      drawings.add(db.update(tx -> table.create(tx, drawing)));
    }
    Collections.shuffle(drawings, random);
    for (int i = 0; i < DRAWINGS; i++) {
      Ref<Drawing> ref = drawings.get(i);
      List<Ref<Drawing>> uses = i == 0 ? List.of() : List.of(drawings.get(random.nextInt(i)));
      Drawing drawing = drawing("D-" + i, uses, MESH_BYTES + i);
      db.write(
          tx -> {
            tx.modify(ref, _ -> drawing);
            register.put(tx, drawing.tag(), ref);
            tx.setRoot(COVER, ref);
            count.add(tx, 1);
          });
    }
  }

  /**
   * Deletes most drawings, and gives their tags, and those of the others, to what is left or new.
   */
  private long blunder(Random random) {
    for (int i = 0; i < 6; i += 2) { // Small cycles.
      use(drawings.get(i), List.of(drawings.get(i + 1)));
      use(drawings.get(i + 1), List.of(drawings.get(i)));
    }
    List<Ref<Drawing>> shuffled = new ArrayList<>(drawings);
    Collections.shuffle(shuffled, random);
    List<String> tags =
        new ArrayList<>(db.read(v -> shuffled.stream().map(r -> v.get(r).tag()).toList()));
    Collections.swap(tags, 0, 1);
    Collections.swap(tags, 2, 30);
    Collections.swap(tags, 3, 31);
    return db.write(
        tx -> {
          shuffled.stream().skip(10).forEach(tx::delete);
          tags.stream().skip(10).forEach(tag -> register.remove(tx, tag));
          register.remove(tx, tags.get(2));
          register.remove(tx, tags.get(3));
          Ref<Drawing> cover = table.create(tx, drawing("cover", List.of(), 1));
          List<Ref<Drawing>> created =
              IntStream.range(10, 20)
                  .mapToObj(i -> table.create(tx, drawing(tags.get(i), List.of(cover), 1)))
                  .toList();
          for (int i = 0; i < 10; i++) {
            int at = i;
            tx.modify(shuffled.get(i), old -> old.small(tags.get(at), List.of(created.get(at))));
          }
          register.put(tx, "new", created.getFirst());
          tx.setRoot(COVER, cover);
          count.add(tx, 11 + 10 - DRAWINGS);
        });
  }

  private void use(Ref<Drawing> user, List<Ref<Drawing>> used) {
    db.write(tx -> tx.modify(user, old -> new Drawing(old.tag(), used, old.mesh())));
  }

  private static Drawing drawing(String tag, List<Ref<Drawing>> uses, int meshBytes) {
    return new Drawing(tag, uses, Blob.of(new byte[meshBytes]));
  }
}
