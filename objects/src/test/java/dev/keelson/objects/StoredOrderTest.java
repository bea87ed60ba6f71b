package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.testkit.TestDatabase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tool that reads a list as a set, or sorts a map, keeps the order of what it leaves alone. */
@SuppressWarnings({"SameNameButDifferent", "ArrayRecordComponent"})
class StoredOrderTest {
  enum Side {
    PORT,
    STARBOARD
  }

  interface New {
    record Cable(double[] end, List<String> trays, List<Side> sides, Map<String, Integer> cores) {}

    record Clamp(int size, String grade) {}

    record Leg(int n, List<String> trays, List<Clamp> clamps, Map<String, Integer> cores) {}

    record Route(List<Leg> legs) {}
  }

  interface Old {
    record Cable(
        double[] end,
        SortedSet<String> trays,
        EnumSet<Side> sides,
        SortedMap<String, Integer> cores) {}

    record Clamp(int size) {}

    record Leg(
        int n, SortedSet<String> trays, Set<Clamp> clamps, SortedMap<String, Integer> cores) {}

    record Route(List<Leg> legs) {}
  }

  /** Its constructors make the usual copies, which have no order. */
  interface Copying {
    record Leg(int n, Set<String> trays, Map<String, Integer> cores) {
      public Leg {
        trays = Set.copyOf(trays);
        cores = Map.copyOf(cores);
      }

      Leg renumbered() {
        return new Leg(n + 10, trays, cores);
      }
    }

    record Route(List<Leg> legs) {}
  }

  /** The same fields, as the tool that stores them has them. */
  interface Listing {
    record Leg(int n, List<String> trays, Map<String, Integer> cores) {}

    record Route(List<Leg> legs) {}
  }

  record Nest(int n, Set<Nest> parts) {
    static final AtomicInteger BUILT = new AtomicInteger();

    Nest {
      parts = Set.copyOf(parts);
      BUILT.incrementAndGet();
    }
  }

  /** No two of its items collide in a hash table, so a copy has no trace of their order. */
  private static final Listing.Leg LETTERS =
      new Listing.Leg(1, List.of("d", "a", "f", "c", "e", "b"), cores("c", "a", "d", "b"));

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());

  @Test
  void theInstanceThatWasReadIsPutBackInItsStoredOrder() {
    double[] end = {1};
    for (New.Cable cable :
        List.of(
            new New.Cable(end, List.of("b", "a"), List.of(), cores()),
            new New.Cable(end, List.of(), List.of(Side.STARBOARD, Side.PORT), cores()),
            new New.Cable(end, List.of(), List.of(), cores("b", "a")))) {
      Ref<Old.Cable> ref = db.update(tx -> tx.create(cable)).as(Old.Cable.class);
      Ref<Old.Cable> copy =
          db.update(
              tx -> {
                Old.Cable read = tx.get(ref);
                read.end()[0] = 2;
                tx.put(ref, read);
                return tx.create(tx.get(ref));
              });
      for (Ref<Old.Cable> each : List.of(ref, copy)) {
        New.Cable now = db.read(view -> view.get(each.as(New.Cable.class)));
        assertThat(now.end()).containsExactly(2);
        assertThat(now.trays()).isEqualTo(cable.trays());
        assertThat(now.sides()).isEqualTo(cable.sides());
        assertThat(now.cores()).containsExactlyEntriesOf(cable.cores());
      }
    }
  }

  @Test
  void rebuiltElementsKeepTheOrderAndDuplicatesThatTheyCarryOver() {
    var clamp = new New.Clamp(8, "A4");
    List<New.Leg> legs =
        List.of(
            new New.Leg(1, List.of("c", "a", "c"), List.of(clamp, clamp), cores("y", "x")),
            new New.Leg(2, List.of("e", "d"), List.of(), cores("q", "p")));

    List<New.Leg> now = edited(legs, StoredOrderTest::renumbered);

    assertThat(now).extracting(New.Leg::n).containsExactly(11, 12);
    for (int i = 0; i < legs.size(); i++) {
      assertThat(now.get(i).trays()).isEqualTo(legs.get(i).trays());
      assertThat(now.get(i).clamps()).isEqualTo(legs.get(i).clamps());
      assertThat(now.get(i).cores()).containsExactlyEntriesOf(legs.get(i).cores());
    }
  }

  @Test
  void twoOrdersThatReadAlikeAreNotGuessedAt() {
    List<New.Leg> legs = List.of(leg(1, "b", "a"), leg(2, "a", "b"));
    assertThatThrownBy(() -> edited(legs, StoredOrderTest::renumbered))
        .isInstanceOf(WrongTypeException.class)
        .hasMessageContaining("legs.trays");
  }

  @Test
  void aSetThatIsChangedIsStoredAsItIsWritten() {
    var trays = new TreeSet<>(List.of("a", "z"));
    assertThat(
            edited(
                List.of(leg(1, "b", "a"), leg(2, "a", "b")),
                leg -> new Old.Leg(leg.n() + 10, trays, leg.clamps(), leg.cores())))
        .containsExactly(leg(11, "a", "z"), leg(12, "a", "z"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConstructorsCopyKeepsTheOrderOfAnObjectsField(boolean edits) {
    Listing.Leg leg = listed(1);
    Ref<Listing.Leg> ref = db.update(tx -> tx.create(leg));
    db.write(tx -> tx.modify(ref.as(Copying.Leg.class), old -> edits ? old.renumbered() : old));

    assertThat(db.read(view -> view.get(ref)).toString())
        .isEqualTo(new Listing.Leg(edits ? 11 : 1, leg.trays(), leg.cores()).toString());
  }

  @Test
  void aConstructorsCopyKeepsTheOrderInElementsThatAreMovedOrEdited() {
    var route = new Listing.Route(List.of(listed(1), listed(2), listed(3)));
    Ref<Listing.Route> ref = db.update(tx -> tx.create(route));
    db.write(
        tx ->
            tx.modify(
                ref.as(Copying.Route.class),
                old -> new Copying.Route(List.of(old.legs.get(2), old.legs.get(0).renumbered()))));

    var edited = new Listing.Leg(11, listed(1).trays(), listed(1).cores());
    assertThat(db.read(view -> view.get(ref)).toString())
        .isEqualTo(new Listing.Route(List.of(listed(3), edited)).toString());
  }

  @Test
  void instancesKeepTheirOwnOrdersOfOneSetAlsoInACopy() {
    Listing.Leg out = listed(1);
    var back = new Listing.Leg(2, out.trays().reversed(), out.cores());
    var route = new Listing.Route(List.of(listed(3), out, back));
    Ref<Copying.Route> ref = db.update(tx -> tx.create(route)).as(Copying.Route.class);
    db.write(tx -> tx.modify(ref, old -> new Copying.Route(old.legs.subList(1, 3))));
    Ref<Copying.Route> copy = db.update(tx -> tx.create(tx.get(ref)));

    for (Ref<Copying.Route> each : List.of(ref, copy)) {
      assertThat(db.read(view -> view.get(each.as(Listing.Route.class))).toString())
          .isEqualTo(new Listing.Route(List.of(out, back)).toString());
    }
  }

  @Test
  void aSetThatHasAnOrderIsStoredInIt() {
    @StoredAs("Leg")
    record Ordered(int n, Set<String> trays, Map<String, Integer> cores) {}
    Ref<Listing.Leg> ref = db.update(tx -> tx.create(listed(1)));
    List<String> reversed = listed(1).trays().reversed();
    var turned = new Ordered(1, new LinkedHashSet<>(reversed), Map.of("a", 1, "b", 2));
    db.write(tx -> tx.put(ref.as(Ordered.class), turned));

    assertThat(db.read(view -> view.get(ref)).trays()).isEqualTo(reversed);
  }

  @Test
  void aSetKeepsItsCountOfElementsWhoseArraysAreAlike() {
    record Load(double[] at) {}
    record Beam(int n, Set<Load> loads) {
      Beam {
        loads = Set.copyOf(loads);
      }
    }
    Random random = new Random(7);
    Supplier<Load> load = () -> new Load(new double[] {random.nextInt(3)});
    Ref<Beam> ref = db.update(tx -> tx.create(new Beam(0, Set.of())));
    Function<Beam, List<Double>> places =
        beam -> beam.loads.stream().map(l -> l.at[0]).sorted().toList();
    for (int step = 0; step < 200; step++) {
      Beam read = db.read(view -> view.get(ref));
      List<Load> loads = new ArrayList<>(read.loads);
      loads.sort(Comparator.comparingDouble(each -> each.at[0]));
      int kind = loads.size() < 4 ? 0 : random.nextInt(4);
      if (kind == 0) {
        loads.add(load.get());
      } else if (kind == 1) {
        loads.remove(random.nextInt(loads.size()));
      }
      Beam next = kind == 2 ? read : new Beam(step, new HashSet<>(loads));
      db.write(tx -> tx.put(ref, next));
      assertThat(places.apply(db.read(view -> view.get(ref)))).isEqualTo(places.apply(next));
    }
  }

  @Test
  void copiedSetsInsideOneAnotherAreNotMergedOnceForEachLevel() {
    Nest nest = new Nest(0, Set.of());
    for (int depth = 1; depth <= 60; depth++) {
      nest = new Nest(depth, Set.of(nest, new Nest(-1, Set.of()), new Nest(-2, Set.of())));
    }
    Nest whole = nest;
    Ref<Nest> ref = db.update(tx -> tx.create(whole));
    Nest.BUILT.set(0);
    db.write(tx -> tx.modify(ref, old -> new Nest(100, old.parts)));
    Ref<Nest> copy = db.update(tx -> tx.create(tx.get(ref)));

    assertThat(Nest.BUILT.get()).isLessThan(30 * 180);
    Nest read = db.read(view -> view.get(copy));
    assertThat(read).isEqualTo(new Nest(100, whole.parts));
  }

  @Test
  void rebuiltElementsKeepTheOrdersOfTheCopiesThatTheyCarryOver() {
    Listing.Leg out = LETTERS;
    var back = new Listing.Leg(2, out.trays().reversed(), reversed(out.cores()));
    Ref<Listing.Route> ref = db.update(tx -> tx.create(new Listing.Route(List.of(out, back))));
    db.write(
        tx ->
            tx.modify(
                ref.as(Copying.Route.class),
                old ->
                    new Copying.Route(
                        old.legs.reversed().stream().map(Copying.Leg::renumbered).toList())));

    assertThat(db.read(view -> view.get(ref)).toString())
        .isEqualTo(new Listing.Route(List.of(numbered(12, back), numbered(11, out))).toString());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rebuiltElementsKeepTheirOrdersThoughEachConstructorCopiesAnew(int dropped) {
    @StoredAs("Leg")
    record Leg(int n, Set<String> trays, Map<String, Integer> cores) {
      Leg {
        trays = new HashSet<>(trays);
        cores = new HashMap<>(cores);
      }
    }
    record Route(List<Leg> legs) {}
    Listing.Leg out = LETTERS;
    var back = new Listing.Leg(2, out.trays().reversed(), reversed(out.cores()));
    var legs = dropped == 0 ? List.of(out, back) : List.of(out, listed(2), listed(3));
    Ref<Listing.Route> ref = db.update(tx -> tx.create(new Listing.Route(legs)));
    UnaryOperator<Leg> edit = leg -> new Leg(leg.n + 10, leg.trays, leg.cores);
    db.write(
        tx ->
            tx.modify(
                ref.as(Route.class),
                old -> new Route(old.legs.stream().skip(dropped).map(edit).toList())));

    var edited = legs.stream().skip(dropped).map(leg -> numbered(leg.n() + 10, leg)).toList();
    assertThat(db.read(view -> view.get(ref).legs()).toString()).isEqualTo(edited.toString());
  }

  @Test
  void aCopyThatIsChangedKeepsTheOrderOfWhatStays() {
    Listing.Leg leg = listed(1);
    Ref<Listing.Leg> ref = db.update(tx -> tx.create(leg));
    List<String> trays = new ArrayList<>(leg.trays());
    Map<String, Integer> cores = new LinkedHashMap<>(leg.cores());
    cores.remove(trays.remove(3));
    trays.add("new");
    cores.put("new", 7);
    db.write(tx -> tx.put(ref.as(Copying.Leg.class), new Copying.Leg(1, Set.copyOf(trays), cores)));

    assertThat(db.read(view -> view.get(ref)).toString())
        .isEqualTo(new Listing.Leg(1, trays, cores).toString());
  }

  @Test
  void copiesInsideACollectionThatChangesKeepTheirOrders() {
    record Week(Map<String, List<String>> byDay, List<List<String>> runs) {}
    @StoredAs("Week")
    record Copies(Map<String, Set<String>> byDay, List<Set<String>> runs) {
      Copies {
        var days = new HashMap<>(byDay);
        days.replaceAll((day, stops) -> Set.copyOf(stops));
        byDay = Map.copyOf(days);
        runs = runs.stream().map(Set::copyOf).toList();
      }
    }
    List<String> out = listed(1).trays();
    List<String> back = out.reversed();
    var week = new Week(Map.of("mon", out, "tue", back), List.of(out, back, listed(2).trays()));
    Ref<Week> ref = db.update(tx -> tx.create(week));
    db.write(
        tx ->
            tx.modify(
                ref.as(Copies.class),
                old ->
                    new Copies(
                        Map.of("mon", old.byDay.get("mon"), "wed", old.byDay.get("tue")),
                        old.runs.reversed())));

    Week now = db.read(view -> view.get(ref));
    assertThat(now).isEqualTo(new Week(Map.of("mon", out, "wed", back), week.runs.reversed()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyOfItemsThatHoldArraysKeepsTheirOrder(boolean copiesAnew) {
    record Point(double[] at) {}
    record Path(String name, List<Point> points) {}
    @StoredAs("Path")
    record Copied(String name, Set<Point> points) {
      Copied {
        points = Set.copyOf(points);
      }
    }
    List<Double> places = IntStream.range(0, 30).mapToObj(i -> (double) i).toList();
    List<Point> points = places.stream().map(x -> new Point(new double[] {x})).toList();
    Ref<Path> ref = db.update(tx -> tx.create(new Path("a", points)));
    db.write(
        tx ->
            tx.modify(
                ref.as(Copied.class),
                old -> new Copied("b", copiesAnew ? new HashSet<>(old.points) : old.points)));

    assertThat(db.read(view -> view.get(ref)).points())
        .extracting(point -> point.at[0])
        .isEqualTo(places);
  }

  @Test
  void aReversedViewOfASetIsAnOrder() {
    record Tags(Set<String> tags) {}
    var tags = new LinkedHashSet<>(listed(1).trays());
    Ref<Tags> ref = db.update(tx -> tx.create(new Tags(tags)));
    db.write(tx -> tx.put(ref, new Tags(tags.reversed())));

    assertThat(db.read(view -> view.get(ref)).tags()).containsExactlyElementsOf(tags.reversed());
  }

  @Test
  void aWrappedViewIsAnOrder() {
    record Route(Set<String> stops, Map<String, Integer> ranks) {
      Route {
        stops = Collections.unmodifiableSet(stops);
        ranks = Collections.unmodifiableMap(ranks);
      }
    }
    var stops = new LinkedHashSet<>(listed(1).trays());
    var ranks = new TreeMap<>(listed(1).cores());
    Ref<Route> ref = db.update(tx -> tx.create(new Route(stops, ranks)));
    Route back = new Route(stops.reversed(), ranks.descendingMap());
    db.write(tx -> tx.put(ref, back));

    assertThat(db.read(view -> view.get(ref)).toString()).isEqualTo(back.toString());
  }

  @Test
  void aWrappedHashSetOrMapIsNoOrder() {
    @StoredAs("Leg")
    record Leg(int n, Set<String> trays, Map<String, Integer> cores) {
      Leg {
        trays = Collections.unmodifiableSet(new HashSet<>(trays));
        cores = Collections.unmodifiableMap(new HashMap<>(cores));
      }
    }
    Ref<Listing.Leg> ref = db.update(tx -> tx.create(listed(1)));
    db.write(tx -> tx.modify(ref.as(Leg.class), old -> new Leg(2, old.trays, old.cores)));

    assertThat(db.read(view -> view.get(ref)).toString())
        .isEqualTo(numbered(2, listed(1)).toString());
  }

  @Test
  void aConstructorsEnumSetLeavesTheStoredOrder() {
    record Run(String name, List<Side> sides) {}
    @StoredAs("Run")
    record Copied(String name, Set<Side> sides) {
      Copied {
        sides = Collections.unmodifiableSet(EnumSet.copyOf(sides));
      }
    }
    List<Side> sides = List.of(Side.values()).reversed();
    Ref<Run> ref = db.update(tx -> tx.create(new Run("a", sides)));
    db.write(tx -> tx.modify(ref.as(Copied.class), old -> new Copied("b", old.sides)));

    assertThat(db.read(view -> view.get(ref)).sides()).isEqualTo(sides);
  }

  @Test
  void aRecordWhoseCopiesKeepTheirOrdersNeedsNoStoredBytes() {
    Ref<Listing.Leg> ref = db.update(tx -> tx.create(listed(1)));
    Copying.Leg leg = db.read(view -> view.get(ref.as(Copying.Leg.class)));
    RecordBinding binding = ObjectCodec.of(Copying.Leg.class).write(leg).record();
    Ref<Copying.Leg> copy = db.update(tx -> tx.create(leg));

    assertThat(Origins.of(binding, leg, Source.Finder.NONE)).isNull();
    assertThat(db.read(view -> view.get(copy.as(Listing.Leg.class))).toString())
        .isEqualTo(listed(1).toString());
  }

  @Test
  void anEnumSetThatGrowsKeepsItsNaturalOrder() {
    record Sides(Set<Side> sides) {}
    Ref<Sides> ref = db.update(tx -> tx.create(new Sides(EnumSet.of(Side.STARBOARD))));
    db.write(tx -> tx.put(ref, new Sides(EnumSet.allOf(Side.class))));

    assertThat(db.read(view -> view.get(ref)).sides()).containsExactly(Side.values());
  }

  private static Listing.Leg numbered(int n, Listing.Leg leg) {
    return new Listing.Leg(n, leg.trays(), leg.cores());
  }

  private static Map<String, Integer> reversed(Map<String, Integer> cores) {
    return new LinkedHashMap<>(new LinkedHashMap<>(cores).reversed());
  }

  private static Listing.Leg listed(int n) {
    List<String> names =
        new ArrayList<>(IntStream.range(0, 20).mapToObj(i -> n + "-" + i).toList());
    Collections.shuffle(names, new Random(n));
    return new Listing.Leg(n, names, cores(names.toArray(String[]::new)));
  }

  private List<New.Leg> edited(List<New.Leg> legs, UnaryOperator<Old.Leg> edit) {
    Ref<New.Route> ref = db.update(tx -> tx.create(new New.Route(legs)));
    db.write(
        tx ->
            tx.modify(
                ref.as(Old.Route.class),
                route -> new Old.Route(route.legs().stream().map(edit).toList())));
    return db.read(view -> view.get(ref)).legs();
  }

  private static Old.Leg renumbered(Old.Leg leg) {
    return new Old.Leg(leg.n() + 10, leg.trays(), leg.clamps(), leg.cores());
  }

  private static New.Leg leg(int n, String... trays) {
    return new New.Leg(n, List.of(trays), List.of(), cores());
  }

  private static Map<String, Integer> cores(String... names) {
    Map<String, Integer> cores = new LinkedHashMap<>();
    List.of(names).forEach(name -> cores.put(name, cores.size()));
    return cores;
  }
}
