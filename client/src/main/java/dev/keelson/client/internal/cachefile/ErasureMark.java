package dev.keelson.client.internal.cachefile;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.client.internal.session.ClientLock;
import dev.keelson.protocol.FileFacts;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * Tells the next run to erase a cache file whose disk took neither a commit, nor its note, nor the
 * erasure. It is an empty file in the folder for temporary files, which may be on another disk or
 * in memory.
 */
public final class ErasureMark {
  private static final System.Logger LOG = System.getLogger(ErasureMark.class.getName());

  private final Path path;
  private final BooleanSupplier lacksCommit;

  /** Keeps the removal for one commit from undoing the mark for the next. */
  private final ClientLock lock = new ClientLock();

  private volatile boolean isSet;

  ErasureMark(Path cacheFile, BooleanSupplier lacksCommit) {
    this.path = pathFor(cacheFile);
    this.lacksCommit = lacksCommit;
  }

  /** For a cache file's real path. */
  public static Path pathFor(Path cacheFile) {
    String owner = System.getProperty("user.name") + ':' + cacheFile;
    return Path.of(
        System.getProperty("java.io.tmpdir"),
        "keelson-stale-" + UUID.nameUUIDFromBytes(owner.getBytes(UTF_8)));
  }

  /** Whether an earlier run has left one, or may have. */
  boolean wasLeft() {
    try {
      isSet = FileFacts.exists(path);
    } catch (AccessDeniedException noneCouldBeMade) {
      isSet = false;
    } catch (IOException unknown) {
      LOG.log(Level.WARNING, "Cannot look for " + path, unknown);
      isSet = true;
    }
    return isSet;
  }

  void setIfNeeded() {
    try (var held = lock.acquire()) {
      isSet = true; // Before the question, so that a save which ends meanwhile removes it.
      if (lacksCommit.getAsBoolean()) {
        RecordFile.createPrivate(path);
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "Cannot create " + path, e);
    }
  }

  /** Follows each save. */
  void removeUnlessNeeded() {
    if (isSet) {
      try (var held = lock.acquire()) {
        if (!lacksCommit.getAsBoolean()) {
          Files.deleteIfExists(path);
          isSet = false;
        }
      } catch (IOException e) {
        LOG.log(Level.DEBUG, "Cannot delete " + path, e);
      }
    }
  }
}
