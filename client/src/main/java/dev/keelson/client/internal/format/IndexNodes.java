package dev.keelson.client.internal.format;

import static dev.keelson.client.internal.format.TypedBytes.field;
import static dev.keelson.client.internal.format.TypedBytes.has;
import static dev.keelson.client.internal.format.TypedBytes.hasType;
import static dev.keelson.client.internal.format.TypedBytes.shortText;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognises the stored nodes of the typed layer's indexes, and its sums. An undo must know them
 * whichever layer or tool asks for it, and the offline picture before any typed call has been made.
 */
public final class IndexNodes {
  /** Begins the name of a node's type, which goes on with that of its keys. */
  private static final byte[] NODE = "Index<".getBytes(StandardCharsets.US_ASCII);

  private static final byte[] SUM = shortText("Sum<Long>");
  private static final byte[] SUM_PART = shortText("Sum<Part>");
  private static final byte[] HEIGHT = shortText("height");
  private static final byte[] ROOT = shortText("root");
  private static final byte[] REFS = shortText("refs");
  private static final byte[] ZERO = {0};

  private IndexNodes() {}

  public static boolean isNode(byte @Nullable [] value) {
    if (value == null || !TypedBytes.isTyped(value, 0, value.length)) {
      return false;
    }
    int name = TypedBytes.afterHead(value, TypedBytes.TYPE_AT, value.length, TypedBytes.TEXT);
    return has(value, name, value.length, NODE);
  }

  /** Whether it is the root of a sum, or one of its parts. */
  public static boolean isOfSum(byte @Nullable [] value) {
    return hasType(value, SUM) || hasType(value, SUM_PART);
  }

  /** A sum that is spread is like a root that has split. */
  public static boolean isNodeOrSum(byte @Nullable [] value) {
    return isNode(value) || hasType(value, SUM);
  }

  /** Also true of a node whose height cannot be told, and of a sum that has parts. */
  public static boolean isBranch(byte @Nullable [] value) {
    return value != null
        && (isNode(value)
            ? !has(value, field(value, HEIGHT), value.length, ZERO)
            : hasType(value, SUM) && field(value, REFS) != TypedBytes.NONE);
  }

  /** The sum or index that a part or a node names as its root, or 0. */
  static long rootOf(byte[] value) {
    return isNode(value) || hasType(value, SUM_PART)
        ? TypedBytes.reference(value, field(value, ROOT))
        : 0;
  }

  /** What the entries of a node lead to, or the parts of a sum. */
  static List<Long> references(byte[] value) {
    return TypedBytes.references(value, field(value, REFS));
  }
}
