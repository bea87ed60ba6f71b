package dev.keelson.client.internal.index;

/** A key of an index, and the id of the object under it. */
public record Entry(Object key, long id) {
  /** In place of an id: the key has no entry. */
  public static final long NONE = 0;
}
