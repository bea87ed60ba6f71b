package dev.keelson.objects.versions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What the rule says of one tool's reads, worked out from the stored tree and its declarations. */
final class ReadModel {
  /** The records and sets that the tool has read in part. */
  final Set<Object> readInPart = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The sets that it read from arrays that may be lists. */
  final Set<Object> oldSets = Collections.newSetFromMap(new IdentityHashMap<>());

  /** What each of its {@link UnknownFields} stands for. */
  final IdentityHashMap<Object, ObjectNode> unknown = new IdentityHashMap<>();

  /** The nested records of the last read. */
  final List<Object> nested = new ArrayList<>();

  /** What nested records and their unknown fields were read from. */
  final IdentityHashMap<Object, JsonNode> sources = new IdentityHashMap<>();

  /** The bytes of the object that each {@link UnknownFields} was read from. */
  private final IdentityHashMap<Object, byte[]> origins = new IdentityHashMap<>();

  private byte[] lastRead = {};

  /** Whether a set of the last read hides repeats. The model does not look into such a set. */
  boolean hidRepeats;

  private final Schema schema;

  ReadModel(Schema schema) {
    this.schema = schema;
  }

  boolean canRead(Shape shape, JsonNode stored) {
    if (stored.isNull()) {
      return !(shape instanceof Numeric(String width)) || width.equals("BigDecimal");
    }
    return switch (shape) {
      case Numeric(String width) when width.equals("int") -> fits(stored, Integer.SIZE);
      case Numeric(String width) when width.equals("long") -> fits(stored, Long.SIZE);
      case Numeric _, Text _ -> true;
      case Constant() -> schema.hasFallbacks() || schema.constants().contains(stored.textValue());
      case Maybe(Shape content) -> canRead(content, stored);
      case Many many -> stored.valueStream().allMatch(item -> canRead(many.element(), item));
      case Keyed keyed ->
          entries(stored).values().stream().allMatch(item -> canRead(keyed.value(), item));
      case Sealed() ->
          schema.kinds().contains(kind(stored))
              ? canRead(new Nested(kind(stored)), stored)
              : schema.hasFallbacks();
      case Nested(String name) ->
          schema.records().get(name).fields().stream()
              .allMatch(
                  f ->
                      stored.has(f.name())
                          ? canRead(f.shape(), stored.get(f.name()))
                          : f.mayBeAbsent());
    };
  }

  private static boolean fits(JsonNode number, int bits) {
    BigDecimal value = number.decimalValue();
    return value.stripTrailingZeros().scale() <= 0 && value.toBigInteger().bitLength() < bits;
  }

  private static String kind(JsonNode record) {
    return record.get("@type").textValue();
  }

  private static Map<Object, JsonNode> entries(JsonNode map) {
    Map<Object, JsonNode> entries = new LinkedHashMap<>();
    if (map.isObject()) {
      map.forEachEntry(entries::put);
    } else {
      map.forEach(pair -> entries.put(pair.get(0).intValue(), pair.get(1)));
    }
    return entries;
  }

  /** Asserts that an object's value is what is stored, and says whether it holds all of it. */
  boolean check(byte[] bytes, JsonNode stored, Object value) {
    nested.clear();
    lastRead = bytes;
    hidRepeats = false;
    return checkRecord(schema.records().get(Schema.ROOT), stored, value);
  }

  boolean isFromLastRead(UnknownFields rest) {
    return Arrays.equals(origins.get(rest), lastRead);
  }

  private boolean check(Field field, Shape shape, JsonNode stored, Object value) {
    if (stored.isNull()) {
      assertThat(value).isEqualTo(shape instanceof Maybe ? Optional.empty() : null);
      return true;
    }
    return switch (shape) {
      case Numeric _ -> checkNumber(stored.decimalValue(), (Number) value);
      case Text() -> {
        assertThat(value).isEqualTo(stored.textValue());
        yield true;
      }
      case Constant() -> {
        boolean isKnown = schema.constants().contains(stored.textValue());
        assertThat(value).hasToString(isKnown ? stored.textValue() : Schema.FALLBACK_CONSTANT);
        yield isKnown;
      }
      case Maybe(Shape content) ->
          check(field, content, stored, ((Optional<?>) value).orElseThrow());
      case Many many -> checkItems(field, many, stored, value);
      case Keyed keyed -> {
        Map<?, ?> map = (Map<?, ?>) value;
        assertThat((Object) map.keySet()).isEqualTo(entries(stored).keySet());
        if (stored.isArray() && !Document.isSet(stored) && !field.isUnordered() && map.size() > 1) {
          oldSets.add(map);
        }
        boolean isWhole = true;
        for (var entry : entries(stored).entrySet()) {
          isWhole &= check(field, keyed.value(), entry.getValue(), map.get(entry.getKey()));
        }
        yield isWhole;
      }
      case Sealed() -> {
        boolean isKnown = schema.kinds().contains(kind(stored));
        assertThat(value.getClass().getSimpleName())
            .isEqualTo(isKnown ? kind(stored) : Schema.FALLBACK_KIND);
        yield isKnown && check(field, new Nested(kind(stored)), stored, value);
      }
      case Nested(String name) -> {
        nested.add(value);
        sources.put(value, stored);
        if (schema.records().get(name).carries()) {
          sources.put(Editor.partsOf(value).getLast(), stored);
          sources.remove(UnknownFields.NONE);
        }
        yield checkRecord(schema.records().get(name), stored, value);
      }
    };
  }

  private static boolean checkNumber(BigDecimal stored, Number value) {
    switch (value) {
      case Float _ -> assertThat(value).isEqualTo(stored.floatValue());
      case Double _ -> assertThat(value).isEqualTo(stored.doubleValue());
      default -> assertThat(new BigDecimal(value.toString())).isEqualByComparingTo(stored);
    }
    return new BigDecimal(value.toString()).compareTo(stored) == 0
        || (value instanceof Float
            && BigDecimal.valueOf(value.doubleValue()).compareTo(stored) == 0);
  }

  private boolean checkItems(Field field, Many many, JsonNode stored, Object value) {
    Collection<?> items = (Collection<?>) value;
    boolean hides = many.isSet() && items.size() < stored.size();
    if (hides || (many.isSet() && Document.isList(stored))) {
      readInPart.add(items);
    } else if (many.isSet()
        && !Document.isSet(stored)
        && !field.isUnordered()
        && items.size() > 1) {
      oldSets.add(items);
    }
    if (hides) {
      hidRepeats = true;
      return false;
    }
    assertThat(items).hasSize(stored.size());
    boolean isWhole = !readInPart.contains(value);
    int at = 0;
    for (Object item : items) {
      isWhole &= check(field, many.element(), stored.get(at++), item);
    }
    return isWhole;
  }

  private boolean checkRecord(Declaration record, JsonNode stored, Object value) {
    List<Object> parts = Editor.partsOf(value);
    ObjectNode rest = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) stored);
    rest.remove("@type");
    boolean isWhole = true;
    for (int i = 0; i < record.fields().size(); i++) {
      Field field = record.fields().get(i);
      if (rest.remove(field.name()) instanceof JsonNode part) {
        isWhole &= check(field, field.shape(), part, parts.get(i));
      } else {
        assertThat(isDefault(field.shape(), parts.get(i))).as("%s is absent", field).isTrue();
      }
    }
    if (record.carries()) {
      unknown.put(parts.getLast(), rest);
      origins.put(parts.getLast(), lastRead);
      origins.remove(UnknownFields.NONE);
      assertThat(((UnknownFields) parts.getLast()).names())
          .containsExactlyElementsOf(rest.propertyStream().map(Map.Entry::getKey).toList());
    }
    isWhole &= record.carries() || rest.isEmpty();
    if (!isWhole) {
      readInPart.add(value);
    }
    return isWhole;
  }

  static boolean isDefault(Shape shape, Object value) {
    return switch (shape) {
      case Numeric(String width) when !width.equals("BigDecimal") ->
          ((Number) value).doubleValue() == 0;
      case Maybe _ -> Optional.empty().equals(value);
      case Many _ -> value instanceof Collection<?> items && items.isEmpty();
      case Keyed _ -> value instanceof Map<?, ?> map && map.isEmpty();
      default -> value == null;
    };
  }
}
