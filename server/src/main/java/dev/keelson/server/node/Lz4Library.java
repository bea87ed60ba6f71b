package dev.keelson.server.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import net.jpountz.lz4.LZ4Factory;

/**
 * lz4-java unpacks its native code into the temporary folder, and deletes it only at an orderly
 * exit. Linux needs the file no longer once it is loaded, so a node that is killed leaves none.
 */
final class Lz4Library {
  private Lz4Library() {}

  static LZ4Factory loadAndUnlink() {
    LZ4Factory loaded = LZ4Factory.fastestInstance();
    try {
      for (Path file : unpacked()) {
        Files.deleteIfExists(file);
      }
    } catch (IOException notLinux) {
      // The library's next start removes the copies that are over an hour old.
    }
    return loaded;
  }

  /** This process's own copy, while the file exists. An installed library has another name. */
  static List<Path> unpacked() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1).stream()
        .filter(line -> line.matches(".*/liblz4-java-\\d+\\.so"))
        .map(line -> Path.of(line.substring(line.indexOf('/'))))
        .distinct()
        .toList();
  }
}
