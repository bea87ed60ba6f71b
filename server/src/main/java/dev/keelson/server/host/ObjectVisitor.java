package dev.keelson.server.host;

/** Receives objects without copying them. The bytes are valid during the call only. */
@FunctionalInterface
public interface ObjectVisitor {
  /** The length of a deleted object, whose id and number are kept for ever. */
  int DELETED = -1;

  /** Returns whether to go on. */
  boolean visit(long id, long number, byte[] bytes, int offset, int length);
}
