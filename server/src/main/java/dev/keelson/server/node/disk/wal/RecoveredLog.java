package dev.keelson.server.node.disk.wal;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.protocol.FileFacts;
import dev.keelson.server.node.disk.io.DirectIo;
import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import dev.keelson.server.wire.WalRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Consumer;

/**
 * The log as a starting node finds it, from a checkpoint's cut to its last whole batch.
 *
 * <p>A batch is begun only once the one before it is durable, and is confirmed only once the {@link
 * LogMark} is past it. So a bad batch with nothing after it, not even the mark, is a write that a
 * crash cut short, and that nobody was told of. Any other is damage.
 */
public final class RecoveredLog implements Iterable<WalRecord> {
  private final List<Segment> segments = new ArrayList<>();
  private final DiskReads reads;
  private final LogPosition cut;
  private LogPosition end;

  /** The end's segment as it was checked, from the block in which its last batch begins. */
  private byte[] lastBlocks = new byte[0];

  private boolean isMarked;

  /** Checks all of the log, and makes it durable in case only the process had crashed. */
  public RecoveredLog(DiskReads reads, Path folder, LogPosition cut) throws IOException {
    this(reads, cut);
    checkAll(folder);
    if (!isMarked) {
      writeLastBatchAgain();
    }
    DurableFiles.sync(unfilled().getFirst().file());
    DurableFiles.sync(folder);
  }

  private RecoveredLog(DiskReads reads, LogPosition cut) {
    this.reads = reads;
    this.cut = cut;
    this.end = cut;
  }

  /** The batches before the first damage, only for reading. */
  public static RecoveredLog upToDamage(
      Path folder, LogPosition cut, Consumer<IOException> onDamage) {
    RecoveredLog log = new RecoveredLog(DiskReads.ofStoppedNode(), cut);
    try {
      log.checkAll(folder);
    } catch (IOException e) {
      onDamage.accept(e);
    }
    return log;
  }

  private void checkAll(Path folder) throws IOException {
    if (!FileFacts.isDirectory(folder)) {
      throw UnusableFolderException.damaged(folder, "it is missing");
    }
    LogPosition mark = LogMark.read(reads, folder);
    long last = Segment.numbersIn(folder).stream().reduce(cut.segment(), Math::max);
    for (long number = cut.segment(); number <= last; number++) {
      check(Segment.fileOf(folder, number), number);
    }
    if (end.batch() < mark.batch()) {
      throw UnusableFolderException.damaged(
          Segment.fileOf(folder, mark.segment()),
          "the log was durable up to its byte " + mark.offset() + ", and now ends before that");
    }
    isMarked = end.batch() == mark.batch();
  }

  /** After a failed sync the kernel may keep a batch in its cache, and call it stored. */
  private void writeLastBatchAgain() throws IOException {
    try (FileChannel file = DurableFiles.open(unfilled().getFirst().file(), WRITE)) {
      for (ByteBuffer bytes = ByteBuffer.wrap(lastBlocks); bytes.hasRemaining(); ) {
        file.write(bytes, end.offset() - bytes.remaining());
      }
    }
  }

  LogPosition cut() {
    return cut;
  }

  LogPosition end() {
    return end;
  }

  /** What lies before the log's end in its last block, which the next batch writes again. */
  byte[] tail() {
    int length = end.offset() % DirectIo.BLOCK_BYTES;
    return Arrays.copyOfRange(lastBlocks, lastBlocks.length - length, lastBlocks.length);
  }

  /** The segment in which the log ends, and those made ready after it. */
  List<Segment> unfilled() {
    return segments.subList((int) (end.segment() - cut.segment()), segments.size());
  }

  /** Reads the records again, with one segment in memory at a time. */
  @Override
  public Iterator<WalRecord> iterator() {
    return new Iterator<>() {
      private final ArrayDeque<WalRecord> records = new ArrayDeque<>();
      private final Iterator<Segment> unread = segments.iterator();
      private LogPosition position = cut;

      @Override
      public boolean hasNext() {
        while (records.isEmpty() && position.batch() < end.batch()) {
          position = decode(unread.next(), position, records).inNextSegment();
        }
        return !records.isEmpty();
      }

      @Override
      public WalRecord next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return records.remove();
      }
    };
  }

  private void check(Path file, long number) throws IOException {
    ByteBuffer contents = ByteBuffer.wrap(reads.readAll(file));
    Segment segment = Segment.parse(file, number, contents);
    segments.add(segment);
    LogPosition at =
        number == cut.segment() ? cut : new LogPosition(number, Segment.FIRST_OFFSET, end.batch());
    if (at.offset() > contents.limit()) {
      throw UnusableFolderException.damaged(file, "it has been cut short");
    }
    int lastStart = at.offset();
    for (ByteBuffer payload; (payload = segment.payloadAt(contents, at)) != null; ) {
      lastStart = at.offset();
      if (Segment.batchNumberAt(contents, at) != at.batch()) {
        throw UnusableFolderException.damaged(file, "batch " + at.batch() + " before it is lost");
      }
      at = at.afterBatchOf(payload.limit());
      end = at;
    }
    if (end.segment() == number) {
      lastBlocks =
          Arrays.copyOfRange(contents.array(), lastStart & -DirectIo.BLOCK_BYTES, end.offset());
    }
    if (segment.hasBatchBeyond(contents, at)) {
      throw UnusableFolderException.damaged(file, "the batch at byte " + at.offset() + " is bad");
    }
  }

  private LogPosition decode(Segment segment, LogPosition from, Collection<WalRecord> records) {
    ByteBuffer contents;
    try {
      contents = ByteBuffer.wrap(reads.readAll(segment.file()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    LogPosition at = from;
    for (ByteBuffer payload;
        at.batch() < end.batch() && (payload = segment.payloadAt(contents, at)) != null; ) {
      while (payload.hasRemaining()) {
        int length = payload.getInt();
        int offset = payload.arrayOffset() + payload.position();
        records.add(WalRecord.CODEC.decode(payload.array(), offset, length));
        payload.position(payload.position() + length);
      }
      at = at.afterBatchOf(payload.limit());
    }
    return at;
  }
}
