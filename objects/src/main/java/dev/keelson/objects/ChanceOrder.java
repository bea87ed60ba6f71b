package dev.keelson.objects;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the stored order of the sets and maps that have no order of their own, such as those of
 * {@code Set.copyOf}.
 *
 * <p>If a constructor makes one of what was read, {@link Origins} remembers the order for that
 * instance, and it is written in that order wherever it goes. Any other is written as it comes, and
 * is {@link Unordered} to a merge.
 */
final class ChanceOrder {
  /** An item of a remembered order. */
  private static final int ITEM_BYTES = 8;

  /** The class around those of {@code Set.of} and {@code Map.of}. */
  private static final Class<?> IMMUTABLE = Set.of().getClass().getNestHost();

  private static final Set<Class<?>> HASHED =
      Set.of(HashMap.class, ConcurrentHashMap.class, IdentityHashMap.class, WeakHashMap.class);

  private ChanceOrder() {}

  /**
   * Whether a set or map has several items, and is known to have no order. Many that have one do
   * not report it, so any other is taken to have one.
   */
  static boolean isOf(Object value) {
    Collection<?> items = value instanceof Map<?, ?> map ? map.keySet() : (Collection<?>) value;
    // A wrapper, such as that of unmodifiableSet, hands out the spliterator of what it wraps.
    return items.size() > 1
        && (value.getClass().getNestHost() == IMMUTABLE
            || HASHED.contains(items.spliterator().getClass().getNestHost()));
  }

  /** Whether a binding's values can have one, outside any record. */
  static boolean mayBeIn(Binding binding) {
    return switch (binding) {
      case OptionalBinding optional -> mayBeIn(optional.content());
      case CollectionBinding list ->
          list.kind() == CollectionBinding.Kind.SET || mayBeIn(list.element());
      case MapBinding map -> !map.isSorted() || mayBeIn(map.value());
      default -> false;
    };
  }

  /** Notes the orders that a constructor has lost, which was given one value and keeps another. */
  @SuppressWarnings("ReferenceEquality") // The very instance that was read has its order.
  static void note(Binding binding, @Nullable Object read, @Nullable Object held, Decoding in) {
    if (read == null || held == null || read == held || !mayBeIn(binding)) {
      return;
    }
    switch (binding) {
      case OptionalBinding optional ->
          note(
              optional.content(),
              ((Optional<?>) read).orElse(null),
              ((Optional<?>) held).orElse(null),
              in);
      case MapBinding map -> {
        Map<?, ?> entries = new HashMap<>((Map<?, ?>) read);
        noteCopy(held, ((Map<?, ?>) read).keySet(), ((Map<?, ?>) held).keySet(), in);
        ((Map<?, ?>) held).forEach((key, value) -> note(map.value(), entries.get(key), value, in));
      }
      case CollectionBinding collection -> {
        if (collection.isSet()) {
          noteCopy(held, (Set<?>) read, (Set<?>) held, in);
        }
        if (mayBeIn(collection.element())) {
          noteItems(collection.element(), itemsOf(read), itemsOf(held), in);
        }
      }
      default -> {}
    }
  }

  /** A copy stands for the item that it equals, or else for the one in its place. */
  private static void noteItems(Binding element, List<?> read, List<?> held, Decoding in) {
    Map<@Nullable Object, Integer> places = null;
    for (int i = 0; i < held.size(); i++) {
      Object copy = held.get(i);
      int place = i;
      if (i >= read.size() || !Objects.equals(read.get(i), copy)) {
        places = places == null ? placesOf(read) : places;
        place = places.getOrDefault(copy, i);
      }
      note(element, place < read.size() ? read.get(place) : null, copy, in);
    }
  }

  private static List<?> itemsOf(Object value) {
    return Arrays.asList(value instanceof Collection<?> items ? items.toArray() : (Object[]) value);
  }

  private static Map<@Nullable Object, Integer> placesOf(Collection<?> items) {
    Map<@Nullable Object, Integer> places = new HashMap<>();
    int place = 0;
    for (Object item : items) {
      places.putIfAbsent(item, place++);
    }
    return places;
  }

  /** Where the order cannot follow the copy, it follows the record, as an unknown field does. */
  private static void noteCopy(Object copy, Set<?> read, Set<?> held, Decoding in) {
    if (!isOf(copy)) {
      boolean isReordered = !itemsOf(read).equals(itemsOf(held)) && read.equals(held);
      in.unknowns += isReordered ? 1 : 0;
      return;
    }
    Map<@Nullable Object, Integer> places = placesOf(read);
    if (!in.keepsOrders || !places.keySet().containsAll(held)) {
      in.unknowns++;
    } else {
      Object[] order = held.toArray();
      sort(order, places, item -> item);
      Origins.rememberOrder(copy, order);
      in.orderBytes += Origins.ENTRY_BYTES + (long) ITEM_BYTES * order.length;
    }
  }

  /**
   * Is called before a set or map is opened. It puts the items in the order in which that instance
   * was read, with any that have been added since at the end.
   */
  static <T> void settle(Encoding out, Object value, T[] items, Function<T, ?> key) {
    if (!isOf(value)) {
      Collection<?> all = value instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) value;
      out.hasUnsureOrder |=
          items.length > 1 && !all.spliterator().hasCharacteristics(Spliterator.ORDERED);
      return;
    }
    Object[] order = Origins.orderOf(value);
    if (order == null) {
      out.markUnordered();
      out.hasUnsureOrder = true;
      return;
    }
    var places = new IdentityHashMap<@Nullable Object, Integer>(order.length);
    for (Object item : order) {
      places.put(item, places.size());
    }
    sort(items, places, key);
  }

  private static <T> void sort(
      T[] items, Map<@Nullable Object, Integer> places, Function<T, ?> key) {
    Arrays.sort(
        items,
        Comparator.comparingInt(item -> places.getOrDefault(key.apply(item), Integer.MAX_VALUE)));
  }
}
