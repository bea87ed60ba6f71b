package dev.keelson.client.internal.index;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A place between the keys of an index, where a range begins or ends.
 *
 * @param key null for the place before or after all keys
 * @param isAbove whether it lies just above the key or, without one, after all keys
 */
public record Cut(@Nullable Object key, boolean isAbove) implements Comparable<Cut> {
  public static final Cut FIRST = new Cut(null, false);
  public static final Cut LAST = new Cut(null, true);

  public static Cut below(Object key) {
    return new Cut(Objects.requireNonNull(key), false);
  }

  public static Cut above(Object key) {
    return new Cut(Objects.requireNonNull(key), true);
  }

  public boolean isBelow(Object other) {
    int order = key == null ? 0 : Node.compare(key, other);
    return order == 0 ? !isAbove : order < 0;
  }

  @Override
  public int compareTo(Cut other) {
    if (key == null || other.key == null) {
      return Integer.compare(end(), other.end());
    }
    int order = Node.compare(key, other.key);
    return order == 0 ? Boolean.compare(isAbove, other.isAbove) : order;
  }

  private int end() {
    return key != null ? 0 : isAbove ? 1 : -1;
  }
}
