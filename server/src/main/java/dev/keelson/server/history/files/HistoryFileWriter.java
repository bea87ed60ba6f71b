package dev.keelson.server.history.files;

import static dev.keelson.server.history.files.HistoryFile.CHECKSUM_BYTES;
import static dev.keelson.server.history.files.HistoryFile.CHILD_BYTES;

import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.HistoryStore;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.support.AgentContext;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Writes one {@link HistoryFile}. */
public final class HistoryFileWriter implements ObjectVisitor {
  private static final int LEAF_BYTES = 128 * CHILD_BYTES;

  /** A block, a leaf of the index or its root, while it is filled. */
  private static final class Section {
    ByteBuffer bytes = ByteBuffer.allocate(1 << 10).order(HistoryFile.ORDER);

    ByteBuffer room(int more) {
      if (bytes.remaining() < more) {
        int capacity = Math.max(2 * bytes.capacity(), bytes.position() + more + CHECKSUM_BYTES);
        bytes = ByteBuffer.allocate(capacity).order(HistoryFile.ORDER).put(bytes.flip());
      }
      return bytes;
    }
  }

  private final long name;
  private final HistoryStore.Sink sink;
  private final Section block = new Section();
  private final Section leaf = new Section();
  private final Section root = new Section();
  private long offset;
  private long firstId = Long.MAX_VALUE;
  private long lastId = -1;
  private long lastNumber;
  private long lowest = Long.MAX_VALUE;
  private long highest;

  private HistoryFileWriter(long name, HistoryStore.Sink sink) {
    this.name = name;
    this.sink = sink;
  }

  /**
   * Writes a file, or returns null if there is no room. It waits for the disk.
   *
   * @param versions in the file's order. One that is repeated is written once.
   */
  public static HistoryFile.@Nullable Image write(
      HistoryStore store, long name, Checkpoint.Contents versions) {
    HistoryFile.Image[] image = new HistoryFile.Image[1];
    boolean written =
        store.write(
            name,
            sink -> {
              HistoryFileWriter writer = new HistoryFileWriter(name, sink);
              versions.forEach(writer);
              image[0] = writer.finish();
            });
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
    if (block.bytes.position() + size > HistoryFile.BLOCK_BYTES) {
      end(block, leaf);
      if (leaf.bytes.position() >= LEAF_BYTES) {
        end(leaf, root);
      }
    }
    block
        .room(HistoryFile.VALUE + size)
        .putLong(id)
        .putLong(number)
        .putInt(length)
        .put(bytes, start, size);
    firstId = Math.min(firstId, id);
    lastId = id;
    lastNumber = number;
    lowest = Math.min(lowest, number);
    highest = Math.max(highest, number);
    return true;
  }

  private HistoryFile.Image finish() {
    end(block, leaf);
    end(leaf, root);
    int rootBytes = flush(root);
    return new HistoryFile.Image(name, offset, rootBytes, firstId, lastId, lowest, highest);
  }

  private void end(Section child, Section parent) {
    if (child.bytes.position() > 0) {
      parent.room(CHILD_BYTES).putLong(lastId).putLong(lastNumber).putLong(offset);
      parent.bytes.putInt(flush(child));
    }
  }

  /** Returns the section's length. */
  @SuppressWarnings("ByteBufferBackingArray") // A section is a whole array.
  private int flush(Section section) {
    ByteBuffer bytes = section.room(CHECKSUM_BYTES);
    bytes.putInt(HistoryFile.checksum(name, offset, bytes.array(), bytes.position()));
    int length = bytes.position();
    sink.write(bytes.array(), 0, length);
    bytes.clear();
    offset += length;
    return length;
  }
}
