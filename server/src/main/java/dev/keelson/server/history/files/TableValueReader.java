package dev.keelson.server.history.files;

import java.util.function.BooleanSupplier;

/**
 * Reads the values that a {@link HistoryFile} has in its table, further ahead the longer they are
 * in order.
 */
final class TableValueReader {
  private static final byte[] NOTHING = {};
  private static final int MAX_WINDOW_BYTES = 64 << 10;

  /** Values this close are neighbours. The table has a few bytes of its own between them. */
  private static final int NEAR_BYTES = 1 << 10;

  private final HistoryFile file;
  private byte[] window = NOTHING;
  private long windowOffset;

  TableValueReader(HistoryFile file) {
    this.file = file;
  }

  byte[] read(long id, long offset, int length, int checksum) {
    byte[] value = new byte[length];
    BooleanSupplier isRight =
        () -> HistoryFile.checksum(file.image().name(), offset, value, 0, length) == checksum;
    if (length > MAX_WINDOW_BYTES || !fromWindow(offset, value) || !isRight.getAsBoolean()) {
      file.check(offset, id, () -> file.readTable(offset, value) && isRight.getAsBoolean());
    }
    return value;
  }

  private boolean fromWindow(long offset, byte[] value) {
    int length = value.length;
    long windowEnd = windowOffset + window.length;
    if (offset < windowOffset || offset + length > windowEnd) {
      int ahead = Math.abs(offset - windowEnd) <= NEAR_BYTES + length ? 2 * window.length : 0;
      long left = file.image().tableBytes() - offset;
      byte[] next = new byte[(int) Math.min(Math.clamp(ahead, length, MAX_WINDOW_BYTES), left)];
      if (!file.readTable(offset, next)) {
        return false;
      }
      window = next;
      windowOffset = offset;
    }
    System.arraycopy(window, (int) (offset - windowOffset), value, 0, length);
    return true;
  }
}
