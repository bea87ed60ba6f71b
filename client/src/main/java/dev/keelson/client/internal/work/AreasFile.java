package dev.keelson.client.internal.work;

import dev.keelson.client.internal.cachefile.FileClaim;
import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Rights;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/**
 * Keeps the areas beside the cache file, so that a run which starts offline knows where its spare
 * ids lie. A database without areas has no such file.
 */
final class AreasFile {
  private static final Codec<Reply.Scope> CODEC =
      Codec.of(Reply.Scope.class).at(FormatVersion.V0_7);

  private final Path path;

  AreasFile(Path cacheFile) {
    path = cacheFile.toAbsolutePath().resolveSibling(cacheFile.getFileName() + ".keelson-areas-1");
  }

  Rights read() throws IOException {
    try {
      return FileFacts.exists(path) ? CODEC.decode(Files.readAllBytes(path)).rights() : Rights.FULL;
    } catch (MalformedException e) {
      throw new IOException(path + " is damaged. An edit with the cluster in reach mends it", e);
    }
  }

  void write(Rights rights) throws IOException {
    byte[] bytes = CODEC.encode(Reply.Scope.of(rights));
    if (rights.areas().isEmpty()) {
      Files.deleteIfExists(path);
    } else if (!FileFacts.exists(path) || !Arrays.equals(Files.readAllBytes(path), bytes)) {
      FileClaim.createPrivate(path);
      Files.write(
          path,
          bytes,
          StandardOpenOption.WRITE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
    }
  }
}
