package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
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

  /** Its group is the encoded id. */
  static final String REFERENCE = "\\xD8\\x27(\\x18.|\\x19..|\\x1A.{4}|\\x1B.{8})";

  private static final Pattern ANY = Pattern.compile(NODE);

  /** The map of its fields begins with a height of 0. */
  private static final Pattern LEAF = Pattern.compile(NODE + ".\\x66height\\x00");

  /** The last field's name and the head of its array, or else the next reference in that. */
  private static final Pattern CHILD =
      Pattern.compile("(?s)(?:\\x64refs(?:[\\x80-\\x97]|\\x98.)|\\G)" + REFERENCE);

  private static final Pattern SUM = Pattern.compile("(?s)\\xD9KE\\x83..Sum<Long>");
  private static final Pattern SUM_PART = Pattern.compile("(?s)\\xD9KE\\x83..Sum<Part>");

  /** The root is the second field, after a node's height or a part's value. */
  private static final Pattern ROOT =
      Pattern.compile(
          "(?s)(?:"
              + NODE
              + "|"
              + SUM_PART
              + ").(?:\\x66height|\\x65value).{1,9}?\\x64root"
              + REFERENCE);

  private IndexNodes() {}

  /** Whether it is the root of a sum, or one of its parts. */
  public static boolean isOfSum(byte @Nullable [] value) {
    return begins(value, SUM) || begins(value, SUM_PART);
  }

  /** A sum that is spread is to the offline picture like a root that has split. */
  public static boolean isNodeOrSum(byte @Nullable [] value) {
    return isNode(value) || begins(value, SUM);
  }

  /** The sum or index that a part or a node names as its root, or 0. */
  public static long rootOf(byte[] value) {
    if (!mayBeOfStructure(value, 0, value.length)) {
      return 0;
    }
    Matcher head = ROOT.matcher(headOf(value));
    return head.lookingAt() ? idIn(head.group(1)) : 0;
  }

  /** A quick test, which almost every other value fails: the bracket in the name of its type. */
  public static boolean mayBeOfStructure(byte[] bytes, int from, int length) {
    return length > 12
        && bytes[from] == (byte) 0xD9
        && (bytes[from + 9] == '<' || bytes[from + 11] == '<' || bytes[from + 12] == '<');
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
  public static List<Long> children(byte @Nullable [] value) {
    return value == null || !isBranch(value) ? List.of() : referencesIn(value);
  }

  /** The objects that the entries of a leaf name. None for any other value. */
  static List<Long> members(byte @Nullable [] value) {
    return value == null || !begins(value, LEAF) ? List.of() : referencesIn(value);
  }

  private static List<Long> referencesIn(byte[] value) {
    return CHILD
        .matcher(new String(value, StandardCharsets.ISO_8859_1))
        .results()
        .map(child -> idIn(child.group(1)))
        .filter(Ids::isValid)
        .toList();
  }

  static boolean begins(byte @Nullable [] value, Pattern head) {
    return value != null
        && mayBeOfStructure(value, 0, value.length)
        && head.matcher(headOf(value)).lookingAt();
  }

  private static String headOf(byte[] value) {
    return new String(value, 0, Math.min(value.length, HEAD_BYTES), StandardCharsets.ISO_8859_1);
  }

  static long idIn(String encoded) {
    return encoded.chars().skip(1).asLongStream().reduce(0, (id, next) -> id << Byte.SIZE | next);
  }
}
