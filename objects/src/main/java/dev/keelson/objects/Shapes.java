package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Format 2, in which field names are stored once: {@code [2, fingerprint, values]}, with each
 * record an array. The names are in a shape, which is an object under a root named after the
 * fingerprint.
 *
 * <p>A program with the same shape reads the values by position. Any other expands them to format
 * 1.
 */
final class Shapes {
  static final Literal START = Literal.of(new byte[] {(byte) 0xD9, 0x4B, 0x45, (byte) 0x83, 2});

  /** Fingerprints come from the contents, so all databases can share this. */
  private static final Map<Long, JsonNode> KNOWN = new ConcurrentHashMap<>();

  private static final java.util.Set<byte[]> WRITTEN = ConcurrentHashMap.newKeySet();

  /** The shape of an object has not been fetched. */
  @SuppressWarnings("serial")
  static final class Unknown extends RuntimeException {
    final long fingerprint;

    Unknown(long fingerprint) {
      super("The shape " + Long.toHexString(fingerprint) + " is not known");
      this.fingerprint = fingerprint;
    }
  }

  private Shapes() {}

  /** All that comes before the values of an object of this record. */
  static Literal head(RecordBinding record) {
    List<RecordBinding> records = new ArrayList<>(List.of(record));
    ObjectNode shape = JsonNodeFactory.instance.objectNode();
    ArrayNode table = shape.putArray("records");
    for (int i = 0; i < records.size(); i++) {
      ObjectNode fields = table.addObject().put("name", records.get(i).name()).putObject("fields");
      for (RecordField field : records.get(i).fields()) {
        fields.set(field.name(), describe(field.binding(), records));
      }
    }
    byte[] stored = new Document("Shape", shape).encode();
    long fingerprint = UUID.nameUUIDFromBytes(stored).getMostSignificantBits() >>> 1;
    KNOWN.put(fingerprint, shape);
    CborOutput out = new CborOutput(0);
    out.put(START);
    out.integer(fingerprint);
    return Literal.of(out.toArray());
  }

  private static JsonNode describe(Binding binding, List<RecordBinding> records) {
    ObjectNode node = JsonNodeFactory.instance.objectNode();
    return switch (binding) {
      case Scalar scalar -> node.put("scalar", scalar.description());
      case OptionalBinding optional -> describe(optional.content(), records);
      case CollectionBinding list -> node.set("each", describe(list.element(), records));
      case MapBinding map ->
          node.set(map.textKeys() ? "each" : "pairs", describe(map.value(), records));
      case SealedBinding family -> {
        ObjectNode kinds = node.putObject("kinds");
        family.members().forEach(kind -> kinds.set(kind.name(), describe(kind, records)));
        yield node;
      }
      case RecordBinding record -> {
        if (!records.contains(record)) {
          records.add(record);
        }
        yield node.put("record", records.indexOf(record));
      }
    };
  }

  static void noteWritten(Literal head) {
    if (!WRITTEN.contains(head.bytes())) {
      WRITTEN.add(head.bytes());
    }
  }

  /** Stores the shapes that this process writes, unless the database has them. */
  static void publish(Transaction tx) {
    for (byte[] head : WRITTEN) {
      long fingerprint = new CborInput(head, START.length()).integer();
      if (tx.root(rootOf(fingerprint)).isEmpty()) {
        ObjectNode shape = (ObjectNode) Objects.requireNonNull(KNOWN.get(fingerprint));
        tx.setRoot(rootOf(fingerprint), tx.createApart(new Document("Shape", shape).encode()));
      }
    }
  }

  static void fetch(View view, long fingerprint) {
    long id = view.root(rootOf(fingerprint)).orElseThrow(() -> new Unknown(fingerprint));
    KNOWN.put(fingerprint, Document.decode(Objects.requireNonNull(view.get(id))).fields());
  }

  private static String rootOf(long fingerprint) {
    return "keelson.shape." + Long.toHexString(fingerprint);
  }

  static boolean startsWith(byte[] bytes, Literal head) {
    return bytes.length >= head.length()
        && Arrays.equals(bytes, 0, head.length(), head.bytes(), 0, head.length());
  }

  /** An object of format 2, with its names. */
  static Document expand(byte[] object) {
    CborInput in = new CborInput(object, START.length());
    long fingerprint = in.integer();
    JsonNode shape = KNOWN.get(fingerprint);
    if (shape == null) {
      throw new Unknown(fingerprint);
    }
    JsonNode table = shape.get("records");
    return new Document(table.get(0).get("name").asText(), record(table, 0, in.node(), 0));
  }

  private static ObjectNode record(JsonNode table, int index, JsonNode values, int first) {
    ObjectNode record = JsonNodeFactory.instance.objectNode();
    if (first > 0) {
      record.set(SealedBinding.TYPE_FIELD, values.get(0));
    }
    int at = first;
    for (Map.Entry<String, JsonNode> field : table.get(index).get("fields").properties()) {
      record.set(field.getKey(), expand(table, field.getValue(), values.path(at++)));
    }
    return record;
  }

  private static JsonNode expand(JsonNode table, JsonNode shape, JsonNode value) {
    if (!value.isContainerNode()) {
      return value;
    } else if (shape.has("record")) {
      return record(table, shape.get("record").asInt(), value, 0);
    } else if (shape.has("kinds")) {
      return record(
          table, shape.get("kinds").get(value.get(0).asText()).get("record").asInt(), value, 1);
    } else if (value instanceof ObjectNode map) {
      map.properties().forEach(e -> e.setValue(expand(table, shape.get("each"), e.getValue())));
    } else if (shape.has("pairs")) {
      value.forEach(p -> ((ArrayNode) p).set(1, expand(table, shape.get("pairs"), p.get(1))));
    } else {
      for (int i = 0; i < value.size(); i++) {
        ((ArrayNode) value).set(i, expand(table, shape.get("each"), value.get(i)));
      }
    }
    return value;
  }
}
