package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Keelson invents no value for a field that was never stored. */
@SuppressWarnings("UnusedMethod") // Reads call the constructors.
class AbsentFieldsTest extends SharedObjects {
  record Weld(String name) {}

  @StoredAs("Weld")
  record Marked(
      String name,
      @MayBeAbsent String welder,
      @MayBeAbsent List<String> defects,
      @MayBeAbsent double bar) {}

  @Test
  void aFieldThatIsNotMarkedIsRefusedWhateverItsType() {
    @StoredAs("Weld")
    record Pressure(String name, double bar) {}
    @StoredAs("Weld")
    record Text(String name, String bar) {}
    @StoredAs("Weld")
    record Listed(List<String> bar, String name) {}
    Ref<Weld> weld = store(new Weld("W1"));
    for (Class<?> type : List.of(Pressure.class, Text.class, Listed.class)) {
      assertRefused(
          tx -> tx.get(weld.as(type)), "Weld has no field bar", "Optional", "@MayBeAbsent");
    }
  }

  @Test
  void aListThatNobodySetStaysAbsentBesideAFieldThatIsSet() {
    Ref<Marked> weld = store(new Weld("W1")).as(Marked.class);
    assertThat(read(weld)).isEqualTo(new Marked("W1", null, List.of(), 0));
    modify(weld, w -> new Marked("W2", "ada", w.defects(), w.bar()));
    assertThat(json(weld)).isEqualTo("{'name':'W2','welder':'ada'}");
  }

  @Test
  void anEmptyOptionalStaysAbsentSoThatAnOlderToolCanStillWrite() {
    @StoredAs("Weld")
    record Wrapped(Optional<Integer> bar, String name) {}
    Ref<Weld> weld = store(new Weld("W1"));
    modify(weld.as(Wrapped.class), w -> new Wrapped(w.bar(), "W2"));
    modify(weld, w -> new Weld(w.name() + "b"));
    assertThat(json(weld)).isEqualTo("{'name':'W2b'}");
  }

  @Test
  void aSetStaysAbsentAboveAnOldArrayOfTheSameField() {
    record Block(@MayBeAbsent Set<Integer> frames, List<Block> parts) {}
    String stored = "{'parts':[{'frames':[2,1],'parts':[]}]}";
    Ref<Block> block = imported(Block.class, stored);
    modify(
        block,
        b ->
            new Block(
                b.frames(), List.of(new Block(new LinkedHashSet<>(List.of(2, 1)), List.of()))));
    assertThat(json(block)).isEqualTo(stored);
  }

  @Test
  void aCopyLacksWhatItsSourceLacks() {
    Marked seen = read(store(new Weld("W1")), Marked.class);
    Ref<Marked> other = store(new Marked("W9", "bo", List.of("pore"), 3));
    db.write(tx -> tx.put(other, seen));
    assertThat(List.of(json(store(seen)), json(other))).containsOnly("{'name':'W1'}");
  }

  @Test
  void aDefaultIsStoredInANewObjectOverAValueOrByForce() {
    var zero = new Marked("W", null, List.of(), 0);
    Ref<Marked> set = store(new Marked("W", "bo", List.of("pore"), 3));
    Ref<Marked> forced = store(new Weld("W")).as(Marked.class);
    db.write(tx -> tx.put(set, zero));
    db.write(tx -> tx.forcePut(forced, zero));
    assertThat(List.of(json(store(zero)), json(set), json(forced)))
        .containsOnly("{'name':'W','welder':null,'defects':[],'bar':0.0}");
  }

  @Test
  void aConstructorsOwnDefaultIsTheToolsEdit() {
    @StoredAs("Weld")
    record Defaulting(String name, @MayBeAbsent int passes) {
      Defaulting {
        passes = Math.max(1, passes);
      }
    }
    Ref<Defaulting> weld = store(new Weld("W1")).as(Defaulting.class);
    modify(weld, same -> same);
    assertThat(json(weld)).isEqualTo("{'name':'W1','passes':1}");
  }

  @Test
  void aPointWithoutAHeightGetsNone() {
    record Point(int x, int z) {}
    record Route(List<Point> points) {}
    record MarkedPoint(int x, @MayBeAbsent int z) {}
    @StoredAs("Route")
    record MarkedRoute(List<MarkedPoint> points) {}
    Ref<Route> route = imported(Route.class, "{'points':[{'x':1},{'x':2,'z':0}]}");
    var moved = new Route(List.of(new Point(11, 0), new Point(12, 0)));
    assertRefused(tx -> tx.put(route, moved), "field points", "no field z");
    modify(route.as(MarkedRoute.class), same -> same);
    assertThat(json(route)).isEqualTo("{'points':[{'x':1},{'x':2,'z':0}]}");
  }

  record Mark(float x, @MayBeAbsent int z) {}

  record Plate(List<Mark> marks, Map<String, Mark> named) {}

  @Test
  void aRecordThatIsPassedOnKeepsItsOwnFieldsWhereverItMoves() {
    Ref<Plate> plate =
        imported(
            Plate.class,
            "{'marks':[{'x':0.1,'z':0},{'x':0.1},{'x':0.3},{'x':0.4,'z':1}],'named':{}}");
    modify(
        plate,
        p ->
            new Plate(
                List.of(p.marks().get(1), new Mark(9, 0), p.marks().get(0)),
                Map.of("a", p.marks().get(2))));
    assertThat(json(plate))
        .isEqualTo("{'marks':[{'x':0.1},{'x':9.0,'z':0},{'x':0.1,'z':0}],'named':{'a':{'x':0.3}}}");
  }

  record Hole(float x, @MayBeAbsent int z, UnknownFields rest) {
    Hole at(float other) {
      return new Hole(other, z, rest);
    }
  }

  record Web(List<Hole> holes, Map<String, Hole> named) {}

  @Test
  void soDoesARebuiltOneThatPassesOnItsUnknownFields() {
    Ref<Web> web =
        imported(Web.class, "{'holes':[{'x':0.1},{'x':1,'z':0},{'x':2},{'x':3}],'named':{}}");
    assertThat(read(web).holes().getFirst().rest()).isEqualTo(UnknownFields.NONE);
    modify(
        web,
        w ->
            new Web(
                List.of(w.holes().get(0), w.holes().get(2).at(7), w.holes().get(1).at(8)),
                Map.of("a", w.holes().get(3).at(9))));
    assertThat(json(web))
        .isEqualTo("{'holes':[{'x':0.1},{'x':7.0},{'x':8.0,'z':0}],'named':{'a':{'x':9.0}}}");
  }

  @Test
  void soDoesEachChangedCopyWhateverItReplaces() {
    Ref<Web> web =
        imported(Web.class, "{'holes':[{'x':0.5},{'x':2},{'x':3}],'named':{'a':{'x':4,'z':1}}}");
    List<Hole> old = read(web).holes();
    var holes = List.of(old.get(0), old.get(0).at(6), old.get(1).at(7), old.get(1).at(8));
    db.write(tx -> tx.put(web, new Web(holes, Map.of("a", old.get(2).at(9)))));
    assertThat(json(web))
        .isEqualTo("{'holes':[{'x':0.5},{'x':6.0},{'x':7.0},{'x':8.0}],'named':{'a':{'x':9.0}}}");
  }

  @Test
  void aStoredDefaultStaysWhenRebuiltRecordsChangePlaces() {
    record Ends(Hole inlet, Hole outlet) {}
    Ref<Ends> ends = imported(Ends.class, "{'inlet':{'x':1},'outlet':{'x':2,'z':0}}");
    modify(ends, old -> new Ends(old.outlet().at(3), old.inlet().at(4)));
    assertThat(json(ends)).startsWith("{'inlet':{'x':3.0,'z':0},");
  }

  @Test
  void equalRecordsThatChangePlacesKeepTheirOwnFields() {
    Ref<Plate> plate = imported(Plate.class, "{'marks':[{'x':0.5,'z':0},{'x':0.5}],'named':{}}");
    modify(plate, p -> new Plate(p.marks().reversed(), p.named()));
    assertThat(json(plate)).isEqualTo("{'marks':[{'x':0.5},{'x':0.5,'z':0}],'named':{}}");
  }

  @Test
  void aRecordLacksTheSameFieldsInALaterVersionOrAnotherObject() {
    Ref<Plate> plate = imported(Plate.class, "{'marks':[{'x':0.5}],'named':{}}");
    Plate earlier = read(plate);
    db.write(tx -> tx.forcePut(plate, earlier));
    assertThat(json(plate)).isEqualTo("{'marks':[{'x':0.5,'z':0}],'named':{}}");
    db.write(tx -> tx.put(plate, earlier));
    assertThat(List.of(json(plate), json(store(earlier))))
        .containsOnly("{'marks':[{'x':0.5}],'named':{}}");
  }

  @Test
  void aDefaultStaysAbsentOrNullAtAnyDepth() {
    record Link(int x, @MayBeAbsent int y, @MayBeAbsent int z, Optional<Link> next) {}
    String chain = "{'x':1,'y':null,'next':".repeat(200) + "{'x':2}" + "}".repeat(200);
    Ref<Link> link = imported(Link.class, chain);
    modify(link, same -> same);
    assertThat(json(link)).isEqualTo(chain);
  }

  @Test
  void aPlainNullIsNoZeroUnlessTheFieldMayBeAbsent() {
    record Trial(String name, int bar) {}
    @StoredAs("Trial")
    record Lenient(String name, @MayBeAbsent int bar) {}
    Ref<Trial> trial = imported(Trial.class, "{'name':'not yet run','bar':null}");
    assertRefused(tx -> tx.get(trial), "field bar: it is empty");
    modify(trial.as(Lenient.class), t -> new Lenient("put off", t.bar()));
    assertThat(json(trial)).isEqualTo("{'name':'put off','bar':null}");
    assertThat(read(trial, Lenient.class).bar()).isZero();
  }

  @Test
  void aStoredDefaultStaysWhenItsRebuiltRecordReplacesOneWithout() {
    String named = "'named':{'a':{'x':1}}}";
    for (float x : new float[] {1, 3}) {
      Ref<Web> web = imported(Web.class, "{'holes':[{'x':2,'z':0}]," + named);
      modify(web, old -> new Web(List.of(), Map.of("a", old.holes().getFirst().at(x))));
      Ref<Plate> plate = imported(Plate.class, "{'marks':[{'x':2,'z':0}]," + named);
      modify(
          plate, old -> new Plate(List.of(), Map.of("a", new Mark(x, old.marks().getFirst().z()))));
      assertThat(List.of(json(web), json(plate))).allMatch(stored -> stored.contains("'z':0"));
    }
  }

  /** The named holes after an edit, and a merge with a colleague who removes the listed ones. */
  private String merged(String named, UnaryOperator<Map<String, Hole>> edit) {
    Ref<Web> web = imported(Web.class, "{'holes':[{'x':9,'z':9}],'named':" + named + "}");
    try (var session = db.edit()) {
      session.write(
          "edit", tx -> tx.modify(web, old -> new Web(old.holes(), edit.apply(old.named()))));
      modify(web, old -> new Web(List.of(), old.named()));
      session.resolve(
          session.clashes().getFirst(),
          Web.class,
          (base, mine, theirs) -> new Web(theirs.holes(), mine.named()));
      session.save();
    }
    return json(web);
  }

  @Test
  void aMergeDropsNoDefaultThatEitherSideStores() {
    String mixed = "{'a':{'x':1},'b':{'x':2,'z':0}}";
    assertThat(merged(mixed, old -> Map.of("a", old.get("b").at(3), "b", old.get("a").at(4))))
        .contains("'a':{'x':3.0,'z':0}");
    assertThat(merged(mixed, old -> Map.of("a", old.get("a").at(3), "b", old.get("b").at(4))))
        .contains("'a':{'x':3.0}", "'b':{'x':4.0,'z':0}");
  }

  @Test
  void aMergeKeepsADefaultThatOnlyTheSessionStores() {
    Ref<Web> web = imported(Web.class, "{'holes':[{'x':9}],'named':{'a':{'x':1}}}");
    try (var session = db.edit()) {
      session.write("store", tx -> tx.forcePut(web, tx.get(web)));
      modify(web, old -> new Web(List.of(), old.named()));
      session.resolve(
          session.clashes().getFirst(),
          Web.class,
          (base, mine, theirs) -> new Web(theirs.holes(), mine.named()));
      session.save();
    }
    assertThat(json(web)).contains("'z':0");
  }

  @Test
  void aMergeStoresNoDefaultInARecordThatTheSessionHasMoved() {
    assertThat(merged("{'a':{'x':1}}", old -> Map.of("b", old.get("a")))).doesNotContain("'z'");
  }

  @Test
  void aRecordThatIsRebuiltWithoutUnknownFieldsIsNewEvenInItsOldPlace() {
    Ref<Plate> plate = imported(Plate.class, "{'marks':[{'x':2}],'named':{'a':{'x':1}}}");
    modify(plate, old -> new Plate(List.of(new Mark(2, 0)), Map.of("a", new Mark(3, 0))));
    assertThat(json(plate)).isEqualTo("{'marks':[{'x':2,'z':0}],'named':{'a':{'x':3.0,'z':0}}}");
  }

  @Test
  void aPutDropsNoDefaultThatANestedRecordStores() {
    record Ends(Hole inlet, Hole outlet) {}
    Ref<Ends> ends = imported(Ends.class, "{'inlet':{'x':1.5},'outlet':{'x':2.5,'z':0}}");
    modify(ends, old -> new Ends(old.outlet().at(3), old.outlet()));
    assertThat(json(ends)).isEqualTo("{'inlet':{'x':3.0,'z':0},'outlet':{'x':2.5,'z':0}}");
  }

  @Test
  void theUnknownFieldsOfAnotherTypeLeaveNothingAbsent() {
    record Slot(float x, @MayBeAbsent int depth, UnknownFields rest) {}
    record Rack(Slot slot) {}
    Hole hole = read(imported(Web.class, "{'holes':[{'x':1}],'named':{}}")).holes().getFirst();
    assertThat(json(store(new Rack(new Slot(1, 0, hole.rest()))))).contains("'depth':0");
  }
}
