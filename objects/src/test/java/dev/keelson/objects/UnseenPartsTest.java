package dev.keelson.objects;

import static dev.keelson.objects.ObjectCodecTest.decode;
import static dev.keelson.objects.ObjectCodecTest.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Digits and fields that a tool cannot see stay with their own record, or the tool is refused. */
@SuppressWarnings("SameNameButDifferent") // Two versions of each record.
class UnseenPartsTest {
  interface New {
    record Point(double x, double y) {}

    record Line(List<Point> points, List<Point> spare, List<Double> knots) {}

    record Spec(int bore, String metal) {}

    record Pump(String tag, int flow, String maker) {}

    record Seat(Spec spec) {}

    record Pipe(
        Spec spec,
        List<Spec> specs,
        Map<String, List<Spec>> byDeck,
        List<Seat> seats,
        List<Pump> pumps) {}

    record Kit(Set<Spec> specs) {}
  }

  interface Old {
    record Point(float x, float y) {}

    record Line(List<Point> points, List<Point> spare, List<Float> knots) {}

    record Spec(int bore) {}

    record Pump(@Key String tag, int flow) {}

    record Seat(Spec spec) {}

    record Pipe(
        Spec spec,
        List<Spec> specs,
        Map<String, List<Spec>> byDeck,
        List<Seat> seats,
        List<Pump> pumps) {}

    record Kit(Set<Spec> specs) {}
  }

  // Both read as the same float.
  private static final double NEAR = 100000.001;
  private static final double FAR = 100000.002;

  private static final New.Spec STEEL = new New.Spec(50, "steel");
  private static final New.Spec BRASS = new New.Spec(65, "brass");
  private static final New.Pipe PIPE =
      new New.Pipe(
          new New.Spec(25, "copper"),
          List.of(new New.Spec(32, "iron")),
          Map.of("A", List.of(new New.Spec(40, "zinc"))),
          List.of(new New.Seat(STEEL), new New.Seat(BRASS)),
          List.of(new New.Pump("P1", 10, "Ada")));

  @SuppressWarnings("unchecked") // A record's class is its type.
  private static <N, O> N put(N stored, O value) {
    ObjectCodec<O> codec = ObjectCodec.of((Class<O>) value.getClass());
    byte[] next = codec.encodeOver(codec.write(value), encode(stored), _ -> {});
    return decode((Class<N>) stored.getClass(), next);
  }

  private static <N, O> N edited(N stored, Class<O> older, UnaryOperator<O> edit) {
    return put(stored, edit.apply(decode(older, encode(stored))));
  }

  private static void assertRefused(String field, UnaryOperator<Old.Pipe> edit) {
    assertThatThrownBy(() -> edited(PIPE, Old.Pipe.class, edit))
        .isInstanceOf(WrongTypeException.class)
        .hasMessageContaining(field);
  }

  private static New.Line line(New.Point... points) {
    return new New.Line(List.of(points), List.of(), List.of());
  }

  private static New.Line withPoints(New.Line line, UnaryOperator<List<Old.Point>> edit) {
    return edited(
        line, Old.Line.class, l -> new Old.Line(edit.apply(l.points()), l.spare(), l.knots()));
  }

  @Test
  void anInstanceTakesItsDigitsWhereverItGoes() {
    New.Line line = line(new New.Point(NEAR, 0.1));
    assertThat(decode(New.Line.class, encode(decode(Old.Line.class, encode(line)))))
        .isEqualTo(line);
    assertThat(
            edited(line, Old.Line.class, l -> new Old.Line(List.of(), l.points(), List.of()))
                .spare())
        .isEqualTo(line.points());
    assertThat(put(line(new New.Point(FAR, 0.1)), decode(Old.Line.class, encode(line))))
        .isEqualTo(line);
  }

  @Test
  void anInstanceTakesItsDigitsOverAVersionWithItsKey() {
    record Pin(String tag, double x, String maker) {}
    record Deck(Pin pin) {}
    @StoredAs("Pin")
    record OldPin(@Key String tag, float x) {}
    @StoredAs("Deck")
    record OldDeck(OldPin pin) {}
    Deck earlier = new Deck(new Pin("P", 0.1, "Ada"));
    OldPin instance = decode(OldDeck.class, encode(earlier)).pin();
    assertThat(put(new Deck(new Pin("P", 7, "Ada")), new OldDeck(instance))).isEqualTo(earlier);
  }

  @Test
  void aCopyKeepsATimesOffsetAndLacksTheNumbersThatItsSourceLacks() {
    record Trial(OffsetDateTime at) {}
    @StoredAs("Trial")
    record Coarse(Instant at) {}
    @StoredAs("Trial")
    record Counted(OffsetDateTime at, int runs) {}
    byte[] trial = encode(new Trial(OffsetDateTime.parse("2024-01-01T12:00:01+01:00")));
    assertThat(encode(decode(Coarse.class, trial))).isEqualTo(trial);
    assertThat(encode(decode(Counted.class, trial))).isEqualTo(trial);
  }

  @Test
  void aCopyOfAnObjectWithoutUnknownFieldsDoesNotTakeThoseOfItsTarget() {
    Old.Spec plain = decode(Old.Spec.class, encode(new Old.Spec(80)));
    assertThatThrownBy(() -> put(STEEL, plain)).hasMessageContaining("metal");
    assertThat(put(STEEL, new Old.Spec(80))).isEqualTo(new New.Spec(80, "steel"));

    var pumps = List.of(new Old.Pump("P1", 10));
    byte[] other = encode(new Old.Pipe(null, List.of(), Map.of(), List.of(), pumps));
    assertThatThrownBy(() -> put(PIPE, decode(Old.Pipe.class, other)))
        .hasMessageContaining("pumps.maker");
  }

  @Test
  void twinsInASetCostNoElementItsUnknownFields() {
    New.Kit kit = new New.Kit(Set.of(STEEL, new New.Spec(50, "brass"), BRASS));
    Old.Kit seen = decode(Old.Kit.class, encode(kit));
    assertThat(decode(New.Kit.class, encode(seen))).isEqualTo(kit);
    assertThatThrownBy(() -> encode(new Old.Kit(seen.specs()))).hasMessageContaining("metal");
    Set<Old.Spec> single = new HashSet<>(seen.specs());
    single.remove(new Old.Spec(50));
    assertThat(decode(New.Kit.class, encode(new Old.Kit(single))).specs()).containsExactly(BRASS);
  }

  @Test
  void anEditIsNotHiddenByKeepingTheInstanceThatWasRead() {
    var wider = new Old.Spec(80);
    assertRefused(
        "spec.metal",
        p ->
            new Old.Pipe(
                wider, List.of(p.specs().getFirst(), p.spec()), p.byDeck(), p.seats(), p.pumps()));
    assertRefused(
        "specs.metal",
        p ->
            new Old.Pipe(
                p.spec(),
                List.of(wider),
                Map.of("A", p.byDeck().get("A"), "B", p.specs()),
                p.seats(),
                p.pumps()));
    assertRefused(
        "byDeck.metal",
        p ->
            new Old.Pipe(
                p.spec(),
                p.specs(),
                Map.of("A", List.of(wider), "B", p.byDeck().get("A")),
                p.seats(),
                p.pumps()));
    assertRefused(
        "pumps.maker",
        p ->
            new Old.Pipe(
                p.spec(),
                p.specs(),
                p.byDeck(),
                p.seats(),
                List.of(new Old.Pump("P1", 20), p.pumps().getFirst())));
  }

  @Test
  void anEqualWrapperInAListThatChangesInheritsNothing() {
    var equal = new Old.Seat(new Old.Spec(50));
    assertRefused(
        "seats.spec.metal",
        p ->
            new Old.Pipe(
                p.spec(), p.specs(), p.byDeck(), List.of(p.seats().getLast(), equal), p.pumps()));
  }

  @Test
  void aMapEntryThatIsEqualStaysWhileAnotherChanges() {
    var decks = Map.of("A", List.of(new Old.Spec(40)), "B", List.<Old.Spec>of());
    assertThat(
            edited(
                    PIPE,
                    Old.Pipe.class,
                    p -> new Old.Pipe(p.spec(), p.specs(), decks, p.seats(), p.pumps()))
                .byDeck())
        .isEqualTo(Map.of("A", PIPE.byDeck().get("A"), "B", List.of()));
  }

  @Test
  void digitsAreKeptWhereOnlyOneStoredNumberCanBeMeant() {
    New.Line line = line(new New.Point(1.1, 1), new New.Point(3.1, 2));
    assertThat(
            withPoints(
                line, all -> all.reversed().stream().map(p -> new Old.Point(p.x(), 5)).toList()))
        .isEqualTo(line(new New.Point(3.1, 5), new New.Point(1.1, 5)));
    assertThat(withPoints(line, all -> List.of(new Old.Point(3.1f, 2), all.getLast())).points())
        .endsWith(new New.Point(3.1, 2));

    New.Line alike = line(new New.Point(NEAR, 1), new New.Point(FAR, 2));
    assertThatThrownBy(() -> withPoints(alike, all -> List.of(new Old.Point(all.getLast().x(), 5))))
        .hasMessageContaining("points.x");
    New.Line knots = new New.Line(List.of(), List.of(), List.of(NEAR, FAR, 1.0));
    assertThatThrownBy(
            () ->
                edited(
                    knots,
                    Old.Line.class,
                    l -> new Old.Line(List.of(), List.of(), l.knots().subList(1, 3))))
        .hasMessageContaining("knots");
  }

  @Test
  void aNumberThatIsCopiedToAnEarlierPlaceKeepsItsDigitsInBoth() {
    New.Line line = new New.Line(List.of(), List.of(), List.of(1.1, 2.1, 3.1));
    var levelled = List.of(1.1f, 3.1f, 3.1f);
    assertThat(
            edited(line, Old.Line.class, _ -> new Old.Line(List.of(), List.of(), levelled)).knots())
        .containsExactly(1.1, 3.1, 3.1);
  }

  @Test
  void anyEditOfPointsThatLookAlikeKeepsTheirOwnDigitsOrIsRefused() {
    int refused = 0;
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      List<New.Point> points = new ArrayList<>();
      for (int i = random.nextInt(1, 6); i > 0; i--) {
        points.add(new New.Point(random.nextInt(3) + 0.1 + random.nextInt(2) * 1e-12, i));
      }
      New.Line line = line(points.toArray(New.Point[]::new));
      List<Old.Point> seen = new ArrayList<>(decode(Old.Line.class, encode(line)).points());
      for (int edit = random.nextInt(1, 4); edit > 0 && !seen.isEmpty(); edit--) {
        int at = random.nextInt(seen.size());
        switch (random.nextInt(3)) {
          case 0 -> {
            points.remove(at);
            seen.remove(at);
          }
          case 1 -> {
            Collections.swap(points, 0, at);
            Collections.swap(seen, 0, at);
          }
          default -> {
            points.set(at, new New.Point(points.get(at).x(), 10 + edit));
            seen.set(at, new Old.Point(seen.get(at).x(), 10 + edit));
          }
        }
      }
      try {
        assertThat(put(line, new Old.Line(seen, List.of(), List.of())).points())
            .as("seed %d", seed)
            .isEqualTo(points);
      } catch (WrongTypeException e) {
        assertThat(e).hasMessageContaining("points.x");
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 200);
  }
}
