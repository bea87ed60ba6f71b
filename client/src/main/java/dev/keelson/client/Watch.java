package dev.keelson.client;

import org.jspecify.annotations.Nullable;

/** A subscription to changes of chosen objects. */
public interface Watch extends AutoCloseable {
  /** The newest state of a watched object. The value is null if it was deleted. */
  record Change(long id, long version, byte @Nullable [] value) {}

  @Override
  void close();
}
