package dev.keelson.torture.fault;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Writes pieces late and in order, as a long wire would: it does not hold their sender up. */
final class DelayLine implements AutoCloseable {
  private final OutputStream out;
  private final ExecutorService later =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
  private final AtomicInteger waiting = new AtomicInteger();
  private volatile @Nullable IOException failure;

  DelayLine(OutputStream out) {
    this.out = out;
  }

  void write(byte[] bytes, int length, int millis) throws IOException {
    if (failure instanceof IOException earlier) {
      throw earlier;
    } else if (millis == 0 && waiting.get() == 0) {
      out.write(bytes, 0, length);
    } else {
      long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
      byte[] piece = Arrays.copyOf(bytes, length);
      waiting.incrementAndGet();
      later.execute(() -> writeAt(dueNanos, piece));
    }
  }

  /** Waits for what is on its way. */
  @Override
  public void close() {
    later.close();
  }

  private void writeAt(long dueNanos, byte[] piece) {
    try {
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      out.write(piece);
      waiting.decrementAndGet();
    } catch (IOException | InterruptedException e) {
      failure = new IOException(e);
    }
  }
}
