package dev.keelson.torture.mirror;

import dev.keelson.cli.Main;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.health.Survey;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.TakeOver;
import dev.keelson.server.node.health.Health;
import dev.keelson.torture.fault.Network;
import dev.keelson.torture.fault.Network.Effect;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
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

/** Three nodes under the tellers' load, and their mirrors 80 ms away, as real processes. */
final class Sites {
  static final int TELLERS = 12;
  static final int ACCOUNTS = 20_000;
  static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final int NODES = 3;
  private static final int ONE_WAY_MILLIS = 40;

  /** What is done to them. */
  interface Script {
    void run(Sites sites) throws IOException, InterruptedException;
  }

  final Path folder;
  final Random random;
  final PrintWriter log;
  final Set<String> violations = Collections.synchronizedSet(new LinkedHashSet<>());
  final Network network = new Network();
  final LocalCluster cluster;
  final List<Teller> tellers = new ArrayList<>();
  final List<Integer> yard;
  final List<Integer> far = new CopyOnWriteArrayList<>();
  long[] accounts = {};

  private Sites(Path folder, long seed, PrintWriter log) {
    this.folder = folder;
    this.random = new Random(seed);
    this.log = log;
    cluster =
        LocalCluster.create(
            folder.resolve("cluster"),
            LocalCluster.Spec.of(NODES).withHeapMegabytes(512).withAdvertise(network::proxy));
    yard = cluster.nodes();
  }

  /** Starts the main site and the tellers, runs the script, and returns what went wrong. */
  static List<String> run(Path folder, long seed, PrintWriter log, Script script)
      throws IOException, InterruptedException {
    Sites sites = new Sites(folder, seed, log);
    try (sites.network;
        sites.cluster) {
      try {
        sites.cluster.start();
        sites.cluster.awaitReady(PATIENCE);
        sites.createAccounts();
        sites.seatTellers(TELLERS);
        script.run(sites);
      } catch (CommandException | KeelsonException e) {
        sites.violations.add("The drill of the second site stopped: " + e);
      } finally {
        sites.tellers.forEach(Teller::close);
      }
    }
    return List.copyOf(sites.violations);
  }

  private void createAccounts() {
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
  }

  void seatTellers(int count) {
    while (tellers.size() < count) {
      ClientOptions options =
          optionsFor(yard).withName("teller-" + tellers.size()).withCacheBytes(32 << 20);
      tellers.add(new Teller(options, accounts, violations::add, random.nextLong()));
    }
  }

  /** The workstations stay at the yard, and are given only its addresses. */
  void addMirrors() {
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

  boolean crossesLink(String from, String to) {
    return isFar(from) != isFar(to);
  }

  private boolean isFar(String party) {
    return far.stream().map(Network::node).anyMatch(party::equals);
  }

  void measure(String how, Duration stretch) throws InterruptedException {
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

  long[] latenciesSince(long nanos) {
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

  private boolean isYard(String party) {
    return yard.stream().map(Network::node).anyMatch(party::equals);
  }

  /** Every surviving commit must be in the history, and every cache must agree with a new one. */
  void audit(TakeOver takeOver, List<Integer> site) throws InterruptedException {
    for (Teller teller : tellers) {
      teller.stop();
    }
    try (Database fresh = Database.connect(optionsFor(site))) {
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

  Stream<Teller.Transfer> transfers() {
    return tellers.stream().flatMap(teller -> teller.transfers.stream());
  }

  Stream<Teller.Transfer> lostBy(TakeOver takeOver) {
    return transfers().filter(one -> isLost(one, takeOver));
  }

  private static boolean isLost(Teller.Transfer transfer, TakeOver takeOver) {
    return TakeOver.thatLost(transfer.commit(), List.of(takeOver)) != null;
  }

  void awaitHealth() {
    try (Survey survey = new Survey(optionsFor(cluster.nodes()))) {
      Health health =
          Waiting.poll(PATIENCE, survey::take, now -> now.isHealthy() && now.activity().isEmpty());
      if (!health.isHealthy()) {
        throw new CommandException(health.summary());
      }
    }
  }

  static void await(String what, BooleanSupplier condition) {
    if (!Waiting.until(PATIENCE, condition)) {
      throw new CommandException("Waited in vain for " + what);
    }
  }

  ClientOptions optionsFor(List<Integer> nodes) {
    return ClientOptions.of(nodes.stream().map(cluster::address).toArray(String[]::new));
  }

  String clusterOption(List<Integer> nodes) {
    return "--cluster=" + String.join(",", optionsFor(nodes).addresses());
  }

  /** Runs a command, which must exit with this code, and returns what it printed. */
  static String demand(int exitCode, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int actual = Main.commandLine().setOut(writer).setErr(writer).execute(arguments);
    if (actual != exitCode) {
      throw new CommandException("`" + arguments[0] + "` exited with " + actual + ": " + output);
    }
    return output.toString();
  }

  void demandNoFailedCall() {
    tellers.forEach(
        teller ->
            teller.failures.forEach(
                e -> violations.add("A call failed before the disaster: " + e)));
  }

  /** A destroyed room answers nothing, not even with a reset, until the rule is closed. */
  Network.Rule destroyYard() {
    Network.Rule silence =
        network.disturb((from, to) -> isYard(from) || isYard(to), new Effect.Drop());
    yard.forEach(cluster::kill);
    return silence;
  }

  void awaitCommitsAtFarSite() {
    await(
        "commits at the second site",
        () -> tellers.stream().allMatch(teller -> teller.lastCommit() > TakeOver.FEWEST_SKIPPED));
  }

  TakeOver lastTakeOver() {
    try (AdminClient admin = AdminClient.connect(optionsFor(far))) {
      return admin.takeOvers().getLast();
    }
  }
}
