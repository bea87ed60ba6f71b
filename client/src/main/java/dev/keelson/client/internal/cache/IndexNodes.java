package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognises the stored nodes of the typed layer's indexes. An undo must know them whichever layer
 * or tool asks for it, and the offline picture before any typed call has been made.
 */
public final class IndexNodes {
  private static final int HEAD_BYTES = 64;

  /** The tag and array of a typed object, its format, and the head of its type's name. */
  private static final String NODE =
      "(?s)\\xD9KE\\x83[\\x01-\\x03](?:[\\x60-\\x77]|\\x78.)Index<\\w+>";

  private static final Pattern ANY = Pattern.compile(NODE);

  /** The map of its fields begins with a height of 0. */
  private static final Pattern LEAF = Pattern.compile(NODE + ".\\x66height\\x00");

  /** The last field's name and the head of its array, or else the next reference in that. */
  private static final Pattern CHILD =
      Pattern.compile(
          "(?s)(?:\\x64refs(?:[\\x80-\\x97]|\\x98.)|\\G)"
              + "\\xD8\\x27(\\x18.|\\x19..|\\x1A.{4}|\\x1B.{8})");

  private static final Pattern SUM = Pattern.compile("(?s)\\xD9KE\\x83..Sum<Long>");
  private static final Pattern SUM_PART = Pattern.compile("(?s)\\xD9KE\\x83..Sum<Part>");

  private IndexNodes() {}

  /** Whether it is the root of a sum, or one of its parts. */
  public static boolean isOfSum(byte @Nullable [] value) {
    return begins(value, SUM) || begins(value, SUM_PART);
  }

  /** A sum that is spread is to the offline picture like a root that has split. */
  static boolean isNodeOrSum(byte @Nullable [] value) {
    return isNode(value) || begins(value, SUM);
  }

  public static boolean isNode(byte @Nullable [] value) {
    return begins(value, ANY);
  }

  /** Also true of a node whose height cannot be told, and of a sum that has parts. */
  public static boolean isBranch(byte @Nullable [] value) {
    return isNode(value)
        ? !begins(value, LEAF)
        : value != null
            && begins(value, SUM)
            && new String(value, StandardCharsets.ISO_8859_1).contains("refs");
  }

  /** The nodes under a branch, in the order of their keys. None for any other value. */
  static List<Long> children(byte @Nullable [] value) {
    if (value == null || !isBranch(value)) {
      return List.of();
    }
    return CHILD
        .matcher(new String(value, StandardCharsets.ISO_8859_1))
        .results()
        .map(child -> child.group(1).chars().skip(1).asLongStream())
        .map(bytes -> bytes.reduce(0, (id, next) -> id << Byte.SIZE | next))
        .filter(Ids::isValid)
        .toList();
  }

  private static boolean begins(byte @Nullable [] value, Pattern head) {
    return value != null
        && value.length > 0
        && value[0] == (byte) 0xD9
        && head.matcher(
                new String(
                    value, 0, Math.min(value.length, HEAD_BYTES), StandardCharsets.ISO_8859_1))
            .lookingAt();
  }
}
