package dev.keelson.bench.floor;

import dev.keelson.server.node.disk.io.DirectIo;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;

/** A group-committed log, and a store that writes each of its bytes once more in large pieces. */
final class Log {
  private static final int BLOCK = 4096;
  private static final int PIECE = 1 << 20;
  private static final int BUFFER = 64 << 20;
  private static final int FILE = 128 << 20;

  volatile long durable;

  private static final long INTERVAL_NANOS = 2_000_000;

  private final Semaphore unstored = new Semaphore(0);
  private final Thread writer;
  private ByteBuffer filling = aligned(BUFFER);
  private long appended;
  private long submitted;

  Log(Path folder, Runnable onDurable) throws IOException {
    Files.createDirectories(folder);
    FileChannel log = prepare(folder.resolve("log"));
    FileChannel store = prepare(folder.resolve("store"));
    writer = start("log", () -> writeBatches(log, onDurable));
    start("store", () -> writePieces(store));
  }

  /** Returns a ticket. It is durable once {@link #durable} has reached it. */
  synchronized long append(ByteBuf bytes) {
    filling.put(bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes()));
    return ++appended;
  }

  synchronized void submit() {
    if (submitted < appended) {
      submitted = appended;
      LockSupport.unpark(writer);
    }
  }

  private void writeBatches(FileChannel file, Runnable onDurable) throws IOException {
    ByteBuffer batch = aligned(BUFFER);
    for (long position = 0, began = System.nanoTime(); ; ) {
      for (long wait; (wait = began + INTERVAL_NANOS - System.nanoTime()) > 0; ) {
        LockSupport.parkNanos(wait);
      }
      long ticket;
      synchronized (this) {
        ByteBuffer full = filling;
        filling = batch.clear();
        batch = full;
        ticket = appended;
      }
      if (ticket == durable) {
        LockSupport.park();
        continue;
      }
      began = System.nanoTime();
      int length = batch.position();
      new CRC32C().update(batch.flip());
      position += file.write(batch.clear().limit(Math.ceilDiv(length, BLOCK) * BLOCK), position);
      position = position > FILE - 8 * PIECE ? 0 : position;
      file.force(false);

      durable = ticket;
      onDurable.run();
      unstored.release(length);
    }
  }

  private void writePieces(FileChannel file) throws IOException {
    ByteBuffer memory = aligned(BUFFER);
    ByteBuffer piece = aligned(PIECE);
    for (long position = 0; ; position += PIECE) {
      while (!unstored.tryAcquire(PIECE)) {
        LockSupport.parkNanos(5_000_000);
      }
      new CRC32C().update(piece.clear().put(0, memory, (int) (position % BUFFER), PIECE));
      file.write(piece.clear(), position % FILE);
    }
  }

  private static FileChannel prepare(Path path) throws IOException {
    FileChannel file = DirectIo.open(Files.write(path, new byte[0]));
    for (ByteBuffer zeros = aligned(PIECE); file.size() < FILE; ) {
      file.write(zeros.clear(), file.size());
    }
    file.force(true);
    return file;
  }

  private static ByteBuffer aligned(int bytes) {
    return Arena.global().allocate(bytes, BLOCK).asByteBuffer();
  }

  private interface Work {
    void run() throws IOException;
  }

  private static Thread start(String name, Work work) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(
            () -> {
              try {
                work.run();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }
}
