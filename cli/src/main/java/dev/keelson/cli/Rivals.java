package dev.keelson.cli;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Wire;
import dev.keelson.server.node.health.StatusPoll;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * Looks for the databases that would take commits beside a rehearsal if it were promoted: those
 * that it came from, and their other promoted restores.
 */
final class Rivals {
  private static final int ASKED_AT_ONCE = 64;

  private final ClientOptions cluster;
  private final long rehearsal;
  private final List<Original> originals;

  Rivals(ClientOptions cluster, Reply.Described rehearsal) {
    this.cluster = cluster.withTimeout(StatusPoll.PATIENCE);
    this.rehearsal = rehearsal.identity();
    this.originals = Original.in(rehearsal.source());
  }

  /** Even a node without a majority counts, since the rest may return to it. */
  void requireStopped(ClusterFolder folder) throws IOException {
    Path own = cluster.credentials();
    List<String> addresses = new ArrayList<>();
    originals.forEach(original -> addresses.addAll(original.addresses()));
    if (isOriginal(folder.database()) || (own != null && folder.hasIssued(own))) {
      addresses.addAll(folder.addresses());
      addresses.addAll(folder.kinsAddresses());
    }
    try (Admin admin = Admin.connect(cluster)) {
      List<String> running =
          addresses.stream()
              .distinct()
              .gather(
                  Gatherers.mapConcurrent(
                      ASKED_AT_ONCE,
                      address -> Optional.of(address).filter(_ -> mayRunAt(address, admin))))
              .flatMap(Optional::stream)
              .toList();
      if (!running.isEmpty()) {
        throw new CommandException(
            "The original still runs at %s. A promoted restore of it counts as the original. Stop those nodes for good, and then run `keelson promote`."
                .formatted(String.join(", ", running)));
      }
    }
  }

  /**
   * Whether a rival answers at this address, or a node that will not say whose it is. Another
   * program, or a revoked node, must not be able to hold up a promotion.
   */
  private boolean mayRunAt(String address, Admin admin) {
    NodeStatus node;
    try {
      node = admin.status(address);
    } catch (KeelsonException e) {
      String why = String.valueOf(e.getMessage());
      return why.contains(Wire.OTHER_VERSION) || why.matches(".*The credentials of .* revoked");
    }
    return isOriginal(node.identity()) || (isOfAnotherLiveDatabase(node) && mayBeKin(address));
  }

  private boolean isOfAnotherLiveDatabase(NodeStatus node) {
    return node.identity() != 0
        && node.identity() != rehearsal
        && !node.gauges().contains(new NodeStatus.Measure("rehearsal", 1));
  }

  /** Whether the database there has one of the same originals, or lacks the majority to say. */
  private boolean mayBeKin(String address) {
    ClientOptions there = ClientOptions.of(address).withTimeout(cluster.timeout());
    Path own = cluster.credentials();
    if (own != null) {
      there = there.withCredentials(own);
    }
    try (AdminClient admin = AdminClient.connect(there).ofEitherKind()) {
      Reply.Described other = admin.describe();
      return !other.rehearsal()
          && Original.in(other.source()).stream().anyMatch(one -> isOriginal(one.database()));
    } catch (KeelsonException e) {
      return true;
    }
  }

  private boolean isOriginal(long database) {
    return originals.stream().anyMatch(original -> original.database() == database);
  }
}
