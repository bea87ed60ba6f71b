package dev.keelson.protocol;

import java.util.Arrays;

/** Reads what {@link Output} wrote. Any other input ends in {@link MalformedException}. */
public final class Input {
  private static final byte[] EMPTY = {};

  private final byte[] bytes;
  private final int end;
  private int position;

  /** Bounds the memory that a frame of tiny elements can make a reader allocate. */
  private int elementsLeft = 8_000_000;

  private final long maxHeapBytes;
  private long heapBytes;

  public Input(byte[] bytes, int offset, int length) {
    this(bytes, offset, length, Long.MAX_VALUE);
  }

  /** Throws {@link TooLargeException} before its arrays and lists would pass this size in all. */
  public Input(byte[] bytes, int offset, int length, long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
    this.bytes = bytes;
    this.position = offset;
    this.end = offset + length;
  }

  /** For bytes that this cluster stored. Whatever it could write, it can read. */
  public static Input ofOwn(byte[] bytes, int offset, int length) {
    Input in = new Input(bytes, offset, length);
    in.elementsLeft = Integer.MAX_VALUE;
    return in;
  }

  /** An estimate of the memory in the arrays and lists that were read so far. */
  public long heapBytes() {
    return heapBytes;
  }

  public int remaining() {
    return end - position;
  }

  public int readByte() {
    need(1);
    return bytes[position++] & 0xFF;
  }

  /** The next byte, which is still to be read. */
  public int peekByte() {
    int next = readByte();
    position--;
    return next;
  }

  public long readVarLong() {
    long value = 0;
    for (int at = position, shift = 0; shift < Long.SIZE; shift += 7) {
      if (at == end) {
        throw new MalformedException("the message ends early");
      }
      int next = bytes[at++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        position = at;
        return value;
      }
    }
    throw new MalformedException("a number is longer than 64 bits");
  }

  public long readFixedLong() {
    need(Long.BYTES);
    position += Long.BYTES;
    return (long) Output.LONG.get(bytes, position - Long.BYTES);
  }

  /** A number from 0 up to, but not including, the bound. */
  public int readBelow(long bound) {
    long value = readVarLong();
    if (value < 0 || value >= bound) {
      throw new MalformedException(value + " is out of range");
    }
    return (int) value;
  }

  /** The number of elements that follow, each of at least one byte here and this many decoded. */
  public int readCount(int heapBytesEach) {
    int count = readBelow(remaining());
    charge((long) count * heapBytesEach);
    if (count > elementsLeft) {
      throw new MalformedException("the message has too many elements");
    }
    elementsLeft -= count;
    return count;
  }

  public byte[] readBytes() {
    int length = readBelow(Integer.MAX_VALUE);
    need(length);
    charge(length);
    position += length;
    return length == 0 ? EMPTY : Arrays.copyOfRange(bytes, position - length, position);
  }

  void readInto(byte[] target, int offset, int length) {
    need(length);
    System.arraycopy(bytes, position, target, offset, length);
    position += length;
  }

  private void charge(long size) {
    heapBytes += size;
    if (heapBytes > maxHeapBytes) {
      throw new TooLargeException(heapBytes);
    }
  }

  private void need(int count) {
    if (count > remaining()) {
      throw new MalformedException("the message ends early");
    }
  }
}
