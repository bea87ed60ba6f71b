package dev.keelson.server.node.disk.io;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The calls by which a node writes its files. Each waits out a lack of file descriptors. All but
 * {@link #open}, {@link #write} and {@link #create} have reached the disk when they return.
 */
public final class DurableFiles {
  private DurableFiles() {}

  public static FileChannel open(Path file, OpenOption... options) throws IOException {
    return PassingErrors.open(() -> FileChannel.open(file, options));
  }

  public static Path write(Path file, byte[] contents) throws IOException {
    return PassingErrors.open(() -> Files.write(file, contents));
  }

  public static Path create(Path file) throws IOException {
    return PassingErrors.open(() -> Files.createFile(file));
  }

  /** Syncs a file's contents, or a folder's list of names where the file system can. */
  public static void sync(Path path) throws IOException {
    if (!FileFacts.isDirectory(path)) {
      try (FileChannel channel = open(path, READ)) {
        channel.force(true);
      }
      return;
    }
    try {
      var _ = PassingErrors.open(PassingErrors.returning(() -> Folders.sync(path)));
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
    publish(write(draftOf(file), contents), file);
  }

  public static Path draftOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".new");
  }

  public static List<Path> list(Path folder) throws IOException {
    return PassingErrors.open(() -> listOnce(folder));
  }

  private static List<Path> listOnce(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
