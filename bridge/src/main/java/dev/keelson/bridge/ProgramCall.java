package dev.keelson.bridge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.DocumentTable;
import dev.keelson.objects.Documents;
import dev.keelson.objects.Ref;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request from the program. An argument that is missing or of another kind is refused. */
record ProgramCall(long id, String op, JsonNode arguments) {
  /** Every argument of every call, so that a misspelt one is not taken for one left out. */
  private static final Set<String> NAMES =
      Set.of(
          """
          id op tx version addresses name credentials cacheBytes cacheFile timeoutMillis rehearsal area \
          transaction watch waitMillis objects stamps object type value asRead force near text index \
          keyType key keys entries from to after descending limit set member sum amount table fields box \
          types defaults cursor indexes at values announce records commit maxAgeMillis known toTheEnd \
          microseconds definition stored\
          """
              .split(" "));

  private static final Set<String> INDEX_NAMES =
      Set.of("fields", "types", "unique", "restrict", "box", "defaults");

  private static final Set<String> DEFAULT_NAMES = Set.of("field", "records", "value", "optional");

  private static final Set<String> DOCUMENT_NAMES = Set.of("type", "value");

  private static final int MOST_ENTRIES = 10_000;

  /** Cancels a transaction for a program that has gone. It is not answered. */
  static final ProgramCall ABANDON = new ProgramCall(0, "cancel", Json.object());

  static ProgramCall of(JsonNode message) {
    ProgramCall unnamed = withOnly(NAMES, message);
    return new ProgramCall(unnamed.number("id"), unnamed.text("op"), message);
  }

  private static ProgramCall withOnly(Set<String> names, JsonNode arguments) {
    for (var argument : arguments.properties()) {
      if (!names.contains(argument.getKey())) {
        throw new IllegalArgumentException("No call takes \"%.80s\"".formatted(argument.getKey()));
      }
    }
    return new ProgramCall(0, "", arguments);
  }

  /** An argument that is null counts as left out. */
  boolean has(String name) {
    return arguments.hasNonNull(name);
  }

  long number(String name) {
    return whole(name, arguments.path(name));
  }

  String text(String name) {
    return text(name, arguments.path(name));
  }

  boolean flag(String name) {
    return has(name)
        && expect(name, arguments.path(name), JsonNode::isBoolean, "true or false").booleanValue();
  }

  Ref<Document> ref(String name) {
    return Documents.ref(number(name));
  }

  /** How many entries an answer may have. */
  int limit() {
    long limit = number("limit");
    if (limit < 1 || limit > MOST_ENTRIES) {
      throw new IllegalArgumentException("\"limit\" must be from 1 to " + MOST_ENTRIES);
    }
    return (int) limit;
  }

  DocumentTable table() {
    return new DocumentTable(number("table"));
  }

  /** The table, for new members that may be any of the call's records. */
  DocumentTable tableToJoin() {
    return table().ofSubtypes(records());
  }

  List<String> records() {
    return has("records") ? texts("records") : List.of();
  }

  /** The table of a query, bound to the index's types if the query gives them. */
  DocumentTable queriedTable() {
    if (!has("types")) {
      return table();
    }
    var index =
        new DocumentTable.Declaration(
            texts("fields"), texts("types"), false, false, has("box"), defaults());
    return flag("microseconds") ? table().usingInMicroseconds(index) : table().using(index);
  }

  DocumentTable.Declaration declaration(String name) {
    return declaration(name, arguments.path(name));
  }

  List<DocumentTable.Declaration> declarations(String name) {
    return elements(name).map(index -> declaration(name, index)).toList();
  }

  private static DocumentTable.Declaration declaration(String name, JsonNode node) {
    ProgramCall index = withOnly(INDEX_NAMES, expect(name, node, JsonNode::isObject, "an index"));
    return new DocumentTable.Declaration(
        index.texts("fields"),
        index.texts("types"),
        index.flag("unique"),
        index.flag("restrict"),
        index.flag("box"),
        index.defaults());
  }

  private List<DocumentTable.Default> defaults() {
    return !has("defaults")
        ? List.of()
        : elements("defaults")
            .map(each -> withOnly(DEFAULT_NAMES, each))
            .map(
                each ->
                    new DocumentTable.Default(
                        each.text("field"),
                        each.texts("records"),
                        each.value("value"),
                        each.flag("optional")))
            .toList();
  }

  /** Keys of a table's index, each an array of values. */
  List<List<JsonNode>> tableKeys(String name) {
    return elements(name)
        .map(key -> expect(name, key, JsonNode::isArray, "arrays"))
        .map(key -> key.valueStream().map(JsonValues::toStored).toList())
        .toList();
  }

  long[] ids(String name) {
    return elements(name).mapToLong(id -> Documents.ref(whole(name, id)).id()).toArray();
  }

  List<String> texts(String name) {
    return elements(name).map(element -> text(name, element)).toList();
  }

  JsonNode value(String name) {
    return JsonValues.toStored(expect(name, arguments.path(name), it -> has(name), "a value"));
  }

  @Nullable JsonNode optionalValue(String name) {
    return has(name) ? value(name) : null;
  }

  List<JsonNode> values(String name) {
    return elements(name).map(JsonValues::toStored).toList();
  }

  /** Pairs of a key and an id. */
  List<Map.Entry<JsonNode, Ref<Document>>> entries(String name) {
    return elements(name)
        .map(pair -> expect(name, pair, it -> it.isArray() && it.size() == 2, "pairs"))
        .map(
            pair ->
                Map.entry(
                    JsonValues.toStored(pair.path(0)), Documents.ref(whole(name, pair.path(1)))))
        .toList();
  }

  ObjectNode fields(String name) {
    return (ObjectNode)
        expect(name, JsonValues.toStored(arguments.path(name)), JsonNode::isObject, "fields");
  }

  Document document() {
    return new Document(text("type"), fields("value"));
  }

  Document storedDocument() {
    return new Document(text("type"), fields("stored"));
  }

  List<Document> documents(String name) {
    return elements(name).map(each -> withOnly(DOCUMENT_NAMES, each).document()).toList();
  }

  private Stream<JsonNode> elements(String name) {
    return expect(name, arguments.path(name), JsonNode::isArray, "an array").valueStream();
  }

  static long whole(String name, JsonNode node) {
    return expect(
            name,
            node,
            it -> it.isIntegralNumber() && it.canConvertToLong(),
            "a whole number of 64 bits")
        .longValue();
  }

  static String text(String name, JsonNode node) {
    return expect(name, node, JsonNode::isTextual, "text").textValue();
  }

  static JsonNode expect(String name, JsonNode node, Predicate<JsonNode> fits, String kind) {
    if (!fits.test(node)) {
      throw new IllegalArgumentException(
          "\"%s\" needs %s, and has %.80s"
              .formatted(name, kind, node.isMissingNode() ? "nothing" : node));
    }
    return node;
  }
}
