package dev.keelson.records;

/** One way to store values of a type. */
interface Codec<T> {
  byte[] encode(T value);

  T decode(byte[] bytes);
}
