package dev.keelson.objects.internal.cbor;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The parts of CBOR (RFC 8949) that typed objects use. An item begins with a head: a byte of major
 * type and information, and then up to eight bytes of a number.
 */
public final class Cbor {
  static final int MAJOR = 0xE0;
  static final int UNSIGNED = 0x00;
  static final int NEGATIVE = 0x20;
  public static final int BYTES = 0x40;
  public static final int TEXT = 0x60;
  public static final int ARRAY = 0x80;
  public static final int MAP = 0xA0;
  static final int TAG = 0xC0;
  static final int SIMPLE = 0xE0;

  // Smaller information is the number itself.
  static final int INFO = 0x1F;
  static final int ONE_BYTE = 24;
  static final int TWO_BYTES = 25;
  static final int FOUR_BYTES = 26;
  static final int EIGHT_BYTES = 27;
  static final int INDEFINITE = 31;

  public static final int FALSE = 0xF4;
  public static final int TRUE = 0xF5;
  public static final int NULL = 0xF6;
  public static final int UNDEFINED = 0xF7;
  static final int DOUBLE = 0xFB;
  static final int BREAK = 0xFF;

  static final int POSITIVE_BIG_TAG = 2;
  static final int NEGATIVE_BIG_TAG = 3;
  static final int DECIMAL_TAG = 4;
  static final int REFERENCE_TAG = 39;

  static final VarHandle SHORT = view(short[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG = view(long[].class, ByteOrder.BIG_ENDIAN);

  /** For bytes that are only compared or copied, eight at a time. */
  static final VarHandle WORD = view(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Cbor() {}

  static long word(byte[] bytes, int at) {
    return (long) WORD.get(bytes, at);
  }

  static boolean isConstant(int first) {
    return first >= FALSE && first <= UNDEFINED;
  }

  /** Whether this library writes this tag on an item of this major type. */
  static boolean isWritten(long tag, int major) {
    return (tag == REFERENCE_TAG && major < BYTES)
        || ((tag == DECIMAL_TAG || tag == ArrayKind.SET_TAG || tag == ArrayKind.UNSTATED_TAG)
            && major == ARRAY)
        || ((tag == POSITIVE_BIG_TAG || tag == NEGATIVE_BIG_TAG) && major == BYTES);
  }

  private static VarHandle view(Class<?> array, ByteOrder order) {
    return MethodHandles.byteArrayViewVarHandle(array, order);
  }
}
