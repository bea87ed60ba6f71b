package dev.keelson.objects;

import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Spliterator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sets and maps that have no defined order, such as those of {@code Set.copyOf}. One that
 * a constructor has made of a stored value has lost that value's order.
 */
final class ChanceOrder {
  private ChanceOrder() {}

  static boolean isOf(Collection<?> items) {
    return items.size() > 1 && !items.spliterator().hasCharacteristics(Spliterator.ORDERED);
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

  /** Whether a value has one, outside any record. */
  static boolean isIn(@Nullable Object value) {
    return switch (value) {
      case Optional<?> optional -> isIn(optional.orElse(null));
      case Collection<?> items -> isOf(items) || items.stream().anyMatch(ChanceOrder::isIn);
      case Map<?, ?> map ->
          isOf(map.entrySet()) || map.values().stream().anyMatch(ChanceOrder::isIn);
      case Object[] items -> Arrays.stream(items).anyMatch(ChanceOrder::isIn);
      case null, default -> false;
    };
  }
}
