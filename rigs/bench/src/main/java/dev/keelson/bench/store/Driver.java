package dev.keelson.bench.store;

import java.util.function.Consumer;

/** One process's access to one ship in a store. */
public interface Driver extends AutoCloseable {
  /** Stores the initial values of the assemblies from {@code from} up to {@code to}. */
  void load(int from, int to);

  /** Connects a workstation with a cache of its own. */
  Client connect(String name, long cacheBytes);

  /** The same with a cache file, so that it can restart. */
  default Client connectWithFile(String name, long cacheBytes) {
    throw new IllegalArgumentException("--restart-workstations needs --store keelson");
  }

  /** Tells of each fault in the indexes and totals, if the ship has any. */
  default void auditIndexes(Consumer<String> violations) {}

  @Override
  default void close() {}
}
