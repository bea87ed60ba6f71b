package dev.keelson.server.history.files;

import java.util.Arrays;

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
    byte[] value =
        length > MAX_WINDOW_BYTES
            ? file.readTable(offset, length, id)
            : fromWindow(id, offset, length);
    if (HistoryFile.checksum(file.image().name(), offset, value, 0, value.length) != checksum) {
      throw file.damageAt(offset, id);
    }
    return value;
  }

  private byte[] fromWindow(long id, long offset, int length) {
    long windowEnd = windowOffset + window.length;
    if (offset < windowOffset || offset + length > windowEnd) {
      int ahead = Math.abs(offset - windowEnd) <= NEAR_BYTES + length ? 2 * window.length : 0;
      window = file.readTable(offset, Math.clamp(ahead, length, MAX_WINDOW_BYTES), id);
      windowOffset = offset;
    }
    int start = (int) (offset - windowOffset);
    return Arrays.copyOfRange(window, start, start + length);
  }
}
