package dev.keelson.client.internal.table;

import dev.keelson.client.internal.index.IndexId;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the first bytes of a stored value what it has to do with tables. Every write asks,
 * also in a program without the typed layer.
 *
 * <p>A member is a typed object of format 3 whose first field, its <i>mark</i>, is {@value #FIELD}:
 * a list with a reference to its table. An object that has left its table has an empty list there.
 */
public final class Membership {
  public static final String FIELD = "@table";

  // The stored types of a table's own objects.
  public static final String DEFINITION = "Table<Definition>";
  public static final String USERS = "Table<Users>";
  public static final String NODE = IndexId.TABLE;

  private static final byte[] MAGIC = {(byte) 0xD9, 0x4B, 0x45, (byte) 0x83};
  private static final int TYPE_AT = MAGIC.length + 1;
  private static final int FORMAT = 3;
  private static final byte[] FIELD_KEY = shortText(FIELD);
  private static final byte[] DEFINITION_TYPE = shortText(DEFINITION);
  private static final byte[] USERS_TYPE = shortText(USERS);
  private static final byte[] NODE_TYPE = shortText(NODE);
  private static final byte[] NO_TABLE = {(byte) 0x80};
  private static final byte[] ONE_REFERENCE = {(byte) 0x81, (byte) 0xD8, 39};

  // CBOR's major types, and the first value that does not fit an item's first byte.
  private static final int UNSIGNED = 0;
  private static final int TEXT = 0x60;
  private static final int MAP = 0xA0;
  private static final int FIRST_WIDE = 24;

  /**
   * Where a mark lies.
   *
   * @param table 0 if the object has left its table
   * @param fieldsAt the offset of the head of the map of fields
   * @param end the offset of the second field
   */
  public record Mark(long table, int fieldsAt, int end) {}

  private Membership() {}

  /** The table that a value is a member of, or 0. */
  public static long tableOf(byte @Nullable [] value) {
    return markOf(value) instanceof Mark mark ? mark.table : 0;
  }

  public static @Nullable Mark markOf(byte @Nullable [] value) {
    return value == null ? null : markOf(value, 0, value.length);
  }

  /** Whether it is a table's definition, its list of users, or a node of one of its indexes. */
  public static boolean isInternal(byte @Nullable [] value) {
    return value != null && isInternal(value, 0, value.length);
  }

  public static boolean isDefinition(byte @Nullable [] value) {
    return value != null && hasType(value, 0, value.length, DEFINITION_TYPE);
  }

  /** Whether it is a typed object with this name, which {@link #shortText} has encoded. */
  public static boolean hasType(byte[] bytes, int from, int to, byte[] type) {
    return isTyped(bytes, from, to) && has(bytes, from + TYPE_AT, to, type);
  }

  /** Whether a write of this value, or over it, needs {@link Upkeep}. */
  public static boolean concernsTables(byte[] bytes, int from, int to) {
    return isTyped(bytes, from, to)
        && (isInternal(bytes, from, to) || markOf(bytes, from, to) != null);
  }

  public static boolean isTyped(byte[] bytes, int from, int to) {
    return to - from > TYPE_AT && bytes[from] == MAGIC[0] && has(bytes, from, to, MAGIC);
  }

  private static boolean isInternal(byte[] bytes, int from, int to) {
    int type = from + TYPE_AT;
    return isTyped(bytes, from, to)
        && (has(bytes, type, to, NODE_TYPE)
            || has(bytes, type, to, DEFINITION_TYPE)
            || has(bytes, type, to, USERS_TYPE));
  }

  private static @Nullable Mark markOf(byte[] bytes, int from, int to) {
    if (!isTyped(bytes, from, to) || bytes[from + MAGIC.length] != FORMAT) {
      return null;
    }
    int name = afterHead(bytes, from + TYPE_AT, to, TEXT);
    long nameLength = name < 0 ? -1 : argument(bytes, from + TYPE_AT, name);
    if (nameLength < 0 || nameLength > to - name) {
      return null;
    }
    int fields = name + (int) nameLength;
    int key = afterHead(bytes, fields, to, MAP);
    if (key < 0 || !has(bytes, key, to, FIELD_KEY)) {
      return null;
    }
    int list = key + FIELD_KEY.length;
    if (has(bytes, list, to, NO_TABLE)) {
      return new Mark(0, fields, list + NO_TABLE.length);
    }
    int id = list + ONE_REFERENCE.length;
    int end = has(bytes, list, to, ONE_REFERENCE) ? afterHead(bytes, id, to, UNSIGNED) : -1;
    return end < 0 ? null : new Mark(argument(bytes, id, end), fields, end);
  }

  /** The offset after the head of an item, or -1 unless there is one of this major type. */
  private static int afterHead(byte[] bytes, int at, int to, int major) {
    if (at >= to || (bytes[at] & 0xE0) != major) {
      return -1;
    }
    int info = bytes[at] & 0x1F;
    int width = info < FIRST_WIDE ? 0 : 1 << (info - FIRST_WIDE);
    return width > Long.BYTES || at + width >= to ? -1 : at + 1 + width;
  }

  private static long argument(byte[] bytes, int head, int end) {
    long value = end == head + 1 ? bytes[head] & 0x1F : 0;
    for (int at = head + 1; at < end; at++) {
      value = (value << Byte.SIZE) | (bytes[at] & 0xFF);
    }
    return value;
  }

  private static boolean has(byte[] bytes, int at, int to, byte[] wanted) {
    return wanted.length <= to - at
        && Arrays.equals(bytes, at, at + wanted.length, wanted, 0, wanted.length);
  }

  /** ASCII text of under 24 characters, in CBOR. */
  public static byte[] shortText(String text) {
    return ((char) (TEXT | text.length()) + text).getBytes(StandardCharsets.US_ASCII);
  }
}
