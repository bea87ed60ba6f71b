package dev.keelson.client;

/** A view whose versions the servers keep until it is closed, for reports, exports and backups. */
public interface Snapshot extends View, AutoCloseable {
  /** Receives the objects of a scan. */
  @FunctionalInterface
  interface Visitor {
    void visit(long id, byte[] value);
  }

  /** Visits every object in id order, reachable from a root or not, bypassing the cache. */
  void scan(Visitor visitor);

  @Override
  void close();
}
