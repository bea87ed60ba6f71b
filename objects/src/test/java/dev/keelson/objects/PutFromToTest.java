package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Commit;
import dev.keelson.testkit.TestDatabase;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code put(ref, from, to)} writes the fields that differ, if they are still as they were. */
class PutFromToTest {
  record Pipe(int bore, int length) {}

  @StoredAs("Pipe")
  record RatedPipe(int bore, int length, @MayBeAbsent int rating) {}

  @StoredAs("Pipe")
  record OlderPipe(int bore, int length, UnknownFields rest) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());
  final Pipe first = new Pipe(50, 1);
  final Ref<Pipe> pipe = db.update(tx -> tx.create(first));

  @Test
  void itKeepsAChangeOfAnotherField() {
    db.write(tx -> tx.put(pipe, new Pipe(50, 9)));
    db.write(tx -> tx.put(pipe, first, new Pipe(80, 1)));
    assertThat(read(pipe)).isEqualTo(new Pipe(80, 9));
  }

  @ParameterizedTest
  @ValueSource(ints = {65, 80})
  void itRefusesAFieldThatHasChangedEvenToTheSameValue(int theirs) {
    db.write(tx -> tx.put(pipe, new Pipe(theirs, 1)));
    try (OpenObjectTransaction tx = db.begin()) {
      assertThatThrownBy(() -> tx.put(pipe, first, new Pipe(80, 2)))
          .isInstanceOfSatisfying(
              StaleValueException.class, e -> assertThat(e.fields()).containsExactly("bore"));
      assertThat(tx.commit()).isEqualTo(Commit.NONE);
    }
  }

  @Test
  void equalValuesWriteNothing() {
    db.write(tx -> tx.put(pipe, new Pipe(65, 9)));
    assertThat(db.write(tx -> tx.put(pipe, first, first))).isEqualTo(Commit.NONE);
  }

  enum Coat {
    PRIMER,
    PAINT
  }

  record Leg(int[][] points) {}

  record Route(
      String name,
      @StoredAs("z") double[] heights,
      EnumSet<Coat> coats,
      Map<String, List<Optional<Leg>>> legs) {
    static Route plain() {
      var legs = Map.of("a", List.of(Optional.of(new Leg(new int[][] {{1}}))));
      return new Route("main", new double[] {1, 2}, EnumSet.of(Coat.PRIMER), legs);
    }

    Route named(String name) {
      return new Route(name, heights, coats, new HashMap<>(legs));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"z", "coats", "legs"})
  void aChangeToWhatBothValuesShareIsRefused(String field) {
    Ref<Route> route = db.update(tx -> tx.create(Route.plain()));
    Route from = read(route);
    Route to = from.named("riser");
    switch (field) {
      case "z" -> to.heights[1] = 9;
      case "coats" -> to.coats.add(Coat.PAINT);
      default -> to.legs.values().forEach(legs -> legs.getFirst().orElseThrow().points[0][0] = 9);
    }
    ObjectEditingSession session = db.edit();
    assertThatThrownBy(() -> session.write("OK", tx -> tx.put(route, from, to)))
        .hasMessageContaining("clone()")
        .isInstanceOfSatisfying(
            StaleValueException.class, e -> assertThat(e.fields()).containsExactly(field));
    assertThatThrownBy(() -> db.write(tx -> tx.put(route, from, from)))
        .isInstanceOf(StaleValueException.class);
    assertThat(session.edits()).isEmpty();
  }

  @Test
  void sharingIsHarmlessWhileNobodyChangesWhatIsShared() {
    Ref<Route> route = db.update(tx -> tx.create(Route.plain()));
    Route from = read(route);
    db.write(tx -> tx.modify(route, it -> new Route("main", new double[] {7}, it.coats, it.legs)));
    var to = new Route("riser", from.heights.clone(), from.coats, from.legs);
    db.write(tx -> tx.put(route, from, to));
    assertThat(read(route).name).isEqualTo("riser");
    assertThat(read(route).heights).containsExactly(7);
  }

  @Test
  void anAbsentFieldStaysAbsentUntilItIsChanged() {
    Ref<RatedPipe> rated = pipe.as(RatedPipe.class);
    RatedPipe from = read(rated);
    db.write(tx -> tx.put(rated, from, new RatedPipe(80, 1, 0)));
    assertThat(fieldsOf(pipe)).isEqualTo("{\"bore\":80,\"length\":1}");
    db.write(tx -> tx.put(rated, from, new RatedPipe(50, 1, 16)));
    assertThat(read(rated)).isEqualTo(new RatedPipe(80, 1, 16));
  }

  @Test
  void aFieldThatWasAddedMeanwhileIsKeptOrElseThePutIsRefused() {
    Ref<OlderPipe> older = pipe.as(OlderPipe.class);
    OlderPipe from = read(older);
    db.write(tx -> tx.put(pipe.as(RatedPipe.class), new RatedPipe(50, 1, 16)));

    assertThatThrownBy(() -> db.write(tx -> tx.put(pipe, first, new Pipe(80, 1))))
        .isInstanceOf(WrongTypeException.class)
        .hasMessageContaining("rating");
    db.write(tx -> tx.put(older, from, new OlderPipe(80, 1, from.rest)));
    assertThat(read(pipe.as(RatedPipe.class))).isEqualTo(new RatedPipe(80, 1, 16));

    OlderPipe rated = read(older);
    var forgetful = new OlderPipe(65, 1, UnknownFields.NONE);
    assertThatThrownBy(() -> db.write(tx -> tx.put(older, rated, forgetful)))
        .hasMessageContaining("rating");
  }

  @Test
  void aNestedRecordKeepsItsAbsencesAndNoStoredDefaultIsDropped() {
    record Run(List<Pipe> pipes, int tag) {}
    @StoredAs("Run")
    record RatedRun(List<RatedPipe> pipes, int tag) {}
    Ref<RatedRun> run = db.update(tx -> tx.create(new Run(List.of(first), 1))).as(RatedRun.class);
    RatedRun from = read(run);
    var longer = new RatedRun(List.of(from.pipes.getFirst(), new RatedPipe(25, 2, 6)), 1);
    db.write(tx -> tx.put(run, from, longer));
    assertThat(fieldsOf(run)).contains("{\"bore\":50,\"length\":1}");

    db.write(tx -> tx.forcePut(run, new RatedRun(List.of(new RatedPipe(50, 1, 0)), 1)));
    assertThatThrownBy(() -> db.write(tx -> tx.put(run, from, longer)))
        .isInstanceOf(StaleValueException.class);
  }

  @Test
  void theConstructorChecksTheCombination() {
    record Span(int from, int to) {
      Span {
        if (from > to) {
          throw new IllegalArgumentException("it runs backwards");
        }
      }
    }
    Ref<Span> span = db.update(tx -> tx.create(new Span(0, 3)));
    assertThatThrownBy(() -> db.write(tx -> tx.put(span, new Span(0, 9), new Span(6, 9))))
        .hasMessageContaining("it runs backwards");
  }

  @Test
  void aMemberStaysInItsTableUnderItsNewKey() {
    var byBore = KeyIndex.of(Pipe.class, "bore", Integer.class);
    Table<Pipe> table = db.update(tx -> tx.createTable(Pipe.class, byBore));
    db.write(tx -> table.add(tx, pipe));
    db.write(tx -> tx.put(pipe, first, new Pipe(80, 1)));
    assertThat(db.<List<Ref<Pipe>>>read(view -> table.where(view, byBore, 80).toList()))
        .containsExactly(pipe);
  }

  private <T> T read(Ref<T> ref) {
    return db.read(view -> view.get(ref));
  }

  private String fieldsOf(Ref<?> ref) {
    return Document.decode(db.raw().read(view -> view.get(ref.id()))).fields().toString();
  }
}
