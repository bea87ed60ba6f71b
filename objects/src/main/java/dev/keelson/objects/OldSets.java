package dev.keelson.objects;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Guards the order of {@linkplain ArrayKind#UNSTATED unstated} arrays that a program reads as sets.
 * They may be lists, so the elements that stay must keep their order, and what is written must
 * still be unstated. An array of fewer than two elements has no order, and becomes a set.
 *
 * <p>One field can hold many arrays, as in a list of records. Which of them became which is never
 * guessed. A record or set that was passed on answers for its own arrays. Every other set that is
 * written to the field must agree with all of the field's other arrays.
 */
final class OldSets {
  /** An unstated array that was read as a set, with its elements in their stored order. */
  static final class Read {
    private final CollectionBinding binding;
    private final @Nullable Object[] items;

    Read(CollectionBinding binding, @Nullable Object[] items) {
      this.binding = binding;
      this.items = items;
    }
  }

  /** A set in the bytes of a write, whose tag is at this offset. */
  record Write(CollectionBinding binding, int offset) {}

  /** A field, and how many collections are inside its arrays, which tells nested sets apart. */
  private record Slot(String field, int height) {
    static Slot of(CollectionBinding set) {
      return new Slot(set.field(), heightOf(set.element()));
    }

    private static int heightOf(Binding binding) {
      return switch (binding) {
        case CollectionBinding collection -> 1 + heightOf(collection.element());
        case MapBinding map -> heightOf(map.value());
        case OptionalBinding optional -> heightOf(optional.content());
        default -> 0;
      };
    }
  }

  /** An array as the {@link Content} of its elements, in order. */
  private record Order(Slot slot, List<Object> elements) {}

  private final byte[] bytes;
  private final List<Write> writes;
  private final boolean[] isChecked;

  private final IdentityHashMap<Read, Order> orders = new IdentityHashMap<>();

  /** The reads of the outermost ranges that have been checked, by their first write. */
  private final TreeMap<Integer, List<Read>> settledFrom = new TreeMap<>();

  /** Takes the bytes of a write, which it changes. */
  OldSets(byte[] bytes, List<Write> writes) {
    this.bytes = bytes;
    this.writes = writes;
    isChecked = new boolean[writes.size()];
  }

  /**
   * Checks a range of the writes against what was read in their place, and makes them unstated.
   * Inner ranges come before those that contain them.
   */
  void check(List<Read> reads, int from, int to) {
    if (reads.isEmpty() || from == to) {
      return;
    }
    Map<Slot, List<List<Object>>> before = unsettled(reads, from);
    Map<Slot, List<List<Object>>> after = new HashMap<>();
    List<Write> checked = new ArrayList<>();
    for (int i = from; i < to; i++) {
      Write write = writes.get(i);
      if (!isChecked[i] && before.containsKey(Slot.of(write.binding))) {
        isChecked[i] = true;
        List<Object> elements = elements(write);
        if (elements.size() > 1) {
          checked.add(write);
          after.computeIfAbsent(Slot.of(write.binding), key -> new ArrayList<>()).add(elements);
        }
      }
    }
    after.forEach(
        (slot, arrays) -> checkOrder(slot.field, Objects.requireNonNull(before.get(slot)), arrays));
    Literal head = ArrayKind.UNSTATED_HEAD;
    checked.forEach(write -> System.arraycopy(head.bytes(), 0, bytes, write.offset, head.length()));
  }

  /** By field, the arrays that no record inside this range has answered for. It settles them. */
  private Map<Slot, List<List<Object>>> unsettled(List<Read> reads, int from) {
    Map<Order, Integer> inner = new HashMap<>();
    settledFrom.tailMap(from).values().stream()
        .flatMap(List::stream)
        .distinct()
        .forEach(read -> inner.merge(order(read), 1, Integer::sum));
    settledFrom.tailMap(from).clear();
    settledFrom.put(from, reads);
    Map<Slot, List<List<Object>>> byField = new HashMap<>();
    for (Read read : reads) {
      Order order = order(read);
      if (inner.merge(order, -1, Integer::sum) < 0) {
        byField.computeIfAbsent(order.slot, key -> new ArrayList<>()).add(order.elements);
      }
    }
    return byField;
  }

  private Order order(Read read) {
    return orders.computeIfAbsent(
        read,
        key ->
            new Order(
                Slot.of(read.binding),
                Stream.of(read.items)
                    .map(item -> Content.ofValue(read.binding.element(), item))
                    .toList()));
  }

  private List<Object> elements(Write write) {
    List<Object> elements = new ArrayList<>();
    for (JsonNode item : new CborInput(bytes, write.offset).node()) {
      elements.add(Content.of(write.binding.element(), item));
    }
    return elements;
  }

  private static void checkOrder(
      String field, List<List<Object>> before, List<List<Object>> after) {
    if (before.equals(after)) {
      return;
    }
    record Place(int array, int index) {}
    Map<Object, List<Place>> places = new HashMap<>();
    int arrays = 0;
    for (List<Object> array : new HashSet<>(before)) {
      for (int i = 0; i < array.size(); i++) {
        places.computeIfAbsent(array.get(i), key -> new ArrayList<>()).add(new Place(arrays, i));
      }
      arrays++;
    }
    // For each old array: the last new one that had an element of it, and that element's index.
    int[] seenIn = new int[arrays];
    int[] reached = new int[arrays];
    int current = 0;
    for (List<Object> array : new HashSet<>(after)) {
      current++;
      for (Object element : array) {
        for (Place place : places.getOrDefault(element, List.of())) {
          if (seenIn[place.array] == current && reached[place.array] > place.index) {
            throw new WrongTypeException(
                field
                    + " was stored by an earlier release or an import, and may be a list, whose"
                    + " order this write would change. If it always was a set, mark the field"
                    + " @Unordered. Otherwise declare a List");
          }
          seenIn[place.array] = current;
          reached[place.array] = place.index;
        }
      }
    }
  }
}
