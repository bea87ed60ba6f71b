package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.testkit.TestDatabase;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.EnumSource.Mode;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An edit may look up a redone object, but relies on its old id only if the user agrees. */
class HeldIdsTest {
  record Start(int frame) {}

  record Hanger(int frame, boolean isHeavy) {}

  record Plan(List<Ref<Hanger>> hangers) {}

  enum Use {
    CHANGE,
    REFER,
    FILE,
    ADD_TO_SET,
    REMOVE_FROM_SET,
    CHANGE_AFTER_ANOTHER_QUERY,
    TEST_IN_SET,
    CHANGE_IF_FOUND,
    PICK_FROM_ALL
  }

  enum LookUp {
    INDEX,
    TABLE,
    SET,
    ROOT,
    PLAN
  }

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Start> start = bob.update(tx -> tx.create(new Start(10)));
  final Ref<Plan> plan = bob.update(tx -> tx.create(new Plan(List.of())));
  final Table<Hanger> table = bob.update(tx -> tx.createTable(Hanger.class));
  final RefSet<Hanger> set = bob.update(tx -> tx.createSet(Hanger.class));
  final Index<Integer, Hanger> byFrame =
      bob.update(tx -> tx.createIndex(Integer.class, Hanger.class));
  final Table<Start> otherTable = bob.update(tx -> tx.createTable(Start.class));
  final Root<Ref<Hanger>> root = Root.of("last " + start.id(), Hanger.class);
  final ObjectEditingSession session = ann.edit();

  @ParameterizedTest
  @EnumSource
  void anyUseOfAHeldIdIsRefused(Use use) {
    Ref<Hanger> at20 = hang(2).getLast();
    session.write("use", tx -> use(tx, use, at20));
    moveTo(15);

    assertThat(refusedClash().edit().label()).isEqualTo("use");
  }

  @ParameterizedTest
  @EnumSource
  void anEditThatLooksItsObjectUpNeedsNoAgreement(LookUp way) {
    List<Ref<Hanger>> hangers = hang(2);
    session.write("strengthen", tx -> strengthen(tx, last(tx, way)));
    moveTo(15);

    session.redo(session.clashes());
    session.write("once more", tx -> strengthen(tx, last(tx, way)));
    session.save();
    assertThat(saved(hangers)).containsExactly(new Hanger(15, false), new Hanger(25, true));
  }

  @Test
  void theUserAcceptsTheOnlyObjectOfItsTypeForOneRedo() {
    List<Ref<Hanger>> hangers = hang(1);
    session.write("strengthen", tx -> strengthen(tx, hangers.getFirst()));
    for (int frame : List.of(15, 17)) {
      moveTo(frame);
      session.keepMine(refusedClash());
      assertThat(session.redo()).hasSize(2);
    }

    session.save();
    assertThat(saved(hangers)).containsExactly(new Hanger(17, true));
  }

  @Test
  void eachHeldObjectIsAcceptedByItself() {
    List<Ref<Hanger>> hangers = hang(2);
    hangers.forEach(each -> session.write("strengthen", tx -> strengthen(tx, each)));
    moveTo(15);
    for (Ref<Hanger> each : hangers) {
      Clash clash = refusedClash();
      assertThat(clash.id()).isEqualTo(each.id());
      session.keepMine(clash);
    }

    session.redo(session.clashes());
    session.save();
    assertThat(saved(hangers)).containsExactly(new Hanger(15, true), new Hanger(25, true));
  }

  @Test
  void afterARefusalTheEditsCanBeSavedAsTheyWere() {
    List<Ref<Hanger>> hangers = hang(2);
    session.write("strengthen", tx -> strengthen(tx, hangers.getLast()));
    moveTo(15);
    refusedClash();

    session.keepMine(session.clashes().getFirst());
    assertThat(session.clashes()).isEmpty();
    session.save();
    assertThat(saved(hangers)).containsExactly(new Hanger(10, false), new Hanger(20, true));
  }

  @Test
  void aNewEditHoldsARedoneIdOnlyAfterADisplayOfIt() {
    Ref<Hanger> second = hangAndRedo();
    session.read(view -> view.get(start));
    session.offline().get(start);

    assertThatThrownBy(() -> session.write("strengthen", tx -> strengthen(tx, second)))
        .isInstanceOf(NoSuchObjectException.class);
    assertThat(session.<Hanger>read(view -> view.get(second)).frame).isEqualTo(25);
    session.write("strengthen", tx -> strengthen(tx, second));
  }

  @Test
  void framesFromTheLastKeyOfAnIndexAreNotTakenForTags() {
    bob.write(tx -> byFrame.put(tx, 0, tx.create(new Hanger(0, false))));
    Ref<Hanger> at20 =
        session.update(
            "hang",
            tx -> {
              int last = byFrame.descendingRange(tx, null, null).findFirst().orElseThrow().getKey();
              tx.create(new Hanger(last + 10, false));
              return tx.create(new Hanger(last + 20, false));
            });
    session.write("strengthen", tx -> strengthen(tx, at20));
    bob.write(tx -> byFrame.put(tx, 5, tx.create(new Hanger(5, false))));

    assertThat(refusedClash().id()).isEqualTo(at20.id());
  }

  @ParameterizedTest
  @EnumSource(mode = Mode.EXCLUDE, names = "PICK_FROM_ALL")
  void aNewEditThatHoldsARedoneIdIsRefused(Use use) {
    Ref<Hanger> held = hangAndRedo();
    assertThatThrownBy(() -> session.write("use", tx -> use(tx, use, held)))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @ParameterizedTest
  @EnumSource(
      mode = Mode.EXCLUDE,
      names = {"PICK_FROM_ALL", "FILE", "TEST_IN_SET"})
  void aSavesBodyThatHoldsARedoneIdIsRefused(Use use) {
    Ref<Hanger> held = hangAndRedo();
    assertThatThrownBy(() -> session.save(tx -> use(tx, use, held)))
        .isInstanceOf(NoSuchObjectException.class);
    session.save();
    assertThat(saved(List.of(held))).containsExactly(new Hanger(25, false));
  }

  @ParameterizedTest
  @EnumSource
  void aSavesBodyMayLookARedoneObjectUp(LookUp way) {
    Ref<Hanger> second = hangAndRedo();
    session.save(tx -> strengthen(tx, last(tx, way)));
    assertThat(saved(List.of(second))).containsExactly(new Hanger(25, true));
  }

  @ParameterizedTest
  @EnumSource
  void aNewEditMayHoldWhatADisplayHasLookedUp(LookUp way) {
    hangAndRedo();
    Ref<Hanger> shown = session.read(view -> last(view, way));
    session.write("strengthen", tx -> strengthen(tx, shown));
    session.save();
    assertThat(saved(List.of(shown))).containsExactly(new Hanger(25, true));
  }

  @Test
  void theOrderOfASetOrAMapIsNoHeldId() {
    record Loads(Set<Ref<Hanger>> all, Map<Ref<Hanger>, Integer> frames) {}
    redoAfter(
        tx -> {
          Map<Ref<Hanger>, Integer> frames = new LinkedHashMap<>();
          table.all(tx).forEach(each -> frames.put(each, tx.get(each).frame));
          tx.create(new Loads(frames.keySet(), frames));
        });
  }

  @Test
  void creatingInTheOrderOfIdsHoldsNone() {
    record Clip(Ref<Hanger> on) {}
    record Screw(Ref<Clip> in) {}
    redoAfter(tx -> table.all(tx).forEach(each -> tx.create(new Screw(tx.create(new Clip(each))))));
  }

  @Test
  @ExpectedToFail(
      value = "Other ids give another list",
      withExceptions = NoSuchObjectException.class)
  void aListInTheOrderOfIdsHoldsNone() {
    redoAfter(tx -> tx.create(new Plan(table.all(tx).toList())));
  }

  @Test
  @ExpectedToFail(
      value = "Each run makes other changes",
      withExceptions = NoSuchObjectException.class)
  void aRandomValueIsNoHeldId() {
    record Tag(Ref<Hanger> on, UUID code) {}
    redoAfter(tx -> tx.create(new Tag(last(tx, LookUp.PLAN), UUID.randomUUID())));
  }

  @Test
  void aMergeThatHoldsARedoneIdIsRefused() {
    Ref<Plan> other = bob.update(tx -> tx.create(new Plan(List.of())));
    Ref<Hanger> held = hangAndRedo();
    session.write("plan", tx -> tx.put(other, new Plan(tx.get(plan).hangers.subList(0, 1))));
    bob.write(tx -> tx.put(other, new Plan(List.of(tx.create(new Hanger(0, false))))));
    Clash clash = session.clashes().getFirst();

    assertThatThrownBy(
            () -> session.resolve(clash, Plan.class, (_, _, _) -> new Plan(List.of(held))))
        .isInstanceOf(NoSuchObjectException.class);
    session.resolve(clash, Plan.class, (_, mine, _) -> mine);
    assertThat(session.clashes()).isEmpty();
  }

  @Test
  void whatRefersToADoubtfulObjectIsDoubtful() {
    record Bracket(Ref<Hanger> on) {}
    record Bolt(Ref<Bracket> in) {}
    hang(2);
    Ref<Bolt> bolt =
        session.update(
            "bolt", tx -> tx.create(new Bolt(tx.create(new Bracket(last(tx, LookUp.PLAN))))));
    session.write("remove the bolt at 20", tx -> tx.delete(bolt));
    moveTo(15);

    Clash clash = refusedClash();
    assertThat(clash.id()).isEqualTo(bolt.id());
    session.keepMine(clash);
    assertThat(session.redo()).hasSize(3);
  }

  @Test
  @ExpectedToFail(
      value = "Its body runs once, and has read the id",
      withExceptions = AssertionError.class)
  void aNewEditThatPicksFromAllByAHeldIdIsRefused() {
    aNewEditThatHoldsARedoneIdIsRefused(Use.PICK_FROM_ALL);
  }

  @Test
  @ExpectedToFail(value = "It reads a leaf that has the id", withExceptions = AssertionError.class)
  void aSavesBodyThatFilesAHeldIdBesideItsEntryIsRefused() {
    aSavesBodyThatHoldsARedoneIdIsRefused(Use.FILE);
  }

  @Test
  @ExpectedToFail(
      value = "It equals a reference from the display",
      withExceptions = AssertionError.class)
  void aReferenceFromBeforeTheRedoIsRefusedAfterADisplayAndASave() {
    Ref<Hanger> held = hangAndRedo();
    session.read(view -> view.get(plan));
    session.save();
    assertThatThrownBy(() -> session.write("strengthen", tx -> strengthen(tx, held)))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void aNumberThatPassesToASiblingIsNotTakenForTheObject() {
    record Numbered(int number) {}
    Ref<Numbered> second =
        session.update(
            "number",
            tx -> {
              tx.create(new Numbered(tx.get(start).frame));
              return tx.create(new Numbered(tx.get(start).frame + 1));
            });
    session.write("remove the second", tx -> tx.delete(second));
    moveTo(11);

    assertThat(refusedClash().id()).isEqualTo(second.id());
  }

  private Clash refusedClash() {
    List<Edit> edits = session.edits();
    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class)
        .hasMessageContaining("keepMine");
    assertThat(session.edits()).isEqualTo(edits);
    Clash clash = session.clashes().getLast();
    assertThat(clash.type()).isEqualTo("Held id");
    return clash;
  }

  private List<Ref<Hanger>> hang(int count) {
    return session.update(
        "hang",
        tx -> {
          List<Ref<Hanger>> made =
              IntStream.range(0, count)
                  .mapToObj(n -> table.create(tx, new Hanger(tx.get(start).frame + 10 * n, false)))
                  .toList();
          made.forEach(each -> byFrame.put(tx, tx.get(each).frame, each));
          made.forEach(each -> set.add(tx, each));
          tx.put(plan, new Plan(made));
          tx.setRoot(root, made.getLast());
          return made;
        });
  }

  private void use(ObjectTransaction tx, Use use, Ref<Hanger> held) {
    switch (use) {
      case CHANGE -> strengthen(tx, held);
      case REFER -> tx.create(new Plan(List.of(held)));
      case FILE -> byFrame.put(tx, -20, held);
      case ADD_TO_SET -> set.add(tx, held);
      case REMOVE_FROM_SET -> set.remove(tx, held);
      case CHANGE_AFTER_ANOTHER_QUERY -> {
        assertThat(otherTable.all(tx)).isEmpty();
        strengthen(tx, held);
      }
      case TEST_IN_SET -> tx.create(new Hanger(0, set.contains(tx, held)));
      case CHANGE_IF_FOUND -> tx.find(held).ifPresent(_ -> strengthen(tx, held));
      case PICK_FROM_ALL ->
          tx.get(plan)
              .hangers
              .forEach(each -> tx.modify(each, old -> new Hanger(old.frame, each.equals(held))));
    }
  }

  /** The last hanger is not redone, so other ids for the rest change their order. */
  private void redoAfter(Consumer<ObjectTransaction> body) {
    hang(3);
    session.write("one more", tx -> table.create(tx, new Hanger(1000, false)));
    session.write("use", body);
    moveTo(15);
    assertThat(session.redo(session.clashes())).map(Edit::label).containsExactly("hang", "use");
    session.save();
  }

  /** Returns the hanger that was at frame 20, and is now at 25. */
  private Ref<Hanger> hangAndRedo() {
    Ref<Hanger> second = hang(2).getLast();
    moveTo(15);
    session.redo(session.clashes());
    return second;
  }

  private Ref<Hanger> last(ObjectView tx, LookUp way) {
    return switch (way) {
      case INDEX -> byFrame.descendingRange(tx, null, null).findFirst().orElseThrow().getValue();
      case TABLE -> table.all(tx).filter(each -> tx.get(each).frame >= 20).findAny().orElseThrow();
      case SET -> set.stream(tx).filter(each -> tx.get(each).frame >= 20).findAny().orElseThrow();
      case ROOT -> tx.root(root);
      case PLAN -> tx.get(plan).hangers.getLast();
    };
  }

  private void moveTo(int frame) {
    bob.write(tx -> tx.put(start, new Start(frame)));
  }

  private List<Hanger> saved(List<Ref<Hanger>> hangers) {
    return bob.read(view -> hangers.stream().map(view::get).toList());
  }

  private static void strengthen(ObjectTransaction tx, Ref<Hanger> hanger) {
    tx.modify(hanger, old -> new Hanger(old.frame, true));
  }
}
