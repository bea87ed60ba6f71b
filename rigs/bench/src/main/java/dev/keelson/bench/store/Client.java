package dev.keelson.bench.store;

import dev.keelson.bench.hops.Calls;
import dev.keelson.bench.ship.Footprint;
import java.util.function.Consumer;

/**
 * One workstation's cache and connection, for any number of threads. A body may be run several
 * times; the last run is the one that committed. Failures are {@link StoreException}s.
 */
public interface Client extends AutoCloseable {
  /** Reads within a transaction. */
  interface Reader {
    /** Copies an object's bytes, and returns their number, or -1 if there is no such object. */
    int read(long object, byte[] into);
  }

  /** Reads and writes within a transaction. */
  interface Writer extends Reader {
    /** Replaces an object that the transaction has read. The value is not changed afterwards. */
    void write(long object, byte[] value);
  }

  /**
   * Totals since the client connected.
   *
   * @param fetchWaits round trips for data that a transaction waited for, prefetches included
   */
  record Stats(
      long hits,
      long misses,
      long requests,
      long bytesSent,
      long bytesReceived,
      long planFetches,
      long fetchWaits) {
    public static final Stats NONE = new Stats(0, 0, 0, 0, 0, 0, 0);

    public Stats plus(Stats other) {
      return new Stats(
          hits + other.hits,
          misses + other.misses,
          requests + other.requests,
          bytesSent + other.bytesSent,
          bytesReceived + other.bytesReceived,
          planFetches + other.planFetches,
          fetchWaits + other.fetchWaits);
    }
  }

  /** Runs a read-only transaction whose body reads the footprint. */
  void read(Footprint footprint, Consumer<Reader> body);

  /** Runs a transaction whose body reads the footprint and writes part of it, until it commits. */
  void update(Footprint footprint, Consumer<Writer> body);

  /** Runs a transaction on a linked ship, until it commits. */
  default void navigate(boolean updates, Consumer<Navigator> body) {
    throw new IllegalArgumentException("This store does not run drift, crowd, swarm or aged");
  }

  /** Brings objects into the cache, in batches. */
  void warm(Footprint footprint);

  /** Has the listener told of an object's new values until the client is closed. */
  default void watch(long object, Consumer<byte[]> listener) {
    throw new IllegalArgumentException("--watchers needs --store keelson");
  }

  /** Ends and starts again, if it came from {@link Driver#connectWithFile}. */
  default void restart() {
    throw new IllegalStateException("This client keeps no cache file");
  }

  /** Whether even a run that is thrown away is promised a consistent snapshot. */
  default boolean everyRunIsConsistent() {
    return true;
  }

  /** The same for {@link #navigate}. */
  default boolean everyWalkIsConsistent() {
    return everyRunIsConsistent();
  }

  /** What the cache holds, with its overhead; 0 if the store does not say. */
  default long cachedBytes() {
    return 0;
  }

  /** Has its requests noted there from now on, if the store can tell of them. */
  default void recordCalls(Calls.Recorder recorder) {}

  Stats stats();

  @Override
  void close();
}
