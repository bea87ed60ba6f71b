package dev.keelson.client;

/** Turns an object's bytes into an immutable value. Results are cached by decoder identity. */
@FunctionalInterface
public interface Decoder<T> {
  /** Decodes a private copy of the object's bytes. */
  T decode(byte[] bytes);

  /** The heap that a value holds beyond twice its object's size, which the cache assumes. */
  default long extraBytes(T value) {
    return 0;
  }
}
