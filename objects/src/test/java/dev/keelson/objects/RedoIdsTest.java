package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.testkit.TestDatabase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A redo gives the same key the same id, and guesses no other. */
class RedoIdsTest {
  record Route(List<Integer> frames) {}

  record Hanger(int strength) {}

  record Bracket(int size) {}

  record Plan(List<Ref<Hanger>> hangers) {}

  enum Call {
    CREATE,
    NEAR,
    APART,
    MEMBER,
    MEMBER_NEAR,
    INDEX,
    SET,
    TABLE,
    SUM,
    DOCUMENT,
    DOCUMENT_MEMBER,
    DOCUMENT_INDEX,
    DOCUMENT_SET,
    DOCUMENT_TABLE
  }

  private static final KeyIndex<Hanger, Integer> BY_STRENGTH =
      KeyIndex.of(Hanger.class, "strength", Integer.class);

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Ref<Route> route = bob.update(tx -> tx.create(new Route(List.of(10, 20))));
  final Ref<Plan> plan = bob.update(tx -> tx.create(new Plan(List.of())));
  final Table<Hanger> table = bob.update(tx -> tx.createTable(Hanger.class));
  final ObjectEditingSession session = ann.edit();

  @ParameterizedTest
  @EnumSource
  void everyCallThatCreatesTakesAKey(Call call) {
    long id = createAndRead(tx -> create(tx.keyed("it"), call));

    session.redo(session.clashes());
    session.save();
    assertThat(bob.raw().<byte[]>read(view -> view.get(id))).isNotNull();
  }

  @ParameterizedTest
  @EnumSource
  void withoutAKeyTheRedoIsRefusedAndNamesTheCall(Call call) {
    session.write(
        "create",
        tx -> {
          tx.get(route);
          create(tx, call);
        });
    setFrames(30);
    assertRedoIsRefused();
  }

  @Test
  void plainBytesTakeKeysToo() {
    List<Long> ids =
        session.update(
            "create",
            tx -> {
              byte[] value = {tx.get(route).frames.getFirst().byteValue()};
              return List.of(
                  tx.raw().keyed(1).create(value),
                  tx.raw().keyed(2).create(value, route.id()),
                  tx.raw().keyed(3).createApart(value));
            });
    session.write("read", tx -> ids.forEach(tx.raw()::get));
    setFrames(30);

    session.redo(session.clashes());
    session.save();
    assertThat(ids)
        .allMatch(id -> bob.raw().read(view -> Objects.requireNonNull(view.get(id))[0] == 30));
  }

  @Test
  void aHangerIsKnownByAFrameThatOnlyTheApplicationKeeps() {
    Ref<Hanger> at20 = hangAt(20, session);
    session.write("strengthen", tx -> tx.overwrite(at20, new Hanger(9)));
    setFrames(20, 30);

    session.redo(session.clashes());
    session.save();
    assertThat(saved()).containsExactly(new Hanger(9), new Hanger(0));
  }

  @Test
  void aChangeToAnObjectWhoseKeyIsNoLongerUsedIsRefused() {
    Ref<Hanger> at20 = hangAt(20, session);
    session.write("refer", tx -> tx.keyed("plan").create(new Plan(List.of(at20))));
    setFrames(10, 30);
    assertRedoIsRefused();
  }

  enum Removal {
    FROM_A_LIST,
    FROM_A_SET,
    FROM_AN_INDEX,
    DELETION
  }

  @ParameterizedTest
  @EnumSource
  void aRemovalOfAnObjectThatMayReturnUnderAnotherKeyIsRefused(Removal removal) {
    hangAndRemove(removal);
    setFrames(30);
    assertRedoIsRefused();
  }

  @ParameterizedTest
  @EnumSource
  void aRemovalIsRedoneIfItsObjectKeepsItsKeyOrNoKeyIsNew(Removal removal) {
    hangAndRemove(removal);
    setFrames(10, 30);
    assertThat(session.redo(session.clashes())).hasSize(2);
    setFrames(30);
    assertThat(session.redo(session.clashes())).hasSize(2);
  }

  /** Hangs a hanger at each frame, and then removes the first in another edit. */
  private void hangAndRemove(Removal removal) {
    RefSet<Hanger> set = bob.update(tx -> tx.createSet(Hanger.class));
    Index<Integer, Hanger> index = bob.update(tx -> tx.createIndex(Integer.class, Hanger.class));
    Ref<Hanger> held =
        session.update(
            "hang",
            tx -> {
              List<Ref<Hanger>> made = new ArrayList<>();
              for (int frame : tx.get(route).frames) {
                made.add(tx.keyed(frame).create(new Hanger(frame)));
                set.add(tx, made.getLast());
                index.put(tx, frame, made.getLast());
              }
              return tx.modify(plan, _ -> new Plan(made)).hangers.getFirst();
            });
    session.write(
        "remove",
        tx -> {
          List<Ref<Hanger>> rest = new ArrayList<>(tx.get(plan).hangers);
          rest.remove(held);
          switch (removal) {
            case FROM_A_LIST -> tx.put(plan, new Plan(rest));
            case FROM_A_SET -> set.remove(tx, held);
            case FROM_AN_INDEX -> index.remove(tx, 10);
            case DELETION -> tx.find(held).ifPresent(_ -> tx.delete(held));
          }
        });
  }

  @Test
  void anEditThatIsHeldThroughARedoCanBeDiscarded() {
    Edit step = session.write("hang", tx -> tx.keyed(1).create(new Hanger(firstFrame(tx))));
    ObjectEditingSession other = ann.edit();
    other.write("hang", tx -> tx.keyed(1).create(new Hanger(0)));
    setFrames(30);
    List<Edit> redone = session.redo(session.clashes());

    assertThat(other.discard(step)).isEmpty();
    assertThat(session.discard(step)).isEqualTo(redone);
    assertThat(session.edits()).isEmpty();
  }

  @Test
  void aKeyThatComesBackHasItsIdAgainAlsoInAReopenedFile(@TempDir Path folder) {
    Ref<Hanger> at20;
    try (ObjectEditingSession inFile = ann.edit(folder.resolve("work"))) {
      at20 = hangAt(20, inFile);
      setFrames(10);
      inFile.redo(inFile.clashes());
      setFrames(20, 30);
      inFile.redo(inFile.clashes());
      inFile.write("strengthen", tx -> tx.overwrite(at20, new Hanger(9)));
    }
    try (ObjectEditingSession reopened = ann.edit(folder.resolve("work"))) {
      reopened.write("reverse", tx -> tx.modify(plan, old -> new Plan(old.hangers.reversed())));
      reopened.save();
    }
    assertThat(saved()).containsExactly(new Hanger(0), new Hanger(9));
  }

  @Test
  void oneObjectWithoutAKeyIsEnoughForARefusal() {
    createAndRead(
        tx -> {
          tx.create(new Bracket(1));
          return tx.keyed("it").create(new Hanger(0)).id();
        });
    assertRedoIsRefused();
  }

  @Test
  void aLookUpThatFindsNothingInTheNewRunStillCounts() {
    Ref<Hanger> held = session.update("hang", tx -> tx.create(new Hanger(firstFrame(tx))));
    session.write("remove", tx -> tx.find(held).ifPresent(_ -> tx.delete(held)));
    setFrames(30);
    assertRedoIsRefused();
  }

  @Test
  void aDependencyThatOnlyTheNewRunHasCounts() {
    Ref<Hanger> held =
        session.update(
            "hang",
            tx -> {
              Ref<Hanger> hanger = tx.create(new Hanger(0));
              if (firstFrame(tx) == 30) {
                tx.put(plan, new Plan(List.of(hanger)));
              }
              return hanger;
            });
    session.write(
        "take it off",
        tx ->
            tx.modify(
                plan, old -> new Plan(old.hangers.stream().filter(h -> !h.equals(held)).toList())));
    setFrames(30);
    assertRedoIsRefused();
  }

  @Test
  void aRefusedBodyDoesNotRunSoItHandsOutNoOtherId() {
    List<Ref<Hanger>> held = new ArrayList<>();
    session.write("hang", tx -> held.add(tx.create(new Hanger(firstFrame(tx)))));
    setFrames(30);

    assertRedoIsRefused();
    assertThat(held).hasSize(1);
  }

  @Test
  void aLaterEditThatMustRunAgainNeedsKeysToo() {
    Ref<Hanger> first =
        session.update("hang", tx -> tx.keyed(1).create(new Hanger(firstFrame(tx))));
    session.write("copy", tx -> tx.create(tx.get(first)));
    setFrames(30);
    assertRedoIsRefused();
  }

  @Test
  void anObjectMayNotLoseItsKeyInTheNewRun() {
    session.write("hang", tx -> (firstFrame(tx) == 10 ? tx.keyed(1) : tx).create(new Hanger(0)));
    setFrames(30);
    assertRedoIsRefused();
  }

  @Test
  void anEditThatDoesNotRunAgainNeedsNoKeys() {
    Ref<Hanger> one = session.update("one", tx -> table.create(tx, new Hanger(1)));
    session.write("two", tx -> table.create(tx.keyed(2), new Hanger(firstFrame(tx))));
    Ref<Hanger> three = session.update("three", tx -> table.create(tx, new Hanger(3)));
    setFrames(30);

    assertThat(session.redo(session.clashes())).hasToString("[two]");
    session.save();
    assertThat(bob.<List<Hanger>>read(view -> view.getAll(List.of(one, three))))
        .containsExactly(new Hanger(1), new Hanger(3));
  }

  @Test
  void aFirstCreationInARedoNeedsAKeyOnlyForTheNextRedo() {
    session.write(
        "hang if far",
        tx -> {
          if (firstFrame(tx) > 10) {
            table.create(tx, new Hanger(0));
          }
        });
    setFrames(30);
    assertThat(session.redo(session.clashes())).hasSize(1);

    setFrames(40);
    assertRedoIsRefused();
  }

  @Test
  void aTableKeepsItsIdThoughItGainsAnIndex() {
    Table<Hanger> made =
        session.update(
            "table",
            tx ->
                firstFrame(tx) == 10
                    ? tx.keyed("table").createTable(Hanger.class)
                    : tx.keyed("table").createTable(Hanger.class, BY_STRENGTH));
    Ref<Hanger> member = session.update("use", tx -> made.create(tx.keyed(1), new Hanger(7)));
    setFrames(30);

    session.redo(session.clashes());
    session.save();
    assertThat(bob.<List<Ref<Hanger>>>read(view -> made.where(view, BY_STRENGTH, 7).toList()))
        .containsExactly(member);
  }

  @Test
  void keysNestAndBelongToOneEdit() {
    List<Ref<Hanger>> made =
        session.update(
            "hang",
            tx ->
                List.of(
                    tx.keyed("port").keyed(1).create(new Hanger(firstFrame(tx))),
                    tx.keyed("starboard").keyed(1).create(new Hanger(1)),
                    tx.keyed(1).create(new Hanger(2))));
    Ref<Plan> later = session.update("plan", tx -> tx.keyed(1).create(new Plan(made)));
    setFrames(30);

    session.redo(session.clashes());
    assertThat(session.<List<Hanger>>read(view -> view.getAll(view.get(later).hangers)))
        .containsExactly(new Hanger(30), new Hanger(1), new Hanger(2));
  }

  @Test
  void aKeyThatIsUsedTwiceOrEqualsNoOtherIsRefusedAtOnce() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                session.write(
                    "twice",
                    tx -> {
                      tx.keyed(10).create(new Hanger(0));
                      tx.keyed(10).create(new Bracket(0));
                    }))
        .withMessageContaining("key 10");
    int[] array = {1};
    for (Object key : List.of(array, Optional.of(array), Map.entry(1, array))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> session.write("array", tx -> tx.keyed("a").keyed(key)));
    }
    assertThat(session.edits()).isEmpty();
  }

  @Test
  void aKeyThatIsChangedAfterItsUseIsRefused() {
    List<Integer> path = new ArrayList<>();
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                session.write(
                    "walk",
                    tx -> {
                      tx.keyed(path).create(new Hanger(0));
                      path.add(1);
                    }))
        .withMessageContaining("immutable");

    session.write("hang", tx -> tx.keyed(path).create(new Hanger(firstFrame(tx))));
    path.add(2);
    setFrames(30);
    assertThatThrownBy(() -> session.redo(session.clashes())).hasMessageContaining("immutable");
    assertThat(session.edits()).hasSize(1);
  }

  @Test
  void outsideAnEditKeysAreIgnored() {
    List<Ref<Hanger>> made =
        ann.update(
            tx -> List.of(tx.keyed(1).create(new Hanger(1)), tx.keyed(1).create(new Hanger(2))));
    assertThat(bob.<List<Hanger>>read(view -> view.getAll(made)))
        .containsExactly(new Hanger(1), new Hanger(2));
  }

  /** One edit creates, a second reads that object, and then a colleague makes the first clash. */
  private long createAndRead(ToLongFunction<ObjectTransaction> creation) {
    long id =
        session.update(
            "create",
            tx -> {
              tx.get(route);
              return creation.applyAsLong(tx);
            });
    session.write("read", tx -> assertThat(tx.raw().get(id)).isNotNull());
    setFrames(30);
    return id;
  }

  private long create(ObjectTransaction tx, Call call) {
    Hanger value = new Hanger(0);
    Document document =
        new Document("Hanger", JsonNodeFactory.instance.objectNode().put("strength", 0));
    return switch (call) {
      case CREATE -> tx.create(value).id();
      case NEAR -> tx.create(value, route).id();
      case APART -> tx.createApart(value).id();
      case MEMBER -> table.create(tx, value).id();
      case MEMBER_NEAR -> table.create(tx, value, route).id();
      case INDEX -> tx.createIndex(String.class, Hanger.class).id();
      case SET -> tx.createSet(Hanger.class).id();
      case TABLE -> tx.createTable(Hanger.class, BY_STRENGTH).id();
      case SUM -> tx.createSum().id();
      case DOCUMENT -> Documents.create(tx, document, null).id();
      case DOCUMENT_MEMBER -> new DocumentTable(table.id()).createMember(tx, document, null).id();
      case DOCUMENT_INDEX -> DocumentIndex.create(tx, "String");
      case DOCUMENT_SET -> Documents.createSet(tx).id();
      case DOCUMENT_TABLE -> DocumentTable.create(tx, List.of());
    };
  }

  /** Hangs an equal hanger at each of the route's frames, and returns one. */
  private Ref<Hanger> hangAt(int wanted, ObjectEditingSession in) {
    Map<Integer, Ref<Hanger>> made =
        in.update(
            "hang",
            tx -> {
              List<Integer> frames = tx.get(route).frames;
              Map<Integer, Ref<Hanger>> byFrame =
                  frames.stream()
                      .collect(
                          Collectors.toMap(
                              frame -> frame, frame -> tx.keyed(frame).create(new Hanger(0))));
              tx.overwrite(plan, new Plan(frames.stream().map(byFrame::get).toList()));
              return byFrame;
            });
    return Objects.requireNonNull(made.get(wanted));
  }

  private void assertRedoIsRefused() {
    List<Edit> edits = session.edits();
    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class)
        .hasMessageContaining("tx.keyed(key).create");
    assertThat(session.edits()).isEqualTo(edits);
  }

  private int firstFrame(ObjectView view) {
    return view.get(route).frames.getFirst();
  }

  private void setFrames(Integer... frames) {
    bob.write(tx -> tx.put(route, new Route(List.of(frames))));
  }

  private List<Hanger> saved() {
    return bob.read(view -> view.getAll(view.get(plan).hangers));
  }
}
