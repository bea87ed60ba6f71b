package dev.keelson.server.node.disk.store;

import dev.keelson.server.node.disk.io.UnusableFolderException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Which pages a run has, and where in its stored index each <em>part</em> of about {@link
 * #PART_BLOCKS} blocks is. With it, a page that the run lacks costs no read, and any other costs
 * one small read of the index. It takes a seventieth of a full run's {@link RunIndex}, and never
 * changes.
 *
 * <p>It is not stored. It is made whenever the whole index has been read and checked, and notes a
 * checksum for each part then.
 */
final class IndexSummary {
  static final int PART_BLOCKS = 128;

  private static final int OVERHEAD_BYTES = 144;
  private static final int BITMAP_CHARS = Run.EXTENT_PAGES / Character.SIZE;
  private static final long[] NO_PARTS = {};

  // A part's numbers: where its entries start and their checksum; its first block's offset; and the
  // page and the highest commit number of the block before.
  private static final int OFFSET = 1;
  private static final int PAGE_BEFORE = 2;
  private static final int NEWEST_BEFORE = 3;
  private static final int PART_LONGS = 4;

  /** The pages in order if that is shorter than a bitmap, and otherwise a bitmap. */
  private final char[] pages;

  /** A page's blocks are all in one part. A run of fewer blocks than a part lists none. */
  private final long[] parts;

  private IndexSummary(char[] pages, long[] parts) {
    this.pages = pages;
    this.parts = parts;
  }

  /** Summarises an index's section, whose checksum has been checked. */
  static IndexSummary of(byte[] section, Place place) {
    int length = section.length - Table.CHECKSUM_BYTES;
    IndexEntries entries = new IndexEntries(section, length, place.offset(), 0, 0);
    IntArrayList pages = new IntArrayList();
    LongArrayList parts = LongArrayList.of(0, place.offset(), 0, 0);
    for (int blocks = 0; ; blocks++) {
      boolean mayEndPart = blocks >= PART_BLOCKS && entries.endsEntry();
      int start = length - entries.remainingBytes();
      int pageBefore = entries.page();
      long newestBefore = entries.newest();
      if (!entries.next()) {
        break;
      } else if (pages.isEmpty() || entries.page() != pageBefore) {
        pages.add(entries.page());
        if (mayEndPart) {
          parts.addAll(
              LongArrayList.of((long) start << 32, entries.offset(), pageBefore, newestBefore));
          blocks = 0;
        }
      }
    }
    IndexSummary summary =
        new IndexSummary(
            pack(pages), place.blocks() < PART_BLOCKS ? NO_PARTS : parts.toLongArray());
    for (int part = 0; part < summary.parts.length; part += PART_LONGS) {
      summary.parts[part] |= checksum(section, summary.start(part), summary.end(part, place));
    }
    return summary;
  }

  long heapBytes() {
    return OVERHEAD_BYTES
        + (long) pages.length * Character.BYTES
        + (long) parts.length * Long.BYTES;
  }

  boolean has(int page) {
    return pages.length == BITMAP_CHARS
        ? (pages[page / Character.SIZE] & 1 << page % Character.SIZE) != 0
        : Arrays.binarySearch(pages, (char) page) >= 0;
  }

  /** Reads the index of one page that the run has. The run has a part's blocks at least. */
  RunIndex read(Table table, Place place, int page) throws UnusableFolderException {
    int part = 0;
    while (part + PART_LONGS < parts.length && parts[part + PART_LONGS + PAGE_BEFORE] < page) {
      part += PART_LONGS;
    }
    long at = place.indexOffset() + start(part);
    byte[] bytes = new byte[end(part, place) - start(part)];
    table.read(at, bytes, bytes.length);
    if ((int) checksum(bytes, 0, bytes.length) != (int) parts[part]) {
      throw table.wrongChecksum(at);
    }
    return RunIndex.ofPage(
        new IndexEntries(
            bytes,
            bytes.length,
            parts[part + OFFSET],
            (int) parts[part + PAGE_BEFORE],
            parts[part + NEWEST_BEFORE]),
        page);
  }

  private int start(int part) {
    return (int) (parts[part] >>> 32);
  }

  private int end(int part, Place place) {
    return part + PART_LONGS < parts.length
        ? start(part + PART_LONGS)
        : place.indexBytes() - Table.CHECKSUM_BYTES;
  }

  private static char[] pack(IntArrayList pages) {
    char[] packed = new char[Math.min(pages.size(), BITMAP_CHARS)];
    for (int i = 0; i < pages.size(); i++) {
      int page = pages.getInt(i);
      if (packed.length < BITMAP_CHARS) {
        packed[i] = (char) page;
      } else {
        packed[page / Character.SIZE] |= (char) (1 << page % Character.SIZE);
      }
    }
    return packed;
  }

  private static long checksum(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return crc.getValue();
  }
}
