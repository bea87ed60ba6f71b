package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.objects.Document;
import dev.keelson.objects.internal.cbor.ArrayKind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The stored arrays in one place of a value, and below it, whose kinds a write must keep. Elements
 * can move, so all those of an array have one place, as they have one declared type. The keys and
 * the values of a map's pairs have two types, and get a place each.
 */
final class ArrayPlace {
  private record Field(JsonNode type, String name) {}

  /** A new value, and the way to it. */
  private record Part(JsonNode value, @Nullable Part parent, Object step) {
    String path() {
      return parent == null
          ? ""
          : parent.path() + (step instanceof Integer ? "[" + step + "]" : "." + step);
    }
  }

  private final Map<ArrayKind, List<JsonNode>> arrays = new EnumMap<>(ArrayKind.class);
  private final Map<Field, ArrayPlace> fields = new HashMap<>();
  private @Nullable ArrayPlace elements;

  private ArrayPlace() {}

  /** The path to an array that would be of another kind, followed by what changes. */
  static @Nullable String firstChange(JsonNode stored, JsonNode next) {
    ArrayPlace whole = new ArrayPlace();
    whole.add(stored);
    return whole.changeAmong(List.of(new Part(next, null, "")), false, false);
  }

  private void add(JsonNode stored) {
    if (stored.isArray()) {
      arrays.computeIfAbsent(ArrayKind.of(stored), absent -> new ArrayList<>()).add(stored);
      elements = elements == null ? new ArrayPlace() : elements;
      for (JsonNode element : stored) {
        elements.add(element);
      }
    }
    for (var field : stored.properties()) {
      if (field.getValue().isContainerNode()) {
        ArrayPlace below =
            fields.computeIfAbsent(fieldOf(stored, field.getKey()), absent -> new ArrayPlace());
        below.add(field.getValue());
      }
    }
  }

  private boolean isMixed() {
    return arrays.containsKey(ArrayKind.LIST) && arrays.containsKey(ArrayKind.SET);
  }

  private @Nullable String changeAmong(List<Part> next, boolean isInElement, boolean isInSet) {
    if (elements != null) {
      List<Part> lists = next.stream().filter(part -> part.value.isArray()).toList();
      if (changeOfKind(lists, isInElement) instanceof String change) {
        return change;
      }
      boolean arePairs = isInSet && allArrays().stream().allMatch(array -> array.size() == 2);
      String change =
          arePairs
              ? changeInPairs(lists)
              : elements.changeAmong(
                  elementsOf(lists, 0, Integer.MAX_VALUE),
                  true,
                  allArrays().stream().allMatch(Document::isSet));
      if (change != null) {
        return change;
      }
    }
    Map<ArrayPlace, List<Part>> below = new LinkedHashMap<>();
    for (Part part : next) {
      for (var field : part.value.properties()) {
        if (fields.get(fieldOf(part.value, field.getKey())) instanceof ArrayPlace place) {
          below
              .computeIfAbsent(place, absent -> new ArrayList<>())
              .add(new Part(field.getValue(), part, field.getKey()));
        }
      }
    }
    for (var place : below.entrySet()) {
      if (place.getKey().changeAmong(place.getValue(), isInElement, false)
          instanceof String change) {
        return change;
      }
    }
    return null;
  }

  private @Nullable String changeInPairs(List<Part> pairs) {
    for (int side = 0; side < 2; side++) {
      ArrayPlace place = new ArrayPlace();
      for (JsonNode pair : allArrays()) {
        place.add(pair.path(side));
      }
      if (place.changeAmong(elementsOf(pairs, side, side + 1), true, false)
          instanceof String change) {
        return change;
      }
    }
    return null;
  }

  private @Nullable String changeOfKind(List<Part> next, boolean isInElement) {
    if (isMixed()) {
      String ofOne = exchange(next, ArrayPlace::elementsAsContent);
      return ofOne != null ? ofOne : exchange(next, array -> "");
    } else if (arrays.containsKey(ArrayKind.UNSTATED)) {
      return null;
    }
    for (Part part : next) {
      ArrayKind kind = ArrayKind.of(part.value);
      // An element may come from an old object, with its unstated arrays.
      if (!arrays.containsKey(kind) && !(isInElement && kind == ArrayKind.UNSTATED)) {
        return part.path() + RoundTrip.change(allArrays().getFirst(), part.value);
      }
    }
    return null;
  }

  /** Finds a group of alike arrays that gains one kind while it loses the other. */
  private @Nullable String exchange(List<Part> next, Function<JsonNode, Object> likeness) {
    Map<List<Object>, Integer> gains = new HashMap<>();
    allArrays()
        .forEach(
            old -> gains.merge(List.of(likeness.apply(old), ArrayKind.of(old)), -1, Integer::sum));
    next.forEach(
        part ->
            gains.merge(
                List.of(likeness.apply(part.value), ArrayKind.of(part.value)), 1, Integer::sum));
    for (Part part : next) {
      Object group = likeness.apply(part.value);
      ArrayKind kind = ArrayKind.of(part.value);
      ArrayKind other = kind == ArrayKind.SET ? ArrayKind.LIST : ArrayKind.SET;
      if (kind != ArrayKind.UNSTATED
          && gains.getOrDefault(List.of(group, kind), 0) > 0
          && gains.getOrDefault(List.of(group, other), 0) < 0) {
        return part.path()
            + RoundTrip.change(arrays.getOrDefault(other, List.of()).getFirst(), part.value);
      }
    }
    return null;
  }

  private static Object elementsAsContent(JsonNode array) {
    return array
        .valueStream()
        .collect(Collectors.groupingBy(RoundTrip::content, Collectors.counting()));
  }

  private List<JsonNode> allArrays() {
    return arrays.values().stream().flatMap(List::stream).toList();
  }

  private static List<Part> elementsOf(List<Part> arrays, int from, int to) {
    List<Part> elements = new ArrayList<>();
    for (Part array : arrays) {
      for (int i = from; i < Math.min(to, array.value.size()); i++) {
        if (array.value.path(i).isContainerNode()) {
          elements.add(new Part(array.value.path(i), array, i));
        }
      }
    }
    return elements;
  }

  private static Field fieldOf(JsonNode record, String name) {
    return new Field(record.path(SealedBinding.TYPE_FIELD), name);
  }
}
