package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After a redo, a reference to a new object leads to the same thing, or to nothing. */
class RedoIdsTest {
  record Route(String tag, List<Integer> frames) {}

  record Hanger(int number, int frame) {}

  /** How a body comes by two frames, the second of which a colleague changes from 20 to 30. */
  enum Way {
    BY_TAG,
    REPLACED_IN_PLACE,
    LOOKED_UP,
    ONE_MORE_OBSTACLE,
    FILTERED_BY_VALUE,
    BY_SUM,
    BY_ROOT,
    NESTED
  }

  private static final KeyIndex<Route, String> BY_TAG =
      KeyIndex.of(Route.class, "tag", String.class).unique();

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson ann = Keelson.of(DATABASE.connect());
  @AutoClose final Keelson bob = Keelson.of(DATABASE.connect());
  final Table<Route> routes = bob.update(tx -> tx.createTable(Route.class, BY_TAG));
  final Ref<Route> route = bob.update(tx -> routes.create(tx, new Route("R", List.of(10, 20))));
  final Index<Integer, Route> taken = bob.update(tx -> tx.createIndex(Integer.class, Route.class));
  final Sum offset = bob.update(ObjectTransaction::createSum);
  final ObjectEditingSession session = ann.edit();

  @ParameterizedTest
  @EnumSource
  void noHangerGetsTheIdOfOneAtAnotherFrame(Way way) {
    Ref<Hanger> at20 =
        session.update(
            "hang",
            tx -> {
              List<Integer> frames = frames(tx, way);
              tx.create(new Hanger(1, frames.getFirst()));
              return tx.create(new Hanger(2, frames.getLast()));
            });
    session.write("remove", tx -> tx.delete(at20));
    bob.write(
        tx -> {
          tx.put(route, new Route("R", List.of(way == Way.REPLACED_IN_PLACE ? 10 : 20, 30)));
          taken.put(tx, 10, route);
          offset.add(tx, 10);
          tx.raw().setRoot("moved " + route.id(), route.id());
        });

    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void objectsKeepTheirIdsIfOnlyWhatAllShareChangesAndNoSourceIsLost() {
    record Leg(int position, long obstacles, Sum grams, Optional<Ref<Leg>> previous) {}
    bob.write(tx -> taken.putAll(tx, Map.of(1, route, 2, route)));
    Ref<Leg> second =
        session.update(
            "route",
            tx -> {
              long obstacles = taken.entries(tx).count();
              Ref<Leg> first = tx.create(new Leg(1, obstacles, tx.createSum(), Optional.empty()));
              return tx.create(new Leg(2, obstacles, tx.createSum(), Optional.of(first)));
            });
    Leg before = session.read(view -> view.get(second));
    session.write("weigh", tx -> before.grams.add(tx, 7));
    bob.write(tx -> taken.remove(tx, 1));
    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
    bob.write(tx -> taken.putAll(tx, Map.of(1, route, 3, route)));

    session.redo(session.clashes());
    session.save();
    assertThat(bob.<Leg>read(view -> view.get(second)))
        .isEqualTo(new Leg(2, 3, before.grams, before.previous));
    assertThat(bob.read(before.grams::get)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"index", "list", "root"})
  void aHangerIsAlsoKnownByTheFrameUnderWhichItIsFiled(String place) {
    record Spot(int frame, Ref<Hanger> hanger) {}
    record Plan(List<Spot> spots) {}
    var byFrame = bob.update(tx -> tx.createIndex(Integer.class, Hanger.class));
    Ref<Hanger> at20 =
        session.update(
            "hang",
            tx -> {
              List<Spot> spots = new ArrayList<>();
              tx.get(route)
                  .frames
                  .forEach(
                      frame -> spots.add(new Spot(frame, tx.create(new Hanger(spots.size(), 0)))));
              switch (place) {
                case "index" -> spots.forEach(spot -> byFrame.put(tx, spot.frame, spot.hanger));
                case "root" ->
                    spots.forEach(
                        spot -> tx.raw().setRoot("frame " + spot.frame, spot.hanger.id()));
                default -> tx.create(new Plan(spots));
              }
              return spots.getLast().hanger;
            });
    session.write("strengthen", tx -> tx.put(at20, new Hanger(9, 0)));
    bob.write(tx -> tx.put(route, new Route("R", List.of(20, 30))));

    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void equalObjectsKeepTheirIdsIfTheBodyCreatesTheSameAgain() {
    Table<Route> first =
        session.update(
            "tables",
            tx -> {
              tx.get(route);
              return List.of(tx.createTable(Route.class, BY_TAG), tx.createTable(Route.class))
                  .getFirst();
            });
    session.write("use", tx -> first.create(tx, new Route("S", List.of())));
    bob.write(tx -> tx.put(route, new Route("R", List.of())));

    session.redo(session.clashes());
    session.save();
    assertThat(bob.<Long>read(view -> first.all(view).count())).isOne();
  }

  @Test
  void aHangerIsKnownByItsFrameInAParallelList() {
    record Plan(List<Integer> frames, List<Ref<Hanger>> hangers) {}
    Ref<Hanger> at20 =
        session.update(
            "hang",
            tx -> {
              var hangers = List.of(tx.create(new Hanger(1, 0)), tx.create(new Hanger(2, 0)));
              tx.create(new Plan(tx.get(route).frames, hangers));
              return hangers.getLast();
            });
    session.write("strengthen", tx -> tx.put(at20, new Hanger(9, 0)));
    bob.write(tx -> tx.put(route, new Route("R", List.of(20, 30))));

    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"reversed", "maps", "nested", "apart"})
  void aFrameThatIsStoredBesideItsHangerCounts(String layout) {
    record Lists(List<Integer> frames, List<Ref<Hanger>> hangers) {}
    record Maps(Map<String, Integer> frames, Map<String, Ref<Hanger>> hangers) {}
    record Spot(int frame, Ref<Hanger> hanger) {}
    record Spots(Map<String, Spot> all) {}
    Ref<Hanger> at20 =
        session.update(
            "hang",
            tx -> {
              int frame = 20 + (int) offset.get(tx);
              Ref<Hanger> a = tx.create(new Hanger(1, 0));
              Ref<Hanger> b = tx.create(new Hanger(2, 0));
              switch (layout) {
                case "reversed" -> tx.create(new Lists(List.of(frame, 10, 5), List.of(b, a)));
                case "maps" ->
                    tx.create(new Maps(Map.of("a", 10, "b", frame), Map.of("a", a, "b", b)));
                case "nested" ->
                    tx.create(new Spots(Map.of("a", new Spot(10, a), "b", new Spot(frame, b))));
                default -> tx.create(new Route("hung", List.of(10, frame)));
              }
              return b;
            });
    session.write("strengthen", tx -> tx.put(at20, new Hanger(9, 0)));
    bob.write(tx -> offset.add(tx, 10));

    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFrameThatIsOnlyInWhatTheBodyLoopedOverCounts(boolean isStream) {
    bob.write(tx -> taken.putAll(tx, Map.of(10, route, 20, route)));
    Ref<Hanger> at20 =
        session.update(
            "hang",
            tx ->
                (isStream ? taken.entries(tx) : tx.get(route).frames.stream())
                    .map(_ -> tx.create(new Hanger(0, 0)))
                    .toList()
                    .getLast());
    session.write("strengthen", tx -> tx.put(at20, new Hanger(9, 0)));
    bob.write(
        tx -> {
          tx.put(route, new Route("R", List.of(20, 30)));
          taken.remove(tx, 10);
          taken.put(tx, 30, route);
        });

    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @Test
  void aSupportKeepsItsIdOnlyWhileItsHangerAndItsFrameAreBothTheSame() {
    record Support(Ref<Hanger> of, int frame, boolean isPainted) {}
    List<Ref<Hanger>> hangers =
        bob.update(tx -> List.of(tx.create(new Hanger(1, 10)), tx.create(new Hanger(2, 20))));
    Ref<Support> second =
        session.update(
            "support",
            tx ->
                hangers.stream()
                    .map(of -> tx.create(new Support(of, tx.get(of).frame, false)))
                    .toList()
                    .getLast());
    session.write("paint", tx -> tx.modify(second, old -> new Support(old.of, old.frame, true)));
    bob.write(tx -> tx.put(hangers.getFirst(), new Hanger(1, 20)));
    bob.write(tx -> tx.put(hangers.getLast(), new Hanger(2, 30)));

    var edits = session.edits();
    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
    assertThat(session.edits()).isEqualTo(edits);

    bob.write(tx -> tx.put(hangers.getLast(), new Hanger(3, 20)));
    session.redo(session.clashes());
    session.save();
    assertThat(bob.<Support>read(view -> view.get(second)))
        .isEqualTo(new Support(hangers.getLast(), 20, true));
  }

  @Test
  @ExpectedToFail(
      value = "Both runs write the same, and an unchanged object is promised its id",
      withExceptions = AssertionError.class)
  void aHangerIsKnownByAFrameThatOnlyTheApplicationKeeps() {
    Map<Integer, Ref<Hanger>> byFrame =
        session.update(
            "hang",
            tx -> {
              List<Integer> frames = frames(tx, Way.BY_SUM);
              return Map.of(
                  frames.getFirst(),
                  tx.create(new Hanger(1, 0)),
                  frames.getLast(),
                  tx.create(new Hanger(2, 0)));
            });
    session.write(
        "strengthen", tx -> tx.put(Objects.requireNonNull(byFrame.get(20)), new Hanger(9, 0)));
    bob.write(tx -> offset.add(tx, 10));

    assertThatThrownBy(() -> session.redo(session.clashes()))
        .isInstanceOf(NoSuchObjectException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 30})
  void aHangerIsKnownByItsFrameThoughTheKindsDiffer(int newStart) {
    record Kind(String name) {}
    record Support(int frame, Ref<Kind> kind) {}
    Ref<Kind> fixed = bob.update(tx -> tx.create(new Kind("fixed")));
    Ref<Kind> sliding = bob.update(tx -> tx.create(new Kind("sliding")));
    Ref<Hanger> start = bob.update(tx -> tx.create(new Hanger(0, 10)));
    Ref<Support> at20 =
        session.update(
            "hang",
            tx -> {
              tx.create(new Support(tx.get(start).frame, fixed));
              return tx.create(new Support(tx.get(start).frame + 10, sliding));
            });
    bob.write(tx -> tx.put(start, new Hanger(0, newStart)));
    session.redo(session.clashes());

    assertThat(session.<Integer>read(view -> view.find(at20).map(Support::frame).orElse(20)))
        .isEqualTo(20);
  }

  private List<Integer> frames(ObjectTransaction tx, Way way) {
    return switch (way) {
      case BY_TAG -> tx.get(routes.find(tx, BY_TAG, "R").orElseThrow()).frames;
      case REPLACED_IN_PLACE -> tx.get(route).frames;
      case LOOKED_UP -> shifted(taken.get(tx, 10).isPresent());
      case ONE_MORE_OBSTACLE -> shifted(!taken.entries(tx).toList().isEmpty());
      case FILTERED_BY_VALUE -> shifted(!tx.get(route).frames.contains(10));
      case BY_SUM -> shifted(offset.get(tx) > 0);
      case BY_ROOT -> shifted(tx.raw().root("moved " + route.id()).isPresent());
      case NESTED -> shifted(ann.read(view -> taken.get(view, 10).isPresent()));
    };
  }

  private static List<Integer> shifted(boolean isShifted) {
    return isShifted ? List.of(20, 30) : List.of(10, 20);
  }
}
