package dev.keelson.client.internal.heap;

import java.io.Serializable;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The list in a decoded value. It cannot be changed and, unlike {@link List#of}, holds and finds
 * nulls. A walk through cached values mostly waits for memory, and an unmodifiable view would put
 * one more object before the elements.
 */
public final class FixedList extends AbstractList<@Nullable Object>
    implements RandomAccess, Serializable {
  private static final long serialVersionUID = 1;

  @SuppressWarnings("serial") // It is replaced before it is written.
  private final @Nullable Object[] elements;

  /** Takes over the array. */
  public FixedList(@Nullable Object[] elements) {
    this.elements = elements;
  }

  @Override
  public @Nullable Object get(int index) {
    return elements[index];
  }

  @Override
  public int size() {
    return elements.length;
  }

  @Override
  public @Nullable Object[] toArray() {
    return elements.clone();
  }

  /** Of a class that is known to be immutable, so that a record which keeps it can be shared. */
  @Override
  public List<@Nullable Object> subList(int from, int to) {
    return Collections.unmodifiableList(super.subList(from, to));
  }

  /** So a program without this library can read it. */
  private Object writeReplace() {
    return Collections.unmodifiableList(Arrays.asList(elements));
  }
}
