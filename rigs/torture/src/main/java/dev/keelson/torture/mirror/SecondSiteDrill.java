package dev.keelson.torture.mirror;

import dev.keelson.cli.Main;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.health.Survey;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.ClientStats;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.TakeOver;
import dev.keelson.server.node.health.Health;
import dev.keelson.torture.fault.Disks;
import dev.keelson.torture.fault.Network;
import dev.keelson.torture.fault.Network.Effect;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Gives a cluster under load a second site 80 ms away, disturbs the link, switches over and back,
 * destroys the main site, takes over, and makes the old site a mirror again. It prints what each
 * step cost, and judges only what is promised.
 */
public final class SecondSiteDrill {
  private static final int NODES = 3;
  private static final int TELLERS = 12;
  private static final int ACCOUNTS = 20_000;
  private static final int ONE_WAY_MILLIS = 40;
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final Duration FAULT = Duration.ofSeconds(3);

  private final Path folder;
  private final Random random;
  private final PrintWriter log;
  private final Duration stretch;
  private final Set<String> violations = Collections.synchronizedSet(new LinkedHashSet<>());
  private final Network network = new Network();
  private final LocalCluster cluster;
  private final List<Teller> tellers = new ArrayList<>();
  private final List<Integer> yard;
  private final List<Integer> far = new CopyOnWriteArrayList<>();
  private long[] accounts = {};

  private SecondSiteDrill(Path folder, long seed, Duration stretch, PrintWriter log) {
    this.folder = folder;
    this.random = new Random(seed);
    this.stretch = stretch;
    this.log = log;
    cluster =
        LocalCluster.create(
            folder.resolve("cluster"),
            LocalCluster.Spec.of(NODES).withHeapMegabytes(512).withAdvertise(network::proxy));
    yard = cluster.nodes();
  }

  /**
   * Returns what went wrong.
   *
   * @param stretch for how long the latency is measured, each time
   */
  public static List<String> run(Path folder, long seed, Duration stretch, PrintWriter log)
      throws IOException, InterruptedException {
    SecondSiteDrill drill = new SecondSiteDrill(folder, seed, stretch, log);
    try (drill.network;
        drill.cluster) {
      try {
        drill.run();
      } catch (CommandException | KeelsonException e) {
        drill.violations.add("The drill of the second site stopped: " + e);
      } finally {
        drill.tellers.forEach(Teller::close);
      }
    }
    return List.copyOf(drill.violations);
  }

  private void run() throws IOException, InterruptedException {
    cluster.start();
    cluster.awaitReady(PATIENCE);
    seatTellers();
    Thread.sleep(stretch); // The JVMs warm up.
    measure("without mirrors");
    addMirrors();
    Thread.sleep(stretch);
    measure("with mirrors");
    disturbLink(new Effect.Hold(), "with the link cut");
    disturbLink(new Effect.Narrow(20), "with a link of 20 kB/s");
    switchOver(far);
    switchOver(yard);
    tellers.forEach(
        teller ->
            teller.failures.forEach(
                e -> violations.add("A call failed before the disaster: " + e)));
    TakeOver takeOver = loseMainSite();
    meetOldSite(takeOver);
    switchOver(yard);
    audit(takeOver);
  }

  private void seatTellers() {
    try (Database database = Database.connect(optionsFor(yard))) {
      LongStream.Builder all = LongStream.builder();
      for (int batch = 0; batch < ACCOUNTS / 1000; batch++) {
        database
            .update(
                tx ->
                    Stream.generate(() -> tx.create(new byte[Teller.VALUE_BYTES]))
                        .limit(1000)
                        .toList())
            .forEach(all::add);
      }
      accounts = all.build().toArray();
    }
    while (tellers.size() < TELLERS) {
      ClientOptions options =
          optionsFor(yard).withName("teller-" + tellers.size()).withCacheBytes(32 << 20);
      tellers.add(new Teller(options, accounts, violations::add, random.nextLong()));
    }
  }

  /** The workstations stay at the yard, and are given only its addresses. */
  private void addMirrors() throws InterruptedException {
    network.disturb(this::crossesLink, new Effect.Late(ONE_WAY_MILLIS, 100));
    try (AdminClient admin = AdminClient.connect(optionsFor(yard))) {
      while (far.size() < NODES) {
        int node = cluster.prepareNode();
        far.add(node);
        cluster.start(node);
        admin.addMirror(node, cluster.address(node), "");
      }
    }
    awaitHealth();
  }

  private boolean crossesLink(String from, String to) {
    return isFar(from) != isFar(to);
  }

  private boolean isFar(String party) {
    return far.stream().map(Network::node).anyMatch(party::equals);
  }

  private void disturbLink(Effect effect, String how) throws InterruptedException {
    try (var _ = network.disturb(this::crossesLink, effect)) {
      measure(how);
      Thread.sleep(FAULT);
    }
    awaitHealth();
  }

  private void measure(String how) throws InterruptedException {
    long began = System.nanoTime();
    Thread.sleep(stretch);
    long[] nanos = latenciesSince(began);
    log.printf(
        "second site: %s, %d commits a second, p50 %.2f ms, p99 %.2f ms%n",
        how,
        nanos.length * 1000L / stretch.toMillis(),
        nanos[nanos.length / 2] / 1e6,
        nanos[nanos.length * 99 / 100] / 1e6);
  }

  private long[] latenciesSince(long nanos) {
    long[] all =
        transfers()
            .filter(one -> one.endedNanos() - nanos > 0)
            .mapToLong(one -> one.endedNanos() - one.beganNanos())
            .sorted()
            .toArray();
    if (all.length == 0) {
      throw new CommandException("Nothing commits");
    }
    return all;
  }

  private void switchOver(List<Integer> site) throws InterruptedException {
    long began = System.nanoTime();
    demand(0, "switch-over", clusterOption(cluster.nodes()), site.getFirst().toString());
    awaitHealth();
    long[] nanos = latenciesSince(began);
    log.printf(
        "second site: switched over to nodes %s, and the slowest commit took %d ms%n",
        site, nanos[nanos.length - 1] / 1_000_000);
  }

  private TakeOver loseMainSite() throws InterruptedException {
    demand(1, "take-over", "--accept-loss", clusterOption(far));
    long confirmed = tellers.getFirst().lastCommit();
    tellers.getFirst().database.awaitSecondSite(confirmed);
    // A destroyed room answers nothing, not even with a reset.
    Network.Rule silence =
        network.disturb((from, to) -> isYard(from) || isYard(to), new Effect.Drop());
    long lostNanos = System.nanoTime();
    yard.forEach(cluster::kill);
    Thread.sleep(FAULT);
    List<ClientStats> before = tellers.stream().map(teller -> teller.database.stats()).toList();
    long orderedNanos = System.nanoTime();
    log.print(demand(0, "take-over", "--accept-loss", clusterOption(far)));
    await(
        "commits at the second site",
        () -> tellers.stream().allMatch(teller -> teller.lastCommit() > TakeOver.FEWEST_SKIPPED));
    long backNanos = System.nanoTime();
    long misses = 0;
    long bytes = 0;
    for (int i = 0; i < TELLERS; i++) {
      tellers.get(i).audit();
      ClientStats after = tellers.get(i).database.stats();
      misses = Math.max(misses, after.misses() - before.get(i).misses());
      bytes = Math.max(bytes, after.bytesReceived() - before.get(i).bytesReceived());
    }
    silence.close();
    TakeOver takeOver;
    try (AdminClient admin = AdminClient.connect(optionsFor(far))) {
      takeOver = admin.takeOvers().getLast();
    }
    if (takeOver.lastKept() < confirmed) {
      violations.add("Commit " + confirmed + " was confirmed at both sites, and lost");
    }
    log.printf(
        "second site: the take-over lost %d commits, of the last %d ms. All workstations committed %d ms after the command, and to read %d cached objects of %d kB again, one asked about at most %d and received at most %d kB%n",
        lostBy(takeOver).count(),
        lostBy(takeOver).mapToLong(one -> lostNanos - one.endedNanos()).reduce(0, Math::max)
            / 1_000_000,
        (backNanos - orderedNanos) / 1_000_000,
        ACCOUNTS,
        ACCOUNTS * Teller.VALUE_BYTES / 1000,
        misses,
        bytes / 1000);
    return takeOver;
  }

  private boolean isYard(String party) {
    return yard.stream().map(Network::node).anyMatch(party::equals);
  }

  /** The old nodes halt and keep what was lost. With empty folders they become mirrors. */
  private void meetOldSite(TakeOver takeOver) throws IOException, InterruptedException {
    yard.forEach(cluster::start);
    await("the old site to halt", () -> yard.stream().noneMatch(cluster::isRunning));
    Path export = folder.resolve("lost.jsonl");
    List<String> command =
        new ArrayList<>(
            List.of("lost-commits", "--after=" + takeOver.lastKept(), "--out=" + export));
    yard.forEach(node -> command.add(cluster.dataFolder(node).toString()));
    demand(0, command.toArray(String[]::new));
    String exported = Files.readString(export);
    lostBy(takeOver)
        .filter(one -> !exported.contains("{\"commit\":" + one.commit() + ","))
        .forEach(one -> violations.add("The old site does not list lost commit " + one.commit()));
    for (int node : yard) {
      Disks.wipe(cluster.dataFolder(node));
      cluster.start(node);
    }
    awaitHealth();
  }

  /** Every surviving commit must be in the history, and every cache must agree with a new one. */
  private void audit(TakeOver takeOver) throws InterruptedException {
    for (Teller teller : tellers) {
      teller.stop();
    }
    try (Database fresh = Database.connect(optionsFor(yard))) {
      List<byte[]> values =
          fresh.read(view -> view.getMany(accounts).stream().map(Objects::requireNonNull).toList());
      Set<Long> lostTokens =
          lostBy(takeOver).map(Teller.Transfer::token).collect(Collectors.toSet());
      if (values.stream().map(Teller::tokenOf).anyMatch(lostTokens::contains)) {
        violations.add("A write that the take-over lost is in the database");
      }
      Map<Long, List<Long>> written =
          fresh
              .history()
              .commitsAfter(0)
              .collect(Collectors.toMap(Commit::number, Commit::written));
      transfers()
          .filter(one -> !isLost(one, takeOver))
          .filter(
              one ->
                  !written
                      .getOrDefault(one.commit(), List.of())
                      .containsAll(List.of(one.from(), one.to())))
          .findAny()
          .ifPresent(one -> violations.add("An acknowledged commit is missing: " + one));
      for (Teller teller : tellers) {
        if (!Arrays.deepEquals(teller.audit().toArray(), values.toArray())) {
          violations.add("A workstation's cache differs from the database");
        }
        if (teller.transfers.stream().anyMatch(one -> isLost(one, takeOver))
            == teller.losses.isEmpty()) {
          violations.add("A workstation was told " + teller.losses + " of its lost commits");
        }
      }
      log.printf("second site: %d commits were checked%n", transfers().count());
    }
  }

  private Stream<Teller.Transfer> transfers() {
    return tellers.stream().flatMap(teller -> teller.transfers.stream());
  }

  private Stream<Teller.Transfer> lostBy(TakeOver takeOver) {
    return transfers().filter(one -> isLost(one, takeOver));
  }

  private static boolean isLost(Teller.Transfer transfer, TakeOver takeOver) {
    return TakeOver.thatLost(transfer.commit(), List.of(takeOver)) != null;
  }

  private void awaitHealth() {
    try (Survey survey = new Survey(optionsFor(cluster.nodes()))) {
      Health health =
          Waiting.poll(PATIENCE, survey::take, now -> now.isHealthy() && now.activity().isEmpty());
      if (!health.isHealthy()) {
        throw new CommandException(health.summary());
      }
    }
  }

  private static void await(String what, BooleanSupplier condition) {
    if (!Waiting.until(PATIENCE, condition)) {
      throw new CommandException("Waited in vain for " + what);
    }
  }

  private ClientOptions optionsFor(List<Integer> nodes) {
    return ClientOptions.of(nodes.stream().map(cluster::address).toArray(String[]::new));
  }

  private String clusterOption(List<Integer> nodes) {
    return "--cluster=" + String.join(",", optionsFor(nodes).addresses());
  }

  /** Runs a command, which must exit with this code, and returns what it printed. */
  private static String demand(int exitCode, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int actual = Main.commandLine().setOut(writer).setErr(writer).execute(arguments);
    if (actual != exitCode) {
      throw new CommandException("`" + arguments[0] + "` exited with " + actual + ": " + output);
    }
    return output.toString();
  }
}
