package dev.keelson.torture.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What can happen to a node's data folder. The folder itself stays, since it may be a mount. */
public final class Disks {
  private static final String BALLAST = "ballast";

  /** A file system this small is filled for real. */
  private static final long SMALL_BYTES = 1L << 30;

  private Disks() {}

  /** Deletes everything in a folder. */
  public static void wipe(Path folder) throws IOException {
    for (Path path : contents(folder).reversed()) {
      Files.delete(path);
    }
  }

  /** Copies the contents of a folder that nothing is writing to into an empty one. */
  static void copy(Path from, Path to) throws IOException {
    for (Path path : contents(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  /** Damages one file, picked with a chance that grows with its size, and says how. */
  static String corrupt(Path folder, RandomGenerator random) throws IOException {
    Path victim =
        contents(folder).stream()
            .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
            .map(
                path ->
                    Map.entry(path, random.nextDouble() * Math.log(path.toFile().length() + 1.0)))
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse(null);
    if (victim == null) {
      return "nothing was stored yet";
    }
    try (RandomAccessFile file = new RandomAccessFile(victim.toFile(), "rw")) {
      long length = file.length();
      String name = folder.relativize(victim) + " of " + length + " bytes";
      if (random.nextInt(4) == 0) {
        file.setLength(random.nextLong(length));
        return "cut " + name + " to " + file.length();
      }
      int flips = random.nextInt(1, 20);
      for (int i = 0; i < flips; i++) {
        long position = random.nextLong(length);
        file.seek(position);
        int flipped = file.read() ^ (1 << random.nextInt(8));
        file.seek(position);
        file.write(flipped);
      }
      return "flipped " + flips + " bits in " + name;
    }
  }

  /**
   * Leaves a node no room. A small file system of its own is filled to the last byte; otherwise a
   * sparse file takes the folder past the node's configured limit.
   */
  static void fill(Path folder, long limitBytes) throws IOException {
    Path ballast = folder.resolve(BALLAST);
    boolean ownsFileSystem =
        !Files.getFileStore(folder).equals(Files.getFileStore(folder.resolve("..")));
    if (ownsFileSystem && Files.getFileStore(folder).getTotalSpace() <= SMALL_BYTES) {
      Files.createFile(ballast);
      try {
        while (true) {
          Files.write(ballast, new byte[1 << 20], StandardOpenOption.APPEND);
        }
      } catch (IOException full) {
        return;
      }
    }
    try (RandomAccessFile file = new RandomAccessFile(ballast.toFile(), "rw")) {
      file.setLength(limitBytes);
    }
  }

  static void makeRoom(Path folder) throws IOException {
    Files.delete(folder.resolve(BALLAST));
  }

  /** Everything below the folder, parents first. */
  private static List<Path> contents(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.skip(1).toList();
    }
  }
}
