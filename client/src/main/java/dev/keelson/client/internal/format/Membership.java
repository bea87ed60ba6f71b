package dev.keelson.client.internal.format;

import static dev.keelson.client.internal.format.TypedBytes.NONE;
import static dev.keelson.client.internal.format.TypedBytes.afterHead;
import static dev.keelson.client.internal.format.TypedBytes.has;
import static dev.keelson.client.internal.format.TypedBytes.isTyped;
import static dev.keelson.client.internal.format.TypedBytes.shortText;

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
  public static final String NODE = "Index<Table>";

  private static final int FORMAT = 3;
  private static final byte[] FIELD_KEY = shortText(FIELD);
  private static final byte[] DEFINITION_TYPE = shortText(DEFINITION);
  private static final byte[] USERS_TYPE = shortText(USERS);
  private static final byte[] NODE_TYPE = shortText(NODE);
  private static final byte[] NO_TABLE = {(byte) 0x80};
  private static final byte[] ONE_REFERENCE = {(byte) 0x81, (byte) 0xD8, 39};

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
    return TypedBytes.hasType(value, DEFINITION_TYPE);
  }

  /** Whether a write of this value, or over it, needs the upkeep of indexes. */
  public static boolean concernsTables(byte[] bytes, int from, int to) {
    return isTyped(bytes, from, to)
        && (isInternal(bytes, from, to) || markOf(bytes, from, to) != null);
  }

  private static boolean isInternal(byte[] bytes, int from, int to) {
    int type = from + TypedBytes.TYPE_AT;
    return isTyped(bytes, from, to)
        && (has(bytes, type, to, NODE_TYPE)
            || has(bytes, type, to, DEFINITION_TYPE)
            || has(bytes, type, to, USERS_TYPE));
  }

  private static @Nullable Mark markOf(byte[] bytes, int from, int to) {
    if (!isTyped(bytes, from, to) || bytes[from + TypedBytes.FORMAT_AT] != FORMAT) {
      return null;
    }
    int fields = TypedBytes.fields(bytes, from, to);
    int key = afterHead(bytes, fields, to, TypedBytes.MAP);
    if (!has(bytes, key, to, FIELD_KEY)) {
      return null;
    }
    int list = key + FIELD_KEY.length;
    if (has(bytes, list, to, NO_TABLE)) {
      return new Mark(0, fields, list + NO_TABLE.length);
    }
    int id = list + ONE_REFERENCE.length;
    int end =
        has(bytes, list, to, ONE_REFERENCE) ? afterHead(bytes, id, to, TypedBytes.UNSIGNED) : NONE;
    return end == NONE ? null : new Mark(TypedBytes.number(bytes, id, end), fields, end);
  }
}
