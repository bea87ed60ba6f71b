package dev.keelson.bridge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.Documents;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.MayBeAbsent;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Ref;
import dev.keelson.objects.UnknownFields;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The cases of typed-rules.txt, which the Python package's tests run too. */
class TypedRulesTest {
  record Flange(int bolts, @MayBeAbsent int grade, UnknownFields rest) {}

  record Valve(
      Optional<Flange> inlet,
      Optional<Flange> outlet,
      Optional<BigDecimal> price,
      @MayBeAbsent List<Flange> spares,
      @MayBeAbsent Map<String, Flange> byName,
      @MayBeAbsent Map<Integer, Flange> byDeck,
      @MayBeAbsent Set<String> tags,
      @MayBeAbsent int turns,
      UnknownFields rest) {}

  @AutoClose static final TestDatabase DATABASE = TestDatabase.start();
  @AutoClose final Keelson db = Keelson.of(DATABASE.connect());

  static Stream<Arguments> cases() throws IOException {
    String table = Files.readString(Path.of("../python/tests/typed-rules.txt"));
    return Stream.of(table.split("\n\n", -1)).skip(1).map(it -> Arguments.of(it.lines().toArray()));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("cases")
  void javaKeepsTheRules(String name, String before, String value, String after)
      throws IOException {
    try (var tx = db.begin()) {
      Ref<Valve> target = create(tx, before);
      Valve next = tx.get(create(tx, value));
      boolean isRefused = after.equals("refused");
      if (isRefused) {
        assertThatThrownBy(() -> tx.put(target, next), name).isInstanceOf(WrongTypeException.class);
      } else {
        tx.put(target, next);
      }
      JsonNode stored = Json.MAPPER.readTree(PrintedObject.of(tx.raw().get(target.id())).text());
      assertThat(stored.path("value"))
          .as(name)
          .isEqualTo(Json.MAPPER.readTree(isRefused ? before : after));
    }
  }

  private static Ref<Valve> create(ObjectTransaction tx, String json) throws IOException {
    var fields = (ObjectNode) JsonValues.toStored(Json.MAPPER.readTree(json));
    return Ref.of(Valve.class, Documents.create(tx, new Document("Valve", fields), null).id());
  }
}
