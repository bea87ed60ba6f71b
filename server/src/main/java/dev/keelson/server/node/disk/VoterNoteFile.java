package dev.keelson.server.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.server.host.VoterNote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link VoterNote} as one line of text. A node that cannot keep it runs without. */
public record VoterNoteFile(Path path) {
  private static final Logger LOG = LoggerFactory.getLogger(VoterNoteFile.class);
  private static final Pattern LINE =
      Pattern.compile("database ([0-9a-f]{16}) has changed its voters (\\d{1,18}) times");

  /** A node's note, in the folder of its settings. */
  public static VoterNoteFile beside(Path settings, int node) {
    return new VoterNoteFile(settings.toAbsolutePath().resolveSibling("node-" + node + ".voters"));
  }

  public VoterNote read() {
    try {
      Matcher line = LINE.matcher(Files.readString(path).strip());
      if (!line.matches()) {
        throw new IOException("it is damaged");
      }
      return new VoterNote(
          Long.parseUnsignedLong(line.group(1), 16), Long.parseLong(line.group(2)));
    } catch (NoSuchFileException e) {
      return VoterNote.NONE;
    } catch (IOException e) {
      LOG.warn(
          "Cannot read {}, so an outdated data folder may go unnoticed: {}", path, e.toString());
      return VoterNote.NONE;
    }
  }

  public void write(VoterNote note) {
    String line =
        "database %016x has changed its voters %s times\n"
            .formatted(note.identity(), note.changes());
    try {
      DurableFiles.replace(path, line.getBytes(UTF_8));
    } catch (IOException e) {
      LOG.warn(
          "Cannot write {}, so an outdated data folder may go unnoticed: {}", path, e.toString());
    }
  }
}
