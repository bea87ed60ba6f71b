package dev.keelson.server.host;

/**
 * An unchanging picture of the store, with one version of each object. Any thread may read it, and
 * a read may wait for the disk. A read that finds damage throws, which stops the node.
 */
public interface StoredObjects {
  /** Visits, in order, the objects from one id up to but not including another. */
  void scan(long fromId, long toId, ObjectVisitor visitor);

  /** Visits one object, if it is there. */
  void get(long id, ObjectVisitor visitor);

  /** Whether reading this page now would be quick, and all but surely not wait. Never waits. */
  default boolean isAtHand(long page) {
    return false;
  }

  /** Frees the picture. No read of it is running or will follow. */
  void release();
}
