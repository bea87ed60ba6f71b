package dev.keelson.cli.commands.status;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.DurationConverter;
import dev.keelson.cli.commands.Moment;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.Printable;
import dev.keelson.cli.console.SiteSurvey;
import dev.keelson.cli.console.TextTable;
import dev.keelson.cli.console.Units;
import dev.keelson.client.ClientOptions;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.node.health.Expiry;
import dev.keelson.server.node.health.Health;
import dev.keelson.server.node.health.SiteStatus;
import dev.keelson.server.node.health.UpgradeProgress;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Say what is healthy, what is waiting and why.",
    footer =
        """

        Exit code: 0 healthy, 3 degraded, 4 unavailable, or not shown to you.

        A cluster is also degraded if one loss would be too many: it has two nodes, fewer than
        three replicas, or too much in one zone. Site nodes and expiring certificates do not
        change the exit code.

        The JSON adds each node's counters, each shard's placement, `releases`, `sites`, and
        `settled`. --wait waits for that, and for any mirrors. Each node serves the same at
        /health.json and /sites.json, and its own view at /status.json.""")
public final class StatusCommand extends Subcommand {
  private static final int SHOWN_NAMES = 8;

  @Mixin ConnectionOptions connection;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Option(
      names = "--wait",
      arity = "0..1",
      fallbackValue = "10m",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "First wait, for up to 10m or TIME, until every group counts every node.")
  Duration wait = Duration.ZERO;

  @Override
  public Integer call() throws IOException {
    ClientOptions cluster = connection.clientOptions();
    warnOf(expiriesIn(cluster.credentials()));
    Health health = progress().await(cluster, wait, now -> now.settled() && now.mirrorsKeepUp());
    warnOf(Expiry.ofNodes(health, Instant.now()));
    if (health.nodes().stream()
        .anyMatch(node -> node.measures().getOrDefault("cannot_retire", 0L) > 0)) {
      err()
          .println(
              "Warning: Nodes whose certificates name no database cannot retire the original if it comes back."
                  + " Give the credentials of all nodes to one `keelson credentials renew`.");
    }
    List<SiteStatus> sites =
        SiteSurvey.take(
            cluster,
            health.nodes().stream().filter(Health.Member::up).map(Health.Member::address).toList());
    if (json) {
      out().println(SiteSurvey.addTo(health.toJson(), sites));
    } else {
      print(health, out());
      SiteSurvey.print(sites, out());
      if (health.nodes().isEmpty()
          && cluster.credentials() == null
          && connection.isClusterGiven()) {
        out().println("A secured cluster answers only if you give --credentials.");
      }
    }
    return exitCode(health);
  }

  private void warnOf(List<Expiry> expiries) {
    expiries.stream()
        .flatMap(expiry -> expiry.warning(Instant.now()).stream())
        .forEach(warning -> err().println("Warning: " + Printable.printable(warning)));
  }

  private static List<Expiry> expiriesIn(@Nullable Path folder) {
    if (folder == null) {
      return List.of();
    }
    try {
      Credentials credentials = Credentials.load(folder);
      return List.of(Expiry.ofHolder(credentials), Expiry.ofAuthority(credentials));
    } catch (IOException unusable) {
      return List.of(); // Connecting says what is wrong with them.
    }
  }

  public static int exitCode(Health health) {
    return switch (health.state()) {
      case HEALTHY -> 0;
      case DEGRADED -> 3;
      case UNAVAILABLE, UNKNOWN -> 4;
    };
  }

  public static void print(Health health, PrintWriter out) {
    out.println(health.headline());
    health.problems().forEach(line -> out.println("  " + line));
    health.activity().forEach(line -> out.println("  " + line));
    if (health.nodes().isEmpty()) {
      return;
    }
    out.printf("%nDatabase %s at commit %d", health.database(), health.commitNumber());
    boolean showsShards = !health.shards().isEmpty();
    if (showsShards) {
      out.printf(
          ": %d shards, about %s before replication",
          health.shards().size(),
          Units.bytes(health.shards().stream().mapToLong(NodeStatus.Shard::bytes).sum()));
    }
    out.printf(".%n%n");
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NODE", "ADDRESS", "ZONE", "RELEASE", "SEQUENCER", "REPLICAS", "STATE"));
    for (Health.Member member : health.nodes()) {
      rows.add(
          List.of(
              String.valueOf(member.node()),
              member.address(),
              member.zone().isEmpty() ? "-" : member.zone(),
              member.up() ? member.release() : "-",
              roleOf(member, health),
              showsShards ? String.valueOf(member.replicas()) : "-",
              member.condition()
                  + (member.draining() ? ", draining" : "")
                  + (member.maintenanceMinutes() > 0
                      ? ", maintenance for " + member.maintenanceMinutes() + " min"
                      : "")));
    }
    TextTable.print(rows, out);
    printSecondSite(health, out);
    printHistory(health, out);
    print(health.releases(), out);
  }

  private static String roleOf(Health.Member member, Health health) {
    if (member.node() == health.leader()) {
      return "leader";
    }
    return member.voter() ? "voter" : member.mirror() ? "mirror" : "learner";
  }

  private static void printSecondSite(Health health, PrintWriter out) {
    health.node(health.leader()).stream()
        .map(Health.Member::measures)
        .filter(figures -> figures.getOrDefault("mirror_ready", 0L) == 1)
        .forEach(
            figures ->
                out.printf(
                    "%nThe second site has commit %d, and is %d ms behind.%n",
                    figures.get("mirrored_commit"), figures.get("mirror_lag_millis")));
  }

  private static void printHistory(Health health, PrintWriter out) {
    health.nodes().stream()
        .filter(node -> node.node() == health.leader())
        .map(Health.Member::measures)
        .filter(figures -> figures.containsKey("history_oldest_commit"))
        .forEach(
            figures ->
                out.printf(
                    "%nUndo reaches back %s, to the state at commit %d. Baselines: %d. Commits pinned by snapshots: %d.%n",
                    Moment.age(
                        Duration.ofSeconds(figures.getOrDefault("history_reach_seconds", 0L))),
                    figures.get("history_oldest_commit"),
                    figures.get("baselines"),
                    figures.get("pinned_snapshots")));
  }

  private static void print(UpgradeProgress releases, PrintWriter out) {
    out.printf(
        "%nCluster version %s.%s%s%n",
        releases.clusterVersion(),
        releases.oldestClient().isEmpty()
            ? ""
            : " Clients need " + releases.oldestClient() + " or later.",
        releases.advice().isEmpty() ? "" : " " + releases.advice());
    for (NodeStatus.Clients clients : releases.clients()) {
      List<String> names = clients.names().stream().distinct().map(Printable::printable).toList();
      out.printf(
          "Clients of %s: %d (%s%s)%n",
          clients.release(),
          clients.names().size(),
          String.join(", ", names.subList(0, Math.min(names.size(), SHOWN_NAMES))),
          names.size() > SHOWN_NAMES ? ", and more in --json" : "");
    }
  }
}
