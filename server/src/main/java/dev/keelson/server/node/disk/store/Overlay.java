package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.PageLookup;
import dev.keelson.server.host.ReadFailedException;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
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

  /** Visits, in order, all the objects but those that the first so many runs have. */
  static void scanBelow(List<Run> newestFirst, int hiding, ObjectVisitor visitor) {
    scan(newestFirst, hiding, 0, Long.MAX_VALUE, ALL_VERSIONS, visitor);
  }

  /**
   * Visits, in order, the objects from one id up to but not including another. The range must touch
   * the extent. Returns whether the visitor would go on.
   *
   * @param since a block with no version after this commit number is passed over unread
   */
  static boolean scan(
      List<Run> newestFirst, long fromId, long toId, long since, ObjectVisitor visitor) {
    return scan(newestFirst, 0, fromId, toId, since, visitor);
  }

  private static boolean scan(
      List<Run> newestFirst,
      int hiding,
      long fromId,
      long toId,
      long since,
      ObjectVisitor visitor) {
    long extent = newestFirst.getFirst().extent();
    long first = Math.max(fromId, Run.firstIdOf(extent));
    long last = Math.min(toId, Run.firstIdOf(extent + 1)) - 1;
    Cursor[] cursors = new Cursor[newestFirst.size()];
    for (int i = 0; i < cursors.length; i++) {
      cursors[i] =
          new Cursor(
              newestFirst.get(i),
              Run.pageInExtent(first),
              Run.pageInExtent(last),
              i < hiding ? Long.MAX_VALUE : since);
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

  /**
   * Shows a lookup its slots. It reads no run below those that have them, and no other block. The
   * disk is asked for all the runs' blocks at once, so that a page in many runs waits only once.
   */
  static void read(List<Run> newestFirst, PageLookup lookup) {
    long firstId = Ids.of(lookup.page(), 0);
    int page = Run.pageInExtent(firstId);
    long missing = lookup.missing();
    List<Cursor> cursors = new ArrayList<>();
    for (int i = 0; i < newestFirst.size() && missing != 0; i++) {
      Cursor cursor = new Cursor(newestFirst.get(i), page, page, lookup.since());
      long here = cursor.enter(page) & missing;
      missing &= ~here;
      if (here != 0) {
        cursor.wantedSlots = here;
        cursors.add(cursor);
      }
    }
    cursors.stream().skip(1).forEach(Cursor::prefetch);
    for (Cursor cursor : cursors) {
      for (long slots = cursor.narrowFor(lookup); slots != 0; slots &= slots - 1) {
        cursor.visit(firstId + Long.numberOfTrailingZeros(slots), lookup);
      }
    }
  }

  /** What these slots of a page take, if the objects of a block are of one size. */
  static long bytesOf(List<Run> newestFirst, long page, long slots) {
    int inExtent = Run.pageInExtent(Ids.of(page, 0));
    long bytes = 0;
    for (int i = 0; i < newestFirst.size() && slots != 0; i++) {
      RunIndex index = newestFirst.get(i).indexOf(inExtent);
      for (int block = index.firstBlockFrom(inExtent);
          block < index.blocks() && index.page(block) == inExtent;
          block++) {
        long mask = index.mask(block);
        bytes += (long) index.length(block) * Long.bitCount(mask & slots) / Long.bitCount(mask);
        slots &= ~mask;
      }
    }
    return bytes;
  }

  /** Whether reading a page would take a block that is known to be damaged. */
  static boolean showsDamage(List<Run> newestFirst, long page) {
    int inExtent = Run.pageInExtent(Ids.of(page, 0));
    long hidden = 0;
    for (Run run : newestFirst) {
      RunIndex index = run.indexOf(inExtent);
      for (int block = index.firstBlockFrom(inExtent);
          block < index.blocks() && index.page(block) == inExtent;
          block++) {
        if ((index.mask(block) & ~hidden) != 0
            && index.length(block) > 0
            && run.table().isBlockDamaged(index.offset(block))) {
          return true;
        }
        hidden |= index.mask(block);
      }
    }
    return false;
  }

  /** Whether a block holds a large value that the lookup has now taken from the index alone. */
  static boolean withholds(RunIndex index, int block, PageLookup lookup) {
    int length = index.largeValueLength(block);
    return length > 0
        && lookup.takesWithoutValue(
            Ids.of(lookup.page(), Long.numberOfTrailingZeros(index.mask(block))),
            index.newest(block),
            length);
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
    private final Table table;
    private final RunIndex index;
    private final int lastPage;
    private final long since;
    private int block;
    private int nextPageBlock;
    private int verifiedBlock = -1;

    /** It reads ahead only through blocks that have one of these slots. */
    private long wantedSlots = Ids.ALL_SLOTS;

    // Holds the blocks from its offset in the table up to but not including one.
    private ByteBuffer buffer = NOTHING;
    private long bufferOffset;
    private int unreadBlock;

    Cursor(Run run, int firstPage, int lastPage, long since) {
      table = run.table();
      index = firstPage == lastPage ? run.indexOf(firstPage) : run.indexOnce();
      this.lastPage = lastPage;
      this.since = since;
      nextPageBlock = index.firstBlockFrom(firstPage);
    }

    int nextPage() {
      return pageAt(nextPageBlock);
    }

    /** Moves to a page, no later than the next, and returns the slots that the run has there. */
    long enter(int page) {
      long mask = 0;
      for (block = nextPageBlock; nextPage() == page; nextPageBlock++) {
        mask |= index.mask(nextPageBlock);
      }
      return mask;
    }

    /** Large values are left out, since a lookup may withhold them. */
    void prefetch() {
      for (int at = block; at < nextPageBlock; at++) {
        if (isWanted(at) && index.length(at) > 0 && index.largeValueLength(at) == 0) {
          table.prefetch(index.offset(at), index.length(at));
        }
      }
    }

    private boolean isWanted(int at) {
      return (index.mask(at) & wantedSlots) != 0 && index.newest(at) > since;
    }

    /** Of the wanted slots, settles the values that the lookup withholds. Returns the rest. */
    long narrowFor(PageLookup lookup) {
      for (int at = block; at < nextPageBlock; at++) {
        if (isWanted(at) && withholds(index, at, lookup)) {
          wantedSlots &= ~index.mask(at);
        }
      }
      return wantedSlots;
    }

    boolean visit(long id, ObjectVisitor visitor) {
      while ((index.mask(block) & Ids.bit(id)) == 0) {
        block++;
      }
      if (index.newest(block) <= since) {
        return true;
      } else if (index.length(block) == 0) {
        return visitor.visit(id, index.newest(block), NOTHING.array(), 0, ObjectVisitor.DELETED);
      } else if (block != verifiedBlock) {
        load(Ids.page(id));
      }
      int start = (int) (index.offset(block) - bufferOffset);
      long mask = index.mask(block);
      int ends = start + index.length(block) - Table.CHECKSUM_BYTES;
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

    private void load(long page) {
      try {
        if (block >= unreadBlock) {
          readAhead();
        }
        int start = (int) (index.offset(block) - bufferOffset);
        table.verify(index.offset(block), buffer.array(), start, index.length(block));
      } catch (UnusableFolderException | ReadFailedException unconfirmed) {
        // Only a read of this block alone shows whose fault it was, and whether it lasts.
        byte[] alone = table.readBlock(page, index.offset(block), index.length(block));
        buffer = ByteBuffer.wrap(alone).order(Table.ORDER);
        bufferOffset = index.offset(block);
        unreadBlock = block + 1;
      }
      verifiedBlock = block;
    }

    private void readAhead() throws UnusableFolderException {
      bufferOffset = index.offset(block);
      unreadBlock = block + 1;
      while (pageAt(unreadBlock) <= lastPage
          && isWanted(unreadBlock)
          && index.offset(unreadBlock + 1) - bufferOffset <= Table.READ_BYTES) {
        unreadBlock++;
      }
      int length = (int) (index.offset(unreadBlock) - bufferOffset);
      if (length > buffer.capacity()) {
        buffer = ByteBuffer.allocate(length).order(Table.ORDER);
      }
      table.read(bufferOffset, buffer.array(), length);
    }

    private int pageAt(int at) {
      return at < index.blocks() ? index.page(at) : Run.EXTENT_PAGES;
    }
  }
}
