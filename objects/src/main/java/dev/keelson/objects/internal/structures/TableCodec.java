package dev.keelson.objects.internal.structures;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Decoder;
import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.Membership;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import dev.keelson.client.internal.table.TableForms;
import dev.keelson.client.internal.table.TableKey;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.objects.internal.cbor.WrongType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.StreamSupport;

/**
 * Stores a table's definition and its list of users as {@link Document}s, and reads members' keys.
 */
public final class TableCodec {
  static final Decoder<TableDefinition> DEFINITIONS = TableCodec::decode;
  static final Decoder<List<Long>> USERS =
      bytes -> ids(fields(bytes, Membership.USERS).path("tables"));

  private TableCodec() {}

  static byte[] encode(TableDefinition table) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    ArrayNode indexes = fields.putArray("indexes");
    for (StoredIndex index : table.indexes()) {
      ObjectNode stored =
          indexes
              .addObject()
              .put("kind", index.spec().kind().name())
              .put("restricts", index.spec().restricts())
              .put("state", index.state().name());
      ArrayNode paths = stored.putArray("fields");
      index
          .spec()
          .fields()
          .forEach(
              field ->
                  paths.addObject().put("path", field.path()).put("order", field.order().name()));
      stored.set("roots", references(index.roots()));
    }
    if (!table.isDetached()) {
      fields.set("users", Document.reference(table.users()));
    }
    return new Document(Membership.DEFINITION, fields).encode();
  }

  static byte[] encodeUsers(List<Long> tables) {
    return new Document(
            Membership.USERS,
            JsonNodeFactory.instance.objectNode().set("tables", references(tables)))
        .encode();
  }

  static TableForms.Fields fieldsOf(byte[] member) {
    ObjectNode fields = Document.decode(member).fields();
    return path -> {
      List<Object> values = new ArrayList<>(1);
      collect(fields, path, 0, values);
      return values;
    };
  }

  /** A stored value as a {@link TableKey} takes it. One that it refuses stays a node. */
  public static Object keyValue(JsonNode node) {
    if (Document.isReference(node)) {
      return new TableKey.Reference(Document.target(node));
    } else if (node.isNumber()) {
      return node.numberValue();
    } else if (node.isBoolean()) {
      return node.booleanValue();
    }
    return node.isTextual() ? node.textValue() : node;
  }

  private static void collect(JsonNode node, String path, int from, List<Object> values) {
    if (node.isArray()) {
      node.forEach(element -> collect(element, path, from, values));
    } else if (from <= path.length()) {
      int dot = path.indexOf('.', from);
      int end = dot < 0 ? path.length() : dot;
      collect(node.path(path.substring(from, end)), path, end + 1, values);
    } else if (!node.isMissingNode() && !node.isNull()) {
      values.add(keyValue(node));
    }
  }

  private static TableDefinition decode(byte[] bytes) {
    ObjectNode fields = fields(bytes, Membership.DEFINITION);
    List<StoredIndex> indexes = new ArrayList<>();
    for (JsonNode index : fields.path("indexes")) {
      List<IndexSpec.Field> paths = new ArrayList<>();
      index
          .path("fields")
          .forEach(
              field ->
                  paths.add(
                      new IndexSpec.Field(
                          field.path("path").asText(),
                          constant(IndexSpec.Order.class, field.path("order")))));
      var spec =
          new IndexSpec(
              constant(IndexSpec.Kind.class, index.path("kind")),
              List.copyOf(paths),
              index.path("restricts").asBoolean());
      indexes.add(
          new StoredIndex(
              spec,
              constant(TableDefinition.State.class, index.path("state")),
              ids(index.path("roots"))));
    }
    return new TableDefinition(
        List.copyOf(indexes), fields.has("users") ? id(fields.path("users")) : 0);
  }

  /** A library that cannot maintain one of a table's indexes must not write its members. */
  private static <E extends Enum<E>> E constant(Class<E> type, JsonNode name) {
    try {
      return Enum.valueOf(type, name.asText());
    } catch (IllegalArgumentException e) {
      throw new WrongTypeException(
          "the table has an index that this release does not know: " + name, e);
    }
  }

  private static ObjectNode fields(byte[] bytes, String type) {
    Document document = Document.decode(bytes);
    if (!document.type().equals(type)) {
      throw new WrongTypeException("its type is " + document.type() + ", not " + type);
    }
    return document.fields();
  }

  static ArrayNode references(List<Long> ids) {
    return JsonNodeFactory.instance
        .arrayNode()
        .addAll(ids.stream().map(Document::reference).toList());
  }

  static List<Long> ids(JsonNode references) {
    return StreamSupport.stream(references.spliterator(), false).map(TableCodec::id).toList();
  }

  static long id(JsonNode reference) {
    if (!Document.isReference(reference)) {
      throw WrongType.expected("a reference", reference);
    }
    return Document.target(reference);
  }
}
