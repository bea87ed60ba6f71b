package dev.keelson.cli.backup;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Gives a file's sections in order, and meanwhile decodes the next ones on other cores. */
final class FrameReader {
  private static final int AHEAD_BYTES = 8 << 20;
  private static final int AHEAD_FRAMES = 256;

  private record Decoding(long end, Future<Section> section) {}

  private final Path file;
  private final InputStream in;
  private final ArrayDeque<Decoding> ahead = new ArrayDeque<>();
  private long offset;
  private long readOffset;
  private boolean ended;
  private int aheadFrames = 1;

  /** What stopped the reading. It is thrown once the sections before it have been given. */
  private @Nullable IOException failure;

  FrameReader(Path file, InputStream in, long offset) {
    this.file = file;
    this.in = in;
    this.offset = offset;
    readOffset = offset;
  }

  /** Where the next section begins. */
  long offset() {
    return offset;
  }

  /** Until this, a file that waits for its turn holds no memory. */
  void startReadingAhead() {
    aheadFrames = AHEAD_FRAMES;
  }

  boolean hasNext() {
    readAhead();
    return !ahead.isEmpty() || failure != null;
  }

  Section next() throws IOException {
    readAhead();
    Decoding next = ahead.poll();
    if (next == null) {
      throw failure != null ? failure : Frame.endsEarly(file, offset);
    }
    try {
      Section section = next.section.get();
      offset = next.end;
      return section;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException damage ? damage : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted");
    }
  }

  private void readAhead() {
    try {
      while (!ended && readOffset - offset < AHEAD_BYTES && ahead.size() < aheadFrames) {
        Frame frame = Frame.read(file, readOffset, in);
        if (frame != null) {
          FutureTask<Section> decoding = new FutureTask<>(frame::decode);
          ForkJoinPool.commonPool().execute(decoding);
          readOffset = frame.end();
          ahead.add(new Decoding(readOffset, decoding));
        } else {
          ended = true;
        }
      }
    } catch (IOException e) {
      failure = e;
      ended = true;
    }
  }
}
