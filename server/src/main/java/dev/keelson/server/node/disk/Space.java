package dev.keelson.server.node.disk;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;

/**
 * How much room a data folder takes and has.
 *
 * @param roomBytes how much it may grow before it counts as full
 */
record Space(long usedBytes, long freeBytes, long roomBytes) {
  interface Gauge {
    Space measure() throws IOException;
  }

  private static final long MAX_RESERVE_BYTES = 2L << 30;

  /**
   * Keeps a reserve for the log and the checkpoints, and for rewriting the largest table, without
   * which deleting could not make room.
   *
   * @param unstoredBytes what has been logged and has yet to be checkpointed
   */
  static Space measure(
      DataFolder folder,
      ObjectStore store,
      long historyBytes,
      FileStore disk,
      long limitBytes,
      long unstoredBytes)
      throws IOException {
    // The store and the history have thousands of files, so they are asked for their size.
    long used =
        sizeOf(folder.path(), Set.of(folder.store(), folder.history()))
            + store.bytes()
            + historyBytes;
    long free = disk.getUsableSpace();
    long total = disk.getTotalSpace();
    long reserve =
        Math.min(MAX_RESERVE_BYTES, total / 10)
            + Math.min(store.largestTableBytes(), total / 4)
            + unstoredBytes;
    return new Space(used, free, Math.min(free - reserve, limitBytes - used));
  }

  /** Whether new writes must be refused, so that what was accepted can still be stored. */
  boolean isFull() {
    return roomBytes < 0;
  }

  private static long sizeOf(Path folder, Set<Path> except) throws IOException {
    var sum =
        new SimpleFileVisitor<Path>() {
          long bytes;

          @Override
          public FileVisitResult preVisitDirectory(Path inner, BasicFileAttributes attributes) {
            return except.contains(inner) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            bytes += attributes.size();
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException deletedMeanwhile) {
            return FileVisitResult.CONTINUE;
          }
        };
    Files.walkFileTree(folder, sum);
    return sum.bytes;
  }
}
