package dev.keelson.server.host;

import dev.keelson.protocol.Version;
import java.util.Arrays;

/** Receives objects without copying them. The bytes are valid during the call only. */
@FunctionalInterface
public interface ObjectVisitor {
  /** The length of a deleted object, whose id and number are kept for ever. */
  int DELETED = -1;

  /** Returns whether to go on. */
  boolean visit(long id, long number, byte[] bytes, int offset, int length);

  /**
   * Is offered a version without its value, which has this length. Returns whether it took that, so
   * that the value need not be read.
   */
  default boolean takesWithoutValue(long id, long number, int length) {
    return false;
  }

  /** What a visitor is shown, as a version that outlasts the visit. */
  static Version copyOf(long id, long number, byte[] bytes, int offset, int length) {
    return length == DELETED
        ? Version.deleted(id, number)
        : Version.value(id, number, Arrays.copyOfRange(bytes, offset, offset + length));
  }
}
