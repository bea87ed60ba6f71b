package dev.keelson.server.history.files;

import dev.keelson.server.host.ReadFailedException;

/** Reads every section and value of one file, a slice at a time. For one thread at a time. */
public final class FileCheck {
  private static final int VERSION_COST_BYTES = 16;

  private final HistoryFile file;
  private final HistoryCursor cursor;

  // The next version to check is the first from here on.
  private long id;
  private long number = Long.MAX_VALUE;

  private long bytes;

  public FileCheck(HistoryFile file) {
    this.file = file;
    cursor = new HistoryCursor(file);
  }

  public HistoryFile file() {
    return file;
  }

  /** About how much has been read. */
  public long bytes() {
    return bytes;
  }

  /**
   * Reads about so many more bytes, and returns whether any may be left.
   *
   * @throws ReadFailedException after which the next call tries the same place again
   */
  public boolean advance(long sliceBytes) {
    if (bytes == 0) {
      file.readRoot(); // The cursor would take the one in memory.
    }
    for (long end = bytes + sliceBytes; bytes < end; ) {
      if (!cursor.seek(id, number)) {
        return false;
      }
      bytes += VERSION_COST_BYTES + cursor.checkValue();
      id = cursor.id();
      number = cursor.number() - 1;
    }
    return true;
  }
}
