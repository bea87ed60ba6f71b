package dev.keelson.client;

/** Turns an object's bytes into an immutable value. Results are cached by decoder identity. */
@FunctionalInterface
public interface Decoder<T> {
  /** Decodes a private copy of the object's bytes. */
  T decode(byte[] bytes);
}
