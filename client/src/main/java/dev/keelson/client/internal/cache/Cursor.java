package dev.keelson.client.internal.cache;

import java.util.Arrays;

/** Points at one version of an object where it lies, so that reading allocates nothing. */
public final class Cursor {
  public static final int ABSENT = -1;
  public static final int WITHHELD = -2;
  private static final byte[] NONE = {};

  public byte[] bytes = NONE;
  public int offset;

  /** The value's length, {@link #ABSENT} or {@link #WITHHELD}. */
  public int length;

  public long number;
  public boolean hot;

  public void pointAt(Copy copy) {
    byte[] value = copy.value();
    bytes = value == null ? NONE : value;
    offset = 0;
    length = lengthOf(copy);
    number = copy.number();
    hot = false;
  }

  public boolean exists() {
    return length != ABSENT;
  }

  public byte[] copyOfValue() {
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  static int lengthOf(Copy copy) {
    byte[] value = copy.value();
    return value != null ? value.length : copy.exists() ? WITHHELD : ABSENT;
  }
}
