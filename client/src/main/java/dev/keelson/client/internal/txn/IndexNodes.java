package dev.keelson.client.internal.txn;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognises the stored nodes of the typed layer's indexes. An undo must know them whichever layer
 * or tool asks for it, and a node's first bytes are all that it needs.
 */
final class IndexNodes {
  private static final int HEAD_BYTES = 64;

  /** The tag and array of a typed object, its format, and the head of its type's name. */
  private static final String NODE = "(?s)\\xD9KE\\x83\\x01(?:[\\x60-\\x77]|\\x78.)Index<\\w+>";

  private static final Pattern ANY = Pattern.compile(NODE);

  /** The map of its fields begins with a height of 0. */
  private static final Pattern LEAF = Pattern.compile(NODE + ".\\x66height\\x00");

  private IndexNodes() {}

  static boolean isNode(byte @Nullable [] value) {
    return begins(value, ANY);
  }

  /** Also true of a node whose height cannot be told. */
  static boolean isBranch(byte @Nullable [] value) {
    return isNode(value) && !begins(value, LEAF);
  }

  private static boolean begins(byte @Nullable [] value, Pattern head) {
    return value != null
        && head.matcher(
                new String(
                    value, 0, Math.min(value.length, HEAD_BYTES), StandardCharsets.ISO_8859_1))
            .lookingAt();
  }
}
