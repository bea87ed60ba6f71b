package dev.keelson.protocol;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;

/** Makes the creation, renaming and deletion of files durable, for clients and servers alike. */
public final class Folders {
  /** EINVAL and ENOTSUP. The JDK drops an error's number, and keeps its text. */
  private static final Set<String> UNSUPPORTED =
      Set.of("Invalid argument", "Operation not supported", "Not supported");

  private Folders() {}

  /**
   * Syncs a folder's list of names, unless its file system cannot: Windows opens no folder, and
   * some network and shared folders refuse. An interrupt does not cut it short.
   */
  public static void sync(Path folder) throws IOException {
    try {
      if (folder.getFileSystem().supportedFileAttributeViews().contains("posix")) {
        force(folder);
      }
    } catch (IOException e) {
      if (!isUnsupported(String.valueOf(e.getMessage()))) {
        throw e;
      }
    }
  }

  private static boolean isUnsupported(String error) {
    try {
      force(Path.of("/dev/null"));
    } catch (IOException einval) { // In the process's own language.
      if (error.equals(einval.getMessage())) {
        return true;
      }
    }
    return UNSUPPORTED.contains(error);
  }

  private static void force(Path path) throws IOException {
    boolean wasInterrupted = Thread.interrupted();
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    } catch (ClosedByInterruptException e) {
      force(path);
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
