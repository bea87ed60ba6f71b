package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.view.Roots;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A bucket of roots that a transaction is changing. It is encoded once, not after each change. */
final class RootBucket {
  private final Map<String, Long> roots;
  private int length;

  RootBucket(Map<String, Long> stored) {
    roots = new TreeMap<>(stored);
    length = encode().length;
  }

  @Nullable Long get(String name) {
    return roots.get(name);
  }

  /** Given null, removes the name. */
  void set(String name, @Nullable Long id) {
    length = lengthWith(name, id);
    roots.compute(name, (key, old) -> id);
  }

  int length() {
    return length;
  }

  /** The encoded length that {@link #set} would lead to. */
  int lengthWith(String name, @Nullable Long id) {
    return length - lengthOf(name, roots.get(name)) + lengthOf(name, id);
  }

  byte[] encode() {
    return Roots.encode(roots);
  }

  private static int lengthOf(String name, @Nullable Long id) {
    return Roots.encode(id == null ? Map.of() : Map.of(name, id)).length;
  }
}
