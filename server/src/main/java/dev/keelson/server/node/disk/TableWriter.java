package dev.keelson.server.node.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.ObjectVisitor;
import dev.keelson.server.node.disk.CheckpointRecord.Place;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes {@link Table}s, with a {@link Run} for each extent. It belongs to one thread. */
final class TableWriter {
  /** A table is synced in steps of this size, so that the log's syncs never queue behind much. */
  private static final int STEP_BYTES = 1 << 20;

  private record IndexEntry(long offset, long mask, long newest, char page) {}

  private final Tables tables;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(STEP_BYTES).order(Table.ORDER);

  TableWriter(Tables tables) {
    this.tables = tables;
  }

  /** Leaves a whole and durable table, or none if there are no objects or it fails. */
  List<Place> write(long number, Checkpoint.Contents contents, IoRateLimiter rateLimiter)
      throws IOException {
    Path path = tables.prepare(number);
    List<Place> written = List.of();
    try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
      Draft draft = new Draft(number, file, rateLimiter);
      contents.forEach(draft);
      List<Place> places = draft.finish();
      DurableFiles.syncFolderOf(path);
      written = places;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      if (written.isEmpty()) {
        Files.deleteIfExists(path);
      }
    }
    return written;
  }

  private final class Draft implements ObjectVisitor {
    private final long table;
    private final FileChannel file;
    private final IoRateLimiter rateLimiter;
    private final List<Place> places = new ArrayList<>();
    private long flushedBytes;
    private long lastId = -1;
    private boolean lastWasLarge;

    // The run under way: an entry for each finished block.
    private final List<IndexEntry> index = new ArrayList<>();

    // The block under way.
    private final int[] ends = new int[Ids.SLOTS];
    private long mask;
    private long newest;

    // The section under way, and where its bytes that the checksum lacks begin in the buffer.
    private final CRC32C crc = new CRC32C();
    private long sectionOffset;
    private int unsummed;

    Draft(long table, FileChannel file, IoRateLimiter rateLimiter) {
      this.table = table;
      this.file = file;
      this.rateLimiter = rateLimiter;
      buffer.clear();
    }

    @Override
    public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
      if (id <= lastId) {
        throw new IllegalArgumentException("Object " + id + " came after " + lastId);
      }
      boolean large = length > Limits.SMALL_OBJECT_BYTES;
      if (Run.extentOf(id) != Run.extentOf(lastId)) {
        endRun();
      } else if (Ids.page(id) != Ids.page(lastId) || large || lastWasLarge) {
        endBlock();
      }
      room(Long.BYTES).putLong(number << 1 | (length == DELETED ? 1 : 0));
      for (int done = 0, part; done < length; done += part) {
        part = Math.min(length - done, room(1).remaining());
        buffer.put(bytes, offset + done, part);
      }
      ends[Long.bitCount(mask)] = (int) (position() - sectionOffset);
      mask |= Ids.bit(id);
      newest = Math.max(newest, number);
      lastId = id;
      lastWasLarge = large;
      return true;
    }

    List<Place> finish() throws IOException {
      endRun();
      flush();
      file.truncate(flushedBytes).force(false);
      return places;
    }

    private void endBlock() {
      for (int object = 0; object < Long.bitCount(mask); object++) {
        room(Integer.BYTES).putInt(ends[object]);
      }
      index.add(new IndexEntry(sectionOffset, mask, newest, (char) Run.pageInExtent(lastId)));
      newest = 0;
      mask = 0;
      endSection();
    }

    private void endRun() {
      if (mask == 0) {
        return;
      }
      endBlock();
      places.add(new Place(Run.extentOf(lastId), table, sectionOffset, index.size()));
      for (IndexEntry entry : index) {
        room(Run.INDEX_ENTRY_BYTES)
            .putLong(entry.offset)
            .putLong(entry.mask)
            .putLong(entry.newest)
            .putChar(entry.page);
      }
      index.clear();
      endSection();
    }

    private void endSection() {
      room(Table.CHECKSUM_BYTES);
      sum();
      buffer.putInt(Table.checksum(crc, table, sectionOffset));
      crc.reset();
      unsummed = buffer.position();
      sectionOffset = position();
    }

    private long position() {
      return flushedBytes + buffer.position();
    }

    private ByteBuffer room(int bytes) {
      if (buffer.remaining() < bytes) {
        flush();
        rateLimiter.after(STEP_BYTES);
      }
      return buffer;
    }

    private void sum() {
      crc.update(buffer.slice(unsummed, buffer.position() - unsummed));
      unsummed = buffer.position();
    }

    private void flush() {
      sum();
      flushedBytes += buffer.position();
      try {
        for (buffer.flip(); buffer.hasRemaining(); ) {
          file.write(buffer);
        }
        file.force(false);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      buffer.clear();
      unsummed = 0;
    }
  }
}
