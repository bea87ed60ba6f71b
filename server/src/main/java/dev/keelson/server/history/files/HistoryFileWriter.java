package dev.keelson.server.history.files;

import static dev.keelson.server.history.files.HistoryFile.CHECKSUM_BYTES;
import static dev.keelson.server.history.files.HistoryFile.CHILD_BYTES;

import dev.keelson.protocol.Delta;
import dev.keelson.protocol.Output;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.support.AgentContext;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes one {@link HistoryFile}. */
public final class HistoryFileWriter implements ObjectVisitor {
  private static final int LEAF_BYTES = 128 * CHILD_BYTES;

  /** A block ends before a value that would take it past this. A longer value stands apart. */
  private static final int BLOCK_BYTES = 4 << 10;

  /** A difference must be in the block of the value that it rests on, which may grow to this. */
  private static final int MAX_BLOCK_BYTES = 64 << 10;

  /** Bounds the bytes that a read copies as it applies one difference after another. */
  private static final long MAX_CHAIN_BYTES = 64 << 20;

  /** A leaf of the index or its root, while it is filled. */
  private static final class Section {
    ByteBuffer bytes = ByteBuffer.allocate(1 << 10).order(HistoryFile.ORDER);

    ByteBuffer room(int more) {
      if (bytes.remaining() < more) {
        int capacity = Math.max(2 * bytes.capacity(), bytes.position() + more);
        bytes = ByteBuffer.allocate(capacity).order(HistoryFile.ORDER).put(bytes.flip());
      }
      return bytes;
    }
  }

  private final long name;
  private final HistoryStore.Sink sink;
  private final TableValues shared;
  private final Output block = new Output();
  private final Section leaf = new Section();
  private final Section root = new Section();
  private long offset;
  private long firstId = Long.MAX_VALUE;
  private long lastId = -1;
  private long lastNumber;
  private long lowest = Long.MAX_VALUE;
  private long highest;
  private long lastSharedOffset;

  // The last version's value, and the sum of the lengths since one was written whole.
  private byte[] lastBytes = {};
  private int lastStart;
  private int lastLength;
  private long chainBytes;

  private HistoryFileWriter(long name, HistoryStore.Sink sink, TableValues shared) {
    this.name = name;
    this.shared = shared;
    this.sink = sink;
  }

  /**
   * Writes a file, or returns null if there is no room. It waits for the disk.
   *
   * @param versions in the file's order. One that is repeated is written once. A value's bytes must
   *     not change before the next visit has ended.
   */
  public static HistoryFile.@Nullable Image write(
      HistoryStore store, long name, Checkpoint.Contents versions) {
    return write(store, name, versions, new TableValues());
  }

  /** The same, but it leaves those values in a table, if the store can share that. */
  public static HistoryFile.@Nullable Image write(
      HistoryStore store, long name, Checkpoint.Contents versions, TableValues table) {
    long tableName = HistoryFile.tableNameOf(name);
    long[] tableBytes = {0};
    HistoryFile.Image[] image = new HistoryFile.Image[1];
    boolean written =
        store.write(
            name,
            sink -> {
              tableBytes[0] = table.isWorthSharing() ? store.share(tableName, table.table()) : 0;
              HistoryFileWriter writer =
                  new HistoryFileWriter(name, sink, tableBytes[0] == 0 ? new TableValues() : table);
              versions.forEach(writer);
              image[0] = writer.finish(tableBytes[0]);
            });
    if (!written && tableBytes[0] > 0) {
      table.giveUp();
      store.delete(tableName);
    }
    return written ? image[0] : null;
  }

  @Override
  public boolean visit(long id, long number, byte[] bytes, int start, int length) {
    int order = HistoryFile.compare(id, number, lastId, lastNumber);
    AgentContext.check(order >= 0, "a history file's versions are in order");
    if (order == 0) {
      return true;
    }
    int size = Math.max(0, length);
    if (id == lastId && differenceFromLast(bytes, start, size) instanceof byte[] difference) {
      chainBytes += size;
      writeHead(id, number, difference.length, HistoryFile.Form.DIFFERENCE);
      block.append(difference, 0, difference.length);
    } else {
      chainBytes = 0;
      writeWhole(id, number, bytes, start, length);
    }
    lastBytes = bytes;
    lastStart = start;
    lastLength = size;
    firstId = Math.min(firstId, id);
    lastId = id;
    lastNumber = number;
    lowest = Math.min(lowest, number);
    highest = Math.max(highest, number);
    return true;
  }

  private byte @Nullable [] differenceFromLast(byte[] bytes, int start, int length) {
    if (length == 0 || lastLength == 0 || chainBytes + length > MAX_CHAIN_BYTES) {
      return null;
    }
    byte[] difference =
        Delta.between(
            Arrays.copyOfRange(lastBytes, lastStart, lastStart + lastLength),
            Arrays.copyOfRange(bytes, start, start + length));
    return difference != null
            && block.size() + difference.length <= Math.clamp(length, BLOCK_BYTES, MAX_BLOCK_BYTES)
        ? difference
        : null;
  }

  private void writeWhole(long id, long number, byte[] bytes, int start, int length) {
    long sharedOffset = shared.offsetOf(id, number);
    boolean apart = length > BLOCK_BYTES || sharedOffset >= 0;
    if (block.size() + (apart ? 0 : length) > BLOCK_BYTES) {
      endBlock();
    }
    if (length == DELETED) {
      writeHead(id, number, 0, HistoryFile.Form.DELETED);
    } else if (sharedOffset >= 0) {
      writeHead(id, number, length, HistoryFile.Form.SHARED);
      block.writeVarLong(sharedOffset - lastSharedOffset);
      block.setInt(
          block.reserveInt(), HistoryFile.checksum(name, sharedOffset, bytes, start, length));
      lastSharedOffset = sharedOffset;
    } else if (apart) {
      writeHead(id, number, length, HistoryFile.Form.APART);
      block.writeVarLong(offset);
      writeSection(bytes, start, length);
    } else {
      writeHead(id, number, length, HistoryFile.Form.WHOLE);
      block.append(bytes, start, length);
    }
  }

  @SuppressWarnings("EnumOrdinal") // The order of the forms is part of the format.
  private void writeHead(long id, long number, long length, HistoryFile.Form form) {
    boolean isFirst = block.size() == 0;
    long step = isFirst ? number : number - lastNumber;
    block.writeVarLong(isFirst ? id : id - lastId);
    block.writeVarLong((step << 1) ^ (step >> 63));
    block.writeVarLong((length << HistoryFile.FORM_BITS) | form.ordinal());
  }

  private HistoryFile.Image finish(long tableBytes) {
    endBlock();
    endLeaf();
    int rootBytes = flush(root);
    return new HistoryFile.Image(
        name, offset, rootBytes, firstId, lastId, lowest, highest, true, tableBytes);
  }

  private void endBlock() {
    if (block.size() > 0) {
      leaf.room(CHILD_BYTES).putLong(lastId).putLong(lastNumber).putLong(offset);
      leaf.bytes.putInt(writeSection(block.array(), 0, block.size()));
      block.clear();
      lastSharedOffset = 0;
    }
    if (leaf.bytes.position() >= LEAF_BYTES) {
      endLeaf();
    }
  }

  private void endLeaf() {
    if (leaf.bytes.position() > 0) {
      root.room(CHILD_BYTES).putLong(lastId).putLong(lastNumber).putLong(offset);
      root.bytes.putInt(flush(leaf));
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // A section is a whole array.
  private int flush(Section section) {
    int length = writeSection(section.bytes.array(), 0, section.bytes.position());
    section.bytes.clear();
    return length;
  }

  /** Returns the section's length. */
  private int writeSection(byte[] bytes, int start, int length) {
    byte[] checksum = new byte[CHECKSUM_BYTES];
    ByteBuffer.wrap(checksum)
        .order(HistoryFile.ORDER)
        .putInt(HistoryFile.checksum(name, offset, bytes, start, length));
    sink.write(bytes, start, length);
    sink.write(checksum, 0, CHECKSUM_BYTES);
    offset += length + CHECKSUM_BYTES;
    return length + CHECKSUM_BYTES;
  }
}
