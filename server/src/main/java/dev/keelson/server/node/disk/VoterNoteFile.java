package dev.keelson.server.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.keelson.server.host.VoterNote;
import dev.keelson.server.node.disk.io.DurableFiles;
import dev.keelson.server.node.disk.io.PassingErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link VoterNote} as one line of text. A node that cannot keep it runs without. It lies on
 * another volume than the data, which may hang by itself.
 */
public final class VoterNoteFile {
  private static final Logger LOG = LoggerFactory.getLogger(VoterNoteFile.class);
  private static final Pattern LINE =
      Pattern.compile("database ([0-9a-f]{16}) has changed its voters (\\d{1,18}) times");

  /** A write that takes longer ends by itself, and the node goes on meanwhile. */
  private static final long PATIENCE_MILLIS = 500;

  private final Path path;
  private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);

  private VoterNoteFile(Path path) {
    this.path = path;
  }

  /** A node's note, in the folder of its settings. */
  public static VoterNoteFile beside(Path settings, int node) {
    return new VoterNoteFile(settings.toAbsolutePath().resolveSibling("node-" + node + ".voters"));
  }

  /** Only a missing file says that there is no note. A node does not start without knowing. */
  public VoterNote read() {
    try {
      byte[] bytes = PassingErrors.outlast("read " + path, () -> Files.readAllBytes(path));
      Matcher line = LINE.matcher(new String(bytes, UTF_8).strip());
      if (!line.matches()) {
        throw new IOException("it is damaged");
      }
      return new VoterNote(
          Long.parseUnsignedLong(line.group(1), 16), Long.parseLong(line.group(2)));
    } catch (NoSuchFileException e) {
      return VoterNote.NONE;
    } catch (IOException e) {
      throw new UncheckedIOException(
          new IOException(
              "Cannot read %s (%s). If the data folder is no old copy, you can delete that file"
                  .formatted(path, e),
              e));
    }
  }

  /** Returns once the note is durable, unless the volume hangs. Notes are written in order. */
  public void write(VoterNote note) {
    boolean hangs = !writing.isDone();
    writing =
        writing.thenRunAsync(
            () -> replace(note),
            task -> Thread.ofPlatform().name("keelson-voter-note").daemon().start(task));
    writing.copy().completeOnTimeout(null, hangs ? 0 : PATIENCE_MILLIS, MILLISECONDS).join();
    if (!writing.isDone()) {
      LOG.warn("Still writing {}, so an outdated data folder may go unnoticed", path);
    }
  }

  private void replace(VoterNote note) {
    String line =
        "database %016x has changed its voters %s times\n"
            .formatted(note.identity(), note.changes());
    try {
      PassingErrors.insistOn(
          "write " + path, () -> DurableFiles.replace(path, line.getBytes(UTF_8)));
    } catch (IOException e) {
      LOG.warn(
          "Cannot write {}, so an outdated data folder may go unnoticed: {}", path, e.toString());
    }
  }
}
