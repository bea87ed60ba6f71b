package dev.keelson.cli.commands.cluster;

import static dev.keelson.cli.console.Printable.printable;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.protocol.Reply;
import dev.keelson.server.node.health.StatusPoll;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes a live database's revocation, withdrawal or renewed grant on to its rehearsals, which keep
 * only what is in their own logs.
 */
final class Rehearsals {
  private record Probe(String address, Reply.@Nullable OwnLog log) {}

  private Rehearsals() {}

  private interface Action {
    /** The nodes are those that have just answered. */
    void run(AdminClient rehearsal, List<String> nodes);
  }

  /** What is passed on, and the words for it. */
  private record Deed(Action action, String order, String done, String failure) {}

  static void revoke(
      String name,
      Reply.Described live,
      ClientOptions cluster,
      ClusterFolder given,
      PrintWriter out)
      throws IOException {
    Action action =
        (rehearsal, _) -> {
          if (ClusterFolder.nodeNumbers(Stream.of(name))
              .anyMatch(rehearsal.describe().nodes()::contains)) {
            throw new IllegalArgumentException("one of its own nodes has that name");
          }
          rehearsal.revoke(name);
        };
    String failure =
        "The name may still use the rehearsal at %s. Revoke it there with --rehearsal.";
    passOn(new Deed(action, "revoke the name", "Revoked it", failure), live, cluster, given, out);
  }

  static void withdraw(
      Areas.Withdrawal withdrawal,
      Reply.Described live,
      ClientOptions cluster,
      ClusterFolder given,
      PrintWriter out)
      throws IOException {
    Action action =
        (rehearsal, _) -> {
          if (rehearsal.describe().scope().areas().lack(withdrawal)) {
            rehearsal.grant(withdrawal.area(), withdrawal.left());
          }
        };
    String failure =
        "The rehearsal at %s still has the right. Take it away there with --rehearsal.";
    passOn(
        new Deed(action, "take the right away", "It is taken away", failure),
        live,
        cluster,
        given,
        out);
  }

  /**
   * Undoes a {@link #withdraw}, up to the right that each rehearsal's backup had. One that does not
   * know that, since its upgrade is unfinished, gets the right as it is now.
   */
  static void grantAgain(
      Areas.Withdrawal change,
      Areas ofOriginal,
      Reply.Described live,
      ClientOptions cluster,
      ClusterFolder given,
      PrintWriter out)
      throws IOException {
    Action action =
        (rehearsal, nodes) -> {
          Areas own = rehearsal.describe().scope().areas();
          if (knowsItsBackupsRights(rehearsal.status(nodes.getFirst()))) {
            own.grantsAgain(rehearsal.rightsAtAny(nodes).restored(), ofOriginal).stream()
                .filter(one -> one.area().equals(change.area()))
                .filter(one -> one.grant().group().equals(change.left().group()))
                .forEach(one -> rehearsal.grant(one.area(), one.grant()));
          } else if (own.named(change.area()).isPresent() && !own.lack(change)) {
            rehearsal.grant(change.area(), change.left());
          }
        };
    String failure = "The rehearsal at %s may lack the right. Grant it there with --rehearsal.";
    passOn(
        new Deed(action, "grant the right", "Any right from the backup is given again", failure),
        live,
        cluster,
        given,
        out);
  }

  private static boolean knowsItsBackupsRights(NodeStatus rehearsal) {
    return !ReleaseNumber.parse(rehearsal.releases().clusterVersion())
        .isBefore(ReleaseNumber.parse(FormatVersion.V0_8.release()));
  }

  /** Asks where the folders know of related clusters. It fails if a rehearsal refuses. */
  private static void passOn(
      Deed deed, Reply.Described live, ClientOptions cluster, ClusterFolder given, PrintWriter out)
      throws IOException {
    Set<String> addresses = new LinkedHashSet<>();
    for (ClusterFolder folder : given.issuersOf(cluster.credentials())) {
      addresses.addAll(folder.kinsAddresses());
    }
    live.bothSites().forEach(addresses::remove);
    List<Long> lineage = new ArrayList<>(Original.databasesIn(live.source()));
    lineage.add(live.identity());
    // A rehearsal's client does not go by the live cluster's list of revoked nodes.
    ClientOptions options = cluster.withRehearsal(true);
    List<String> silent = new ArrayList<>();
    Map<Long, List<String>> rehearsals = new LinkedHashMap<>();
    try (AdminClient admin = AdminClient.connect(options.withTimeout(StatusPoll.PATIENCE))) {
      for (Probe probe : StatusPoll.askAll(addresses.stream(), one -> probe(one, admin))) {
        Reply.OwnLog log = probe.log();
        if (log == null) {
          silent.add(probe.address());
        } else if (isStandbyOf(lineage, log)) {
          rehearsals.computeIfAbsent(log.identity(), _ -> new ArrayList<>()).add(probe.address());
        }
      }
    }
    if (!silent.isEmpty()) {
      out.printf(
          "No answer came from %s. If a rehearsal is kept there, %s in it too.%n",
          printable(String.join(", ", silent)), deed.order);
    }
    List<String> failures = new ArrayList<>();
    for (List<String> nodes : rehearsals.values()) {
      String where = String.join(", ", nodes);
      try (AdminClient rehearsal = AdminClient.connect(at(nodes, options))) {
        if (!Waiting.until(StatusPoll.PATIENCE, () -> showsStatus(rehearsal, nodes))) {
          out.printf(
              "The rehearsal at %s takes only its own credentials just now. With those, %s there too.%n",
              printable(where), deed.order);
          continue;
        }
        deed.action.run(rehearsal, nodes);
        out.printf("%s in the rehearsal at %s too.%n", deed.done, printable(where));
      } catch (KeelsonException | IllegalArgumentException e) {
        failures.add("%s (%s)".formatted(where, e.getMessage()));
      }
    }
    if (!failures.isEmpty()) {
      throw new CommandException(deed.failure.formatted(String.join("; ", failures)));
    }
  }

  /** It withholds that from those whom it would give no session, as until its next call. */
  private static boolean showsStatus(AdminClient rehearsal, List<String> nodes) {
    return nodes.stream().anyMatch(node -> !rehearsal.status(node).shards().isEmpty());
  }

  /** One that awaits its restore counts, since its backup may be older than the revocation. */
  private static boolean isStandbyOf(List<Long> lineage, Reply.OwnLog log) {
    return log.rehearsal()
        && (log.source().isEmpty()
            || !Collections.disjoint(lineage, Original.databasesIn(log.source())));
  }

  private static Probe probe(String address, AdminClient admin) {
    try {
      return new Probe(address, admin.describe(address, () -> {}));
    } catch (KeelsonException e) {
      return new Probe(address, null);
    }
  }

  private static ClientOptions at(List<String> nodes, ClientOptions like) {
    return ClientOptions.of(nodes.toArray(String[]::new))
        .withCredentials(like.credentials())
        .withTimeout(like.timeout())
        .withRehearsal(true);
  }
}
