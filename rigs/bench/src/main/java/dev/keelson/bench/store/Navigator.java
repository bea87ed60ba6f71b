package dev.keelson.bench.store;

import dev.keelson.bench.ship.Head;

/** One run of a transaction on a linked ship. Objects are named by the store's own ids. */
public interface Navigator {
  /** Copies a deck plan, and returns its length, or -1 if it is missing. */
  int readPlan(int plan, byte[] into);

  /** The id of an assembly's head, as a bookmark or a search would give it. Reads nothing. */
  long find(int assembly);

  /** Returns false if there is no head with this id. */
  boolean readHead(long id, Head into);

  /** Copies a part, and returns its length, or -1 if it is missing. */
  int readPart(long id, byte[] into);

  /** Names the parts of one assembly that are read next. Without {@code --prefetch}, a no-op. */
  default void willRead(long[] ids, int count) {}

  /** Brings objects into the cache in batches. For the audit, not for the tool. */
  void fetch(long[] ids);

  /** Replaces a head that has been read. */
  void writeHead(long id, Head head);

  /** Replaces a part that has been read. The value is not changed afterwards. */
  void writePart(long id, byte[] value);

  /** Creates a part for a vacant slot, as near its head as the store can, and returns its id. */
  long createPart(long head, int slot, byte[] value);

  /** The same, for a store that indexes parts by their place. */
  default long createPart(long head, int assembly, int slot, byte[] value) {
    return createPart(head, slot, value);
  }

  /**
   * Asks an index for some of an assembly's parts: by tag, by catalogue item or by box. Tells
   * whether the answer is exactly what the head and its parts give.
   */
  default boolean queryAgrees(int assembly, Head head, long choice) {
    throw new IllegalArgumentException("--workload tool needs --store keelson");
  }

  /** Deletes a part that has been read. */
  void deletePart(long id);
}
