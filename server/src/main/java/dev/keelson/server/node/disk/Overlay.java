package dev.keelson.server.node.disk;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.ObjectVisitor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Reads runs of one extent as one, in which a newer run hides an older one's version. The indexes
 * tell which run has each object, so a page costs one read for each run that it still draws on.
 */
final class Overlay {
  /** As {@code since}, it passes over nothing. */
  static final long ALL_VERSIONS = -1;

  private static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  private Overlay() {}

  /** Visits all the objects, in order. */
  static void scan(List<Run> newestFirst, ObjectVisitor visitor) {
    scan(newestFirst, 0, Long.MAX_VALUE, ALL_VERSIONS, visitor);
  }

  /**
   * Visits, in order, the objects from one id up to but not including another. The range must touch
   * the extent. Returns whether the visitor would go on.
   *
   * @param since a block with no version after this commit number is passed over unread
   */
  static boolean scan(
      List<Run> newestFirst, long fromId, long toId, long since, ObjectVisitor visitor) {
    long extent = newestFirst.getFirst().extent();
    long first = Math.max(fromId, Run.firstIdOf(extent));
    long last = Math.min(toId, Run.firstIdOf(extent + 1)) - 1;
    Cursor[] cursors = new Cursor[newestFirst.size()];
    for (int i = 0; i < cursors.length; i++) {
      cursors[i] =
          new Cursor(newestFirst.get(i), Run.pageInExtent(first), Run.pageInExtent(last), since);
    }
    Cursor[] owners = new Cursor[Ids.SLOTS];
    for (int page; (page = nextPage(cursors)) <= Run.pageInExtent(last); ) {
      long found = 0;
      for (Cursor cursor : cursors) {
        long fresh = cursor.enter(page) & ~found;
        for (found |= fresh; fresh != 0; fresh &= fresh - 1) {
          owners[Long.numberOfTrailingZeros(fresh)] = cursor;
        }
      }
      for (; found != 0; found &= found - 1) {
        int slot = Long.numberOfTrailingZeros(found);
        long id = Run.firstIdOf(extent) + Ids.of(page, slot);
        if (id >= first && id <= last && !owners[slot].visit(id, visitor)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Whether a scan of this id's page is small, and would find all that it needs in memory. */
  static boolean isAtHand(List<Run> newestFirst, long id, long since) {
    int page = Run.pageInExtent(id);
    long found = 0;
    long bytes = 0;
    for (Run run : newestFirst) {
      int first = run.firstBlockFrom(page);
      int end = first;
      boolean needed = false;
      for (; end < run.blocks() && run.page(end) == page; end++) {
        needed |= (run.mask(end) & ~found) != 0 && run.newest(end) > since;
        found |= run.mask(end);
      }
      if (needed) {
        long length = run.offset(end) - run.offset(first);
        bytes += length;
        if (bytes > Table.READ_BYTES || !run.table().isCached(run.offset(first), length)) {
          return false;
        }
      }
    }
    return true;
  }

  /** About how many of the runs' bytes are hidden, if a block's objects are of one size. */
  static long hiddenBytes(List<Run> newestFirst) {
    long[] found = new long[Run.EXTENT_PAGES];
    long bytes = 0;
    for (Run run : newestFirst) {
      for (int block = 0; block < run.blocks(); block++) {
        long mask = run.mask(block);
        int hidden = Long.bitCount(mask & found[run.page(block)]);
        bytes += (long) run.length(block) * hidden / Long.bitCount(mask);
        found[run.page(block)] |= mask;
      }
    }
    return bytes;
  }

  private static int nextPage(Cursor[] cursors) {
    int page = Run.EXTENT_PAGES;
    for (Cursor cursor : cursors) {
      page = Math.min(page, cursor.nextPage());
    }
    return page;
  }

  /** Goes forward through a run, and reads a block only when one of its objects is visited. */
  private static final class Cursor {
    private final Run run;
    private final int lastPage;
    private final long since;
    private int block;
    private int nextPageBlock;
    private int verifiedBlock = -1;

    // Holds the blocks from its offset in the table up to but not including one.
    private ByteBuffer buffer = NOTHING;
    private long bufferOffset;
    private int unreadBlock;

    Cursor(Run run, int firstPage, int lastPage, long since) {
      this.run = run;
      this.lastPage = lastPage;
      this.since = since;
      nextPageBlock = run.firstBlockFrom(firstPage);
    }

    int nextPage() {
      return pageAt(nextPageBlock);
    }

    /** Moves to a page, no later than the next, and returns the slots that the run has there. */
    long enter(int page) {
      long mask = 0;
      for (block = nextPageBlock; nextPage() == page; nextPageBlock++) {
        mask |= run.mask(nextPageBlock);
      }
      return mask;
    }

    boolean visit(long id, ObjectVisitor visitor) {
      while ((run.mask(block) & Ids.bit(id)) == 0) {
        block++;
      }
      if (run.newest(block) <= since) {
        return true;
      } else if (block != verifiedBlock) {
        load();
      }
      int start = (int) (run.offset(block) - bufferOffset);
      long mask = run.mask(block);
      int ends = start + run.length(block) - Table.CHECKSUM_BYTES;
      int endAt = ends - Integer.BYTES * Long.bitCount(mask & -Ids.bit(id));
      int from = Long.lowestOneBit(mask) == Ids.bit(id) ? 0 : buffer.getInt(endAt - Integer.BYTES);
      long head = buffer.getLong(start + from);
      int length =
          (head & 1) == 0 ? buffer.getInt(endAt) - from - Long.BYTES : ObjectVisitor.DELETED;
      byte[] bytes = buffer.array();
      if (length > Table.READ_BYTES) {
        buffer = NOTHING; // It holds nothing else, and a merge has dozens of cursors.
      }
      return visitor.visit(id, head >>> 1, bytes, start + from + Long.BYTES, length);
    }

    private void load() {
      try {
        if (block >= unreadBlock) {
          readAhead();
        }
        int start = (int) (run.offset(block) - bufferOffset);
        run.table().verify(run.offset(block), buffer.array(), start, run.length(block));
        verifiedBlock = block;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void readAhead() throws IOException {
      bufferOffset = run.offset(block);
      unreadBlock = block + 1;
      while (pageAt(unreadBlock) <= lastPage
          && run.newest(unreadBlock) > since
          && run.offset(unreadBlock + 1) - bufferOffset <= Table.READ_BYTES) {
        unreadBlock++;
      }
      int length = (int) (run.offset(unreadBlock) - bufferOffset);
      if (length > buffer.capacity()) {
        buffer = ByteBuffer.allocate(length).order(Table.ORDER);
      }
      run.table().read(bufferOffset, buffer.array(), length);
    }

    private int pageAt(int index) {
      return index < run.blocks() ? run.page(index) : Run.EXTENT_PAGES;
    }
  }
}
