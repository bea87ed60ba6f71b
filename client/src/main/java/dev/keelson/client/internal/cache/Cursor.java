package dev.keelson.client.internal.cache;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Points at one version of an object where it lies, so that reading allocates nothing. */
public final class Cursor {
  public static final int ABSENT = -1;
  public static final int WITHHELD = -2;
  private static final byte[] NONE = {};

  public byte[] bytes = NONE;
  public int offset;

  /** The value's length, {@link #ABSENT} or {@link #WITHHELD}. */
  public int length;

  /** Whether what is being located or prefetched should bring nothing else along. */
  public boolean isSparse;

  private boolean numbered;
  private long number;

  public void pointAt(Copy copy) {
    byte[] value = copy.value();
    pointAt(value == null ? NONE : value, 0, lengthOf(copy), copy.number());
  }

  void pointAt(byte[] bytes, int offset, int length, long number) {
    this.bytes = bytes;
    this.offset = offset;
    this.length = length;
    this.number = number;
    numbered = true;
  }

  /** Points at an uncommitted or deferred value, or given null at such a deletion. */
  public void pointAtUnnumbered(byte @Nullable [] value) {
    bytes = value == null ? NONE : value;
    offset = 0;
    length = value == null ? ABSENT : value.length;
    numbered = false;
  }

  /** Points at an object of which neither the value nor the number is at hand. */
  public void pointAtUnseen() {
    pointAtUnnumbered(null);
    length = WITHHELD;
  }

  public boolean isNumbered() {
    return numbered;
  }

  /** The commit that made this version. Only one that {@link #isNumbered} has any. */
  public long number() {
    if (!numbered) {
      throw new IllegalStateException("This value has no commit number yet");
    }
    return number;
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
