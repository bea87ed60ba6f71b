package dev.keelson.objects.internal.codec;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.objects.WrongTypeException;
import dev.keelson.objects.internal.cbor.ArrayKind;
import dev.keelson.objects.internal.cbor.CborInput;
import dev.keelson.objects.internal.cbor.Literal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Guards the order of {@linkplain ArrayKind#UNSTATED unstated} arrays that a program reads as sets.
 * They may be lists, so the elements that stay must keep their order, and what is written must
 * still be unstated. An array of fewer than two elements has no order, and becomes a set. An array
 * of pairs that is read as a map counts as the set of its keys.
 *
 * <p>One field can hold many arrays, as in a list of records. Which of them became which is never
 * guessed. A record or set that was passed on answers for its own arrays. Every other set that is
 * written to the field must agree with all of the field's other arrays. It may also be an edited
 * copy of one that was passed on, so it may contradict that only as one of the others does.
 */
final class OldSets {
  /** A declared set or map. */
  sealed interface Declaration permits CollectionBinding, MapBinding {
    /** The field that holds it, for messages. */
    String field();

    /** Binds a set's elements, or a map's keys. */
    Binding element();
  }

  /** An unstated array that was read as a set, with its elements in their stored order. */
  static final class Read {
    private final Declaration binding;
    private final @Nullable Object[] items;

    Read(Declaration binding, @Nullable Object[] items) {
      this.binding = binding;
      this.items = items;
    }

    private Slot slot() {
      return Slot.of(binding);
    }

    /** The {@link Content} of its elements, in order. */
    private List<Object> elements() {
      return Stream.of(items).map(item -> Content.ofValue(binding.element(), item)).toList();
    }
  }

  /** A set in the bytes of a write, whose tag is at this offset. */
  record Write(Declaration binding, int offset) {}

  /** A field, and how many collections are inside its arrays, which tells nested sets apart. */
  private record Slot(String field, int height) {
    static Slot of(Declaration set) {
      return new Slot(
          set.field(), heightOf(set instanceof MapBinding map ? map.value() : set.element()));
    }

    private static int heightOf(Binding binding) {
      return switch (binding) {
        case CollectionBinding collection -> 1 + heightOf(collection.element());
        case MapBinding map -> 1 + heightOf(map.value());
        case OptionalBinding optional -> heightOf(optional.content());
        default -> 0;
      };
    }
  }

  /** An element's index in one of the arrays that were read. */
  private record Place(int array, int index) {}

  /** Arrays that share elements take quadratic time to compare. This many steps take a second. */
  private static final long MOST_STEPS = 250_000_000;

  /** Guarding one takes some 300 bytes of heap, for as long as the program holds it. */
  static final int MOST_IN_AN_OBJECT = 20_000;

  private final byte[] bytes;
  private final List<Write> writes;
  private final boolean[] isChecked;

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
    Set<Slot> slots = reads.stream().map(Read::slot).collect(Collectors.toSet());
    Map<Slot, List<List<Object>>> after = new HashMap<>();
    List<Write> checked = new ArrayList<>();
    for (int i = from; i < to; i++) {
      Write write = writes.get(i);
      if (!isChecked[i] && slots.contains(Slot.of(write.binding))) {
        isChecked[i] = true;
        List<Object> elements = elements(write);
        if (elements.size() > 1) {
          checked.add(write);
          after.computeIfAbsent(Slot.of(write.binding), key -> new ArrayList<>()).add(elements);
        }
      }
    }
    SortedMap<Integer, List<Read>> inner = settledFrom.tailMap(from);
    after.forEach(
        (slot, arrays) ->
            checkSlot(slot, reads, inner.values().stream().flatMap(List::stream), arrays));
    inner.clear();
    settledFrom.put(from, reads);
    Literal head = ArrayKind.UNSTATED_HEAD;
    checked.forEach(write -> System.arraycopy(head.bytes(), 0, bytes, write.offset, head.length()));
  }

  static void checkCount(List<Read> reads) {
    if (reads.size() > MOST_IN_AN_OBJECT) {
      throw refusal(
          reads.getLast().binding.field(),
          "lists. A write can keep the orders of only %d in one object"
              .formatted(MOST_IN_AN_OBJECT));
    }
  }

  /** The same for all that a value passes on. */
  static void checkCountIn(List<Encoding.Part> parts) {
    if (parts.isEmpty()) {
      return;
    }
    checkCount(
        parts.stream()
            .flatMap(part -> part.gaps().oldSets().stream())
            .distinct()
            .limit(MOST_IN_AN_OBJECT + 1)
            .toList());
  }

  private static void checkSlot(
      Slot slot, List<Read> reads, Stream<Read> passedOn, List<List<Object>> after) {
    Set<Object> written = after.stream().flatMap(List::stream).collect(Collectors.toSet());
    Map<List<Object>, Integer> answered = new HashMap<>();
    relevant(passedOn.distinct(), slot, written)
        .forEach(array -> answered.merge(array, 1, Integer::sum));
    List<List<Object>> open = new ArrayList<>();
    Set<List<Object>> settled = new HashSet<>();
    relevant(reads.stream(), slot, written)
        .forEach(
            array -> (answered.merge(array, -1, Integer::sum) < 0 ? open : settled).add(array));
    if (!open.equals(after)) {
      checkOrder(slot.field, new HashSet<>(open), settled, new HashSet<>(after));
    }
  }

  /** A slot's arrays that put at least two of these elements in an order. */
  private static Stream<List<Object>> relevant(Stream<Read> reads, Slot slot, Set<Object> written) {
    return reads
        .filter(read -> read.slot().equals(slot))
        .map(Read::elements)
        .filter(array -> array.stream().filter(written::contains).count() > 1);
  }

  private List<Object> elements(Write write) {
    List<Object> elements = new ArrayList<>();
    for (JsonNode item : new CborInput(bytes, write.offset).node()) {
      JsonNode element = write.binding instanceof MapBinding ? item.get(0) : item;
      elements.add(Content.of(write.binding.element(), element));
    }
    return elements;
  }

  /** The settled arrays are those that were passed on, and the open ones are the rest. */
  private static void checkOrder(
      String field, Set<List<Object>> open, Set<List<Object>> settled, Set<List<Object>> after) {
    List<List<Object>> before = Stream.concat(open.stream(), settled.stream()).toList();
    Map<Object, List<Place>> places = new HashMap<>();
    for (int array = 0; array < before.size(); array++) {
      List<Object> elements = before.get(array);
      for (int i = 0; i < elements.size(); i++) {
        places.computeIfAbsent(elements.get(i), key -> new ArrayList<>(1)).add(new Place(array, i));
      }
    }
    List<List<List<Place>>> sets =
        after.stream()
            .map(set -> set.stream().map(item -> places.getOrDefault(item, List.of())).toList())
            .toList();
    if (sets.stream().flatMap(List::stream).mapToLong(List::size).sum() > MOST_STEPS) {
      throw refusal(field, "lists, too many to check that this write keeps their orders");
    }
    // For each old array: the last new one that had an element of it, and that element's index.
    int[] seenIn = new int[before.size()];
    int[] reached = new int[before.size()];
    int current = 0;
    for (List<List<Place>> set : sets) {
      current++;
      BitSet contradicted = new BitSet();
      for (List<Place> element : set) {
        for (Place place : element) {
          if (seenIn[place.array] == current && reached[place.array] > place.index) {
            contradicted.set(place.array);
          }
          seenIn[place.array] = current;
          reached[place.array] = place.index;
        }
      }
      if (!contradicted.isEmpty() && !isExcused(set, contradicted, open.size())) {
        throw refusal(field, "a list, whose order this write would change");
      }
    }
  }

  /**
   * Whether a set contradicts no open array, and one open array has all that the set shares with
   * the arrays that it does contradict. The open arrays have the lowest numbers.
   */
  private static boolean isExcused(List<List<Place>> set, BitSet contradicted, int openArrays) {
    BitSet witnesses = new BitSet();
    witnesses.set(0, openArrays);
    for (List<Place> element : set) {
      BitSet holders = new BitSet();
      element.forEach(place -> holders.set(place.array));
      if (holders.intersects(contradicted)) {
        witnesses.and(holders);
      }
    }
    return contradicted.nextSetBit(0) >= openArrays && !witnesses.isEmpty();
  }

  private static WrongTypeException refusal(String field, String danger) {
    return new WrongTypeException(
        ("%s was stored by an earlier release or an import, and may be %s. If it always was a set or map,"
                + " mark the field @Unordered. Otherwise declare a List")
            .formatted(field, danger));
  }
}
