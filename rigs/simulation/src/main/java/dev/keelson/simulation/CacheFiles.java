package dev.keelson.simulation;

import dev.keelson.simulation.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients' cache files. They are real files, in a folder that lasts as long as one run. */
final class CacheFiles implements AutoCloseable {
  private final World world;
  private @Nullable Path folder;
  private int files;

  CacheFiles(World world) {
    this.world = world;
  }

  Path create() {
    try {
      if (folder == null) {
        folder = Files.createTempDirectory("keelson-simulation");
      }
      return folder.resolve("cache" + files++);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A copy of a file as it is now, or with its end missing, or with a byte changed. */
  Path afterCrash(Path file) {
    try {
      byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
      int place = bytes.length / 2 + world.random().nextInt(bytes.length / 2 + 1);
      if (bytes.length > 100 && world.chance(0.2)) {
        bytes = Arrays.copyOf(bytes, place);
      } else if (bytes.length > 100 && world.chance(0.2)) {
        bytes[place - 1] ^= 1;
      }
      Path left = Files.write(create(), bytes);
      Path spareIds = Path.of(file + ".ids");
      if (Files.exists(spareIds)) {
        Files.move(spareIds, Path.of(left + ".ids")); // A copy would have none.
      }
      return left;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    if (folder != null) {
      try (Stream<Path> paths = Files.walk(folder)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
        folder = null;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
