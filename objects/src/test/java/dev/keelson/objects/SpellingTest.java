package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.objects.internal.codec.Spellings;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A type reads a number whole if it holds its value, however that is spelled. */
class SpellingTest extends SharedObjects {
  record Exact(BigDecimal n) {}

  @StoredAs("Exact")
  record Wide(double n) {}

  @StoredAs("Exact")
  record Narrow(float n) {}

  @StoredAs("Exact")
  record Whole(long n) {}

  record Curve(List<Wide> points, double[] knots, String name) {}

  @StoredAs("Curve")
  record FloatCurve(List<Narrow> points, float[] knots, String name) {}

  private void assertKept(String number, Class<?>... types) {
    for (Class<?> type : types) {
      Ref<Exact> ref = store(new Exact(new BigDecimal(number)));
      Ref<?> copy = store(read(ref, type));
      modify(ref.as(type), same -> same);
      assertThat(read(ref).n()).as("%s", type).isEqualByComparingTo(number);
      assertThat(read(copy, Exact.class).n()).as("%s", type).isEqualByComparingTo(number);
    }
  }

  @Test
  void aNumberIsWholeAsItsExactValueOrItsShortestDecimal() {
    assertKept("0", Wide.class, Narrow.class, Whole.class);
    assertKept("12.0", Wide.class, Narrow.class, Whole.class);
    assertKept("2.50", Wide.class, Narrow.class);
    assertKept("0.1", Wide.class, Narrow.class);
    assertKept(new BigDecimal(Math.PI).toString(), Wide.class);
    assertKept(Long.toString(1L << 60), Wide.class, Narrow.class, Whole.class);
  }

  @Test
  void aDoubleIsWholeWithAnyNumberOfDigits() {
    assertKept("0.10000000000000001", Wide.class);
    assertKept("1.000000000000000056e-01", Wide.class);
    assertKept("0.10000000000000000555", Wide.class);
  }

  @Test
  void aLargeDoubleIsReadAsTheIntegerThatItIs() {
    Ref<Wide> ref = store(new Wide(0x1p60 + 256));
    assertThat(read(ref, Whole.class).n()).isEqualTo((1L << 60) + 256);
    modify(ref.as(Whole.class), same -> same);
    assertThat(read(ref).n()).isEqualTo(0x1p60 + 256);
  }

  @Test
  void aNumberThatIsRoundedIsNotWritten() {
    Map<Object, Class<?>> rounded =
        Map.of(
            new Wide(123456.789), Narrow.class,
            new Wide(1e-60), Narrow.class,
            new Whole((1L << 24) + 1), Narrow.class,
            new Whole((1L << 53) + 1), Wide.class,
            new Whole(Long.MAX_VALUE), Wide.class,
            new Exact(new BigDecimal("0.10000000000000000001")), Wide.class);
    rounded.forEach(
        (value, type) -> {
          Ref<?> ref = store(value).as(type);
          assertRefused(tx -> tx.modify(ref, same -> same), "Exact.n", "rounds");
          assertRefused(tx -> tx.create(tx.get(ref)), "Exact.n", "rounds");
        });
  }

  @Test
  void aFloatLeavesTheDigitsOfWhatItRebuilds() {
    Ref<Curve> curve =
        store(
            new Curve(List.of(new Wide(0.1), new Wide(0.2f)), new double[] {0.7, Double.NaN}, "a"));
    var points = List.of(new Narrow(0.2f), new Narrow(0.1f));
    modify(curve.as(FloatCurve.class), old -> new FloatCurve(points, old.knots(), "b"));
    assertThat(read(curve).points()).containsExactly(new Wide(0.2f), new Wide(0.1));
    assertThat(read(curve).knots()).containsExactly(0.7, Double.NaN);
  }

  @Test
  void theQuickTestAcceptsOnlyShortestDecimals() {
    Random random = new Random(1);
    int accepted = 0;
    for (int i = 0; i < 200_000; i++) {
      long digits =
          random.nextLong(-999_999_999, 999_999_999) / (long) Math.pow(10, random.nextInt(9));
      double stored = BigDecimal.valueOf(digits, random.nextInt(-3, 30)).doubleValue();
      if (Spellings.hasFewDigits(stored)) {
        accepted++;
        assertThat(Double.parseDouble(Float.toString((float) stored))).isEqualTo(stored);
      }
    }
    assertThat(accepted).isGreaterThan(50_000);
  }

  @Test
  void twoSpellingsOfOneFloatAreBothWhole() {
    var points = List.of(new Wide(0.1f), new Wide(0.1));
    Ref<Curve> curve = store(new Curve(points, new double[] {0.1, 0.1f}, "a"));
    modify(curve.as(FloatCurve.class), old -> new FloatCurve(old.points(), old.knots(), "b"));
    assertThat(read(curve).points()).isEqualTo(points);
    assertThat(read(curve).knots()).containsExactly(0.1, 0.1f);
  }

  @Test
  void anEditDoesNotGiveItsSpellingToAnotherField() {
    record Plate(Wide web, Wide flange, Map<String, Double> gaps) {}
    @StoredAs("Plate")
    record FloatPlate(Narrow web, Narrow flange, Map<String, Float> gaps) {}
    for (double web : new double[] {0.1, 0.1f}) {
      double other = web == 0.1 ? 0.1f : 0.1;
      var gaps = new TreeMap<>(Map.of("aft", other, "fore", web));
      Ref<Plate> plate = store(new Plate(new Wide(web), new Wide(other), gaps));
      modify(
          plate.as(FloatPlate.class),
          old ->
              new FloatPlate(
                  new Narrow(5), new Narrow(0.1f), new TreeMap<>(old.gaps()).descendingMap()));
      assertThat(read(plate)).isEqualTo(new Plate(new Wide(5), new Wide(other), gaps));
    }
  }

  @Test
  void anEditThatLeavesOpenWhichOfTwoNumbersStaysIsRefused() {
    Ref<Curve> curve = store(new Curve(List.of(), new double[] {0.1f, 0.1, 5}, "a"));
    for (float[] knots : new float[][] {{0.1f, 5}, {5, 0.1f, 0.1f}}) {
      assertRefused(
          tx -> tx.put(curve.as(FloatCurve.class), new FloatCurve(List.of(), knots, "a")),
          "Curve.knots",
          "forcePut");
    }
    assertThat(read(curve).knots()).containsExactly(0.1f, 0.1, 5);
  }

  @Test
  void recordsThatChangePlacesKeepTheirSpellings() {
    var points = List.of(new Wide(0.1f), new Wide(0.1), new Wide(5));
    for (var some : List.of(points, points.subList(0, 2))) {
      Ref<Curve> curve = store(new Curve(some, new double[0], "a"));
      modify(
          curve.as(FloatCurve.class),
          old -> new FloatCurve(old.points().reversed(), old.knots(), "a"));
      assertThat(read(curve).points()).isEqualTo(some.reversed());
    }
  }

  @Test
  void aNegativeZeroKeepsItsSignAndGivesItToNoOtherField() {
    record Offset(BigDecimal x, int y, long z, List<BigDecimal> more) {}
    Ref<Offset> offset = imported(Offset.class, "{'x':-0.0,'y':-0.0,'z':1,'more':[0,-0.0]}");
    modify(offset, old -> new Offset(old.x(), old.y(), 0, old.more()));
    assertThat(json(offset)).isEqualTo("{'x':-0.0,'y':-0.0,'z':0,'more':[0,-0.0]}");
  }

  @Test
  void anUntouchedNumberKeepsItsNotationAndGivesItToNoOtherField() {
    record Plate(double a, double b, float c, int d, long e, BigDecimal f, double changed) {}
    String untouched = "{'a':100,'b':100.0,'c':7,'d':3.0,'e':0.0,'f':12,'changed':";
    Ref<Plate> plate = imported(Plate.class, untouched + "1}");
    modify(plate, p -> new Plate(p.a, p.b, p.c, p.d, p.e, p.f, 100));
    assertThat(json(plate)).isEqualTo(untouched + "100.0}");
    assertThat(fields(plate).get("f").isIntegralNumber()).isTrue();

    Ref<Exact> decimal = store(new Exact(new BigDecimal("2.50")));
    modify(decimal.as(Wide.class), old -> new Wide(old.n));
    assertThat(read(decimal).n()).isEqualTo(new BigDecimal("2.50"));
  }

  @Test
  void soItDoesInACollectionThatIsEdited() {
    record Knots(List<Double> at) {}
    Ref<Knots> knots = imported(Knots.class, "{'at':[100,100.0,5,6]}");
    modify(knots, old -> new Knots(List.of(1.0, 100.0, 100.0, 6.0, 6.0)));
    assertThat(json(knots)).isEqualTo("{'at':[1.0,100,100.0,6,6.0]}");
  }

  @Test
  void anAbsentZeroStaysAbsentBesideOneInAnotherNotation() {
    record Point(int n, @MayBeAbsent double z, UnknownFields rest) {}
    record Route(List<Point> points) {}
    Ref<Route> route = imported(Route.class, "{'points':[{'n':1},{'n':2,'z':0}]}");
    modify(route, old -> new Route(List.of(new Point(3, 0, old.points.getFirst().rest))));
    assertThat(json(route)).isEqualTo("{'points':[{'n':3}]}");
  }

  @Test
  void nestedRecordsDoNotEachKeepACopyOfTheirSpellings() {
    record Link(float x, String text, Optional<Link> next) {}
    String link = "{'x':0.1,'text':'" + "x".repeat(1000) + "','next':";
    String chain = link.repeat(200) + "null" + "}".repeat(200);
    Ref<Link> ref = imported(Link.class, chain);
    long before = db.stats().cachedBytes();
    read(ref);
    assertThat(db.stats().cachedBytes() - before).isLessThan(10L * chain.length());
    assertThat(json(store(read(ref)))).isEqualTo(chain);
  }

  @Test
  void aTimeIsWholeInAnySpellingButNotWithoutItsOffset() {
    record Trial(Instant at, UUID id) {}
    String id = ",'id':'123E4567-E89B-12D3-A456-426614174000'}";
    modify(imported(Trial.class, "{'at':'2024-01-01T12:00:00.5Z'" + id), same -> same);
    for (String at : List.of("2024-01-01T12:00:01+01:00", "2016-12-31T23:59:60Z")) {
      Ref<Trial> trial = imported(Trial.class, "{'at':'" + at + "'" + id);
      assertRefused(tx -> tx.modify(trial, same -> same), "Trial.at", at);
    }
  }
}
