package dev.keelson.server.node.disk.wal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.FullDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the log's next segment ready, so that the log's thread never waits for the file system's
 * journal. A sync into space that has been written before costs less than half as much as one that
 * grows a file, so discarded segments are reused and new ones are filled with zeros.
 */
final class SegmentSupply {
  private static final SecureRandom SALTS = new SecureRandom();
  private static final int FILL_BYTES = 1 << 20;

  private final Path folder;
  private final int segmentBytes;
  private final int maxSpares;
  private final BlockingQueue<Segment> ready = new LinkedBlockingQueue<>();
  private final BlockingQueue<Path> spares = new LinkedBlockingQueue<>();
  private final Semaphore wanted;
  private long lastNumber;
  private long firstKept;

  SegmentSupply(Path folder, RecoveredLog log, int segmentBytes, int maxSpares) throws IOException {
    this.folder = folder;
    this.segmentBytes = segmentBytes;
    this.maxSpares = maxSpares;
    log.unfilled().stream().skip(1).forEach(ready::add);
    wanted = new Semaphore(1 - ready.size());
    lastNumber = log.unfilled().getLast().number();
    firstKept = log.cut().segment();
    for (long number : Segment.numbersIn(folder)) {
      if (number < firstKept && !FullDisk.tryToDelete(Segment.fileOf(folder, number))) {
        spares.add(Segment.fileOf(folder, number));
      }
    }
  }

  /** Makes the first segment of a new log. */
  static Segment begin(Path folder, int segmentBytes) throws IOException {
    return prepare(folder, null, LogPosition.START.segment(), segmentBytes);
  }

  /** Prepares a segment whenever the last has been taken. */
  void run() throws IOException, InterruptedException {
    while (true) {
      wanted.acquire();
      FullDisk.outlast(
          "a new log file",
          () -> ready.add(prepare(folder, spares.poll(), lastNumber + 1, segmentBytes)));
      lastNumber++;
    }
  }

  boolean hasNext() {
    return !ready.isEmpty();
  }

  Segment next() throws InterruptedException {
    Segment segment = ready.take();
    wanted.release();
    return segment;
  }

  /** Gives up the segments that a durable checkpoint has made needless. One thread calls this. */
  void discardBefore(long number) throws IOException {
    for (; firstKept < number; firstKept++) {
      Path file = Segment.fileOf(folder, firstKept);
      // One that a large batch has overrun would hold that room until it is reused.
      if (spares.size() < maxSpares) {
        try (FileChannel channel = DurableFiles.open(file, WRITE)) {
          channel.truncate(segmentBytes);
        }
        spares.add(file);
      } else if (!FullDisk.tryToDelete(file)) {
        spares.add(file);
      }
    }
  }

  /** Until its header is durable, a segment has a number below the cut, which recovery ignores. */
  private static Segment prepare(Path folder, @Nullable Path spare, long number, int segmentBytes)
      throws IOException {
    Path draft = spare == null ? Segment.fileOf(folder, 0) : spare;
    Segment segment = new Segment(Segment.fileOf(folder, number), number, SALTS.nextLong() | 1);
    try (FileChannel channel = DurableFiles.open(draft, CREATE, WRITE)) {
      channel.truncate(segmentBytes);
      for (long size; (size = channel.size()) < segmentBytes; ) {
        channel.write(ByteBuffer.allocate((int) Math.min(FILL_BYTES, segmentBytes - size)), size);
        channel.force(false); // In small steps, which the log's own syncs can slip between.
      }
      for (ByteBuffer header = segment.header(); header.hasRemaining(); ) {
        channel.write(header, header.position());
      }
    }
    DurableFiles.publish(draft, segment.file());
    return segment;
  }
}
