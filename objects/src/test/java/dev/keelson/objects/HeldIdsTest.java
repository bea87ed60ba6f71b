package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.testkit.TestDatabase;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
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
    CHANGE_IF_FOUND,
    PICK_FROM_ALL
  }

  enum LookUp {
    INDEX,
    TABLE,
    SET,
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
  final ObjectEditingSession session = ann.edit();

  @ParameterizedTest
  @EnumSource
  void anyUseOfAHeldIdIsRefused(Use use) {
    Ref<Hanger> at20 = hang(2).getLast();
    session.write(
        "use",
        tx -> {
          switch (use) {
            case CHANGE -> strengthen(tx, at20);
            case REFER -> tx.create(new Plan(List.of(at20)));
            case FILE -> byFrame.put(tx, -20, at20);
            case CHANGE_IF_FOUND -> tx.find(at20).ifPresent(_ -> strengthen(tx, at20));
            case PICK_FROM_ALL ->
                tx.get(plan)
                    .hangers
                    .forEach(
                        each -> tx.modify(each, old -> new Hanger(old.frame, each.equals(at20))));
          }
        });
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
  void aNewEditHoldsARedoneIdOnlyAfterADisplay() {
    Ref<Hanger> second = hang(2).getLast();
    moveTo(15);
    session.redo(session.clashes());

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

  @Test
  @ExpectedToFail(
      value = "It looks like an unchanged copy at another position, which a later edit may hold",
      withExceptions = AssertionError.class)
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
          return made;
        });
  }

  private Ref<Hanger> last(ObjectTransaction tx, LookUp way) {
    return switch (way) {
      case INDEX -> byFrame.descendingRange(tx, null, null).findFirst().orElseThrow().getValue();
      case TABLE -> table.all(tx).filter(each -> tx.get(each).frame >= 20).findAny().orElseThrow();
      case SET -> set.stream(tx).filter(each -> tx.get(each).frame >= 20).findAny().orElseThrow();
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
