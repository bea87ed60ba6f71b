package dev.keelson.client;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads from one consistent snapshot of the database. Threads that share it take turns. */
public interface View {
  /** A copy of the object's bytes, or null if it was deleted or never existed. */
  byte @Nullable [] get(long id);

  /**
   * Copies the object to the start of {@code into}, without allocating if it is cached.
   *
   * @return the object's length, or -1 if it does not exist. Bytes that do not fit are left out.
   */
  int read(long id, byte[] into);

  /**
   * The object as the decoder makes it, or null if it does not exist. The result is cached with
   * this version of the object and shared between threads, so it must be immutable. An array, a
   * buffer and the result of a decoder that reads through this view are not cached.
   */
  <T> @Nullable T get(long id, Decoder<T> decoder);

  /** Like {@link #get(long)} for each id, with what is not cached fetched in batches. */
  List<byte @Nullable []> getMany(long... ids);

  /** Brings these objects into the cache in batches. They do not count as read. */
  void prefetch(long... ids);

  /**
   * Brings into the cache an object and all that it leads to, in a round trip or so for each level.
   * They do not count as read. It stops once they would fill half of the cache.
   *
   * @param depth how many references away to go
   * @param references gives the ids to follow from an object's bytes
   */
  default void prefetchReachable(long id, int depth, Function<byte[], long[]> references) {}

  /**
   * The commit number of the object's last change, its deletion included; 0 if it had none. For a
   * sum, an index or a set, this reads all of it. To tell those from other objects, a large value
   * that is not cached is fetched the first time. A table's id stands for its definition alone.
   */
  long version(long id);

  /**
   * The object that has this name, if any.
   *
   * @throws AccessDeniedException for a group, unless the name is among its {@link #roots}
   */
  OptionalLong root(String name);

  /** All named roots, sorted by name. A group gets those that lead into its areas. */
  Map<String, Long> roots();

  /**
   * The commit number of the snapshot being read. All earlier and later reads are as of it. So a
   * transaction that asks, and then reads what a later commit has replaced, has a conflict.
   */
  long commitNumber();
}
