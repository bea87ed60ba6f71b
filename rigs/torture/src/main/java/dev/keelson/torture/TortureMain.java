package dev.keelson.torture;

import dev.keelson.cli.Main;
import dev.keelson.client.ClientOptions;
import dev.keelson.torture.check.Checker;
import dev.keelson.torture.check.Report;
import dev.keelson.torture.fault.Disks;
import dev.keelson.torture.fault.FaultKind;
import dev.keelson.torture.fault.Nemesis;
import dev.keelson.torture.fault.Rig;
import dev.keelson.torture.history.Clock;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.HistoryFile;
import dev.keelson.torture.lasting.Designers;
import dev.keelson.torture.lasting.Shipyard;
import dev.keelson.torture.mirror.LongOutageDrill;
import dev.keelson.torture.mirror.MirrorCostCommand;
import dev.keelson.torture.mirror.SecondSiteDrill;
import dev.keelson.torture.restore.RestoreDrill;
import dev.keelson.torture.workload.Fleet;
import dev.keelson.torture.workload.Supervisor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code keelson torture} command. */
@Command(
    name = "keelson torture",
    description = "Run workstations against a local cluster under faults, and check what they saw.",
    subcommands = {
      RecordCommand.class,
      CheckCommand.class,
      OverloadCommand.class,
      MirrorCostCommand.class
    },
    showDefaultValues = true,
    sortOptions = false)
public final class TortureMain implements Callable<Integer> {
  private static final String DATASET = "torture";

  /** The fault that follows the others, on a cluster of its own. */
  private static final String RESTORE = "restore";

  /** So do these. */
  private static final String SECOND_SITE = "second-site";

  private static final String LONG_OUTAGE = "long-outage";

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "NAME",
      completionCandidates = FaultNames.class,
      description = "all, none, or some of: ${COMPLETION-CANDIDATES}.")
  List<String> faults = List.of("all");

  @Option(names = "--nodes", paramLabel = "N", description = "Server nodes, at least 3.")
  int nodes = 3;

  @Option(names = "--replication", paramLabel = "3|5", description = "Replicas of each shard.")
  int replication = 3;

  @Option(
      names = "--founders",
      paramLabel = "N",
      description = "Found the cluster with so many nodes, and add the others under load.")
  @Nullable Integer founders;

  @Option(
      names = "--ballast",
      description = "First store more on each node than its history's share, about 600 MiB.")
  boolean ballast;

  @Option(
      names = "--no-epoll",
      description = "Run the nodes on Java's own sockets, as where no native library loads.")
  boolean noEpoll;

  @Mixin WorkloadOptions workload = new WorkloadOptions();

  @Option(
      names = "--folder",
      paramLabel = "FOLDER",
      description =
          "A new folder to keep disks, logs and histories in. Without it they are kept only after a violation.")
  @Nullable Path folder;

  @Mixin ReportOptions output = new ReportOptions();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  static final class FaultNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Stream.concat(
              Arrays.stream(FaultKind.values()).map(FaultKind::label),
              Stream.of(RESTORE, SECOND_SITE, LONG_OUTAGE))
          .iterator();
    }
  }

  public static void main(String[] arguments) {
    System.exit(Main.commandLine(new TortureMain()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<FaultKind> kinds = faults.stream().flatMap(TortureMain::kindsNamed).distinct().toList();
    workload.validate();
    if ((replication != 3 && replication != 5) || nodes < replication) {
      throw new IllegalArgumentException("Give 3 or 5 replicas, and at least as many nodes");
    }
    if (founders != null && (founders < 1 || founders > nodes || replication != 3)) {
      throw new IllegalArgumentException("Give 1 to " + nodes + " founders, and 3 replicas");
    }
    if (ballast && kinds.contains(FaultKind.SMALL_DISKS)) {
      throw new IllegalArgumentException("Small disks cannot hold the ballast");
    }
    Path root =
        folder == null
            ? Files.createTempDirectory("keelson-torture")
            : Files.createDirectory(folder);
    output
        .log()
        .printf("Seed %d, %d nodes, %d replicas, in %s%n", workload.seed, nodes, replication, root);
    Path histories = root.resolve("history");
    try (HistoryFile history = new HistoryFile(histories, "supervisor", Clock.system())) {
      torture(root, histories, history, kinds);
      if (faults.contains("all") || faults.contains(RESTORE)) {
        RestoreDrill.run(root.resolve(RESTORE), workload.seed, output.log())
            .forEach(violation -> history.add(new Event.Incident(violation)));
      }
      if (faults.contains(SECOND_SITE)) {
        Duration stretch = Duration.ofSeconds(Math.max(2, workload.seconds / 4));
        SecondSiteDrill.run(root.resolve(SECOND_SITE), workload.seed, stretch, output.log())
            .forEach(violation -> history.add(new Event.Incident(violation)));
      }
      if (faults.contains(LONG_OUTAGE)) {
        LongOutageDrill.run(root.resolve(LONG_OUTAGE), workload.seed, output.log())
            .forEach(violation -> history.add(new Event.Incident(violation)));
      }
    }
    Report report = Checker.check(List.of(histories), Duration.ZERO);
    if (report.violations() == 0 && folder == null) {
      Disks.wipe(root);
      Files.delete(root);
    }
    return output.print(report);
  }

  private void torture(Path root, Path histories, HistoryFile history, List<FaultKind> kinds)
      throws IOException, InterruptedException {
    try (Rig rig =
        new Rig(
            root,
            founders == null ? nodes : founders,
            nodes,
            replication,
            !noEpoll,
            history.clock())) {
      history.add(new Event.Supervised());
      rig.start();
      if (kinds.stream().anyMatch(FaultKind::needsSite)) {
        rig.openDistantOffice();
      }
      ClientOptions options = ClientOptions.of(rig.addresses().toArray(String[]::new));
      try (Supervisor supervisor = new Supervisor(options, DATASET, history);
          Fleet fleet = workload.start(supervisor, histories, "w", rig.addresses());
          Designers designers = new Designers(root, rig.addresses(), workload.seed);
          Shipyard shipyard = new Shipyard(options, workload.seed)) {
        try {
          var nemesis =
              new Nemesis(rig, fleet, supervisor, history, kinds, workload.seed, output.log());
          nemesis.grow();
          if (ballast) {
            nemesis.loadBallast();
          }
          nemesis.run(Duration.ofSeconds(workload.seconds));
        } catch (Rig.StuckException e) {
          output.log().println(e);
          history.add(new Event.Incident(e.toString()));
        }
        designers
            .finish(output.log())
            .forEach(violation -> history.add(new Event.Incident(violation)));
        shipyard
            .finish(output.log())
            .forEach(violation -> history.add(new Event.Incident(violation)));
        fleet.finish();
        supervisor.audit(rig.addresses());
      }
    }
  }

  private static Stream<FaultKind> kindsNamed(String name) {
    List<FaultKind> named =
        Arrays.stream(FaultKind.values())
            .filter(kind -> name.equals("all") || name.equals(kind.label()))
            .toList();
    if (named.isEmpty() && !List.of("none", RESTORE, SECOND_SITE, LONG_OUTAGE).contains(name)) {
      throw new IllegalArgumentException(
          "There is no fault '"
              + name
              + "'. Give all, none, or some of: "
              + String.join(", ", new FaultNames()));
    }
    return named.stream();
  }
}
