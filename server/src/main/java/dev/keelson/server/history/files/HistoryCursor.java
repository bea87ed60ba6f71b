package dev.keelson.server.history.files;

import static dev.keelson.server.history.files.HistoryFile.CHILD_BYTES;
import static dev.keelson.server.history.files.HistoryFile.NUMBER;

import dev.keelson.server.host.ObjectVisitor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Goes forward through a {@link HistoryFile}, and reads only the blocks that it stops in. A read
 * has a cursor for each of many files, so none keeps a large block. Such a block has one version,
 * which the index names, and is read only while that is visited.
 */
final class HistoryCursor {
  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  private final HistoryFile file;
  private ByteBuffer leaf = NOTHING;

  /** Where the leaf has the block at hand. */
  private int entry;

  /** Null if it is large. */
  private @Nullable ByteBuffer block;

  private int at;

  // The last version of the block at hand.
  private long blockId = -1;
  private long blockNumber;

  HistoryCursor(HistoryFile file) {
    this.file = file;
  }

  /**
   * Moves to the object's newest version up to a number, or to whatever follows where that would
   * be. Returns false at the file's end. It never moves back.
   */
  boolean seek(long id, long number) {
    if (HistoryFile.compare(id, number, blockId, blockNumber) > 0 && !loadBlock(id, number)) {
      return false;
    }
    while (block != null && HistoryFile.compare(id(), number(), id, number) < 0) {
      at += HistoryFile.VALUE + Math.max(0, block.getInt(at + HistoryFile.VALUE_LENGTH));
    }
    return true;
  }

  boolean next() {
    return seek(id(), number() - 1);
  }

  long id() {
    return block == null ? blockId : block.getLong(at);
  }

  long number() {
    return block == null ? blockNumber : block.getLong(at + NUMBER);
  }

  @SuppressWarnings("ByteBufferBackingArray") // A section is a whole array.
  boolean visit(ObjectVisitor visitor) {
    ByteBuffer bytes = block == null ? child(leaf, entry) : block;
    int length = bytes.getInt(at + HistoryFile.VALUE_LENGTH);
    return visitor.visit(id(), number(), bytes.array(), at + HistoryFile.VALUE, length);
  }

  private boolean loadBlock(long id, long number) {
    entry = search(leaf, id, number);
    if (entry == leaf.limit()) {
      ByteBuffer root = file.root();
      int rootEntry = search(root, id, number);
      if (rootEntry == root.limit()) {
        return false;
      }
      leaf = child(root, rootEntry);
      entry = search(leaf, id, number);
    }
    boolean large = leaf.getInt(entry + HistoryFile.CHILD_LENGTH) > HistoryFile.SHARED_BLOCK_BYTES;
    block = large ? null : child(leaf, entry);
    blockId = leaf.getLong(entry);
    blockNumber = leaf.getLong(entry + NUMBER);
    at = 0;
    return true;
  }

  private ByteBuffer child(ByteBuffer index, int entry) {
    return file.section(
        index.getLong(entry + HistoryFile.CHILD_OFFSET),
        index.getInt(entry + HistoryFile.CHILD_LENGTH),
        index.getLong(entry));
  }

  /** Where the first entry is whose child does not end before this version, or else the end. */
  private static int search(ByteBuffer index, long id, long number) {
    int low = 0;
    for (int high = index.limit() / CHILD_BYTES; low < high; ) {
      int middle = (low + high) >>> 1;
      int entry = middle * CHILD_BYTES;
      if (HistoryFile.compare(index.getLong(entry), index.getLong(entry + NUMBER), id, number)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * CHILD_BYTES;
  }
}
