package dev.keelson.cli.commands.recovery;

import dev.keelson.cli.console.CommandException;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Reply;
import dev.keelson.server.node.health.StatusPoll;
import dev.keelson.server.node.net.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;

/**
 * Checks that a rehearsal's nodes can tell their own keys from those of the original's nodes, which
 * may have the same numbers. Otherwise such a key could retire the promoted database, and its own
 * nodes could not retire an original that returns.
 */
final class NodeCertificates {
  private NodeCertificates() {}

  /** A promotion must not wait for a node that is down, so it passes over those. */
  static void check(Reply.Described rehearsal, Path credentials) throws IOException {
    Credentials own = Credentials.load(credentials);
    // Only the first cluster of an authority has a node 1.
    boolean sharesAuthority = !rehearsal.nodes().contains(1);
    List<String> outdated =
        StatusPoll.askAll(rehearsal.gateways().stream(), address -> shownAt(address, own)).stream()
            .flatMap(Optional::stream)
            .filter(
                shown ->
                    Credentials.databaseOf(shown) != rehearsal.identity()
                        || (sharesAuthority && !Credentials.isExclusive(shown)))
            .map(shown -> Credentials.subjectOf(shown).name())
            .toList();
    if (!outdated.isEmpty()) {
      throw new CommandException(
          ("Nothing was retired or promoted. The certificates of %s cannot tell this database's nodes from the original's."
                  + " Give the credentials of all its nodes to one `keelson credentials renew`, with the restored cluster's --folder,"
                  + " copy each cert.pem to its node, and run this again.")
              .formatted(String.join(", ", outdated)));
    }
  }

  private static Optional<X509Certificate> shownAt(String address, Credentials own) {
    int patience = (int) StatusPoll.PATIENCE.toMillis();
    try {
      for (InetSocketAddress target : Addresses.toCall(address, true)) {
        try (Socket socket = new Socket()) {
          socket.setSoTimeout(patience);
          socket.connect(target, patience);
          return Optional.of(
              (X509Certificate) own.secure(socket).getSession().getPeerCertificates()[0]);
        } catch (IOException silent) {
          // The name may have another address.
        }
      }
    } catch (IOException unresolved) {
      // Its node is down.
    }
    return Optional.empty();
  }
}
