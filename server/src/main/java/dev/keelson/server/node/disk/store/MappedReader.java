package dev.keelson.server.node.disk.store;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.host.PageLookup;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads objects from the page cache, without waiting and mostly without a system call. It gives up
 * on whatever is not plain, damage included, and leaves that to {@link Overlay}.
 *
 * <p>A block has one checksum. The first read of a few of its objects checks it whole, and notes
 * each object's place and checksum in a <em>digest</em>. Later ones touch only their own bytes.
 *
 * <p>Scattered objects cost mostly misses in the processor's cache. So a batch is read in passes,
 * each of which takes one short step for every block, and whose misses therefore overlap.
 */
final class MappedReader {
  /** A block of this size at most is always read whole, and so is a quarter of any block. */
  private static final int SMALL_BLOCK_BYTES = 2 << 10;

  private static final int DENSE_SHARE = 4;

  private static final VarHandle DIGEST = MethodHandles.arrayElementVarHandle(long[][].class);
  private static final ThreadLocal<MappedReader> OF_THREAD =
      ThreadLocal.withInitial(MappedReader::new);

  /** The objects that one lookup wants of one block. */
  private static final class BlockRead {
    final PageLookup lookup;
    final Table table;
    final int block;
    final long offset;
    final int length;
    final long mask;
    final long slots;

    /** The run's digests, if few of the objects are wanted and there is room for digests. */
    long @Nullable [][] digests;

    /** For each object of the block, where it ends and its checksum, in one number. */
    long @Nullable [] digest;

    // The part of the block that will be read.
    int from;
    int to;

    /** Retained, once that part is known to be in memory. */
    @Nullable OpenTable open;

    MemorySegment mapped = MemorySegment.NULL;

    BlockRead(PageLookup lookup, Run run, RunIndex index, int block, long slots) {
      this.lookup = lookup;
      this.block = block;
      this.slots = slots;
      table = run.table();
      offset = index.offset(block);
      length = index.length(block);
      mask = index.mask(block);
      to = length;
      if (length > SMALL_BLOCK_BYTES && Long.bitCount(slots) * DENSE_SHARE < Long.bitCount(mask)) {
        digests = run.digests(index);
      }
    }

    /** How many of the block's objects come before the lowest of these slots. */
    int rank(long someSlots) {
      return Long.bitCount(mask & (Long.lowestOneBit(someSlots) - 1));
    }
  }

  private final ByteBuffer buffer = ByteBuffer.allocate(Table.READ_BYTES).order(Table.ORDER);
  private final byte[] bytes = buffer.array();
  private final CRC32C crc = new CRC32C();

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from dropping the loads.
  private int loaded;

  private MappedReader() {}

  /** What the digests of all of a run's blocks take. */
  static long digestBytes(RunIndex index) {
    long weight = 0;
    for (int block = 0; block < index.blocks(); block++) {
      weight += 24 + (long) Long.BYTES * Long.bitCount(index.mask(block));
    }
    return weight;
  }

  static void tryRead(StoreSnapshot snapshot, List<? extends PageLookup> lookups) {
    OF_THREAD.get().read(snapshot, lookups);
  }

  private void read(StoreSnapshot snapshot, List<? extends PageLookup> lookups) {
    List<BlockRead> reads = new ArrayList<>(lookups.size());
    for (PageLookup lookup : lookups) {
      if (lookup.missing() != 0 && !locate(snapshot, lookup, reads)) {
        lookup.giveUp();
      }
    }
    findDigests(reads);
    narrowToObjects(reads);
    try {
      retainResident(reads);
      loadEnds(reads);
      for (BlockRead read : reads) {
        if (read.lookup.missing() != 0 && !visit(read)) {
          read.lookup.giveUp();
        }
      }
    } catch (IOException | InternalError leftToTheRead) { // The latter is a fault in the mapping.
      reads.forEach(read -> read.lookup.giveUp());
    } finally {
      for (BlockRead read : reads) {
        if (read.open != null) {
          read.open.release();
        }
      }
    }
  }

  /** Adds the blocks that hold a lookup's objects. Returns false if that needs the disk. */
  private boolean locate(StoreSnapshot snapshot, PageLookup lookup, List<BlockRead> reads) {
    long firstId = Ids.of(lookup.page(), 0);
    List<Run> newestFirst = snapshot.cachedRunsToRead(Run.extentOf(firstId), lookup.since());
    if (newestFirst == null) {
      return false;
    }
    int page = Run.pageInExtent(firstId);
    long slots = lookup.missing();
    for (int i = 0; i < newestFirst.size() && slots != 0; i++) {
      Run run = newestFirst.get(i);
      if (!(run.cachedIndexOf(page) instanceof RunIndex index)) {
        return false;
      }
      for (int block = index.firstBlockOf(page);
          block < index.blocks() && index.page(block) == page && slots != 0;
          block++) {
        long here = index.mask(block) & slots;
        slots &= ~here;
        if (here == 0
            || index.newest(block) <= lookup.since()
            || Overlay.withholds(index, block, lookup)) {
          continue;
        } else if (index.length(block) > bytes.length) {
          return false;
        } else if (index.length(block) > 0) {
          reads.add(new BlockRead(lookup, run, index, block, here));
          continue;
        }
        for (; here != 0; here &= here - 1) {
          long id = firstId + Long.numberOfTrailingZeros(here);
          lookup.visit(id, index.newest(block), bytes, 0, ObjectVisitor.DELETED);
        }
      }
    }
    return true;
  }

  private static void findDigests(List<BlockRead> reads) {
    for (BlockRead read : reads) {
      if (read.digests != null) {
        read.digest = (long[]) DIGEST.getAcquire(read.digests, read.block);
      }
    }
  }

  private static void narrowToObjects(List<BlockRead> reads) {
    for (BlockRead read : reads) {
      if (read.digest instanceof long[] digest) {
        read.from = end(digest, read.rank(read.slots) - 1);
        read.to = end(digest, read.rank(Long.highestOneBit(read.slots)));
      }
    }
  }

  private static void retainResident(List<BlockRead> reads) throws IOException {
    long now = System.nanoTime();
    for (BlockRead read : reads) {
      read.open = read.table.retainIfOpen();
      if (read.open != null
          && read.open.isResident(read.offset + read.from, read.offset + read.to, now)) {
        read.mapped = read.open.mapped();
      }
    }
  }

  private void loadEnds(List<BlockRead> reads) {
    int sum = 0;
    for (BlockRead read : reads) {
      if (read.mapped.byteSize() > 0) {
        sum += read.mapped.get(ValueLayout.JAVA_BYTE, read.offset + read.from);
        sum += read.mapped.get(ValueLayout.JAVA_BYTE, read.offset + read.to - 1);
      }
    }
    loaded = sum;
  }

  private boolean visit(BlockRead read) throws IOException {
    if (read.mapped.byteSize() == 0) {
      return false;
    } else if (read.digest instanceof long[] digest) {
      return visitAlone(read, digest);
    }
    MemorySegment.copy(read.mapped, ValueLayout.JAVA_BYTE, read.offset, bytes, 0, read.length);
    read.table.verify(read.offset, bytes, 0, read.length);
    int objects = Long.bitCount(read.mask);
    int ends = read.length - Table.CHECKSUM_BYTES - Integer.BYTES * objects;
    if (read.digests != null) {
      DIGEST.setRelease(read.digests, read.block, digest(ends, objects));
    }
    for (long slots = read.slots; slots != 0; slots &= slots - 1) {
      int rank = read.rank(slots);
      visit(read.lookup, slots, end(ends, rank - 1), end(ends, rank));
    }
    return true;
  }

  private long[] digest(int ends, int objects) {
    long[] digest = new long[objects];
    for (int rank = 0; rank < objects; rank++) {
      int to = end(ends, rank);
      digest[rank] = (long) to << 32 | checksum(end(ends, rank - 1), to);
    }
    return digest;
  }

  private boolean visitAlone(BlockRead read, long[] digest) {
    for (long slots = read.slots; slots != 0; slots &= slots - 1) {
      int rank = read.rank(slots);
      int from = end(digest, rank - 1);
      int length = end(digest, rank) - from;
      MemorySegment.copy(read.mapped, ValueLayout.JAVA_BYTE, read.offset + from, bytes, 0, length);
      if ((int) checksum(0, length) != (int) digest[rank]) {
        return false;
      }
      visit(read.lookup, slots, 0, length);
    }
    return true;
  }

  /** Visits the lowest of these slots, whose object lies in this part of the buffer. */
  private void visit(PageLookup lookup, long slots, int from, int to) {
    long head = buffer.getLong(from);
    int length = (head & 1) == 0 ? to - from - Long.BYTES : ObjectVisitor.DELETED;
    long id = Ids.of(lookup.page(), Long.numberOfTrailingZeros(slots));
    lookup.visit(id, head >>> 1, bytes, from + Long.BYTES, length);
  }

  private long checksum(int from, int to) {
    crc.reset();
    crc.update(bytes, from, to - from);
    return crc.getValue();
  }

  private int end(int ends, int rank) {
    return rank < 0 ? 0 : buffer.getInt(ends + Integer.BYTES * rank);
  }

  private static int end(long[] digest, int rank) {
    return rank < 0 ? 0 : (int) (digest[rank] >>> 32);
  }
}
