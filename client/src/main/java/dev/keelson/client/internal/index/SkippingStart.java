package dev.keelson.client.internal.index;

/** A key that can hold a search, when an ascending scan starts at it. */
public interface SkippingStart {
  /** Whether it does hold one. */
  boolean skips();

  /** The first key from this one on that the search may want. */
  Object nextWanted(Object key);
}
