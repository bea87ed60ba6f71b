package dev.keelson.torture.workload;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * The bytes of an object: a list of the runs that wrote it, of which only the length and the newest
 * elements are stored, two references, and random padding. An append changes few bytes, as real
 * edits do, and values stay small however long the run is.
 */
record Value(byte[] bytes) {
  private static final int LENGTH = 0;
  private static final int CHILD = 8;
  private static final int FORMER_CHILD = 16;
  private static final int ELEMENTS = 24;
  private static final int KEPT_ELEMENTS = 8;
  private static final int PADDING = ELEMENTS + KEPT_ELEMENTS * Long.BYTES;

  /** A list of one element. */
  static Value first(long writer, int paddingBytes) {
    byte[] bytes = new byte[PADDING + paddingBytes];
    new SplittableRandom(writer + paddingBytes).nextBytes(bytes);
    Arrays.fill(bytes, 0, PADDING, (byte) 0);
    return new Value(bytes).append(writer);
  }

  Value append(long writer) {
    long length = length() + 1;
    return with(LENGTH, length).with(offsetOfElement(length), writer);
  }

  Value adopt(long child) {
    return with(FORMER_CHILD, child()).with(CHILD, child);
  }

  long length() {
    return field(LENGTH);
  }

  /** The last element. Never 0, even if the bytes are damaged. */
  long writer() {
    long writer = field(offsetOfElement(length()));
    return writer == 0 ? -1 : writer;
  }

  /** The object that this one refers to, or 0. */
  long child() {
    return field(CHILD);
  }

  /** The object that it referred to before, which has been deleted, or 0. */
  long formerChild() {
    return field(FORMER_CHILD);
  }

  int checksum() {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  private static int offsetOfElement(long position) {
    return ELEMENTS + Math.floorMod(position, KEPT_ELEMENTS) * Long.BYTES;
  }

  private long field(int offset) {
    return bytes.length < PADDING ? 0 : ByteBuffer.wrap(bytes).getLong(offset);
  }

  private Value with(int offset, long field) {
    return new Value(ByteBuffer.wrap(bytes.clone()).putLong(offset, field).array());
  }
}
