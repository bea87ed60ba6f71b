package dev.keelson.server.node.disk.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.IoRateLimiter;
import dev.keelson.server.node.disk.io.Trash;
import dev.keelson.server.node.disk.store.Place.Directory;
import dev.keelson.server.node.disk.store.Place.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes {@link Table}s, with a {@link Run} for each extent. It belongs to one thread. */
final class TableWriter {
  /** A table is synced in steps of this size, so that the log's syncs never queue behind much. */
  private static final int STEP_BYTES = 1 << 20;

  /** The step while writers or a copy wait for the table. Each sync idles the disk for a moment. */
  private static final int HURRIED_STEP_BYTES = 8 << 20;

  private interface Filling<T> {
    T fill(Draft draft);
  }

  private final Tables tables;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(STEP_BYTES).order(Table.ORDER);

  TableWriter(Tables tables) {
    this.tables = tables;
  }

  /** Returns the runs that each part became. Ids ascend within a part. */
  List<List<Place>> write(
      long number, List<? extends Checkpoint.Contents> parts, IoRateLimiter rateLimiter)
      throws IOException {
    return writeTable(number, rateLimiter, draft -> parts.stream().map(draft::add).toList());
  }

  Place writeArchive(long number, Archiving archiving, IoRateLimiter rateLimiter)
      throws IOException {
    return writeTable(
        number,
        rateLimiter,
        draft -> draft.addDirectory(archiving.region(), draft.add(archiving::forEach)));
  }

  /** Leaves a whole and durable table, or none if there are no objects or it fails. */
  private <T> T writeTable(long number, IoRateLimiter rateLimiter, Filling<T> filling)
      throws IOException {
    Path path = tables.prepare(number);
    boolean keep = false;
    try (FileChannel file = DurableFiles.open(path, CREATE, WRITE)) {
      Draft draft = new Draft(number, file, rateLimiter);
      T result = filling.fill(draft);
      long bytes = draft.finish();
      DurableFiles.syncFolderOf(path);
      keep = bytes > 0;
      return result;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      if (!keep) {
        tables.abandon(number);
      }
    }
  }

  private final class Draft implements Checkpoint.TableVisitor {
    private final long table;
    private final FileChannel file;
    private final IoRateLimiter rateLimiter;
    private final List<Place> places = new ArrayList<>();
    private long flushedBytes;
    private long syncedBytes;
    private long lastId = -1;
    private boolean lastWasLarge;
    private long lastOffset;

    // The run under way: an entry for each finished block.
    private final List<RunIndex.Block> index = new ArrayList<>();
    private long runOffset;
    private long runNewest;
    private boolean hasValues;

    // The block under way. A bare one holds the deletions of one commit, and has no bytes.
    private final int[] ends = new int[Ids.SLOTS];
    private long mask;
    private long newest;
    private boolean isBare;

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

    List<Place> add(Checkpoint.Contents part) {
      part.forEach(this);
      endRun();
      lastId = -1;
      List<Place> added = List.copyOf(places);
      places.clear();
      return added;
    }

    Place addDirectory(long region, List<Place> runs) {
      long offset = position();
      int bytes = addSection(Directory.CODEC.encode(new Directory(runs)));
      long newestRun = runs.stream().mapToLong(Place::newest).max().orElseThrow();
      return new Place(Kind.ARCHIVE, region, table, 0, offset, bytes, 0, newestRun);
    }

    @Override
    public boolean visit(long id, long number, byte[] bytes, int offset, int length) {
      if (id <= lastId) {
        throw new IllegalArgumentException("Object " + id + " came after " + lastId);
      }
      boolean large = length > Limits.SMALL_OBJECT_BYTES;
      if (Run.extentOf(id) != Run.extentOf(lastId)) {
        endRun();
      } else if (Ids.page(id) != Ids.page(lastId)
          || large
          || lastWasLarge
          || (isBare && (length != DELETED || number != newest))) {
        endBlock();
      }
      if (mask == 0) {
        isBare = length == DELETED;
      }
      if (!isBare) {
        room(Long.BYTES).putLong(number << 1 | (length == DELETED ? 1 : 0));
        lastOffset = position();
        put(bytes, offset, length);
        ends[Long.bitCount(mask)] = (int) (position() - sectionOffset);
        hasValues = true;
      }
      mask |= Ids.bit(id);
      newest = Math.max(newest, number);
      lastId = id;
      lastWasLarge = large;
      return true;
    }

    @Override
    public long table() {
      return table;
    }

    @Override
    public long lastOffset() {
      return lastOffset;
    }

    /** Returns the table's length. */
    long finish() throws IOException {
      flush();
      Trash.shorten(file, flushedBytes);
      file.force(false);
      return flushedBytes;
    }

    private void endBlock() {
      long offset = sectionOffset;
      if (!isBare) {
        for (int object = 0; object < Long.bitCount(mask); object++) {
          room(Integer.BYTES).putInt(ends[object]);
        }
        endSection();
      }
      index.add(
          new RunIndex.Block(Run.pageInExtent(lastId), (int) (position() - offset), mask, newest));
      runNewest = Math.max(runNewest, newest);
      newest = 0;
      mask = 0;
    }

    private void endRun() {
      if (mask == 0) {
        return;
      }
      endBlock();
      long indexOffset = position();
      int indexBytes = addSection(IndexEntries.encode(index));
      places.add(
          new Place(
              hasValues ? Kind.VALUES : Kind.DELETIONS,
              Run.extentOf(lastId),
              table,
              runOffset,
              indexOffset,
              indexBytes,
              index.size(),
              runNewest));
      index.clear();
      runNewest = 0;
      hasValues = false;
      runOffset = position();
    }

    /** Returns the section's length. */
    private int addSection(byte[] bytes) {
      put(bytes, 0, bytes.length);
      endSection();
      return bytes.length + Table.CHECKSUM_BYTES;
    }

    private void put(byte[] bytes, int offset, int length) {
      for (int done = 0, part; done < length; done += part) {
        part = Math.min(length - done, room(1).remaining());
        buffer.put(bytes, offset + done, part);
      }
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
        long start = System.nanoTime();
        flush();
        rateLimiter.after(STEP_BYTES, System.nanoTime() - start);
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
        if (!rateLimiter.isLifted() || flushedBytes - syncedBytes >= HURRIED_STEP_BYTES) {
          file.force(false);
          syncedBytes = flushedBytes;
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      buffer.clear();
      unsummed = 0;
    }
  }
}
