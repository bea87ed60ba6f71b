package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The node of a written set or map of {@link ChanceOrder}. Its order says nothing, so a merge gives
 * it that of the value which it replaces, in place, and then treats it like any other.
 */
sealed interface Unordered {
  /** The place of an item that the replaced value lacks. */
  int NEW = Integer.MAX_VALUE;

  /** A set, or a map that is stored as pairs. */
  @SuppressWarnings({"unchecked", "serial"}) // Both come with ArrayNode.
  final class Array extends ArrayNode implements Unordered {
    Array() {
      super(JsonNodeFactory.instance);
    }
  }

  /** A map whose keys are text. */
  @SuppressWarnings({"unchecked", "serial"}) // Both come with ObjectNode.
  final class TextMap extends ObjectNode implements Unordered {
    TextMap() {
      super(JsonNodeFactory.instance);
    }
  }

  static boolean isIn(JsonNode written) {
    for (JsonNode part : written) {
      if (isIn(part)) {
        return true;
      }
    }
    return written instanceof Unordered;
  }

  /** Gives each one in a written node the order of what is in its place in a view. */
  static void arrange(Binding binding, JsonNode view, JsonNode written) {
    arrange(binding, view, written, false);
  }

  /** Unless it goes by position, it leaves alone the elements that have changed or moved. */
  private static void arrange(
      Binding binding, JsonNode view, JsonNode written, boolean byPosition) {
    if (!view.isContainerNode() || !isIn(written)) {
      return;
    }
    switch (binding) {
      case Scalar scalar -> {}
      case OptionalBinding optional -> arrange(optional.content(), view, written, byPosition);
      case SealedBinding family -> {
        if (family.namedIn(view).equals(family.namedIn(written))) {
          arrange(family.namedIn(written), view, written, byPosition);
        }
      }
      case RecordBinding record ->
          record
              .fields()
              .forEach(
                  f ->
                      arrange(
                          f.binding(), view.path(f.name()), written.path(f.name()), byPosition));
      case MapBinding map -> {
        arrangeKeys(map, view, written);
        Map<Object, MapBinding.Entry> before = map.entries(view);
        map.entries(written)
            .forEach(
                (key, entry) -> {
                  if (before.get(key) instanceof MapBinding.Entry old) {
                    arrange(map.value(), old.value(), entry.value(), byPosition);
                  }
                });
      }
      case CollectionBinding collection -> {
        Binding element = collection.element();
        if (written instanceof Array set) {
          arrangeItems(element, view, set);
        }
        for (int i = 0; i < Math.min(view.size(), written.size()); i++) {
          JsonNode item = written.get(i);
          if (byPosition
              || (isIn(item)
                  && Views.content(element, view.path(i)).equals(Views.content(element, item)))) {
            arrange(element, view.path(i), item, byPosition);
          }
        }
      }
    }
  }

  /**
   * Gives each one its first order, which a merge replaces wherever it pairs it with a stored one.
   *
   * <p>That is the order of an equal one anywhere in the record, since it may have been moved. If
   * there are none or several, its position decides. A refusal would stop a program that is the
   * only tool, whose runs store equal sets in several orders.
   */
  static void arrangeAll(RecordBinding record, JsonNode stored, JsonNode view, JsonNode written) {
    if (!isIn(written)) {
      return;
    }
    arrange(record, view, written, true);
    Map<Object, Map<Object, JsonNode>> orders = new HashMap<>();
    for (Inventory.Ordered old : Inventory.of(record, stored, "").ordered()) {
      JsonNode order = old.binding().view(old.node());
      orders
          .computeIfAbsent(Views.content(old.binding(), order), key -> new LinkedHashMap<>())
          .put(Views.exactly(order), order);
    }
    for (Inventory.Ordered each : Inventory.of(record, written, "").ordered()) {
      if (each.node() instanceof Unordered
          && orders.get(Views.content(each.binding(), each.node()))
              instanceof Map<Object, JsonNode> equal
          && !equal.containsKey(Views.exactly(each.node()))) {
        arrange(each.binding(), equal.values().iterator().next(), each.node());
      }
    }
  }

  /** Does {@link #arrange} for a map's own entries. A stored node will do as well as a view. */
  static void arrangeKeys(MapBinding map, JsonNode view, JsonNode written) {
    if (!(written instanceof Unordered)) {
      return;
    }
    Map<Object, MapBinding.Entry> entries = map.entries(written);
    List<Object> keys = List.copyOf(entries.keySet());
    int[] places = nowhere(keys.size());
    List<Object> before = List.copyOf(map.entries(view).keySet());
    place(before, keys, places, new boolean[before.size()], key -> key);
    JsonNode arranged = map.node(inOrder(keys, places).stream().map(entries::get).toList());
    if (written instanceof TextMap object) {
      object.removeAll().setAll((ObjectNode) arranged);
    } else {
      ((Array) written).removeAll().addAll((ArrayNode) arranged);
    }
  }

  /** An item has the place of the one that it was read from, or equals, or shares its key with. */
  private static void arrangeItems(Binding element, JsonNode view, Array set) {
    List<JsonNode> before = view.valueStream().toList();
    List<JsonNode> items = set.valueStream().toList();
    int[] places = nowhere(items.size());
    boolean[] taken = new boolean[before.size()];
    place(
        before,
        items,
        places,
        taken,
        item -> item instanceof PassedOn read ? Views.exactly(read.origin()) : new Object());
    place(before, items, places, taken, item -> Views.content(element, item));
    place(before, items, places, taken, item -> Views.identity(element, item));
    set.removeAll().addAll(inOrder(items, places));
  }

  private static int[] nowhere(int count) {
    return IntStream.range(0, count).map(i -> NEW).toArray();
  }

  /** Gives the items that have no place yet those of their likes that are still free. */
  private static <T> void place(
      List<T> before, List<T> items, int[] places, boolean[] taken, Function<T, Object> likeness) {
    Map<Object, Deque<Integer>> free = new HashMap<>();
    for (int i = 0; i < before.size(); i++) {
      if (!taken[i]) {
        free.computeIfAbsent(likeness.apply(before.get(i)), key -> new ArrayDeque<>()).add(i);
      }
    }
    for (int i = 0; i < items.size(); i++) {
      if (places[i] == NEW
          && free.get(likeness.apply(items.get(i))) instanceof Deque<Integer> likes
          && !likes.isEmpty()) {
        places[i] = likes.remove();
        taken[places[i]] = true;
      }
    }
  }

  /** The new items come last. */
  private static <T> List<T> inOrder(List<T> items, int[] places) {
    return IntStream.range(0, items.size())
        .boxed()
        .sorted(Comparator.comparingInt(i -> places[i]))
        .map(items::get)
        .toList();
  }
}
