package dev.keelson.objects.internal.structures;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Decoder;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.table.IndexSpec;
import dev.keelson.client.internal.table.KeyField;
import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableDefinition.StoredIndex;
import dev.keelson.client.internal.table.TableFormat;
import dev.keelson.client.internal.table.TableKey;
import dev.keelson.client.internal.view.SparseDecoder;
import dev.keelson.objects.Document;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.objects.internal.cbor.WrongType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Stores a table's definition and its list of users as {@link Document}s. */
public final class TableCodec {
  static final SparseDecoder<TableDefinition> DEFINITIONS = TableCodec::decode;
  static final Decoder<List<Long>> USERS =
      bytes -> ids(fields(bytes, Membership.USERS).path("tables"));

  /**
   * Release 0.5.0 passes over the format and the types, but refuses a table that has an index of an
   * unknown kind, which it quotes. So one of this kind stands first where it could do harm.
   */
  private static final String FENCE = "one of format 2, which needs Keelson 0.6.0 or later";

  /**
   * Format 2 with the names of the table's records. Only the whole part of a format decides who can
   * use the table, so release 0.6.0 does, and returns it to format 2 if it changes an index.
   */
  private static final double WITH_RECORDS = 2.1;

  private TableCodec() {}

  static byte[] encode(TableDefinition table) {
    ObjectNode fields = JsonNodeFactory.instance.objectNode();
    if (table.format() != TableFormat.UNTYPED) {
      if (table.format() == TableFormat.TYPED && !table.records().isEmpty()) {
        fields.put("format", WITH_RECORDS);
      } else {
        fields.put("format", table.format().number);
      }
      table.records().forEach(name -> fields.withArrayProperty("records").add(name));
    }
    ArrayNode indexes = fields.putArray("indexes");
    if (table.needsTypes()) {
      indexes.addObject().put("kind", FENCE);
    }
    for (StoredIndex index : table.indexes()) {
      ObjectNode stored =
          indexes
              .addObject()
              .put("kind", index.spec().kind().name())
              .put("restricts", index.spec().restricts())
              .put("state", index.state().name());
      ArrayNode paths = stored.putArray("fields");
      index.spec().fields().forEach(field -> encode(field, paths.addObject()));
      stored.set("roots", references(index.roots()));
    }
    if (!table.isDetached()) {
      fields.set("users", Document.reference(table.users()));
    }
    return new Document(Membership.DEFINITION, fields).encode();
  }

  /** A default reference is a constant of the program, so no copy or import may change its id. */
  private static void encode(KeyField field, ObjectNode stored) {
    stored.put("path", field.path()).put("order", field.order().name());
    if (field.type() != KeyField.Type.UNSTATED) {
      stored.put("type", field.type().name());
    }
    for (KeyField.Default absent : field.defaults()) {
      ObjectNode entry = stored.withArrayProperty("defaults").addObject();
      absent.records().forEach(entry.putArray("records")::add);
      ArrayNode values = entry.put("optional", absent.optional()).putArray("values");
      for (Object value : absent.values()) {
        switch (value) {
          case Boolean flag -> values.add(flag);
          case BigDecimal number -> values.add(number);
          case Double real -> values.add(real);
          case TableKey.Reference target -> values.addObject().put("id", target.id());
          default -> values.add((String) value);
        }
      }
    }
  }

  static byte[] encodeUsers(List<Long> tables) {
    return new Document(
            Membership.USERS,
            JsonNodeFactory.instance.objectNode().set("tables", references(tables)))
        .encode();
  }

  private static KeyField fieldIn(JsonNode stored) {
    return new KeyField(
        stored.path("path").asText(),
        constant(KeyField.Order.class, stored.path("order")),
        stored.has("type")
            ? constant(KeyField.Type.class, stored.path("type"))
            : KeyField.Type.UNSTATED,
        stored.path("defaults").valueStream().map(TableCodec::defaultIn).toList());
  }

  private static KeyField.Default defaultIn(JsonNode stored) {
    return new KeyField.Default(
        stored.path("records").valueStream().map(JsonNode::asText).toList(),
        stored.path("optional").asBoolean(),
        stored.path("values").valueStream().map(TableCodec::valueIn).toList());
  }

  private static Object valueIn(JsonNode stored) {
    return stored.has("id")
        ? new TableKey.Reference(stored.path("id").asLong())
        : KeyValues.of(stored);
  }

  private static TableFormat formatIn(JsonNode number) {
    return number.isMissingNode()
        ? TableFormat.UNTYPED
        : Stream.of(TableFormat.values())
            .filter(format -> format.number == number.asInt())
            .findAny()
            .orElseThrow(
                () ->
                    new WrongTypeException(
                        "the table has format %.20s, which needs a later release of Keelson"
                            .formatted(number)));
  }

  private static TableDefinition decode(byte[] bytes) {
    ObjectNode fields = fields(bytes, Membership.DEFINITION);
    TableFormat format = formatIn(fields.path("format"));
    List<StoredIndex> indexes = new ArrayList<>();
    for (JsonNode index : fields.path("indexes")) {
      if (index.path("kind").asText().equals(FENCE)) {
        continue;
      }
      var spec =
          new IndexSpec(
              constant(IndexSpec.Kind.class, index.path("kind")),
              index.path("fields").valueStream().map(TableCodec::fieldIn).toList(),
              index.path("restricts").asBoolean());
      indexes.add(
          new StoredIndex(
              spec,
              constant(TableDefinition.State.class, index.path("state")),
              ids(index.path("roots"))));
    }
    return new TableDefinition(
        format,
        List.copyOf(indexes),
        fields.has("users") ? id(fields.path("users")) : 0,
        fields.path("records").valueStream().map(JsonNode::asText).toList());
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
