package dev.keelson.client;

import dev.keelson.client.internal.heap.HeapMeter;
import java.util.Objects;

/** Turns an object's bytes into an immutable value. Results are cached by decoder identity. */
@FunctionalInterface
public interface Decoder<T> {
  /** Decodes a private copy of the object's bytes. */
  T decode(byte[] bytes);

  /**
   * The heap that a value holds, which counts towards the cache's bound. By default it is measured
   * by following the value's fields. Override this if values point at data that they share, or
   * their module does not open them to {@code keelson.client}.
   */
  default long heapBytes(T value) {
    return HeapMeter.OF_CLIENT.measure(Objects.requireNonNull(value));
  }

  /** Further heap that lives as long as the value, but that its fields do not lead to. */
  default long extraBytes(T value) {
    return 0;
  }
}
