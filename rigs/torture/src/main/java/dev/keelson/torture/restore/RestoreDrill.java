package dev.keelson.torture.restore;

import dev.keelson.cli.Main;
import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.Restore;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.LongStream;

/**
 * Takes a secured cluster through a backup, a rehearsed restore at one node's address, the loss of
 * all nodes, and an interrupted restore at their addresses and its promotion, while its clients
 * stay up.
 *
 * <p>A restore takes back acknowledged commits, which the history's checker would rightly report.
 * So the drill has a cluster and a checker, {@link Register}, of its own.
 */
public final class RestoreDrill {
  private static final int NODES = 3;
  private static final int DESKS = 8;
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Meter SILENT = (_, _) -> {};

  /** Time for clients without a session to try every address. */
  private static final Duration EXPOSURE = Duration.ofSeconds(2);

  private final Path folder;
  private final Random random;
  private final PrintWriter log;
  private final Set<String> violations = Collections.synchronizedSet(new LinkedHashSet<>());
  private final Register register = new Register(violations::add);
  private final List<LocalCluster> clusters = new ArrayList<>();
  private final List<Desk> desks = new ArrayList<>();

  private RestoreDrill(Path folder, long seed, PrintWriter log) {
    this.folder = folder;
    this.random = new Random(seed);
    this.log = log;
  }

  /** Returns what went wrong. */
  public static List<String> run(Path folder, long seed, PrintWriter log)
      throws IOException, InterruptedException {
    RestoreDrill drill = new RestoreDrill(folder, seed, log);
    try {
      drill.run();
    } catch (CommandException | KeelsonException e) {
      drill.violations.add("The restore drill stopped: " + e);
    } finally {
      drill.desks.parallelStream().forEach(Desk::close);
      drill.clusters.forEach(LocalCluster::close);
    }
    return List.copyOf(drill.violations);
  }

  private void run() throws IOException, InterruptedException {
    LocalCluster original =
        start(LocalCluster.create(folder.resolve("original"), spec().withTls(true)));
    seatDesks(original.clientOptions());
    awaitCommits();
    Path full = folder.resolve("full");
    Path changes = folder.resolve("changes");
    Backup.take(original.clientOptions(), full, null, SILENT, _ -> {});
    awaitCommits();
    long backupBegan = register.tick();
    Backup.take(original.clientOptions(), changes, full, SILENT, _ -> {});
    long backupEnded = register.tick();
    Restore restore = Restore.of(List.of(full, changes), SILENT);
    awaitCommits();

    rehearse(original, restore);
    awaitCommits();
    audit(original);

    log.println("restore: all nodes are lost, and the restore is interrupted once");
    original.close();
    LocalCluster successor = successor(original, original.addresses());
    Thread.sleep(EXPOSURE);
    restoreHalf(successor, restore);
    Thread.sleep(EXPOSURE);
    restore.into(successor.clientOptions(), SILENT);
    Thread.sleep(EXPOSURE);
    long lostAt = register.tick();
    keelson(
        List.of(
            "promote",
            "--unreached-are-gone",
            "--cluster=" + String.join(",", successor.addresses()),
            "--credentials=" + successor.credentials()));
    register.onRestored(backupBegan, backupEnded, lostAt);
    awaitCommits();
    awaitCommits();
    audit(successor);
    log.printf(
        "restore: %d clients followed it, and %d ids were checked%n", DESKS, register.size());
  }

  /** A second node goes down meanwhile, so that every client looks for another gateway. */
  private void rehearse(LocalCluster original, Restore restore)
      throws IOException, InterruptedException {
    List<Integer> nodes = new ArrayList<>(original.nodes());
    Collections.shuffle(nodes, random);
    log.printf("restore: rehearsed at node %d's address%n", nodes.get(0));
    original.stop(nodes.get(0));
    try (LocalCluster rehearsal = successor(original, List.of(original.address(nodes.get(0))))) {
      restore.into(rehearsal.clientOptions(), SILENT);
      try (Database database = Database.connect(rehearsal.clientOptions().withRehearsal(true))) {
        long restored = database.read(View::commitNumber);
        original.kill(nodes.get(1));
        startBeside(rehearsal, original);
        Thread.sleep(EXPOSURE.multipliedBy(3));
        long strays = database.read(View::commitNumber) - restored;
        if (strays > 0) {
          violations.add(strays + " commits went to the rehearsal");
        }
      }
    }
    original.start();
    original.awaitReady(PATIENCE);
  }

  /** A workstation that starts now, and knows only the address at which the rehearsal stands. */
  private void startBeside(LocalCluster rehearsal, LocalCluster original) {
    ClientOptions options =
        ClientOptions.of(rehearsal.addresses().getFirst())
            .withCredentials(original.credentials())
            .withTimeout(EXPOSURE);
    try {
      Database.connect(options).close();
      violations.add("A starting workstation was served by the rehearsal");
    } catch (UnavailableException expected) {
      // No live node answers at that address.
    }
  }

  private static void restoreHalf(LocalCluster target, Restore restore) throws IOException {
    long total = restore.chain().stream().mapToLong(each -> each.contents().end().objects()).sum();
    Meter interrupting =
        (objects, _) -> {
          if (objects == total) {
            throw new CancellationException();
          }
        };
    try {
      restore.into(target.clientOptions(), interrupting);
      throw new IllegalStateException("The restore was not interrupted");
    } catch (CancellationException intended) {
      // Its last batch and the roots are missing.
    }
  }

  /** The ballast makes the restore take several transactions. */
  private void seatDesks(ClientOptions options) {
    long[] fixtures;
    try (Database database = Database.connect(options)) {
      fixtures =
          LongStream.range(0, 24)
              .map(
                  _ ->
                      database.update(
                          tx -> {
                            tx.createApart(new byte[1 << 20]);
                            return tx.createApart(new byte[0]);
                          }))
              .toArray();
      database.write(tx -> tx.setRoot(Desk.ROOT, fixtures[0]));
    }
    ClientOptions desk = options.withCacheBytes(16 << 20).withTimeout(Duration.ofSeconds(4));
    while (desks.size() < DESKS) {
      desks.add(new Desk(desk, fixtures, register, violations::add, random.nextLong()));
    }
  }

  private LocalCluster successor(LocalCluster earlier, List<String> addresses) {
    Path path = folder.resolve("successor-" + clusters.size());
    List<String> arguments =
        new ArrayList<>(
            List.of("init", "--folder=" + path, "--authority-from=" + earlier.folder().path()));
    arguments.addAll(addresses);
    keelson(arguments);
    return start(LocalCluster.open(path, spec()));
  }

  private static void keelson(List<String> arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    if (Main.commandLine().setOut(writer).setErr(writer).execute(arguments.toArray(String[]::new))
        != 0) {
      throw new CommandException(output.toString());
    }
  }

  private LocalCluster start(LocalCluster cluster) {
    clusters.add(cluster);
    cluster.start();
    cluster.awaitReady(PATIENCE);
    return cluster;
  }

  private static LocalCluster.Spec spec() {
    return LocalCluster.Spec.of(NODES).withHeapMegabytes(512);
  }

  private void awaitCommits() throws InterruptedException {
    long moment = register.tick();
    long start = System.nanoTime();
    do {
      Thread.sleep(500);
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        throw new CommandException("A client has not committed for " + PATIENCE.toSeconds() + " s");
      }
    } while (!desks.stream().allMatch(desk -> desk.hasCommittedSince(moment)));
  }

  private void audit(LocalCluster cluster) {
    try (Database database = Database.connect(cluster.clientOptions())) {
      register.audit(database);
    }
  }
}
