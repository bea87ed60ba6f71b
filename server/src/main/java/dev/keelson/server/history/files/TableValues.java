package dev.keelson.server.history.files;

import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.ObjectVisitor;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Where a checkpoint's table has each object's newest value, so that the history need not write it
 * again. For the checkpoint's thread.
 */
public final class TableValues {
  /** A shorter value takes less room than saying where it is. */
  private static final int LEAST_VALUE_BYTES = 32;

  /** Less than this is not worth a second file. */
  private static final long LEAST_BYTES = 64 << 10;

  /** About what a table spends on an object, beside its value. */
  private static final int OVERHEAD_BYTES = 16;

  /** For each value in order, its id, number and offset. */
  private final LongArrayList entries;

  private int next;
  private long table;
  private long valueBytes;
  private long otherBytes;

  /** No values. */
  public TableValues() {
    this(0);
  }

  public TableValues(int mostValues) {
    entries = new LongArrayList(3 * mostValues);
  }

  /** Passes objects on to a visitor, and notes where they go if that writes a table. */
  public ObjectVisitor noting(ObjectVisitor visitor) {
    if (!(visitor instanceof Checkpoint.TableVisitor writer)) {
      return visitor;
    }
    table = writer.table();
    return (id, number, bytes, offset, length) -> {
      boolean more = writer.visit(id, number, bytes, offset, length);
      otherBytes += OVERHEAD_BYTES;
      if (length < LEAST_VALUE_BYTES) {
        otherBytes += length;
      } else {
        valueBytes += length;
        entries.add(id);
        entries.add(number);
        entries.add(writer.lastOffset());
      }
      return more;
    };
  }

  /** Whether keeping the table would take little more room than copying these values. */
  boolean isWorthSharing() {
    return valueBytes >= Math.max(LEAST_BYTES, 4 * otherBytes);
  }

  /** After a failed write. The name under which the table was shared is being deleted. */
  void giveUp() {
    valueBytes = 0;
  }

  long table() {
    return table;
  }

  /** The offset of a version's value, or -1. Versions must be asked for in order of id. */
  long offsetOf(long id, long number) {
    while (next < entries.size() && entries.getLong(next) < id) {
      next += 3;
    }
    boolean isThere =
        next < entries.size() && entries.getLong(next) == id && entries.getLong(next + 1) == number;
    return isThere ? entries.getLong(next + 2) : -1;
  }
}
