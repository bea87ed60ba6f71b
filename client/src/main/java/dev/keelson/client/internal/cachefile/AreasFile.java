package dev.keelson.client.internal.cachefile;

import dev.keelson.protocol.Codec;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Input;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Rights;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the areas beside the cache file, so that a run which starts offline knows the area of each
 * cached page and spare id. A database without areas has no such file.
 */
final class AreasFile {
  private static final Codec<Reply.Scope> CODEC =
      Codec.of(Reply.Scope.class).at(FormatVersion.V0_7);

  private static final System.Logger LOG = System.getLogger(AreasFile.class.getName());

  private final Path path;
  private @Nullable Rights stored;

  AreasFile(Path cacheFile) {
    path = cacheFile.toAbsolutePath().resolveSibling(cacheFile.getFileName() + ".keelson-areas-1");
  }

  /** Null if it cannot be read, or has only the areas of a group that the client is not in. */
  @Nullable Rights read(Predicate<String> mayBeIn) {
    try {
      Rights rights = decode(Files.readAllBytes(path));
      return !rights.isRestricted() || mayBeIn.test(rights.group()) ? rights : null;
    } catch (NoSuchFileException e) {
      return Rights.FULL;
    } catch (IOException | MalformedException e) {
      LOG.log(Level.WARNING, "Cannot read " + path + ". Offline edits can create no objects", e);
      return null;
    }
  }

  /** It precedes each save of pages, so that none is of an area that it lacks. */
  void update(@Nullable Rights told) throws IOException {
    if (told != null && !told.equals(stored)) {
      write(told);
      stored = told;
    }
  }

  /** As 0.7.0 does, with one more byte for a group that has its own roots. */
  private static byte[] encode(Rights rights) {
    byte[] scope = CODEC.encode(new Reply.Scope(rights.group(), rights.areas(), false));
    return rights.hasOwnRoots() ? Arrays.copyOf(scope, scope.length + 1) : scope;
  }

  private static Rights decode(byte[] bytes) {
    Input in = new Input(bytes, 0, bytes.length);
    Reply.Scope scope = CODEC.read(in);
    if (in.remaining() > 1) {
      throw new MalformedException("the areas are followed by other bytes");
    }
    return new Rights(scope.group(), scope.areas(), in.remaining() == 1);
  }

  private void write(Rights rights) throws IOException {
    byte[] bytes = encode(rights);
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
