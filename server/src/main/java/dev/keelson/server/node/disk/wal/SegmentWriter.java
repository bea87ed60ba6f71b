package dev.keelson.server.node.disk.wal;

import static dev.keelson.server.node.disk.io.DirectIo.BLOCK_BYTES;

import dev.keelson.server.node.disk.io.DirectIo;
import dev.keelson.server.node.disk.io.FullDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * Writes batches durably at the end of the log.
 *
 * <p>It writes whole blocks, past the page cache where the file system allows. The last, partly
 * filled block is written again with the next batch. Its old bytes stay the same, so they survive
 * whichever of its sectors a power cut lets through.
 */
final class SegmentWriter implements Closeable {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  /** Holds the file's bytes from {@link #bufferOffset}, a multiple of the block size. */
  private final ByteBuffer buffer = DirectIo.buffer(BUFFER_BYTES);

  private long bufferOffset;
  private Segment segment;
  private FileChannel channel;
  private LogPosition end;

  /** Goes on from an end, whose block holds these bytes before it. */
  SegmentWriter(Segment segment, LogPosition end, byte[] tail) throws IOException {
    this.segment = segment;
    this.end = end;
    channel = DirectIo.open(segment.file());
    bufferOffset = end.offset() & -BLOCK_BYTES;
    buffer.put(tail);
  }

  LogPosition end() {
    return end;
  }

  void moveTo(Segment next) throws IOException {
    channel.close();
    channel = DirectIo.open(next.file());
    segment = next;
    end = end.inNextSegment();
    bufferOffset = end.offset();
    buffer.clear();
  }

  /** Returns once the batch is durable. */
  void write(byte[] payload, int length) throws IOException, InterruptedException {
    put(segment.batchHeader(end.batch(), payload, length), Segment.BATCH_HEADER_BYTES);
    put(payload, length);
    put(ZEROS, -length & 7);
    drain();
    FsyncDelay.await();
    channel.force(false); // Never retried: after a failure, the kernel may call lost pages clean.
    end = end.afterBatchOf(length);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void put(byte[] bytes, int length) throws IOException, InterruptedException {
    for (int done = 0; done < length; ) {
      if (!buffer.hasRemaining()) {
        drain();
      }
      int count = Math.min(length - done, buffer.remaining());
      buffer.put(bytes, done, count);
      done += count;
    }
  }

  /** Writes the buffer out, and keeps its last block if that is not full. */
  private void drain() throws IOException, InterruptedException {
    int filled = buffer.position();
    int padded = buffer.put(ZEROS, 0, -filled & (BLOCK_BYTES - 1)).position();
    FullDisk.outlast(
        "the log",
        () -> {
          for (buffer.limit(padded).position(0); buffer.hasRemaining(); ) {
            channel.write(buffer, bufferOffset + buffer.position());
          }
        });
    int whole = filled & -BLOCK_BYTES;
    buffer.limit(filled).position(whole).compact();
    bufferOffset += whole;
  }
}
