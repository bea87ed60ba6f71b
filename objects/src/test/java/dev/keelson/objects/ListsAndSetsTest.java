package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.protocol.Limits;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A tool that reads a set never reorders what is, or may be, a list. */
@SuppressWarnings("UnusedMethod") // Reads call the constructors.
class ListsAndSetsTest extends SharedObjects {
  record Trip(String name, List<String> stops) {}

  @StoredAs("Trip")
  record Visits(String name, Set<String> stops) {
    Visits change(Consumer<Set<String>> edit) {
      Set<String> next = new LinkedHashSet<>(stops);
      edit.accept(next);
      return new Visits(name, next);
    }
  }

  @StoredAs("Trip")
  record Hashed(String name, Set<String> stops) {
    Hashed {
      stops = new HashSet<>(stops);
    }
  }

  @StoredAs("Trip")
  record InAccessor(String name, Set<String> stops) {
    @Override
    public Set<String> stops() {
      return new TreeSet<>(stops);
    }
  }

  @StoredAs("Trip")
  record Marked(String name, @Unordered Set<String> stops) {
    Marked {
      stops = Set.copyOf(stops);
    }
  }

  record Plan(List<Visits> trips) {}

  private static final List<String> STOPS = List.of("strainer", "pump", "valve", "cooler", "tank");
  private static final String OUT =
      "{'name':'out','stops':['strainer','pump','valve','cooler','tank']}";
  private static final String BACK =
      "{'name':'back','stops':['tank','cooler','valve','pump','strainer']}";

  @Test
  void aListThatIsReadAsASetIsNotChangedCopiedOrDeleted() {
    for (Class<?> type : List.of(Visits.class, Hashed.class, InAccessor.class, Marked.class)) {
      for (List<String> stops :
          List.of(STOPS, List.<String>of(), List.of("tank", "pump", "tank"))) {
        Ref<?> trip = store(new Trip("out", stops)).as(type);
        assertRefused(
            tx -> tx.modify(trip, same -> same), "Trip.stops is a list", "Declare a List");
        assertRefused(tx -> tx.create(tx.get(trip)), "Trip.stops is a list");
        assertRefused(tx -> tx.delete(trip), "Trip.stops is a list");
      }
    }
    Visits seen = read(store(new Trip("out", STOPS)), Visits.class);
    assertRefused(tx -> tx.create(new Visits("rebuilt", seen.stops())), "Trip.stops is a list");
  }

  @Test
  void aStoredSetIsWrittenInAnyOrderAndCanBecomeAList() {
    Ref<Visits> trip = store(new Visits("out", new LinkedHashSet<>(STOPS)));
    modify(trip.as(Hashed.class), same -> same);
    assertThat(Document.isSet(fields(trip).get("stops"))).isTrue();
    modify(trip.as(Trip.class), old -> new Trip(old.name(), STOPS));
    assertThat(Document.isList(fields(trip).get("stops"))).isTrue();
  }

  @Test
  void anOldArrayIsWrittenAsASetIfWhatStaysKeepsItsOrder() {
    Ref<Visits> trip = imported(Visits.class, OUT);
    modify(
        trip, old -> old.change(stops -> stops.add("drain")).change(stops -> stops.remove("pump")));
    assertThat(read(trip, Trip.class).stops())
        .containsExactly("strainer", "valve", "cooler", "tank", "drain");

    // It may still be a list, in the object and in a copy.
    Ref<Visits> rebuilt = store(new Visits("copy", read(trip).stops()));
    for (Ref<Visits> ref : List.of(trip, store(read(trip)), rebuilt)) {
      for (Class<?> type : List.of(Hashed.class, InAccessor.class)) {
        assertRefused(tx -> tx.modify(ref.as(type), same -> same), "Trip.stops", "@Unordered");
        assertRefused(tx -> tx.create(tx.get(ref.as(type))), "Trip.stops", "@Unordered");
      }
    }
  }

  @Test
  void aRefilledSetDoesNotShuffleAnOldArray() {
    Ref<Hashed> trip = imported(Hashed.class, OUT);
    assertRefused(tx -> tx.put(trip, new Hashed("out", Set.copyOf(STOPS))), "@Unordered");
    db.write(tx -> tx.delete(trip));
  }

  @Test
  void theMarkMakesItASetButHidesNoRepeats() {
    Ref<Marked> trip = imported(Marked.class, OUT);
    modify(trip, same -> same);
    assertThat(Document.isSet(fields(trip).get("stops"))).isTrue();
    modify(trip.as(Hashed.class), same -> same);

    Ref<Marked> loop = imported(Marked.class, "{'name':'loop','stops':['tank','pump','tank']}");
    assertRefused(tx -> tx.modify(loop, same -> same), "tank more than once");
    assertRefused(
        tx -> tx.modify(loop.as(Visits.class), old -> old.change(stops -> stops.add("drain"))),
        "tank more than once");
  }

  @Test
  void recordsThatArePassedOnAnswerForTheirOwnArrays() {
    Ref<Plan> plan = imported(Plan.class, "{'trips':[" + OUT + "," + BACK + "]}");
    modify(
        plan,
        old ->
            new Plan(
                List.of(
                    old.trips().getLast(),
                    old.trips().getFirst().change(stops -> stops.remove("pump")))));
    assertThat(json(plan)).isEqualTo("{'trips':[" + BACK + "," + OUT.replace("'pump',", "") + "]}");
  }

  @Test
  void oneOldArrayDoesNotGetTheOrderOfAnother() {
    Ref<Plan> plan = imported(Plan.class, "{'trips':[" + OUT + "," + BACK + "]}");
    var back = new Visits("back", new LinkedHashSet<>(STOPS));
    assertRefused(tx -> tx.put(plan, new Plan(List.of(back))), "@Unordered");
    assertRefused(
        tx -> tx.modify(plan, old -> new Plan(List.of(old.trips().getFirst(), back))),
        "@Unordered");
    modify(plan, old -> new Plan(old.trips().stream().map(trip -> trip.change(_ -> {})).toList()));
  }

  @Test
  void keepingAnOldArrayElsewhereDoesNotLetItsFieldBeShuffled() {
    record Route(Set<String> stops, @MayBeAbsent Set<String> previous) {}
    Ref<Route> route = imported(Route.class, "{'stops':['tank','pump','cooler']}");
    assertRefused(
        tx -> tx.modify(route, old -> new Route(new TreeSet<>(old.stops()), old.stops())),
        "Route.stops",
        "@Unordered");

    record Revised(Visits now, Optional<Visits> previous) {}
    Ref<Revised> revised = imported(Revised.class, "{'now':" + OUT + "}");
    var sorted = new Visits("out", new TreeSet<>(STOPS));
    assertRefused(
        tx -> tx.modify(revised, old -> new Revised(sorted, Optional.of(old.now()))),
        "Trip.stops",
        "@Unordered");
    modify(
        revised, old -> new Revised(old.now().change(s -> s.add("drain")), Optional.of(old.now())));
    assertThat(Document.isSet(fields(revised).get("now").get("stops"))).isFalse();
  }

  @Test
  void oldArraysThatAreTooManyToCompareNeedTheMark() {
    String trips =
        IntStream.range(0, 20_000)
            .mapToObj(i -> "{'name':'','stops':['tank','pump','%d']}".formatted(i))
            .collect(Collectors.joining(",", "{'trips':[", "]}"));
    Ref<Plan> plan = imported(Plan.class, trips);
    UnaryOperator<Visits> copy = trip -> trip.change(_ -> {});
    modify(plan, old -> new Plan(old.trips().stream().map(copy).toList()));
    assertRefused(
        tx -> tx.modify(plan, old -> new Plan(old.trips().stream().skip(1).map(copy).toList())),
        "Trip.stops",
        "too many",
        "@Unordered");
  }

  @Test
  void aRecordThatRebuildsAnotherDoesNotShuffleIt() {
    record Voyage(Visits trip) {
      Voyage {
        trip = new Visits(trip.name(), new TreeSet<>(trip.stops()));
      }
    }
    @StoredAs("Voyage")
    record Listing(Trip trip) {}
    Ref<Voyage> old = imported(Voyage.class, "{'trip':" + OUT + "}");
    for (Ref<Voyage> voyage :
        List.of(old, store(new Listing(new Trip("out", STOPS))).as(Voyage.class))) {
      assertRefused(tx -> tx.modify(voyage, same -> same), "Trip.stops");
      assertRefused(tx -> tx.create(tx.get(voyage)), "Trip.stops");
    }
  }

  @Test
  void anOldObjectAtTheSizeLimitCanStillBeWritten() {
    record Scan(@Unordered Set<Integer> decks, Blob image) {}
    var fields = JsonNodeFactory.instance.objectNode();
    fields.putArray("decks").add(2).add(1);
    int overhead =
        new Document("Scan", fields.put("image", new byte[1 << 16])).encode().length - (1 << 16);
    byte[] stored =
        new Document("Scan", fields.put("image", new byte[Limits.OBJECT_BYTES - overhead]))
            .encode();
    var codec = ObjectCodecs.of(Scan.class);
    byte[] next = codec.encodeOver(codec.write(codec.decode(stored)), stored);
    assertThat(Arrays.mismatch(next, stored)).isEqualTo(-1);
    assertThat(next.length).isEqualTo(Limits.OBJECT_BYTES);
  }

  @Test
  void aSortedMapHidesNoKey() {
    record Sizes(SortedMap<BigDecimal, String> names) {}
    Ref<Sizes> sizes =
        imported(Sizes.class, "{'names':[[2,'two'],[3,'three'],[2.0,'two exactly']]}");
    assertRefused(tx -> tx.get(sizes), "field names", "two keys of the map both read as 2.0");
  }

  @Test
  void theOrderOfAMapIsNotDataButThatOfAListOfPairsIs() {
    record Table(Map<Integer, Integer> rows) {
      Table {
        rows = new TreeMap<>(rows);
      }
    }
    @StoredAs("Table")
    record Pairs(List<List<Integer>> rows) {}
    Ref<Table> table = imported(Table.class, "{'rows':[[2,0],[1,0]]}");
    assertRefused(tx -> tx.modify(table, same -> same), "Table.rows", "@Unordered");
    @StoredAs("Table")
    record ByName(Map<String, Integer> rows) {}
    Ref<ByName> named = imported(ByName.class, "{'rows':[['b',0],['a',0]]}");
    assertRefused(tx -> tx.modify(named, same -> same), "Table.rows is a list");

    @StoredAs("Table")
    record InOrder(Map<Integer, Integer> rows) {}
    modify(table.as(InOrder.class), same -> same);
    Ref<InOrder> copy = store(new InOrder(read(table, InOrder.class).rows()));
    for (Ref<?> ref : List.of(table, copy)) {
      assertThat(json(ref)).isEqualTo("{'rows':[[2,0],[1,0]]}");
      assertRefused(tx -> tx.modify(ref.as(Table.class), same -> same), "@Unordered");
    }

    @StoredAs("Table")
    record AlwaysAMap(@Unordered SortedMap<Integer, Integer> rows) {}
    modify(table.as(AlwaysAMap.class), same -> same);
    assertThat(json(table)).isEqualTo("{'rows':[[1,0],[2,0]]}");
    modify(table, same -> same);
    modify(table.as(Pairs.class), same -> same);
    assertRefused(tx -> tx.modify(table, same -> same), "Table.rows is a list");
  }

  @Test
  void aListThatIsReadAsAMapIsNotPassedOn() {
    record Curve(List<List<String>> points) {}
    @StoredAs("Curve")
    record ByName(SortedMap<String, String> points) {}
    Ref<ByName> named =
        store(new Curve(List.of(List.of("b", "x"), List.of("a", "y")))).as(ByName.class);
    assertRefused(tx -> tx.create(new ByName(tx.get(named).points())), "Curve.points is a list");
    store(new ByName(new TreeMap<>(read(named, ByName.class).points())));

    record Line(int[][] points) {}
    @StoredAs("Line")
    record ByX(SortedMap<Integer, Integer> points) {}
    Ref<ByX> line = store(new Line(new int[][] {{2, 0}, {1, 5}})).as(ByX.class);
    assertRefused(tx -> tx.create(new ByX(tx.get(line).points())), "Line.points is a list");
  }
}
