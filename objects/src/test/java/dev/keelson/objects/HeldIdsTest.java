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
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** After a redo, an id that the program holds reaches no other object, and look-ups still work. */
class HeldIdsTest {
  record Start(int frame) {}

  record Hanger(int frame, boolean isHeavy) {}

  record Plan(List<Ref<Hanger>> hangers) {}

  enum Use {
    CHANGE,
    REFER,
    FILE,
    ADD_TO_SET,
    CHANGE_AFTER_ANOTHER_QUERY
  }

  /** What {@link #hang} says that a hanger stands for. The frames move, so those ids are lost. */
  enum Keys {
    NONE,
    PLACE_IN_ROW,
    FRAME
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

  Keys keys = Keys.FRAME;

  @ParameterizedTest
  @EnumSource
  void aRedoIsRefusedIfALaterEditHoldsALostId(Use use) {
    Ref<Hanger> at20 = hang(2).getLast();
    session.write("use", tx -> use(tx, use, at20));
    assertRedoIsRefused();
  }

  @Test
  void aRemovalFromASetHoldsItsIdToo() {
    keys = Keys.NONE;
    Ref<Hanger> at20 = hang(2).getLast();
    session.write("remove", tx -> set.remove(tx, at20));
    assertRedoIsRefused();
  }

  @ParameterizedTest
  @EnumSource
  void neitherANewEditNorASaveUsesALostId(Use use) {
    Ref<Hanger> held = hangAndRedo();
    session.read(view -> view.get(plan));
    assertThatThrownBy(() -> session.write("use", tx -> use(tx, use, held)))
        .isInstanceOf(NoSuchObjectException.class);
    assertThatThrownBy(() -> session.save(tx -> use(tx, use, held)))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void aLostIdPicksNoHanger() {
    Ref<Hanger> held = hangAndRedo();
    session.write("use", tx -> assertThat(tx.get(plan).hangers).doesNotContain(held));
    session.write("remove", tx -> set.remove(tx, held));
    session.save();
    assertThat(bob.<Long>read(view -> set.stream(view).count())).isEqualTo(2);
  }

  @Test
  void withoutKeysTheRedoIsRefusedAndTheHeldReferenceStaysGood() {
    keys = Keys.NONE;
    Ref<Hanger> held = hang(2).getLast();
    assertRedoIsRefused();

    session.clashes().forEach(session::keepMine);
    session.save(tx -> takeOff(tx, held));
    assertThat(saved()).containsExactly(new Hanger(10, false));
  }

  @Test
  void anEditWithoutKeysCanBeDiscardedAndMadeAgain() {
    keys = Keys.NONE;
    hang(2);
    assertRedoIsRefused();

    session.discard(session.clashes().getFirst().edit());
    Ref<Hanger> held = hang(2).getLast();
    session.save(tx -> takeOff(tx, held));
    assertThat(saved()).containsExactly(new Hanger(15, false));
  }

  @Test
  void anEditWithoutKeysCanBeMerged() {
    keys = Keys.NONE;
    Ref<Hanger> held = hang(2).getLast();
    bob.write(tx -> tx.put(plan, new Plan(List.of(tx.create(new Hanger(0, false))))));
    assertThatThrownBy(() -> session.redo(session.clashes())).hasMessageContaining("keyed");

    session.merge(session.clashes().getFirst(), Plan.class, _ -> true);
    session.save(tx -> takeOff(tx, held));
    assertThat(saved()).containsExactly(new Hanger(10, false));
  }

  @Test
  void withKeysARemovalFromAListAfterTheRedoIsMade() {
    keys = Keys.PLACE_IN_ROW;
    Ref<Hanger> held = hangAndRedo();
    session.save(tx -> takeOff(tx, held));
    assertThat(saved()).containsExactly(new Hanger(15, false));
  }

  @Test
  void aMergeStoresNoLostId() {
    Ref<Plan> other = bob.update(tx -> tx.create(new Plan(List.of())));
    Ref<Hanger> held = hangAndRedo();
    session.write("plan", tx -> tx.overwrite(other, tx.get(plan)));
    bob.write(tx -> tx.put(other, new Plan(List.of(tx.create(new Hanger(0, false))))));
    Clash clash = session.clashes().getFirst();

    assertThatThrownBy(
            () -> session.resolve(clash, Plan.class, (_, _, _) -> new Plan(List.of(held))))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @ParameterizedTest
  @EnumSource
  void aRedoIsRefusedIfALaterEditLooksUpAnObjectWithoutAKey(LookUp way) {
    keys = Keys.NONE;
    hang(2);
    session.write("strengthen", tx -> strengthen(tx, last(tx, way)));
    assertRedoIsRefused();
  }

  @ParameterizedTest
  @EnumSource
  void editsAndSavesMayLookARedoneObjectUp(LookUp way) {
    keys = Keys.PLACE_IN_ROW;
    hang(2);
    session.write("strengthen", tx -> strengthen(tx, last(tx, way)));
    moveTo(15);

    session.redo(session.clashes());
    session.write("once more", tx -> strengthen(tx, last(tx, way)));
    session.save(tx -> strengthen(tx, last(tx, way)));
    assertThat(saved()).containsExactly(new Hanger(15, false), new Hanger(25, true));
  }

  @Test
  void anEditMayFollowTheOrderOfIdsAndStoreRandomValues() {
    record Loads(Set<Ref<Hanger>> all, Map<Ref<Hanger>, Integer> frames) {}
    record Clip(Ref<Hanger> on, UUID code) {}
    keys = Keys.PLACE_IN_ROW;
    hang(3);
    session.write(
        "one more", tx -> set.add(tx, table.create(tx.keyed(0), new Hanger(1000, false))));
    session.write(
        "use",
        tx -> {
          Map<Ref<Hanger>, Integer> frames = new LinkedHashMap<>();
          table.all(tx).forEach(each -> frames.put(each, tx.get(each).frame));
          tx.keyed("loads").create(new Loads(frames.keySet(), frames));
          set.stream(tx).forEach(each -> tx.keyed(each).create(new Clip(each, UUID.randomUUID())));
          tx.overwrite(plan, new Plan(table.all(tx).toList()));
        });
    moveTo(15);

    session.redo(session.clashes());
    session.save();
    assertThat(saved()).map(Hanger::frame).containsExactlyInAnyOrder(15, 25, 35, 1000);
  }

  @Test
  void anObjectWithAKeyMayBeHeld() {
    keys = Keys.PLACE_IN_ROW;
    Ref<Hanger> only = hang(1).getFirst();
    session.write("strengthen", tx -> strengthen(tx, only));
    session.write("remove", tx -> set.remove(tx, only));
    moveTo(15);

    session.redo(session.clashes());
    session.save();
    assertThat(saved()).containsExactly(new Hanger(15, true));
    assertThat(bob.<Long>read(view -> set.stream(view).count())).isZero();
  }

  @Test
  void aBracketDoesNotPassToAnotherHanger() {
    record Bracket(Ref<Hanger> on) {}
    hang(2);
    Ref<Bracket> at20 = session.update("fit", tx -> tx.create(new Bracket(last(tx, LookUp.PLAN))));
    session.write("remove", tx -> tx.delete(at20));
    assertRedoIsRefused();
  }

  @Test
  void aNumberThatPassesToASiblingIsNotTakenForTheObject() {
    record Numbered(int number) {}
    Ref<Numbered> second =
        session.update(
            "number",
            tx -> {
              tx.create(new Numbered(tx.get(start).frame));
              return tx.create(new Numbered(tx.get(start).frame + 5));
            });
    session.write("remove the second", tx -> tx.delete(second));
    assertRedoIsRefused();
  }

  @Test
  void changedSiblingsKeepTheirIdsUnderTheirKeys() {
    keys = Keys.PLACE_IN_ROW;
    Ref<Hanger> second = hangAndRedo();
    assertThat(session.<Hanger>read(view -> view.get(second))).isEqualTo(new Hanger(25, false));
  }

  @Test
  void aRemovalFromAListIsNotLost() {
    keys = Keys.NONE;
    Ref<Hanger> second = hang(2).getLast();
    session.write("take it off", tx -> takeOff(tx, second));
    assertRedoIsRefused();
  }

  @Test
  void aLostIdIsNotStoredByATransactionAfterTheSave() {
    Ref<Hanger> held = hangAndRedo();
    session.save();

    assertThatThrownBy(() -> ann.write(tx -> tx.put(plan, new Plan(List.of(held)))))
        .isInstanceOf(NoSuchObjectException.class);
  }

  private void assertRedoIsRefused() {
    moveTo(15);
    List<Edit> edits = session.edits();
    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
    assertThat(session.edits()).isEqualTo(edits);
  }

  private List<Ref<Hanger>> hang(int count) {
    return session.update(
        "hang",
        tx -> {
          List<Ref<Hanger>> made =
              IntStream.range(0, count)
                  .mapToObj(
                      n ->
                          table.create(
                              switch (keys) {
                                case NONE -> tx;
                                case PLACE_IN_ROW -> tx.keyed(n);
                                case FRAME -> tx.keyed(tx.get(start).frame + 10 * n);
                              },
                              new Hanger(tx.get(start).frame + 10 * n, false)))
                  .toList();
          made.forEach(each -> byFrame.put(tx, tx.get(each).frame, each));
          made.forEach(each -> set.add(tx, each));
          tx.overwrite(plan, new Plan(made));
          tx.setRoot(root, made.getLast());
          return made;
        });
  }

  private void use(ObjectTransaction tx, Use use, Ref<Hanger> held) {
    switch (use) {
      case CHANGE -> strengthen(tx, held);
      case REFER -> tx.keyed("plan").create(new Plan(List.of(held)));
      case FILE -> byFrame.put(tx, -20, held);
      case ADD_TO_SET -> set.add(tx, held);
      case CHANGE_AFTER_ANOTHER_QUERY -> {
        assertThat(otherTable.all(tx)).isEmpty();
        strengthen(tx, held);
      }
    }
  }

  /** Returns the hanger that was at frame 20. They are now at 15 and 25. */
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

  private void takeOff(ObjectTransaction tx, Ref<Hanger> held) {
    tx.modify(plan, old -> new Plan(old.hangers.stream().filter(h -> !h.equals(held)).toList()));
  }

  private void moveTo(int frame) {
    bob.write(tx -> tx.put(start, new Start(frame)));
  }

  private List<Hanger> saved() {
    return bob.read(view -> view.get(plan).hangers.stream().map(view::get).toList());
  }

  private static void strengthen(ObjectTransaction tx, Ref<Hanger> hanger) {
    tx.modify(hanger, old -> new Hanger(old.frame, true));
  }
}
