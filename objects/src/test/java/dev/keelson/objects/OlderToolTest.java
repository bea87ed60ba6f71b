package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.ConflictException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.testkit.TestDatabase;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a tool that sees only part of an object may do to it, against a real database. */
@SuppressWarnings("SameNameButDifferent") // Two versions of each record.
class OlderToolTest {
  interface New {
    record Point(int x, int y, int z) {}

    record Route(String name, List<Point> points) {}

    record Mat(String kind, String grade, String heat) {}

    sealed interface Part {}

    record Fitting(String tag, String certificate) implements Part {}

    record Plate(String tag, Mat mat) implements Part {}

    record Pipe(
        String name,
        List<Part> parts,
        List<Part> spares,
        Optional<Mat> mat,
        Map<String, Mat> mats) {}

    record Size(double width, double height) {}

    record Gauge(
        String name,
        double length,
        Optional<Integer> bore,
        long serial,
        BigDecimal price,
        OffsetDateTime at,
        List<Long> marks,
        Map<Double, Size> sizes) {}

    record Tag(String name, String colour) {}
  }

  interface Old {
    record Point(int x, int y) {}

    record Route(String name, List<Point> points) {}

    record Mat(String kind, String grade) {}

    sealed interface Part {}

    record Fitting(String tag) implements Part {}

    record Plate(String tag, Mat mat) implements Part {}

    record Pipe(
        String name,
        List<Part> parts,
        List<Part> spares,
        Optional<Mat> mat,
        Map<String, Mat> mats) {
      Pipe with(List<Part> parts, List<Part> spares) {
        return new Pipe(name, parts, spares, mat, mats);
      }

      Pipe with(Optional<Mat> mat, Map<String, Mat> mats) {
        return new Pipe(name, parts, spares, mat, mats);
      }
    }

    record Size(float width, float height) {}

    record Gauge(
        String name,
        float length,
        int bore,
        double serial,
        double price,
        Instant at,
        List<Double> marks,
        Map<Float, Size> sizes) {
      Gauge with(String name, List<Double> marks, Map<Float, Size> sizes) {
        return new Gauge(name, length, bore, serial, price, at, marks, sizes);
      }
    }

    record Tag(String name) {}
  }

  private static final New.Mat AH36 = new New.Mat("steel", "AH36", "H-17");
  private static final New.Part F1 = new New.Fitting("F1", "C-1");
  private static final New.Part F2 = new New.Fitting("F2", "C-2");
  private static final New.Pipe PIPE =
      new New.Pipe(
          "P",
          List.of(F1, F2, new New.Plate("PL", AH36)),
          List.of(),
          Optional.of(AH36),
          Map.of("hull", AH36));
  private static final long ODD = 9007199254740993L;
  private static final New.Gauge GAUGE =
      new New.Gauge(
          "G",
          123456.789,
          Optional.of(50),
          ODD,
          new BigDecimal("0.10000000000000000001"),
          OffsetDateTime.parse("2024-01-01T12:00:01+01:00"),
          List.of(1L, ODD),
          Map.of(0.1, new New.Size(0.3, 0.7)));

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());

  private <N> Ref<N> store(N value) {
    return db.update(tx -> tx.create(value));
  }

  private <N> N read(Ref<N> ref) {
    return db.read(tx -> tx.get(ref));
  }

  private <N, O> N edited(N value, Class<O> older, UnaryOperator<O> edit) {
    Ref<N> ref = store(value);
    db.write(tx -> tx.modify(ref.as(older), edit));
    return read(ref);
  }

  private void assertRefused(String words, Consumer<ObjectTransaction> body) {
    assertThatThrownBy(() -> db.write(body))
        .isInstanceOf(WrongTypeException.class)
        .hasMessageContaining(words);
  }

  private <N, O> void assertRefused(String field, N value, Class<O> older, UnaryOperator<O> edit) {
    Ref<N> ref = store(value);
    assertRefused(field, tx -> tx.modify(ref.as(older), edit));
    assertThat(read(ref)).isEqualTo(value);
  }

  private static New.Route route(int... xyz) {
    var points = new New.Point[xyz.length / 3];
    for (int i = 0; i < points.length; i++) {
      points[i] = new New.Point(xyz[3 * i], xyz[3 * i + 1], xyz[3 * i + 2]);
    }
    return new New.Route("R", List.of(points));
  }

  private static UnaryOperator<Old.Route> points(UnaryOperator<List<Old.Point>> edit) {
    return route -> new Old.Route(route.name(), edit.apply(route.points()));
  }

  @Test
  void pointsThatAreAllMovedDoNotTakeEachOthersHeights() {
    var shift = points(all -> all.stream().map(p -> new Old.Point(p.x() + 1000, p.y())).toList());
    assertRefused(
        "points.z", route(0, 0, 10, 1000, 500, 20, 2000, 900, 30), Old.Route.class, shift);
    assertRefused("points.z", route(0, 0, 10, 1000, 0, 20, 2000, 0, 30), Old.Route.class, shift);
  }

  @Test
  void mirroredPointsAreNotTakenForReversedOnes() {
    New.Route symmetric = route(-1, 0, 10, 1, 0, 20);
    var mirror = points(all -> all.stream().map(p -> new Old.Point(-p.x(), p.y())).toList());
    assertRefused("points.z", symmetric, Old.Route.class, mirror);

    Ref<New.Route> ref = store(symmetric);
    Ref<Old.Route> old = ref.as(Old.Route.class);
    db.write(tx -> tx.put(old, points(List::reversed).apply(tx.get(old))));
    assertThat(read(ref)).isEqualTo(route(1, 0, 20, -1, 0, 10));
  }

  @Test
  void shiftedPointsAreNotTakenForARemoval() {
    New.Route even = route(0, 0, 10, 1, 0, 20, 2, 0, 30);
    var shift =
        points(all -> all.stream().limit(2).map(p -> new Old.Point(p.x() + 1, p.y())).toList());
    assertRefused("points.z", even, Old.Route.class, shift);

    Ref<New.Route> ref = store(even);
    Ref<Old.Route> old = ref.as(Old.Route.class);
    db.write(tx -> tx.put(old, points(all -> all.subList(1, 3)).apply(tx.get(old))));
    assertThat(read(ref)).isEqualTo(route(1, 0, 20, 2, 0, 30));
  }

  @Test
  void shiftedPointsAreNotTakenForAnInsertion() {
    New.Route even = route(1, 0, 10, 2, 0, 20);
    var shiftAndAppend =
        points(all -> List.of(new Old.Point(0, 0), new Old.Point(1, 0), new Old.Point(2, 0)));
    assertRefused("points.z", even, Old.Route.class, shiftAndAppend);

    Ref<New.Route> ref = store(even);
    Ref<Old.Route> old = ref.as(Old.Route.class);
    var insert = points(all -> List.of(new Old.Point(0, 0), all.get(0), all.get(1)));
    db.write(tx -> tx.put(old, insert.apply(tx.get(old))));
    assertThat(read(ref)).isEqualTo(route(0, 0, 0, 1, 0, 10, 2, 0, 20));
  }

  @Test
  void racingOverwritesDoNotConflict() {
    Ref<New.Tag> tag = store(new New.Tag("a", "red"));
    IntStream.range(0, 100)
        .parallel()
        .forEach(
            i -> {
              try (var tx = db.begin()) {
                tx.overwrite(tag.as(Old.Tag.class), new Old.Tag("b" + i));
                tx.commit();
              }
            });
    assertThat(read(tag).name()).startsWith("b");
    assertThat(read(tag).colour()).isEqualTo("red");
  }

  @Test
  void pointsThatLookAlikeAreToldApartByTheirInstances() {
    New.Route riser = route(0, 0, 10, 0, 0, 20, 5, 0, 20);
    assertThat(edited(riser, Old.Route.class, points(all -> all.subList(1, 3))))
        .isEqualTo(route(0, 0, 20, 5, 0, 20));
    assertThat(edited(route(0, 0, 10, 0, 0, 20), Old.Route.class, points(List::reversed)))
        .isEqualTo(route(0, 0, 20, 0, 0, 10));
    var rebuilt = points(all -> List.of(new Old.Point(0, 0), new Old.Point(5, 0)));
    assertRefused("points.z", riser, Old.Route.class, rebuilt);
  }

  @Test
  void equalValuesInTheSamePositionsProveNothingOnceTheListHasChanged() {
    // The first point goes and the rest move to the origin, or the last point goes.
    var rebased = points(all -> List.of(new Old.Point(0, 0), new Old.Point(1, 0)));
    assertRefused("points.z", route(0, 0, 10, 1, 0, 20, 2, 0, 30), Old.Route.class, rebased);
    // F1 goes and F2 is numbered anew, or F2 goes.
    assertRefused(
        "parts.certificate",
        PIPE,
        Old.Pipe.class,
        p -> p.with(List.of(new Old.Fitting("F1"), p.parts().get(2)), List.of()));
  }

  @Test
  void aPointWithoutUnknownFieldsIsNotTakenForItsShiftedNeighbour() {
    Ref<New.Route> ref = store(route(1, 0, 20, 2, 0, 30));
    Ref<Old.Route> old = ref.as(Old.Route.class);
    db.write(tx -> tx.modify(old, points(a -> List.of(new Old.Point(0, 0), a.get(0), a.get(1)))));
    assertRefused("points.z", tx -> tx.modify(old, points(all -> List.of(new Old.Point(0, 0)))));
    db.write(tx -> tx.modify(old, points(all -> all.subList(0, 2))));
    assertThat(read(ref)).isEqualTo(route(0, 0, 0, 1, 0, 20));
  }

  @Test
  void aRebuiltValueThatIsUnchangedKeepsItsUnknownFieldsIfThereIsNoChoice() {
    var both = new Old.Route("S", List.of(new Old.Point(-1, 0), new Old.Point(1, 0)));
    New.Route level = route(-1, 0, 10, 1, 0, 10);
    assertThat(edited(level, Old.Route.class, old -> both).points()).isEqualTo(level.points());

    New.Route sloped = route(-1, 0, 10, 1, 0, 20);
    var last = points(all -> List.of(all.getFirst(), new Old.Point(1, 0)));
    assertThat(edited(sloped, Old.Route.class, last)).isEqualTo(sloped);
    // They may have been mirrored, and listed from left to right again.
    assertRefused("points.z", sloped, Old.Route.class, old -> both);
  }

  @Test
  void anInstanceIsKnownWhereverItWasRead() {
    Ref<New.Route> ref = store(route(0, 0, 10, 1, 0, 20, 2, 0, 30));
    Ref<Old.Route> old = ref.as(Old.Route.class);
    Old.Route shown;
    try (Keelson other = Keelson.of(DATABASE.connect())) {
      shown = other.read(tx -> tx.get(old));
    }
    db.write(tx -> tx.put(old, points(all -> all.subList(1, 3)).apply(shown)));
    try (var tx = db.begin()) {
      tx.overwrite(old, points(List::reversed).apply(shown));
      tx.commit();
    }
    assertThat(read(ref)).isEqualTo(route(2, 0, 30, 1, 0, 20, 0, 0, 10));
  }

  @Test
  void theCacheCountsWhatItTakesToRememberTheInstances() {
    Ref<New.Route> ref = store(route(new int[3 * 500]));
    read(ref);
    long current = db.stats().cachedBytes();
    read(ref.as(Old.Route.class));
    assertThat(db.stats().cachedBytes() - current).isGreaterThan(500 * 128);
  }

  @Test
  void anOutdatedInstanceDoesNotUndoAChangeThatTheToolCannotSee() {
    Ref<New.Route> ref = store(route(0, 0, 10));
    Ref<Old.Route> old = ref.as(Old.Route.class);
    Old.Route shown = read(old);
    db.write(tx -> tx.put(ref, route(0, 0, 11)));
    assertRefused("points.z", tx -> tx.put(old, new Old.Route("S", shown.points())));
  }

  @Test
  void aConstructorThatSortsOrCopiesAListDoesNotMixUpItsElements() {
    record Route(String name, List<Old.Point> points) {
      Route {
        points = new ArrayList<>(points);
        points.sort(Comparator.comparingInt(Old.Point::x));
      }
    }
    New.Route route = route(2, 0, 30, 0, 0, 10, 1, 0, 20);
    assertThat(edited(route, Route.class, r -> new Route("S", r.points())).points())
        .isEqualTo(route.points());
    assertThat(edited(route, Route.class, r -> new Route("R", r.points().subList(1, 3))))
        .isEqualTo(route(1, 0, 20, 2, 0, 30));
  }

  @Test
  void elementsThatASetShowsAsOneAreNotDropped() {
    record Route(String name, Set<Old.Point> points) {}
    New.Route riser = route(0, 0, 10, 0, 0, 20, 5, 0, 20);
    assertThat(edited(riser, Route.class, r -> new Route("S", r.points())).points())
        .isEqualTo(riser.points());
    assertThat(
            edited(riser, Route.class, r -> new Route("R", Set.of(r.points().iterator().next()))))
        .isEqualTo(route(0, 0, 10, 0, 0, 20));
    assertRefused("points.z", riser, Route.class, r -> new Route("R", Set.of(new Old.Point(0, 0))));
  }

  @Test
  void reorderingInsertionAndRemovalKeepUnknownFields() {
    New.Route route = route(0, 0, 10, 1, 0, 20, 2, 0, 30);
    assertThat(edited(route, Old.Route.class, points(List::reversed)))
        .isEqualTo(route(2, 0, 30, 1, 0, 20, 0, 0, 10));
    assertThat(edited(route, Old.Route.class, points(all -> all.subList(1, 3))))
        .isEqualTo(route(1, 0, 20, 2, 0, 30));
    var insert = points(all -> List.of(all.get(0), new Old.Point(7, 7), all.get(1), all.get(2)));
    assertThat(edited(route, Old.Route.class, insert))
        .isEqualTo(route(0, 0, 10, 7, 7, 0, 1, 0, 20, 2, 0, 30));
  }

  @Test
  void aReplacementDoesNotInheritUnknownFields() {
    var stainless = new Old.Mat("steel", "316L");
    assertRefused(
        "parts.certificate",
        PIPE,
        Old.Pipe.class,
        p ->
            p.with(List.of(p.parts().get(0), new Old.Fitting("NEW"), p.parts().get(2)), List.of()));
    assertRefused("mat.heat", PIPE, Old.Pipe.class, p -> p.with(Optional.of(stainless), p.mats()));
    assertRefused(
        "mats.heat", PIPE, Old.Pipe.class, p -> p.with(p.mat(), Map.of("hull", stainless)));
    var otherPlate = new Old.Plate("NEW", new Old.Mat("steel", "AH36"));
    assertRefused(
        "parts.mat.heat",
        PIPE,
        Old.Pipe.class,
        p -> p.with(List.of(p.parts().get(0), p.parts().get(1), otherPlate), List.of()));
  }

  @Test
  void aRecordIsReplacedInTwoSteps() {
    Ref<New.Pipe> pipe = store(PIPE);
    var stainless = Optional.of(new Old.Mat("steel", "316L"));
    db.write(
        tx -> {
          tx.modify(pipe.as(Old.Pipe.class), p -> p.with(Optional.empty(), p.mats()));
          tx.modify(pipe.as(Old.Pipe.class), p -> p.with(stainless, p.mats()));
        });
    assertThat(read(pipe).mat()).contains(new New.Mat("steel", "316L", null));
  }

  @Test
  void aRecordTakesItsUnknownFieldsToAnotherField() {
    assertThat(edited(PIPE, Old.Pipe.class, p -> p.with(List.of(), p.parts())).spares())
        .isEqualTo(PIPE.parts());
    assertThat(
            edited(PIPE, Old.Pipe.class, p -> p.with(p.mat(), Map.of("deck", p.mat().get())))
                .mats())
        .isEqualTo(Map.of("deck", AH36));
    var rebuilt = Map.of("deck", new Old.Mat("steel", "AH36"));
    assertRefused("mats.heat", PIPE, Old.Pipe.class, p -> p.with(p.mat(), rebuilt));
  }

  @Test
  void aRecordTakesItsUnknownFieldsToAnotherObjectInOneTransactionOrTwo() {
    Old.Pipe empty = new Old.Pipe("Q", List.of(), List.of(), Optional.empty(), Map.of());
    for (int transactions = 1; transactions <= 2; transactions++) {
      Ref<Old.Pipe> from = store(PIPE).as(Old.Pipe.class);
      Ref<Old.Pipe> to = store(empty);
      List<Old.Part> clipboard = read(from).parts();
      Consumer<ObjectTransaction> cut = tx -> tx.put(from, empty);
      Consumer<ObjectTransaction> paste = tx -> tx.put(to, empty.with(clipboard, List.of()));
      (transactions == 1 ? List.of(cut.andThen(paste)) : List.of(cut, paste)).forEach(db::write);
      assertThat(read(to.as(New.Pipe.class)).parts()).isEqualTo(PIPE.parts());
    }
  }

  @Test
  void aCopyHasTheUnknownFieldsOfTheRecordsThatItPassesOn() {
    Ref<Old.Tag> tag = store(new New.Tag("a", "red")).as(Old.Tag.class);
    assertThat(read(store(read(tag)).as(New.Tag.class))).isEqualTo(new New.Tag("a", "red"));
    New.Route route = route(0, 0, 10, 1, 0, 20);
    Old.Route seen = read(store(route).as(Old.Route.class));
    assertThat(read(store(new Old.Route("R", seen.points())).as(New.Route.class))).isEqualTo(route);
  }

  @Test
  void objectsThatSwapTheirValuesDoNotMixUpUnknownFields() {
    Ref<Old.Tag> red = store(new New.Tag("a", "red")).as(Old.Tag.class);
    Ref<Old.Tag> blue = store(new New.Tag("b", "blue")).as(Old.Tag.class);
    assertRefused("colour", tx -> tx.put(red, tx.get(blue)));

    Ref<Old.Tag> plain = store(new Old.Tag("c"));
    db.write(tx -> tx.put(plain, tx.get(blue)));
    assertThat(read(plain.as(New.Tag.class))).isEqualTo(new New.Tag("b", "blue"));
  }

  @Test
  void aRecordThatIsRebuiltOnItsWayToAnotherObjectDoesNotDropUnknownFields() {
    Ref<Old.Pipe> from = store(PIPE).as(Old.Pipe.class);
    Old.Pipe empty = new Old.Pipe("Q", List.of(), List.of(), Optional.empty(), Map.of());
    Consumer<ObjectTransaction> copy =
        tx -> tx.create(empty.with(List.of(new Old.Fitting(fittingOf(tx.get(from)))), List.of()));
    assertRefused("parts.certificate", copy.andThen(tx -> tx.put(from, empty)));
    assertRefused("parts.certificate", copy.andThen(tx -> tx.delete(from)));
  }

  private static String fittingOf(Old.Pipe pipe) {
    return ((Old.Fitting) pipe.parts().getFirst()).tag();
  }

  @Test
  void aRecordThatIsEditedOnItsWayToAnotherObjectDoesNotDropUnknownFields() {
    Ref<Old.Route> from = store(route(0, 0, 10, 1, 0, 20)).as(Old.Route.class);
    Ref<Old.Route> to = store(new Old.Route("S", List.of(new Old.Point(1, 0))));
    Consumer<ObjectTransaction> take = tx -> tx.modify(from, points(all -> all.subList(0, 1)));
    var shifted = new Old.Route("S", List.of(new Old.Point(1, 0), new Old.Point(1001, 0)));
    assertRefused("points.z", take.andThen(tx -> tx.put(to, shifted)));
    assertRefused("points.z", take.andThen(tx -> tx.create(shifted)));
    assertRefused(
        "points.z",
        tx -> {
          tx.put(to, new Old.Route(tx.get(from).name(), shifted.points()));
          tx.delete(from);
        });

    // A point that was there already has not come from anywhere.
    db.write(take.andThen(tx -> tx.modify(to, r -> new Old.Route("T", r.points()))));
    assertThat(read(from.as(New.Route.class))).isEqualTo(route(0, 0, 10));
  }

  @Test
  void aRecordThatOneEditCutsIsNotRebuiltByAnotherOfTheSameSave() {
    Ref<Old.Route> from = store(route(0, 0, 10)).as(Old.Route.class);
    Ref<Old.Route> to = store(new Old.Route("S", List.of()));
    List<Old.Point> clipboard = read(from).points();
    Consumer<ObjectTransaction> rebuild =
        tx -> tx.put(to, new Old.Route("S", List.of(new Old.Point(0, 0))));
    ObjectEditingSession session = db.edit();
    var cut = session.write("cut", tx -> tx.put(from, new Old.Route("R", List.of())));
    assertThatThrownBy(() -> session.write("paste", rebuild)).hasMessageContaining("points.z");
    assertThatThrownBy(() -> session.save(rebuild)).hasMessageContaining("points.z");
    session.discard(session.write("paste", tx -> tx.put(to, new Old.Route("S", clipboard))));
    session.discard(
        session.write("draw", tx -> tx.put(to, new Old.Route("S", List.of(new Old.Point(7, 7))))));
    session.discard(cut);
    session.write("draw", rebuild);
  }

  @Test
  void anEditThatIsRedoneIsNotRefusedForWhatALaterOneCuts() {
    Ref<Old.Route> from = store(route(0, 0, 10)).as(Old.Route.class);
    Ref<Old.Route> to = store(new Old.Route("S", List.of()));
    var points = List.of(new Old.Point(0, 0));
    ObjectEditingSession session = db.edit();
    session.write("draw", tx -> tx.modify(to, route -> new Old.Route(route.name(), points)));
    session.write("cut", tx -> tx.put(from, new Old.Route("R", List.of())));
    db.write(tx -> tx.put(to, new Old.Route("T", List.of())));

    session.redo(session.clashes());
    session.save();
    assertThat(read(to)).isEqualTo(new Old.Route("T", points));
  }

  @Test
  void aKeyTellsAMovedRecordFromANewOne() {
    record Mat(@Key String kind, String grade) {}
    record Pipe(String name, Optional<Mat> mat) {}
    Ref<Pipe> from = store(PIPE).as(Pipe.class);
    Consumer<ObjectTransaction> take = tx -> tx.put(from, new Pipe("P", Optional.empty()));
    assertRefused(
        "mat.heat",
        take.andThen(tx -> tx.create(new Pipe("Q", Optional.of(new Mat("steel", "316L"))))));
    db.write(take.andThen(tx -> tx.create(new Pipe("Q", Optional.of(new Mat("brass", "CW"))))));
    assertThat(read(from).mat()).isEmpty();
  }

  @Test
  void fieldsThatTheToolDidNotChangeKeepTheirExactValues() {
    New.Gauge renamed = edited(GAUGE, Old.Gauge.class, g -> g.with("H", g.marks(), g.sizes()));
    assertThat(renamed.toString()).isEqualTo(GAUGE.toString().replace("name=G", "name=H"));

    New.Gauge changed =
        edited(
            GAUGE,
            Old.Gauge.class,
            g ->
                g.with(
                    "G", List.of(g.marks().get(1), 2.0, 3.0), Map.of(0.1f, new Old.Size(0.3f, 2))));
    assertThat(changed.marks()).containsExactly(ODD, 2L, 3L);
    assertThat(changed.sizes()).isEqualTo(Map.of(0.1, new New.Size(0.3, 2)));
  }

  @Test
  void aMissingFieldDoesNotBecomeAZero() {
    @StoredAs("Tag")
    record Middle(String name, int size) {}
    @StoredAs("Tag")
    record Newest(String name, Optional<Integer> size) {}
    Ref<Old.Tag> tag = store(new Old.Tag("a"));
    db.write(tx -> tx.modify(tag.as(Middle.class), t -> new Middle("b", t.size())));
    assertThat(read(tag.as(Newest.class))).isEqualTo(new Newest("b", Optional.empty()));
  }

  @Test
  void changesThatEqualsOverlooksAreStored() {
    record Loose(BigDecimal price, Map<String, Integer> order) {}
    @StoredAs("Loose")
    record Full(BigDecimal price, Map<String, Integer> order, String extra) {}
    Map<String, Integer> order = new LinkedHashMap<>(Map.of("a", 1));
    order.put("b", 2);
    var reversed = new LinkedHashMap<>(order).reversed();
    Full after =
        edited(
            new Full(new BigDecimal("1.5"), order, "x"),
            Loose.class,
            old -> new Loose(new BigDecimal("1.50"), reversed));
    assertThat(after).hasToString("Full[price=1.50, order={b=2, a=1}, extra=x]");
  }

  @Test
  void keysThatReadAlikeAreAnErrorAndNotALostEntry() {
    record Wide(Map<Long, String> map, Set<Long> set) {}
    @StoredAs("Wide")
    record Narrow(Map<Double, String> map, Set<Double> set) {}
    Ref<Wide> wide = store(new Wide(Map.of(ODD, "a", ODD - 1, "b"), Set.of()));
    assertRefused("both read as", tx -> tx.get(wide.as(Narrow.class)));
    Wide after =
        edited(
            new Wide(Map.of(), Set.of(ODD, ODD - 1)),
            Narrow.class,
            n -> new Narrow(n.map(), Set.of((double) ODD, 1.0)));
    assertThat(after.set()).containsExactlyInAnyOrder(ODD, ODD - 1, 1L);
  }

  @Test
  void anOverwriteKeepsUnknownFieldsEvenIfTheyArriveMeanwhile() {
    Ref<New.Tag> tag = store(new New.Tag("a", "red"));
    db.write(tx -> tx.overwrite(tag.as(Old.Tag.class), new Old.Tag("b")));
    assertThat(read(tag)).isEqualTo(new New.Tag("b", "red"));

    Ref<Old.Tag> plain = store(new Old.Tag("a"));
    try (var blind = db.begin();
        Keelson newer = Keelson.of(DATABASE.connect())) {
      blind.get(tag);
      blind.overwrite(plain, new Old.Tag("blind"));
      newer.write(tx -> tx.put(plain.as(New.Tag.class), new New.Tag("a", "blue")));
      blind.commit();
    }
    assertThat(read(plain.as(New.Tag.class))).isEqualTo(new New.Tag("blind", "blue"));
  }

  @Test
  void overwritesOfOneObjectAreAppliedInTurn() {
    Ref<New.Tag> tag = store(new New.Tag("a", "red"));
    Ref<Old.Route> route = store(route(0, 0, 10)).as(Old.Route.class);
    for (boolean onlyOverwrites : List.of(true, false)) {
      try (var tx = db.begin()) {
        if (!onlyOverwrites) {
          tx.create(new Old.Tag("other"));
        }
        tx.overwrite(tag, new New.Tag("b", "blue " + onlyOverwrites));
        tx.overwrite(tag.as(Old.Tag.class), new Old.Tag("c"));
        tx.overwrite(tag.as(Old.Tag.class), new Old.Tag("d"));
        tx.overwrite(route, new Old.Route("R", List.of()));
        tx.overwrite(route, new Old.Route("R", List.of(new Old.Point(5, 5))));
        tx.commit();
      }
      assertThat(read(tag)).isEqualTo(new New.Tag("d", "blue " + onlyOverwrites));
      assertThat(read(route.as(New.Route.class))).isEqualTo(route(5, 5, 0));
    }
  }

  @Test
  void anOpenTransactionSeesItsOverwriteAndConflictsWithADeletion() {
    Ref<Old.Tag> tag = store(new Old.Tag("a"));
    try (var tx = db.begin()) {
      tx.overwrite(tag, new Old.Tag("b"));
      assertThat(tx.get(tag).name()).isEqualTo("b");
      tx.delete(tag);
      assertThatThrownBy(() -> tx.overwrite(tag, new Old.Tag("c")))
          .isInstanceOf(NoSuchObjectException.class);
    }
    try (var late = db.begin()) {
      late.overwrite(tag, new Old.Tag("b"));
      db.write(tx -> tx.delete(tag));
      assertThatThrownBy(late::commit).isInstanceOf(ConflictException.class);
      Ref<Old.Tag> other = store(new Old.Tag("a"));
      assertThatThrownBy(() -> late.overwrite(other, new Old.Tag("b")))
          .isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void anOverwriteCannotChangeTheType() {
    Ref<Old.Tag> wrong = store(PIPE).as(Old.Tag.class);
    assertRefused("cannot become Tag", tx -> tx.overwrite(wrong, new Old.Tag("a")));
    try (var tx = db.begin()) {
      assertThatThrownBy(() -> tx.overwrite(wrong, new Old.Tag("a")))
          .isInstanceOf(WrongTypeException.class);
    }
  }

  @Test
  void aNamesakeWithNoFieldInCommonIsAnotherType() {
    record Pipe(int volume, int pitch) {}
    record Mat(int area) {}
    @StoredAs("Pipe")
    record Hall(String name, Mat mat) {}
    Ref<New.Pipe> pipe = store(PIPE);
    assertRefused("none in common", tx -> tx.get(pipe.as(Pipe.class)));
    assertRefused("none in common", tx -> tx.put(pipe.as(Pipe.class), new Pipe(1, 2)));
    assertRefused("field mat", tx -> tx.get(pipe.as(Hall.class)));
  }

  @Test
  void aPutDoesNotDropWhatTheToolCannotRead() {
    record Fitting(String tag) {}
    @StoredAs("Pipe")
    record OnlyFittings(String name, List<Fitting> parts) {}
    Ref<OnlyFittings> pipe = store(PIPE).as(OnlyFittings.class);
    assertRefused("Plate", tx -> tx.put(pipe, new OnlyFittings("P", List.of())));
  }
}
