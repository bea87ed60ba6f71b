package dev.keelson.server.history;

import dev.keelson.protocol.Ids;
import dev.keelson.server.host.ObjectVisitor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The versions that a node applied between two checkpoints, on top of the store as the first one
 * left it. They are packed into a few large arrays, so the collector has nothing to trace, and only
 * appended, so other threads can read a {@link Chain} while more are added.
 */
public final class Generation {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  // An entry: id, commit number, where the page's previous entry is, length, value.
  private static final int NUMBER = 8;
  private static final int PREVIOUS = 16;
  private static final int LENGTH = 24;
  private static final int VALUE = 28;

  private static final long NOWHERE = PageHeads.NOWHERE;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int TOUCHED_BYTES = 8 * CACHE_LINE_BYTES;
  private static final int ARRAY_HEADER_BYTES = 32;
  private static final int FIRST_CHUNK_BYTES = 1 << 10;
  private static final int LARGEST_CHUNK_BYTES = 8 << 20;

  /** One page's versions, newest first, and the slots that they are of. */
  record Chain(byte[][] chunks, long head, long slots) {
    void walk(ObjectVisitor visitor) {
      for (long place = head; place != NOWHERE; ) {
        byte[] chunk = chunks[(int) (place >>> 32)];
        int at = (int) place;
        if (!visit(chunk, at, visitor)) {
          return;
        }
        place = (long) LONG.get(chunk, at + PREVIOUS);
      }
    }
  }

  private final ChunkSupply supply;
  private final PageHeads heads;
  private final PageSet pages = new PageSet();
  private volatile byte[][] chunks = {new byte[FIRST_CHUNK_BYTES]};
  private int used;
  private long bytes;
  private int versions;

  @SuppressWarnings("UnusedVariable") // Storing it keeps the compiler from dropping the loads.
  private long loaded;

  Generation(int expectedPages, ChunkSupply supply) {
    this.supply = supply;
    heads = new PageHeads(expectedPages);
  }

  long bytes() {
    return bytes + 48L * heads.size() + pages.bytes();
  }

  int versions() {
    return versions;
  }

  int pages() {
    return heads.size();
  }

  /** Returns whether it is the object's first version here. */
  boolean add(long id, long number, boolean deleted, byte[] value) {
    return add(id, number, deleted, value, value.length);
  }

  /** Makes it quicker to add versions of these objects next. */
  public void expect(long[] ids) {
    long sum = 0;
    for (long id : ids) {
      sum += heads.touch(Ids.page(id));
    }
    loaded = sum;
  }

  /** Adds a version whose value is the start of an array. */
  boolean add(long id, long number, boolean deleted, byte[] value, int length) {
    int size = VALUE + length;
    byte[] chunk = chunks[chunks.length - 1];
    if (size > chunk.length - used) {
      bytes += chunk.length - used;
      chunk = supply.take(size, nextChunkBytes());
      byte[][] more = Arrays.copyOf(chunks, chunks.length + 1);
      more[more.length - 1] = chunk;
      chunks = more;
      used = 0;
    }
    LONG.set(chunk, used, id);
    LONG.set(chunk, used + NUMBER, number);
    long previous = heads.get(Ids.page(id));
    if (previous == NOWHERE) {
      pages.add(Ids.page(id));
    }
    LONG.set(chunk, used + PREVIOUS, previous);
    INT.set(chunk, used + LENGTH, deleted ? ObjectVisitor.DELETED : length);
    System.arraycopy(value, 0, chunk, used + VALUE, length);
    boolean isFirst = heads.put(id, (long) (chunks.length - 1) << 32 | used);
    used += size;
    versions++;
    bytes += size;
    return isFirst;
  }

  /** Whether a value this long can be added without making a large array on this thread. */
  public boolean isReadyFor(int length) {
    int size = VALUE + length;
    return size <= chunks[chunks.length - 1].length - used
        || supply.isReady(size, nextChunkBytes());
  }

  /** Just under a power of two, so that the array and its header fill whole regions of the heap. */
  private int nextChunkBytes() {
    return Integer.highestOneBit(Math.clamp(bytes / 2, FIRST_CHUNK_BYTES, LARGEST_CHUNK_BYTES))
        - ARRAY_HEADER_BYTES;
  }

  /** Any thread may ask. */
  Chain chain(long page) {
    long head = heads.get(page); // First, so that the rest covers it.
    return new Chain(chunks, head, head == NOWHERE ? 0 : heads.slots(page));
  }

  /** The first pages of a range that have versions here, in order. */
  long[] pagesIn(long fromPage, long toPage, int most) {
    LongArrayList found = new LongArrayList();
    pages.forEachFrom(fromPage, page -> page < toPage && found.add(page) && found.size() < most);
    return found.toLongArray();
  }

  /** The place of a page's last version. Places rise as versions are added. */
  long headOf(long page) {
    return heads.get(page);
  }

  /** The place of the page's version before, or {@link PageHeads#NOWHERE}. */
  long previousOf(long place) {
    return field(place, PREVIOUS);
  }

  long idAt(long place) {
    return field(place, 0);
  }

  long numberAt(long place) {
    return field(place, NUMBER);
  }

  boolean visit(long place, ObjectVisitor visitor) {
    return visit(chunks[(int) (place >>> 32)], (int) place, visitor);
  }

  /**
   * Brings a version of the usual size into the processor's cache, without waiting for its length.
   */
  int touch(long place) {
    byte[] chunk = chunks[(int) (place >>> 32)];
    int sum = 0;
    for (int line = 0; line < TOUCHED_BYTES; line += CACHE_LINE_BYTES) {
      sum += chunk[Math.min((int) place + line, chunk.length - 1)];
    }
    return sum;
  }

  private long field(long place, int offset) {
    return (long) LONG.get(chunks[(int) (place >>> 32)], (int) place + offset);
  }

  private static boolean visit(byte[] chunk, int at, ObjectVisitor visitor) {
    return visitor.visit(
        (long) LONG.get(chunk, at),
        (long) LONG.get(chunk, at + NUMBER),
        chunk,
        at + VALUE,
        (int) INT.get(chunk, at + LENGTH));
  }
}
