package dev.keelson.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.objects.internal.codec.ValueSize;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ObjectCodecTest {
  enum Material {
    STEEL,
    COPPER
  }

  sealed interface Fitting {}

  record Valve(String tag, boolean open) implements Fitting {}

  record Bend(double degrees) implements Fitting {}

  record Tree(String name, List<Tree> children) {}

  record Numbers(
      byte b, short s, int i, long l, float f, double d, BigDecimal exact, BigInteger big) {}

  record Everything(
      String text,
      char letter,
      UUID uuid,
      Instant when,
      LocalDate day,
      Duration span,
      Blob mesh,
      Material material,
      Optional<String> note,
      List<Fitting> fittings,
      Set<Long> decks,
      Map<String, List<String>> tags,
      Map<Ref<Valve>, Integer> turns,
      Tree tree,
      Ref<Everything> next,
      Index<String, Valve> valves) {}

  private static final Everything EVERYTHING =
      new Everything(
          "Rør \uD83D\uDEA2 \0\n",
          'ø',
          new UUID(1, 2),
          Instant.ofEpochSecond(1_700_000_000, 1),
          LocalDate.of(2024, 2, 29),
          Duration.ofMillis(1500),
          Blob.of(new byte[] {0, -1}),
          Material.COPPER,
          Optional.of("007"),
          Arrays.asList(new Valve("V1", true), null, new Bend(90)),
          Set.of(1L, 2L),
          Map.of("", List.of("a")),
          Map.of(Ref.of(Valve.class, 200), 3),
          new Tree("top", List.of(new Tree("leaf", List.of()))),
          Ref.of(Everything.class, 201),
          Root.ofIndex("valves", String.class, Valve.class).handle(202));

  @SuppressWarnings("unchecked")
  static <T> byte[] encode(T value) {
    return ObjectCodecs.of((Class<T>) value.getClass()).encode(value);
  }

  static <T> T decode(Class<T> type, byte[] bytes) {
    return ObjectCodecs.of(type).decode(bytes);
  }

  @Test
  void everyKindOfFieldSurvives() {
    assertThat(decode(Everything.class, encode(EVERYTHING))).isEqualTo(EVERYTHING);
  }

  @Test
  void aReferencesTypeDoesNotCountTowardsTheSizeOfAValue() {
    Everything read = decode(Everything.class, encode(EVERYTHING));
    assertThat(ValueSize.of(read.next())).isLessThanOrEqualTo(32);
    assertThat(ValueSize.of(read.valves())).isLessThanOrEqualTo(48);
  }

  @Test
  void numbersAreExact() {
    var huge = BigInteger.TEN.pow(2000);
    for (Numbers numbers :
        List.of(
            new Numbers(
                Byte.MIN_VALUE,
                Short.MIN_VALUE,
                Integer.MIN_VALUE,
                Long.MIN_VALUE,
                -0f,
                -0d,
                new BigDecimal("1.50"),
                huge.negate()),
            new Numbers(
                Byte.MAX_VALUE,
                Short.MAX_VALUE,
                Integer.MAX_VALUE,
                Long.MAX_VALUE,
                0.1f,
                Double.NaN,
                new BigDecimal(huge.negate(), 7),
                BigInteger.ONE),
            new Numbers(
                (byte) 0,
                (short) 0,
                0,
                0,
                Float.NEGATIVE_INFINITY,
                Double.MIN_VALUE,
                new BigDecimal("1E+400"),
                BigInteger.TWO.pow(63)))) {
      assertThat(decode(Numbers.class, encode(numbers))).isEqualTo(numbers);
    }
  }

  @Test
  void decodedCollectionsCannotBeChanged() {
    Everything read = decode(Everything.class, encode(EVERYTHING));
    for (Runnable change :
        List.<Runnable>of(
            read.fittings()::clear,
            read.decks()::clear,
            read.tags()::clear,
            read.tags().get("")::clear,
            () -> read.turns().entrySet().iterator().next().setValue(0),
            () -> read.mesh().asBuffer().put((byte) 1))) {
      assertThatThrownBy(change::run).isInstanceOf(UnsupportedOperationException.class);
    }
  }

  @Test
  void mutableAndOpenTypesAreRefusedByField() {
    record WithArray(Object[] points) {}
    record WithObject(List<Object> things) {}
    record WithArrayList(ArrayList<String> names) {}
    assertThatThrownBy(() -> encode(new WithArray(new Object[0])))
        .hasMessageStartingWith("WithArray.points: java.lang.Object cannot be stored");
    assertThatThrownBy(() -> encode(new WithObject(List.of())))
        .hasMessageStartingWith("WithObject.things: java.lang.Object cannot be stored");
    assertThatThrownBy(() -> encode(new WithArrayList(new ArrayList<>())))
        .hasMessageStartingWith("WithArrayList.names: ");
    assertThatThrownBy(() -> encode("text")).hasMessageContaining("neither a record");
  }

  @Test
  void theStoredFormIsFixed() {
    record Pipe(Ref<Valve> to) {}
    assertThat(HexFormat.of().formatHex(encode(new Pipe(Ref.of(Valve.class, 300)))))
        .isEqualTo("d94b4583" + "01" + "6450697065" + "a162746f" + "d827" + "19012c");
  }

  @Test
  void aNewerFormatIsRefused() {
    byte[] bytes = encode(new Bend(1));
    bytes[4] = 4;
    assertThatThrownBy(() -> decode(Bend.class, bytes)).hasMessageContaining("format version 4");
  }

  @Test
  void onlyAnEmptyNumberNeedsTheSecondFormat() {
    record Gauge(Integer mm) {}
    byte[] empty = encode(new Gauge(null));
    assertThat(HexFormat.of().formatHex(empty)).startsWith("d94b4583" + "02").endsWith("f7");
    assertThat(decode(Gauge.class, empty)).isEqualTo(new Gauge(null));
    assertThat(Document.decode(empty).encode()).isEqualTo(empty);
    assertThat(HexFormat.of().formatHex(encode(new Gauge(0xF7)))).startsWith("d94b4583" + "01");
  }

  @Test
  void listsAndSetsNeedTheThirdFormatAndSayWhichTheyAre() {
    record Kinds(List<Integer> l, Set<Integer> s, Map<Integer, Integer> m) {}
    byte[] bytes = encode(new Kinds(List.of(1), Set.of(2), Map.of(3, 4)));
    assertThat(HexFormat.of().formatHex(bytes))
        .isEqualTo(
            "d94b458303654b696e6473a3" + "616c8101" + "6173d901028102" + "616dd9010281820304");
    Document document = Document.decode(bytes);
    assertThat(Document.isList(document.fields().get("l"))).isTrue();
    assertThat(Document.isSet(document.fields().get("s"))).isTrue();
    assertThat(new Document("Kinds", document.fields().deepCopy()).encode()).isEqualTo(bytes);
  }

  @Test
  void anArrayThatDoesNotSayHasATagOnlyBesideAListOrASet() {
    var fields = JsonNodeFactory.instance.objectNode();
    fields.putArray("a");
    assertThat(HexFormat.of().formatHex(new Document("T", fields).encode()))
        .isEqualTo("d94b4583016154a1" + "616180");
    fields.set("l", Document.list());
    byte[] mixed = new Document("T", fields).encode();
    assertThat(HexFormat.of().formatHex(mixed))
        .isEqualTo("d94b4583036154a2" + "6161d94b4680" + "616c80");
    assertThat(Document.isList(Document.decode(mixed).fields().get("a"))).isFalse();
    assertThat(Document.decode(mixed).encode()).isEqualTo(mixed);
  }

  @Test
  void dataCannotChooseAClassOutsideTheDeclaredOnes() {
    var fields = JsonNodeFactory.instance.objectNode();
    byte[] bytes = new Document(Tree.class.getName(), fields).encode();
    assertThatThrownBy(() -> decode(Fitting.class, bytes))
        .isInstanceOf(WrongTypeException.class)
        .hasMessageEndingWith("not Bend or Valve");
  }

  @Test
  void damagedBytesFailOnlyAsAWrongType() {
    var random = new SplittableRandom(1);
    byte[] whole = encode(EVERYTHING);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes =
          Arrays.copyOf(whole, i % 4 == 0 ? random.nextInt(1, whole.length) : whole.length);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        decode(Everything.class, bytes);
      } catch (WrongTypeException e) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(5_000);
  }
}
