package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.internal.cbor.ArrayKind;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares a stored object with what a program makes of it by reading it and writing it again. */
public final class RoundTrip {
  private RoundTrip() {}

  /** The first difference in words, or null if there is none. */
  public static @Nullable String firstLoss(Document stored, ObjectNode asRead) {
    String loss = lossIn(stored.fields(), asRead);
    return loss == null ? null : "this program does not read it whole: " + stored.type() + loss;
  }

  /** What a record's class would have ruled out: an omitted field, or a list in place of a set. */
  public static @Nullable String firstChangeOfShape(Document stored, Document next) {
    for (var field : stored.fields().properties()) {
      if (!next.fields().has(field.getKey())) {
        return "it has the field %.200s, which this value would omit".formatted(field.getKey());
      }
    }
    String change = ArrayPlace.firstChange(stored.fields(), next.fields());
    return change == null ? null : stored.type() + change;
  }

  static String change(JsonNode stored, JsonNode next) {
    return " is %s, and would become %s".formatted(describe(stored), describe(next));
  }

  /** The path to the difference, followed by what it is. */
  private static @Nullable String lossIn(JsonNode stored, JsonNode read) {
    if (read.isMissingNode()) {
      return " would be dropped";
    } else if (stored.isObject() && read.isObject()) {
      return lossInFields(stored, read);
    } else if (stored.isArray() && read.isArray() && ArrayKind.of(stored) == ArrayKind.of(read)) {
      return lossInElements(stored, read);
    }
    return content(stored).equals(content(read)) ? null : change(stored, read);
  }

  private static @Nullable String lossInFields(JsonNode stored, JsonNode read) {
    for (var field : stored.properties()) {
      if (lossIn(field.getValue(), read.path(field.getKey())) instanceof String loss) {
        return "." + field.getKey() + loss;
      }
    }
    for (var field : read.properties()) {
      if (!stored.has(field.getKey())) {
        return "." + field.getKey() + " is absent, and would be invented";
      }
    }
    return null;
  }

  private static @Nullable String lossInElements(JsonNode stored, JsonNode read) {
    if (stored.size() != read.size()) {
      return " has %d elements, and would have %d".formatted(stored.size(), read.size());
    } else if (Document.isSet(stored)) {
      return content(stored).equals(content(read)) ? null : " would have other elements";
    }
    for (int i = 0; i < stored.size(); i++) {
      if (lossIn(stored.path(i), read.path(i)) instanceof String loss) {
        return "[" + i + "]" + loss;
      }
    }
    return null;
  }

  /** Equal for trees that differ only in the order of sets and fields, or as 2 does from 2.0. */
  static Object content(JsonNode node) {
    if (node.isObject()) {
      Map<String, Object> fields = new HashMap<>();
      node.properties().forEach(field -> fields.put(field.getKey(), content(field.getValue())));
      return fields;
    } else if (node.isArray()) {
      Stream<Object> elements = node.valueStream().map(RoundTrip::content);
      return List.of(
          ArrayKind.of(node),
          Document.isSet(node)
              ? elements.collect(Collectors.groupingBy(element -> element, Collectors.counting()))
              : elements.toList());
    } else if (node.isBigDecimal()) {
      return node.decimalValue();
    } else if (node.isIntegralNumber()) {
      return node.bigIntegerValue();
    } else if (node.isNumber()) {
      double value = node.doubleValue();
      boolean isWhole =
          Math.abs(value) < 0x1p53 && Double.compare(value, (double) (long) value) == 0;
      return isWhole ? BigInteger.valueOf((long) value) : Double.valueOf(value);
    }
    return Document.isEmptyNumber(node) ? Optional.empty() : node;
  }

  private static String describe(JsonNode node) {
    if (node.isArray()) {
      return switch (ArrayKind.of(node)) {
        case LIST -> "a list";
        case SET -> "a set";
        case UNSTATED -> "an array that may be a list or a set";
      };
    } else if (Document.isReference(node)) {
      return "a reference to " + Document.target(node);
    } else if (node.isObject()) {
      return "a record or map";
    } else if (Document.isEmptyNumber(node)) {
      return "an empty number";
    }
    return "%s%.80s".formatted(node.isBigDecimal() ? "the decimal " : "", node);
  }
}
