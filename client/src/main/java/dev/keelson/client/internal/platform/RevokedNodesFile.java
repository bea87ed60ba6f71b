package dev.keelson.client.internal.platform;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import dev.keelson.client.internal.platform.RevokedNodes.Accusation;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.FileFacts;
import dev.keelson.protocol.Folders;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Keeps what nodes have said of revoked nodes beside the credentials, for later runs and other
 * programs. It is only appended to, so that those need no lock. Each entry names the authority,
 * since a folder may be given another cluster's credentials, and ends in a full stop, so that a
 * torn one is passed over.
 */
final class RevokedNodesFile {
  static final String NAME = "revoked-nodes.heard";

  private static final System.Logger LOG = System.getLogger(RevokedNodesFile.class.getName());

  private final Path folder;
  private final String authority;
  private final Pattern entry;

  RevokedNodesFile(Path folder, X509Certificate authority) {
    this.folder = folder;
    this.authority = Credentials.idOf(authority);
    this.entry = Pattern.compile(this.authority + ": (node-\\d+) names (node-\\d+)\\.");
  }

  /** One that another user's program has made may be closed to this one. Other errors may pass. */
  List<Accusation> read() throws IOException {
    Path file = folder.resolve(NAME);
    try {
      return entry
          .matcher(FileFacts.isRegularFile(file) ? Files.readString(file, ISO_8859_1) : "")
          .results()
          .map(found -> new Accusation(found.group(1), found.group(2)))
          .toList();
    } catch (AccessDeniedException e) {
      LOG.log(Level.WARNING, "Cannot read which nodes have been revoked: " + e);
      return List.of();
    }
  }

  /** A folder that cannot be written must not keep its client from the nodes that remain. */
  void append(List<Accusation> news) {
    if (news.isEmpty()) {
      return;
    }
    String lines =
        news.stream()
            .map(one -> authority + ": " + one.accuser() + " names " + one.accused() + ".\n")
            .collect(Collectors.joining());
    try {
      Files.writeString(folder.resolve(NAME), lines, ISO_8859_1, CREATE, APPEND, SYNC);
      Folders.sync(folder);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "A later run may not know of a node that has been revoked: " + e);
    }
  }
}
