package dev.keelson.objects.versions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.UnknownFields;
import dev.keelson.objects.versions.Schema.Declaration;
import dev.keelson.objects.versions.Schema.Field;
import dev.keelson.objects.versions.Shape.Constant;
import dev.keelson.objects.versions.Shape.Keyed;
import dev.keelson.objects.versions.Shape.Many;
import dev.keelson.objects.versions.Shape.Maybe;
import dev.keelson.objects.versions.Shape.Nested;
import dev.keelson.objects.versions.Shape.Numeric;
import dev.keelson.objects.versions.Shape.Sealed;
import dev.keelson.objects.versions.Shape.Text;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a tool means by one value that it writes, and what in it the rule may object to. */
final class WriteModel {
  final ObjectNode tree;

  /** The records and sets in it that were read in part. */
  final List<Object> readInPart = new ArrayList<>();

  /** A record, and the names, keys and indexes that lead to it. */
  record Carrier(Object record, List<Object> place) {}

  /** The records in it that end with {@code UnknownFields}. */
  final List<Carrier> carriers = new ArrayList<>();

  /** For each record's node, the fields that hold their defaults. */
  final IdentityHashMap<JsonNode, List<String>> defaults = new IdentityHashMap<>();

  /** For the node of each record that is passed on, or whose unknown fields are, its source. */
  final IdentityHashMap<JsonNode, JsonNode> sources = new IdentityHashMap<>();

  boolean hasFallback;

  /** Whether it has a set that was, or was made from, an array that may be a list. */
  boolean hasOldSet;

  /** Whether the elements that stay in such a set have changed their order. */
  boolean shufflesOldSet;

  /** Whether it has the float whose exact value differs from the number that it was read from. */
  boolean hasTenth;

  private final Schema schema;
  private final ReadModel reads;
  private final Editor editor;
  private final List<Object> place = new ArrayList<>();

  WriteModel(Schema schema, ReadModel reads, Editor editor, Object value) {
    this.schema = schema;
    this.reads = reads;
    this.editor = editor;
    tree = record(value);
  }

  private JsonNode tree(Object step, Shape shape, Object value) {
    place.add(step);
    JsonNode node = tree(shape, value);
    place.removeLast();
    return node;
  }

  private JsonNode tree(Shape shape, Object value) {
    if (value == null) {
      return shape instanceof Numeric ? Document.emptyNumber() : NullNode.getInstance();
    } else if (reads.readInPart.contains(value)) {
      readInPart.add(value);
    }
    hasFallback |= value.toString().equals(Schema.FALLBACK_CONSTANT);
    return switch (shape) {
      case Numeric _ -> DecimalNode.valueOf(number(value));
      case Text _, Constant _ -> TextNode.valueOf(value.toString());
      case Maybe(Shape content) -> tree(content, ((Optional<?>) value).orElse(null));
      case Nested _ -> record(value);
      case Sealed _ -> record(value).put("@type", value.getClass().getSimpleName());
      case Many many -> array(many, (Collection<?>) value);
      case Keyed keyed -> {
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        ArrayNode pairs = emptySet(value);
        ((Map<?, ?>) value)
            .forEach(
                (key, item) -> {
                  if (keyed.hasTextKeys()) {
                    object.set((String) key, tree(key, keyed.value(), item));
                  } else {
                    pairs.add(
                        Document.list().add((Integer) key).add(tree(key, keyed.value(), item)));
                  }
                });
        yield keyed.hasTextKeys() ? object : pairs;
      }
    };
  }

  private BigDecimal number(Object value) {
    hasTenth |= value.equals(0.1f);
    return value instanceof Float single && !value.equals(0.1f)
        ? BigDecimal.valueOf(single)
        : new BigDecimal(value.toString());
  }

  /** The array for a set or a map, which says what it is unless it was made from an old one. */
  private ArrayNode emptySet(Object value) {
    if (!reads.oldSets.contains(editor.setBeforeEdit(value))) {
      return Document.set();
    }
    Collection<?> items = itemsOrKeys(value);
    Collection<?> before = itemsOrKeys(editor.setBeforeEdit(value));
    hasOldSet = true;
    shufflesOldSet |=
        !items.stream()
            .filter(before::contains)
            .toList()
            .equals(before.stream().filter(items::contains).toList());
    return items.size() > 1 ? JsonNodeFactory.instance.arrayNode() : Document.set();
  }

  private static Collection<?> itemsOrKeys(Object value) {
    return value instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) value;
  }

  private ArrayNode array(Many many, Collection<?> items) {
    ArrayNode array = many.isSet() ? emptySet(items) : Document.list();
    for (Object item : items) {
      array.add(tree(many.isSet() ? new Object() : array.size(), many.element(), item));
    }
    return array;
  }

  private ObjectNode record(Object value) {
    ObjectNode node = JsonNodeFactory.instance.objectNode();
    Declaration record = schema.records().get(value.getClass().getSimpleName());
    if (reads.readInPart.contains(value)) {
      readInPart.add(value);
    }
    if (record == null) {
      hasFallback = true;
      return node;
    }
    List<Object> parts = Editor.partsOf(value);
    defaults.put(node, new ArrayList<>());
    if (reads.sources.get(record.carries() ? parts.getLast() : value) instanceof JsonNode source) {
      sources.put(node, source);
    }
    for (int i = 0; i < record.fields().size(); i++) {
      Field field = record.fields().get(i);
      node.set(
          field.name(), tree(List.of(value.getClass(), field.name()), field.shape(), parts.get(i)));
      if (ReadModel.isDefault(field.shape(), parts.get(i))) {
        defaults.get(node).add(field.name());
      }
    }
    if (record.carries()) {
      carriers.add(new Carrier(value, List.copyOf(place)));
    }
    if (record.carries() && !((UnknownFields) parts.getLast()).isEmpty()) {
      node.setAll(reads.unknown.get(parts.getLast()));
    }
    return node;
  }
}
