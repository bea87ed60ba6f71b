package dev.keelson.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.protocol.FileFacts;
import dev.keelson.server.node.disk.io.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.LoggerFactory;

/**
 * The names that a rehearsal's node has heard its original revoke, one a line. They are not in the
 * log, so that an operator can delete what a stolen node key has claimed.
 */
final class HeardNamesFile {
  private final Path path;
  private Set<String> stored;

  /** A node does not start without knowing what it had heard. */
  HeardNamesFile(Path dataFolder) {
    path = dataFolder.resolve("revoked-by-original");
    try {
      stored = new TreeSet<>(FileFacts.exists(path) ? Files.readAllLines(path) : List.of());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path, e);
    }
  }

  synchronized List<String> names() {
    return List.copyOf(stored);
  }

  /** If that fails, the original's next answer tries again. */
  synchronized void add(List<String> names) {
    Set<String> all = new TreeSet<>(stored);
    if (all.addAll(names)) {
      try {
        DurableFiles.replace(path, String.join("\n", all).getBytes(UTF_8));
        stored = all;
      } catch (IOException e) {
        LoggerFactory.getLogger(HeardNamesFile.class)
            .warn("Cannot write {}: {}", path, e.toString());
      }
    }
  }
}
