package dev.keelson.server.node.disk.wal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.UnusableFolderException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A file that says how far the log is known to have been durable. The log alone cannot tell a batch
 * that a crash cut short from one that was confirmed and then damaged or lost.
 *
 * <pre>
 * segment:8 offset:4 batch:8 crc:4
 * </pre>
 *
 * It is written after each sync of the log, so it is never ahead of it.
 */
final class LogMark implements Closeable {
  private static final int POSITION_BYTES = 20;
  private static final int BYTES = POSITION_BYTES + Integer.BYTES;

  private final FileChannel channel;

  /** Durably marks the end of a recovered log. */
  LogMark(Path folder, LogPosition end) throws IOException {
    channel = DurableFiles.open(fileIn(folder), CREATE, WRITE);
    try {
      write(end);
      sync();
      DurableFiles.sync(folder);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  static Path fileIn(Path folder) {
    return folder.resolve("mark");
  }

  /** A log without a sound mark, such as an older release's, is taken as it is. */
  static LogPosition read(DiskReads reads, Path folder) throws IOException {
    ByteBuffer bytes;
    try {
      bytes = ByteBuffer.wrap(reads.readAll(fileIn(folder)));
    } catch (UnusableFolderException missingOrLost) {
      return LogPosition.START;
    }
    if (bytes.limit() < BYTES
        || bytes.getInt(POSITION_BYTES) != Segment.crc(bytes.slice(0, POSITION_BYTES))) {
      return LogPosition.START;
    }
    return new LogPosition(bytes.getLong(), bytes.getInt(), bytes.getLong());
  }

  /** The mark outlasts the process at once, and a power cut after {@link #sync}. */
  void write(LogPosition end) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES);
    bytes.putLong(end.segment()).putInt(end.offset()).putLong(end.batch());
    bytes.putInt(Segment.crc(bytes.slice(0, POSITION_BYTES))).flip();
    while (bytes.hasRemaining()) {
      channel.write(bytes, bytes.position());
    }
  }

  void sync() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
