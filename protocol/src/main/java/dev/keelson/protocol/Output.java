package dev.keelson.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing buffer to encode into. */
public final class Output {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int FIRST_BYTES = 256;
  private static final int KEPT_BYTES = 2 << 20;

  private byte[] bytes = new byte[FIRST_BYTES];
  private int size;

  /** The backing array, whose first {@link #size} bytes are in use. */
  public byte[] array() {
    return bytes;
  }

  public int size() {
    return size;
  }

  /** Empties the buffer, and lets go of its array if that has grown large. */
  public void clear() {
    size = 0;
    if (bytes.length > KEPT_BYTES) {
      bytes = new byte[FIRST_BYTES];
    }
  }

  /** Drops what was written past this size. */
  void truncate(int to) {
    size = to;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  public void writeByte(int value) {
    ensure(1);
    bytes[size++] = (byte) value;
  }

  /** Seven bits a byte, lowest first. */
  public void writeVarLong(long value) {
    ensure(10);
    byte[] out = bytes;
    int at = size;
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      out[at++] = (byte) (value | 0x80);
    }
    out[at] = (byte) value;
    size = at + 1;
  }

  public void writeFixedLong(long value) {
    ensure(Long.BYTES);
    LONG.set(bytes, size, value);
    size += Long.BYTES;
  }

  /** Leaves room for four bytes that {@link #setInt} fills in later, and returns their offset. */
  public int reserveInt() {
    ensure(Integer.BYTES);
    size += Integer.BYTES;
    return size - Integer.BYTES;
  }

  public void setInt(int offset, int value) {
    INT.set(bytes, offset, value);
  }

  /** The length, then the bytes. */
  public void writeBytes(byte[] source, int offset, int length) {
    writeVarLong(length);
    append(source, offset, length);
  }

  /** The bytes alone. */
  public void append(byte[] source, int offset, int length) {
    ensure(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  private void ensure(int more) {
    if (more > bytes.length - size) {
      grow(more);
    }
  }

  /** With room for the few fields that follow a large value, or they would double it again. */
  private void grow(int more) {
    int least = Math.addExact(size, more) + FIRST_BYTES;
    bytes = Arrays.copyOf(bytes, Math.max(least, bytes.length * 2));
  }
}
