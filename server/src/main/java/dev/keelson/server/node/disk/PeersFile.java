package dev.keelson.server.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.server.node.disk.io.DiskReads;
import dev.keelson.server.node.disk.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/** Says where the other nodes are, for a node that cannot read its log or its checkpoint. */
public final class PeersFile {
  /** The addresses of the other nodes of a database. */
  public record Peers(long database, List<String> addresses) {
    static final Peers NONE = new Peers(0, List.of());
  }

  static final String NAME = "peers";

  private static final Pattern TEXT =
      Pattern.compile("node (\\d+) of database (\\p{XDigit}{16})\n(.+)", Pattern.DOTALL);

  private final Path file;
  private final int node;
  private Peers saved = Peers.NONE;

  PeersFile(Path folder, int node) {
    file = folder.resolve(NAME);
    this.node = node;
  }

  /** None, if the file is missing, damaged or another node's. */
  Peers read() {
    try {
      Matcher text = TEXT.matcher(new String(DiskReads.ofStoppedNode().readAll(file), UTF_8));
      return text.matches() && text.group(1).equals(Integer.toString(node))
          ? new Peers(HexFormat.fromHexDigitsToLong(text.group(2)), text.group(3).lines().toList())
          : Peers.NONE;
    } catch (IOException e) {
      return Peers.NONE;
    }
  }

  /** Writes only a change. After a failure, the next call tries again. */
  void save(Peers peers) {
    if (!peers.equals(saved)) {
      String text =
          "node %s of database %016x\n%s"
              .formatted(node, peers.database, String.join("\n", peers.addresses));
      try {
        DurableFiles.replace(file, text.getBytes(UTF_8));
        saved = peers;
      } catch (IOException e) {
        LoggerFactory.getLogger(PeersFile.class).debug("{} will be saved later", file, e);
      }
    }
  }
}
