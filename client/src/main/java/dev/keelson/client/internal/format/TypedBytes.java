package dev.keelson.client.internal.format;

import dev.keelson.protocol.Ids;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds its way in the CBOR of a typed object, which is a tag and then an array of its format, its
 * type's name and the map of its fields. It allocates nothing to do so, and takes any bytes: an
 * offset is {@link #NONE} where there is no such item, and so is all that follows from that.
 */
public final class TypedBytes {
  public static final int NONE = -1;

  // CBOR's major types.
  static final int UNSIGNED = 0;
  static final int TEXT = 0x60;
  static final int ARRAY = 0x80;
  static final int MAP = 0xA0;
  private static final int BYTES = 0x40;
  private static final int TAG = 0xC0;

  /** The first number that does not fit an item's first byte. */
  private static final int FIRST_WIDE = 24;

  // An item of indefinite length has this in its head, and ends with a break.
  private static final int NO_LENGTH = 31;
  private static final byte BREAK = (byte) 0xFF;
  private static final long INDEFINITE = Long.MAX_VALUE;

  /** None of the objects that the library looks into nests deeper. */
  private static final int DEEPEST = 16;

  private static final byte[] MAGIC = {(byte) 0xD9, 0x4B, 0x45, (byte) 0x83};
  private static final byte[] REFERENCE = {(byte) 0xD8, 39};
  static final int FORMAT_AT = MAGIC.length;
  static final int TYPE_AT = FORMAT_AT + 1;

  private TypedBytes() {}

  /** ASCII text of under 24 characters, in CBOR. */
  public static byte[] shortText(String text) {
    return ((char) (TEXT | text.length()) + text).getBytes(StandardCharsets.US_ASCII);
  }

  public static boolean isTyped(byte[] bytes, int from, int to) {
    return to - from > TYPE_AT && bytes[from] == MAGIC[0] && has(bytes, from, to, MAGIC);
  }

  /** Whether it is a typed object with this name, which {@link #shortText} has encoded. */
  public static boolean hasType(byte[] bytes, int from, int to, byte[] type) {
    return isTyped(bytes, from, to) && has(bytes, from + TYPE_AT, to, type);
  }

  static boolean hasType(byte @Nullable [] value, byte[] type) {
    return value != null && hasType(value, 0, value.length, type);
  }

  /** Where the map of a typed object's fields begins. */
  static int fields(byte[] bytes, int from, int to) {
    return afterHead(bytes, from + TYPE_AT, to, TEXT) == NONE
        ? NONE
        : skip(bytes, from + TYPE_AT, to);
  }

  /** Where the value of one of a typed object's fields begins. */
  public static int field(byte[] value, byte[] name) {
    return field(value, fields(value, 0, value.length), name);
  }

  /** The same in the map at this offset. */
  static int field(byte[] value, int map, byte[] name) {
    int at = afterHead(value, map, value.length, MAP);
    for (long left = count(value, map, at); left > 0 && isItem(value, at, value.length); left--) {
      if (has(value, at, value.length, name)) {
        return at + name.length;
      }
      at = skip(value, skip(value, at, value.length), value.length);
    }
    return NONE;
  }

  /** Where each item of an array begins. The array may have a tag. */
  public static List<Integer> items(byte[] value, int array) {
    int untagged = Math.max(array, afterHead(value, array, value.length, TAG));
    List<Integer> items = new ArrayList<>();
    int at = afterHead(value, untagged, value.length, ARRAY);
    for (long left = count(value, untagged, at);
        left > 0 && isItem(value, at, value.length);
        left--) {
      items.add(at);
      at = skip(value, at, value.length);
    }
    return items;
  }

  /** The unsigned integer at this offset, or 0. */
  public static long unsigned(byte[] value, int at) {
    return number(value, at, afterHead(value, at, value.length, UNSIGNED));
  }

  /** The id in the reference at this offset, or 0. */
  public static long reference(byte[] value, int at) {
    return has(value, at, value.length, REFERENCE) ? unsigned(value, at + REFERENCE.length) : 0;
  }

  /** The ids in an array of references. */
  static List<Long> references(byte[] value, int array) {
    return items(value, array).stream()
        .map(item -> reference(value, item))
        .filter(Ids::isValid)
        .toList();
  }

  public static boolean has(byte[] bytes, int at, int to, byte[] wanted) {
    return at != NONE
        && wanted.length <= to - at
        && Arrays.equals(bytes, at, at + wanted.length, wanted, 0, wanted.length);
  }

  /** The offset after an item. */
  static int skip(byte[] bytes, int item, int to) {
    return skip(bytes, item, to, DEEPEST);
  }

  private static int skip(byte[] bytes, int item, int to, int depth) {
    if (depth == 0 || !isItem(bytes, item, to)) {
      return NONE;
    }
    int major = bytes[item] & 0xE0;
    int at = afterHead(bytes, item, to, major);
    long count = count(bytes, item, at);
    if (count == INDEFINITE && major >= BYTES && major <= MAP) {
      while (isItem(bytes, at, to)) {
        at = skip(bytes, at, to, depth - 1);
      }
      return at == NONE || at == to ? NONE : at + 1;
    } else if (major >= BYTES && major <= MAP && (count < 0 || count > to - at)) {
      return NONE;
    } else if (major == BYTES || major == TEXT) {
      return at + (int) count;
    }
    long inner = major == ARRAY ? count : major == MAP ? 2 * count : major == TAG ? 1 : 0;
    for (; inner > 0 && at != NONE; inner--) {
      at = skip(bytes, at, to, depth - 1);
    }
    return at;
  }

  private static boolean isItem(byte[] bytes, int at, int to) {
    return at != NONE && at < to && bytes[at] != BREAK;
  }

  private static long count(byte[] bytes, int head, int end) {
    return end != NONE && (bytes[head] & 0x1F) == NO_LENGTH ? INDEFINITE : number(bytes, head, end);
  }

  /** The offset after the head of an item of this major type. */
  static int afterHead(byte[] bytes, int at, int to, int major) {
    if (at == NONE || at >= to || (bytes[at] & 0xE0) != major) {
      return NONE;
    }
    int info = bytes[at] & 0x1F;
    int width = info < FIRST_WIDE || info == NO_LENGTH ? 0 : 1 << (info - FIRST_WIDE);
    return width > Long.BYTES || at + width >= to ? NONE : at + 1 + width;
  }

  /** The value, length or count in the head between these offsets, or 0 if there is no head. */
  static long number(byte[] bytes, int head, int end) {
    long value = end != NONE && end == head + 1 ? bytes[head] & 0x1F : 0;
    for (int at = head + 1; at < end; at++) {
      value = (value << Byte.SIZE) | (bytes[at] & 0xFF);
    }
    return value;
  }
}
