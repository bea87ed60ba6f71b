package dev.keelson.server.node.disk.io;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.Folders;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** File operations that have reached the disk when they return. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Syncs a file's contents, or a folder's list of names where the file system can. */
  public static void sync(Path path) throws IOException {
    if (!FileFacts.isDirectory(path)) {
      try (FileChannel channel = FileChannel.open(path, READ)) {
        channel.force(true);
      }
      return;
    }
    try {
      Folders.sync(path);
    } catch (IOException e) {
      if (!SystemError.ENOTSUP.caused(e)) { // Folders knows that error only in English.
        throw e;
      }
    }
  }

  /** Makes the creation, renaming or deletion of this file durable. */
  public static void syncFolderOf(Path file) throws IOException {
    sync(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** Syncs a file, and gives it its lasting name in the same folder. */
  public static void publish(Path draft, Path file) throws IOException {
    sync(draft);
    Files.move(draft, file, ATOMIC_MOVE);
    syncFolderOf(file);
  }

  /** Replaces a file's contents, all or nothing. */
  public static void replace(Path file, byte[] contents) throws IOException {
    publish(Files.write(draftOf(file), contents), file);
  }

  public static Path draftOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".new");
  }

  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    }
  }
}
