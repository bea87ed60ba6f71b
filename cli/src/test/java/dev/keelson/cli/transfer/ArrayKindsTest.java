package dev.keelson.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Database;
import dev.keelson.objects.Document;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Root;
import dev.keelson.objects.StoredAs;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.testkit.TestDatabase;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An array is a list, a set or neither, and stays that through an export and an import. */
class ArrayKindsTest {
  record Plate(List<String> metals, Set<String> tags) {}

  @StoredAs("Plate")
  record OlderPlate(Set<String> metals, Set<String> tags) {}

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final List<Supplier<ArrayNode>> KINDS =
      List.of(Document::list, Document::set, NODES::arrayNode);
  private static final List<String> WORDS =
      List.of("a", "b", "", "arrays", "lists", "$set", "$$set", "$list", "$ref", "@type", "船");

  @TempDir Path scratch;
  @AutoClose final TestDatabase source = TestDatabase.start();
  @AutoClose final TestDatabase target = TestDatabase.start();

  @Test
  void randomObjectsAreImportedWithTheBytesThatWereExported() throws IOException {
    List<LongFunction<Document>> documents = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      int seed = i;
      documents.add(referred -> randomDocument(seed, referred));
    }
    assertSameBytes(documents);
  }

  @Test
  void arraysOfEachKindNestToTheLimit() throws IOException {
    List<LongFunction<Document>> documents = new ArrayList<>();
    for (List<Supplier<ArrayNode>> kinds :
        List.of(KINDS, KINDS.subList(0, 1), KINDS.subList(1, 2), KINDS.subList(2, 3))) {
      documents.add(
          referred -> {
            JsonNode value = Document.reference(referred);
            for (int level = 2; level < Document.MAX_DEPTH; level++) {
              value = kinds.get(level % kinds.size()).get().add(value);
            }
            return new Document("T", NODES.objectNode().set("a", value));
          });
    }
    assertSameBytes(documents);
  }

  @Test
  void aToolMayChangeAfterAnImportJustWhatItMightBefore() throws IOException {
    Keelson before = Keelson.of(source.connect());
    var plate = Root.of("plate", Plate.class);
    var tags = new LinkedHashSet<>(List.of("wet", "aft"));
    before.write(tx -> tx.setRoot(plate, tx.create(new Plate(List.of("zinc", "iron"), tags))));
    String file = export(before.raw());
    assertThat(file)
        .startsWith("{\"keelson\":4,")
        .contains("\"arrays\":\"lists\"", "\"metals\":[\"zinc\",\"iron\"]", "\"tags\":{\"$set\":[");

    for (Keelson db : List.of(before, Keelson.of(load(file)))) {
      var ref = db.read(tx -> tx.root(plate));
      assertThatThrownBy(
              () ->
                  db.write(
                      tx ->
                          tx.modify(
                              ref.as(OlderPlate.class),
                              old -> new OlderPlate(old.metals(), Set.of()))))
          .isInstanceOf(WrongTypeException.class)
          .hasMessageContaining("metals");
      db.write(tx -> tx.modify(ref, old -> new Plate(old.metals(), tags.reversed())));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "value":{"a":[[1]]}                              | neither | neither
          "value":{"a":[[1]]},"arrays":"lists"             | list    | list
          "arrays":"lists","value":{"a":{"$set":[[1]]}}    | set     | list
          "value":{"a":{"$list":[[1]]}}                    | list    | neither
          "value":{"a":[{"$set":[1]}]}                     | neither | set
          """)
  void aLineSaysWhatItsArraysAreWhateverTheHeader(String keys, String outer, String inner)
      throws IOException {
    String line = "{\"id\":1,\"type\":\"T\"," + keys + "}\n{\"root\":\"r\",\"id\":1}";
    for (String header :
        List.of("", "{\"keelson\":2}\n", "{\"keelson\":3}\n", "{\"keelson\":4}\n")) {
      byte[] bytes = load(header + line).read(view -> view.get(view.root("r").orElseThrow()));
      JsonNode array = Document.decode(bytes).fields().get("a");
      assertThat(List.of(kindOf(array), kindOf(array.get(0)))).containsExactly(outer, inner);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.4.0"})
  void theArraysOfAReleasesExportSayNeither(String release) throws IOException {
    Path file = Path.of("src/test/resources/release-" + release, "ship.jsonl");
    assertThat(export(load(Files.readString(file))))
        .contains("\"tags\":[")
        .doesNotContain("$set", "$list", "\"arrays\"");
  }

  private static String kindOf(JsonNode array) {
    return Document.isList(array) ? "list" : Document.isSet(array) ? "set" : "neither";
  }

  /** Each document is made from the id that it refers to, which differs between the databases. */
  private void assertSameBytes(List<LongFunction<Document>> documents) throws IOException {
    Database before = source.connect();
    before.write(
        tx -> {
          long referred = tx.create(new Document("Referred", NODES.objectNode()).encode());
          tx.setRoot("referred", referred);
          for (int i = 0; i < documents.size(); i++) {
            tx.setRoot("" + i, tx.create(documents.get(i).apply(referred).encode()));
          }
        });
    try (var after = load(export(before)).snapshot()) {
      long referred = after.root("referred").orElseThrow();
      for (int i = 0; i < documents.size(); i++) {
        assertThat(after.get(after.root("" + i).orElseThrow()))
            .as("document %d", i)
            .isEqualTo(documents.get(i).apply(referred).encode());
      }
    }
  }

  /** Its arrays are of a random few of the kinds, since the mix decides how a line is written. */
  private static Document randomDocument(long seed, long referred) {
    Random random = new Random(seed);
    var kinds = Stream.generate(() -> pick(random, KINDS)).limit(1 + random.nextInt(4)).toList();
    return new Document("T", randomObject(random, kinds, referred, 4));
  }

  private static ObjectNode randomObject(
      Random random, List<Supplier<ArrayNode>> kinds, long referred, int depth) {
    ObjectNode object = NODES.objectNode();
    for (int left = random.nextInt(5); left > 0; left--) {
      object.set(pick(random, WORDS), randomValue(random, kinds, referred, depth - 1));
    }
    return object;
  }

  private static JsonNode randomValue(
      Random random, List<Supplier<ArrayNode>> kinds, long referred, int depth) {
    return switch (random.nextInt(depth == 0 ? 8 : 16)) {
      case 0 -> NODES.textNode(pick(random, WORDS));
      case 1 -> NODES.numberNode(random.nextLong() >> random.nextInt(64));
      case 2 ->
          NODES.numberNode(pick(random, List.of(0.1, -0.0, Double.NaN, random.nextGaussian())));
      case 3 -> DecimalNode.valueOf(BigDecimal.valueOf(10L * random.nextInt(1000), 2));
      case 4 -> pick(random, List.of(NODES.nullNode(), Document.emptyNumber()));
      case 5 -> NODES.booleanNode(random.nextBoolean());
      case 6 -> NODES.binaryNode(new byte[random.nextInt(4)]);
      case 7 -> Document.reference(referred);
      case 8, 9 -> randomObject(random, kinds, referred, depth);
      default -> {
        ArrayNode array = pick(random, kinds).get();
        for (int left = random.nextInt(4); left > 0; left--) {
          array.add(randomValue(random, kinds, referred, depth - 1));
        }
        yield array;
      }
    };
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String export(Database from) throws IOException {
    var file = new ByteArrayOutputStream();
    Exporter.run(from, file, scratch, _ -> {});
    return file.toString(UTF_8);
  }

  private Database load(String file) throws IOException {
    Database into = target.connect();
    new Importer(into, true, _ -> {}).run(new ByteArrayInputStream(file.getBytes(UTF_8)), scratch);
    return into;
  }
}
