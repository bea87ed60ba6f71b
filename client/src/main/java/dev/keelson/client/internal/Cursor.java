package dev.keelson.client.internal;

import java.util.Arrays;

/** Points at one version of an object where it lies, so that reading allocates nothing. */
final class Cursor {
  static final int ABSENT = -1;
  static final int WITHHELD = -2;
  private static final byte[] NONE = {};

  byte[] bytes = NONE;
  int offset;

  /** The value's length, {@link #ABSENT} or {@link #WITHHELD}. */
  int length;

  long number;
  boolean hot;

  void pointAt(Copy copy) {
    byte[] value = copy.value();
    bytes = value == null ? NONE : value;
    offset = 0;
    length = lengthOf(copy);
    number = copy.number();
    hot = false;
  }

  boolean exists() {
    return length != ABSENT;
  }

  byte[] copyOfValue() {
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  static int lengthOf(Copy copy) {
    byte[] value = copy.value();
    return value != null ? value.length : copy.exists() ? WITHHELD : ABSENT;
  }
}
