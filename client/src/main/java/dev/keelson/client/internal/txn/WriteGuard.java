package dev.keelson.client.internal.txn;

import dev.keelson.protocol.Ids;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps an application from changing the objects that the library stores for itself. */
public interface WriteGuard {
  /**
   * The library puts its large values in this slot of an empty page, which an application's objects
   * fill from the first. Release 0.5.0 did not, so the guard does not go by it.
   */
  int SLOT_OF_LARGE_VALUES = Ids.SLOTS - 1;

  /** A quick test of a value that is about to be replaced. If it is false, the write is allowed. */
  boolean isSuspect(long id, byte[] bytes, int from, int to);

  /**
   * What the library keeps in an object, in words for a message, or null if it is the
   * application's.
   *
   * @param values gives committed values by id
   */
  @Nullable String ownerOf(
      long id, Map<String, Long> roots, LongFunction<byte @Nullable []> values);
}
