package dev.keelson.audit.cluster;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** What faults do to a data folder. */
public final class Folders {
  private Folders() {}

  public static void delete(Path folder) throws IOException {
    for (Path path : walk(folder).reversed()) {
      Files.delete(path);
    }
  }

  /** Keeps the hard links between its files. */
  static void copy(Path from, Path to) throws IOException, InterruptedException {
    if (new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start().waitFor() != 0) {
      throw new IOException("Cannot copy " + from);
    }
  }

  /** Overwrites eight bytes in one of the larger files. Returns false if there is none. */
  static boolean damage(Path folder, Random random) throws IOException {
    List<Path> files =
        walk(folder).stream()
            .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 100_000)
            .toList();
    if (files.isEmpty()) {
      return false;
    }
    try (var file = new RandomAccessFile(files.get(random.nextInt(files.size())).toFile(), "rw")) {
      file.seek(random.nextLong(file.length() - 8));
      file.writeLong(random.nextLong());
    }
    return true;
  }

  private static List<Path> walk(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.toList();
    }
  }
}
