package dev.keelson.server.node.disk;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.ObjectVisitor;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Reads some objects of a page from the page cache, without waiting and mostly without a system
 * call. It gives up on whatever is not plain, damage included, and leaves that to {@link Overlay}.
 *
 * <p>A block has one checksum. The first read of a few of its objects checks it whole, and notes
 * each object's place and checksum in a <em>digest</em>. Later ones touch only their own bytes.
 */
final class MappedReader {
  /** A block of this size at most is always read whole, and so is a quarter of any block. */
  private static final int SMALL_BLOCK_BYTES = 2 << 10;

  private static final int DENSE_SHARE = 4;

  /** A block that was seen in the page cache is taken to be there for this long. */
  private static final long RESIDENT_NANOS = 3_000_000_000L;

  private static final VarHandle DIGEST = MethodHandles.arrayElementVarHandle(long[][].class);
  private static final ThreadLocal<MappedReader> OF_THREAD =
      ThreadLocal.withInitial(MappedReader::new);

  private final ByteBuffer buffer = ByteBuffer.allocate(Table.READ_BYTES).order(Table.ORDER);
  private final byte[] bytes = buffer.array();
  private final CRC32C crc = new CRC32C();

  private MappedReader() {}

  /** What the digests of all of a run's blocks take. */
  static long digestBytes(RunIndex index) {
    long weight = 0;
    for (int block = 0; block < index.blocks(); block++) {
      weight += 32 + (long) Long.BYTES * Long.bitCount(index.mask(block));
    }
    return weight;
  }

  /** Visits these slots' versions in any order, and tells whether it got through them all. */
  static boolean tryRead(
      List<Run> newestFirst, long page, long slots, long since, ObjectVisitor visitor) {
    int inExtent = Run.pageInExtent(Ids.of(page, 0));
    for (int i = 0; i < newestFirst.size() && slots != 0; i++) {
      Run run = newestFirst.get(i);
      if (!(run.cachedIndex() instanceof RunIndex index)) {
        return false;
      }
      for (int block = index.firstBlockOf(inExtent);
          block < index.blocks() && index.page(block) == inExtent;
          block++) {
        long here = index.mask(block) & slots;
        slots &= ~here;
        if (here != 0
            && index.newest(block) > since
            && !OF_THREAD.get().read(run, index, block, page, here, visitor)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean read(
      Run run, RunIndex index, int block, long page, long slots, ObjectVisitor visitor) {
    int length = index.length(block);
    if (length == 0) {
      for (long rest = slots; rest != 0; rest &= rest - 1) {
        long id = Ids.of(page, Long.numberOfTrailingZeros(rest));
        visitor.visit(id, index.newest(block), bytes, 0, ObjectVisitor.DELETED);
      }
      return true;
    }
    return length <= bytes.length
        && run.table()
            .useMapped(
                index.offset(block),
                length,
                mapped -> read(mapped, run, index, block, page, slots, visitor));
  }

  private boolean read(
      MemorySegment mapped,
      Run run,
      RunIndex index,
      int block,
      long page,
      long slots,
      ObjectVisitor visitor)
      throws IOException {
    int length = index.length(block);
    long mask = index.mask(block);
    boolean sparse =
        length > SMALL_BLOCK_BYTES && Long.bitCount(slots) * DENSE_SHARE < Long.bitCount(mask);
    long[][] digests = sparse ? run.digests(index) : null;
    if (digests != null && DIGEST.getAcquire(digests, block) instanceof long[] digest) {
      return isResident(mapped, digest) && visitAlone(mapped, digest, mask, page, slots, visitor);
    } else if (!mapped.isLoaded()) {
      return false;
    }
    MemorySegment.copy(mapped, ValueLayout.JAVA_BYTE, 0, bytes, 0, length);
    run.table().verify(index.offset(block), bytes, 0, length);
    int ends = length - Table.CHECKSUM_BYTES - Integer.BYTES * Long.bitCount(mask);
    if (digests != null) {
      DIGEST.setRelease(digests, block, digest(ends, Long.bitCount(mask)));
    }
    for (; slots != 0; slots &= slots - 1) {
      int rank = rank(mask, slots);
      visit(page, slots, end(ends, rank - 1), end(ends, rank), visitor);
    }
    return true;
  }

  /** When the block was last seen in memory, then each object's end and checksum in one number. */
  private long[] digest(int ends, int objects) {
    long[] digest = new long[1 + objects];
    digest[0] = System.nanoTime();
    for (int rank = 0; rank < objects; rank++) {
      int to = end(ends, rank);
      digest[1 + rank] = (long) to << 32 | checksum(end(ends, rank - 1), to);
    }
    return digest;
  }

  private static boolean isResident(MemorySegment block, long[] digest) {
    long now = System.nanoTime();
    if (now - digest[0] > RESIDENT_NANOS) {
      if (!block.isLoaded()) {
        return false;
      }
      digest[0] = now;
    }
    return true;
  }

  private boolean visitAlone(
      MemorySegment block, long[] digest, long mask, long page, long slots, ObjectVisitor visitor) {
    for (; slots != 0; slots &= slots - 1) {
      int rank = rank(mask, slots);
      int from = rank == 0 ? 0 : (int) (digest[rank] >>> 32);
      int length = (int) (digest[1 + rank] >>> 32) - from;
      MemorySegment.copy(block, ValueLayout.JAVA_BYTE, from, bytes, 0, length);
      if ((int) checksum(0, length) != (int) digest[1 + rank]) {
        return false;
      }
      visit(page, slots, 0, length, visitor);
    }
    return true;
  }

  /** Visits the lowest of these slots, whose object lies in this part of the buffer. */
  private void visit(long page, long slots, int from, int to, ObjectVisitor visitor) {
    long head = buffer.getLong(from);
    int length = (head & 1) == 0 ? to - from - Long.BYTES : ObjectVisitor.DELETED;
    long id = Ids.of(page, Long.numberOfTrailingZeros(slots));
    visitor.visit(id, head >>> 1, bytes, from + Long.BYTES, length);
  }

  private long checksum(int from, int to) {
    crc.reset();
    crc.update(bytes, from, to - from);
    return crc.getValue();
  }

  private int end(int ends, int rank) {
    return rank < 0 ? 0 : buffer.getInt(ends + Integer.BYTES * rank);
  }

  /** How many of the block's objects come before the lowest of these slots. */
  private static int rank(long mask, long slots) {
    return Long.bitCount(mask & (Long.lowestOneBit(slots) - 1));
  }
}
