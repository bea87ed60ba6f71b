package dev.keelson.cli.transfer;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.cli.deploy.FileTrees;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A private folder for whatever grows with the input, so that memory does not. For one thread. */
final class Scratch implements Closeable {
  private final Path folder;
  private final Arena arena = Arena.ofConfined();
  private final List<Closeable> opened = new ArrayList<>();

  Scratch(Path parent) throws IOException {
    folder = Files.createTempDirectory(parent, "keelson-");
  }

  FileChannel file() throws IOException {
    Path path = folder.resolve(Integer.toString(opened.size()));
    FileChannel file = FileChannel.open(path, CREATE_NEW, READ, WRITE);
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
    FileTrees.delete(folder);
  }
}
