package dev.keelson.cli.transfer;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Private files for whatever grows with the input, so that memory does not. They lose their names
 * as they are opened, so even a killed process leaves none behind.
 */
final class Scratch implements Closeable {
  private final Path folder;
  private final Arena arena = Arena.ofShared();
  private final Queue<Closeable> opened = new ConcurrentLinkedQueue<>();

  Scratch(Path folder) throws IOException {
    this.folder = folder.toRealPath();
  }

  FileChannel file() throws IOException {
    Path path = Files.createTempFile(folder, "keelson-", null);
    FileChannel file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    opened.add(file);
    return file;
  }

  DiskLongs longs() throws IOException {
    return new DiskLongs(file(), arena);
  }

  /** All of a file that has been written out. */
  MemorySegment map(FileChannel file) throws IOException {
    return file.map(FileChannel.MapMode.READ_WRITE, 0, file.size(), arena);
  }

  static void write(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes, offset + bytes.position());
    }
  }

  static byte[] read(FileChannel file, long offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (file.read(bytes, offset + bytes.position()) < 0) {
        throw new EOFException("A scratch file has been cut short");
      }
    }
    return bytes.array();
  }

  @Override
  public void close() throws IOException {
    arena.close();
    for (Closeable resource : opened) {
      resource.close();
    }
  }
}
