package dev.keelson.cli.transfer;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Private files for whatever grows with the input, so that memory does not. For one thread. They
 * lose their names as they are opened, so even a killed process leaves none behind.
 */
final class Scratch implements Closeable {
  private final Path folder;
  private final Arena arena = Arena.ofConfined();
  private final List<Closeable> opened = new ArrayList<>();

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

  @Override
  public void close() throws IOException {
    arena.close();
    for (Closeable resource : opened) {
      resource.close();
    }
  }
}
