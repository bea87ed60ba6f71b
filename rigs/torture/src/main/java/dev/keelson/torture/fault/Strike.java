package dev.keelson.torture.fault;

import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.cli.local.LocalSite;
import dev.keelson.protocol.Hello;
import dev.keelson.torture.fault.Network.Effect;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Span;
import dev.keelson.torture.history.HistoryFile;
import dev.keelson.torture.workload.Cargo;
import dev.keelson.torture.workload.Fleet;
import dev.keelson.torture.workload.Supervisor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** One fault, from its start until its cause has been removed. */
final class Strike {
  /** What faults act on. */
  record Scene(Rig rig, Fleet fleet, Supervisor supervisor, HistoryFile history) {
    /** Waits until every workstation has committed again. */
    void awaitCommits() throws InterruptedException {
      long now = history.now();
      Rig.await("workstations to commit", () -> fleet.idleSince(now));
    }
  }

  /** Longer than a lease. */
  private static final long LONG_SILENCE_MILLIS = 11_500;

  final FaultKind kind;

  /** A node or, for a client's fault, a desk. */
  final int victim;

  /** Whether callers are promised no error, if no other fault overlaps. */
  boolean tolerated = true;

  /** Whether a node is stopped, or cut off from another. */
  boolean takesNodeAway;

  /** Whether most of a shard's replicas may have had no room for its history. */
  boolean crowdsOutHistory;

  /** The commit up to which cargo may have pushed history out of the shares, or 0. */
  long cargoPushesOutUntil;

  /** Whether a node may be killed while it drains, which loses one more disk. */
  boolean mayKillForGood;

  String client = "";
  final List<String> notes = new ArrayList<>();

  private final Scene scene;
  private final Rig rig;
  private final LocalCluster cluster;
  private final RandomGenerator random;
  private final String node;

  /** The nodes that no fault of this episode has for its victim. */
  private List<Integer> bystanders = List.of();

  Strike(Scene scene, FaultKind kind, int victim, RandomGenerator random) {
    this.scene = scene;
    this.rig = scene.rig;
    this.cluster = rig.cluster;
    this.kind = kind;
    this.takesNodeAway = kind.takesNodeAway();
    this.victim = victim;
    this.random = random;
    this.node = Network.node(victim);
  }

  void run(List<Integer> bystanders) throws IOException, InterruptedException {
    this.bystanders = bystanders;
    switch (kind) {
      case KILL -> crash(victim);
      case RESTART -> restart();
      case KILL_ALL -> killAll();
      case PAUSE -> freeze(cluster.pid(victim), shortWhile());
      case ISOLATE -> isolate();
      case SPLIT -> split();
      case ONE_WAY -> oneWay();
      case CUT_LINK -> cutLink();
      case RESET -> reset(between(node::equals, Network::isNode), _ -> true);
      case RESET_BULK -> reset(between(node::equals, Network::isNode), Network::isBulk);
      case RESET_CLIENTS -> reset(between(node::equals, Strike::isWorkstation), _ -> true);
      case FORGET_LINKS -> forgetLinks();
      case DELAY -> delay();
      case SLOW_NETWORK -> slowDown(Slowdown.NETWORK);
      case LOSS -> slowDown(Slowdown.LOSS);
      case SLOW_CPU -> slowDown(Slowdown.CPU);
      case SLOW_FSYNC -> slowDown(Slowdown.FSYNC);
      case HUNG_DISK -> slowDown(Slowdown.HUNG_DISK);
      case DROP_REPLIES ->
          disturb((from, to) -> from.equals(node) && isWorkstation(to), new Effect.Drop());
      case CUT_GATEWAY -> cut(anyWay(node::equals, Strike::isWorkstation));
      case WIPE -> wipe(victim);
      case ROLL_BACK -> rollBack();
      case CORRUPT -> corrupt();
      case READ_ERRORS -> failReads();
      case BAD_SECTOR -> spoilHistoryFile();
      case FULL_DISK -> fillDisks();
      case REPLACE_DISKS -> replaceDisks();
      case SMALL_DISKS -> overfillSmallDisks();
      case CLOCK_STEP -> stepClock();
      case CLOCK_SKEW -> skewClocks();
      case KILL_CLIENT -> killClient();
      case PAUSE_CLIENT -> pauseClient();
      case CUT_CLIENT -> cutClient();
      case KILL_SITE -> killSite();
      case PAUSE_SITE -> freeze(siteInUse().pid().orElseThrow(), anyWhile());
      case CUT_SITE -> cutSite();
      case SLOW_SITE -> slowSite();
      case ADD_NODE -> addNode();
      case DRAIN_NODE -> drainNode();
      case BACKUP -> backUp();
      case UPGRADE -> notes.add(rig.upgrade.advance(everyNodeLeft(), random));
    }
    if (kind.needsSite()) {
      rig.office.comeBackLater();
    }
  }

  // Processes

  private void crash(int target) throws InterruptedException {
    cluster.kill(target);
    Thread.sleep(random.nextLong(2500));
    cluster.start(target);
  }

  private void restart() {
    cluster.stop(victim);
    cluster.start(victim);
  }

  private void slowDown(Slowdown how) throws IOException, InterruptedException {
    how.inflict(cluster, rig.network, victim, 2000 + shortWhile());
  }

  private void killAll() throws IOException, InterruptedException {
    tolerated = false;
    List<Integer> nodes = everyNodeLeft();
    Signals.send("KILL", nodes.stream().mapToLong(cluster::pid).toArray());
    nodes.forEach(cluster::kill);
    Thread.sleep(random.nextLong(3000));
    for (int target : nodes) {
      cluster.start(target);
      Thread.sleep(random.nextLong(300));
    }
  }

  private Span freeze(long pid, long millis) throws IOException, InterruptedException {
    Signals.send("STOP", pid);
    try {
      return sleep(millis);
    } finally {
      Signals.send("CONT", pid);
    }
  }

  // The network

  private void isolate() throws InterruptedException {
    boolean clientsToo = choose("from clients too");
    cut(
        between(
            node::equals, other -> Network.isNode(other) || (clientsToo && isWorkstation(other))));
  }

  private void split() throws InterruptedException {
    tolerated = false;
    List<Integer> others = new ArrayList<>(rig.members);
    others.removeIf(other -> other == victim);
    Collections.shuffle(others, random);
    Set<String> side = new TreeSet<>(Set.of(node));
    others.stream()
        .limit(random.nextInt(1, Math.max(2, others.size())))
        .map(Network::node)
        .forEach(side::add);
    notes.add("with " + side);
    cut(anyWay(side::contains, other -> Network.isNode(other) && !side.contains(other)));
  }

  private void oneWay() throws InterruptedException {
    cut(
        choose("deaf")
            ? (from, to) -> to.equals(node) && Network.isNode(from)
            : (from, to) -> from.equals(node) && Network.isNode(to));
  }

  private void cutLink() throws InterruptedException {
    List<Integer> others = rig.members.stream().filter(other -> other != victim).toList();
    String other = Network.node(others.get(random.nextInt(others.size())));
    notes.add("and " + other);
    cut(anyWay(node::equals, other::equals));
  }

  private void reset(BiPredicate<String, String> fromTo, Predicate<Hello> which)
      throws InterruptedException {
    int lifeMillis = 4 << random.nextInt(8);
    notes.add("each within " + lifeMillis + " ms");
    rig.network.keepResetting(fromTo, which, lifeMillis, shortWhile());
  }

  /** Nothing mends them. The nodes must find out, and dial again. */
  private void forgetLinks() throws InterruptedException {
    Predicate<Hello> which = choose("for large messages") ? Network::isBulk : _ -> true;
    rig.network.forget(between(node::equals, Network::isNode), which);
    Rig.await("the nodes to end their dead connections", rig.network::forgotten);
  }

  private void delay() throws InterruptedException {
    int millis = 10 << random.nextInt(5);
    notes.add("by up to " + millis + " ms");
    disturb(between(node::equals, _ -> true), new Effect.Delay(millis));
  }

  private void cut(BiPredicate<String, String> fromTo) throws InterruptedException {
    disturb(fromTo, blockage());
  }

  private void disturb(BiPredicate<String, String> fromTo, Effect effect)
      throws InterruptedException {
    try (Network.Rule _ = rig.network.disturb(fromTo, effect)) {
      Thread.sleep(shortWhile());
    }
  }

  private Effect blockage() {
    return choose("then reset") ? new Effect.Drop() : new Effect.Hold();
  }

  private BiPredicate<String, String> anyWay(Predicate<String> one, Predicate<String> other) {
    if (choose("both ways")) {
      return between(one, other);
    }
    return choose("outwards")
        ? (from, to) -> one.test(from) && other.test(to)
        : (from, to) -> other.test(from) && one.test(to);
  }

  private static BiPredicate<String, String> between(
      Predicate<String> one, Predicate<String> other) {
    return (from, to) -> (one.test(from) && other.test(to)) || (other.test(from) && one.test(to));
  }

  private static boolean isWorkstation(String party) {
    return !Network.isNode(party) && !party.equals("operator");
  }

  // Disks

  private void wipe(int target) throws IOException, InterruptedException {
    cluster.kill(target);
    Disks.wipe(cluster.dataFolder(target));
    crash(target);
  }

  private void replaceDisks() throws IOException, InterruptedException {
    for (int target : everyNodeLeft()) {
      wipe(target);
      rig.awaitWhole();
    }
  }

  private void rollBack() throws IOException, InterruptedException {
    Path data = cluster.dataFolder(victim);
    Path copy = Files.createTempDirectory(rig.folder, "old-disk");
    long pid = cluster.pid(victim);
    Signals.send("STOP", pid);
    Disks.copy(data, copy);
    Signals.send("CONT", pid);
    Thread.sleep(shortWhile());
    cluster.kill(victim);
    Disks.wipe(data);
    Disks.copy(copy, data);
    Disks.wipe(copy);
    Files.delete(copy);
    cluster.start(victim);
  }

  /**
   * The node may refuse to start, stop later, or find the damage harmless. The values will tell.
   */
  private void corrupt() throws IOException, InterruptedException {
    cluster.kill(victim);
    notes.add(Disks.corrupt(cluster.dataFolder(victim), random));
    cluster.start(victim);
    for (int polls = 0; polls < 50 && cluster.isRunning(victim); polls++) {
      Thread.sleep(100);
    }
    notes.add(cluster.isRunning(victim) ? "ran" : "refused");
    wipe(victim);
  }

  private void failReads() throws IOException, InterruptedException {
    try (UnreadableDisk disk = new UnreadableDisk(rig, victim)) {
      disk.spoilAll();
      takesNodeAway = choose("as it starts");
      if (takesNodeAway) {
        crash(victim);
      }
      Thread.sleep(3000 + shortWhile());
      if (!takesNodeAway) {
        notes.add(disk.failures());
      }
    }
  }

  private void spoilHistoryFile() throws IOException, InterruptedException {
    try (UnreadableDisk disk = new UnreadableDisk(rig, victim)) {
      notes.add(disk.awaitRepairOfHistory(random));
      notes.add(disk.failures());
    }
  }

  private void fillDisks() throws IOException, InterruptedException {
    tolerated = random.nextInt(3) > 0;
    List<Integer> nodes = tolerated ? List.of(victim) : everyNodeLeft();
    notes.add("on " + nodes);
    for (int target : nodes) {
      Disks.fill(cluster.dataFolder(target), Rig.DISK_LIMIT_BYTES);
    }
    Thread.sleep(2000 + shortWhile());
    for (int target : nodes) {
      Disks.makeRoom(cluster.dataFolder(target));
    }
  }

  /**
   * The disks stay small until the cluster has come through the next failure. While one is full its
   * shards must not grow, and writes may be refused.
   */
  private void overfillSmallDisks() throws IOException, InterruptedException {
    List<Integer> nodes = everyNodeLeft();
    List<Integer> small = nodes.subList(0, random.nextInt((nodes.size() - 1) / 2) + 1);
    tolerated = small.size() <= (rig.replication - 1) / 2;
    notes.add("on " + small);
    SmallDisks disks = new SmallDisks(scene, small);
    disks.install();
    Cargo cargo = scene.supervisor.cargo(rig.addresses(), random);
    crowdsOutHistory = !tolerated;
    try {
      notes.add(disks.overfill(cargo));
      Rig.await("deletions to pass", cargo::delete);
      disks.awaitRoom();
    } finally {
      disks.stopWatching();
    }
    rig.awaitWhole();
    scene.awaitCommits();
    int other = nodes.getLast();
    notes.add("then killing " + other);
    cluster.kill(other);
    Thread.sleep(shortWhile());
    scene.awaitCommits();
    cluster.start(other);
    rig.awaitWhole();
    disks.remove();
    // Deleted cargo counts twice, and its few commits can push out any number of earlier ones.
    if (disks.hasFilledShares() || rig.isHistoryNearItsShare()) {
      cargoPushesOutUntil = cargo.goneBy();
    }
  }

  // Clocks

  /** One wrong clock excuses no wrong time. */
  private void stepClock() throws IOException, InterruptedException {
    takesNodeAway = choose("then killed");
    long pid = setClockWrong(victim, Clocks.drawError(random));
    Thread.sleep(shortWhile());
    if (takesNodeAway) {
      cluster.kill(victim);
    }
    rig.clocks.setRight(pid);
    cluster.start(victim);
  }

  private void skewClocks() throws IOException, InterruptedException {
    boolean alike = choose("all alike");
    Duration shared = Clocks.drawError(random);
    long from = scene.history.now();
    Map<Long, Duration> errors = new HashMap<>();
    for (int target : everyNodeLeft()) {
      Duration error = alike ? shared : Clocks.drawError(random);
      errors.put(setClockWrong(target, error), error);
    }
    Thread.sleep(2000 + shortWhile());
    for (long pid : errors.keySet()) {
      rig.clocks.setRight(pid);
    }
    Span span = new Span(from, scene.history.now());
    for (Duration error : Set.copyOf(errors.values())) {
      scene.history.add(new Event.ClocksWrong(span, error.toMillis() * 1000));
    }
  }

  private long setClockWrong(int target, Duration error) throws IOException {
    notes.add("%d by %+d s".formatted(target, error.toSeconds()));
    long pid = cluster.pid(target);
    rig.clocks.setWrong(pid, error);
    return pid;
  }

  // Clients

  private void killClient() throws IOException, InterruptedException {
    client = scene.fleet.at(victim).name();
    if (random.nextInt(3) == 0) {
      // Only a client that has ended in good order is sure to leave a cache file behind.
      notes.add("after a restart");
      scene.fleet.finish(victim);
      scene.fleet.start(victim, rig.addresses());
      client = scene.fleet.at(victim).name();
      Thread.sleep(shortWhile());
    }
    scene.fleet.kill(victim);
    silenced(new Span(scene.history.now(), Long.MAX_VALUE));
    Thread.sleep(random.nextLong(1500));
    scene.fleet.start(victim, rig.addresses());
  }

  private void pauseClient() throws IOException, InterruptedException {
    client = scene.fleet.at(victim).name();
    silenced(freeze(scene.fleet.at(victim).pid(), anyWhile()));
  }

  private void cutClient() throws InterruptedException {
    client = scene.fleet.at(victim).name();
    BiPredicate<String, String> fromTo = anyWay(client::equals, _ -> true);
    try (Network.Rule _ = rig.network.disturb(fromTo, blockage())) {
      Span span = sleep(anyWhile());
      if (fromTo.test(client, Network.node(1))) {
        silenced(span);
      }
    }
  }

  private void silenced(Span span) {
    scene.history.add(new Event.Silenced(client, span));
  }

  // The distant office

  private LocalSite siteInUse() {
    rig.office.moveAway();
    return rig.awaitSite(Math.min(1, scene.fleet.size() - 1));
  }

  private void killSite() throws IOException, InterruptedException {
    LocalSite site = siteInUse();
    site.close();
    if (choose("damaged")) {
      notes.add(Disks.corrupt(site.logFile().resolveSibling(ClusterFolder.DEFAULT_DATA), random));
    }
    Thread.sleep(random.nextLong(2500));
    site.start();
  }

  private void cutSite() throws InterruptedException {
    var _ = siteInUse();
    cut(
        anyWay(
            DistantOffice.SITE::equals,
            choose("from the cluster") ? Network::isNode : Strike::isWorkstation));
  }

  private void slowSite() throws InterruptedException {
    var _ = siteInUse();
    int bytesPerMilli = 250 << random.nextInt(4);
    notes.add(bytesPerMilli / 125 + " Mbit/s");
    try (Network.Rule _ = rig.network.disturb(DistantOffice::crosses, new Effect.Late(200, 2))) {
      disturb(DistantOffice::crosses, new Effect.Narrow(bytesPerMilli));
    }
  }

  // Operations

  private void addNode() throws InterruptedException {
    int added = rig.addNode();
    notes.add("adding node " + added);
    Thread.sleep(random.nextLong(1000));
    crash(choose("killing the new one") ? added : victim);
  }

  private void drainNode() throws InterruptedException {
    Rig.insist(() -> rig.admin.drainNode(victim));
    Thread.sleep(random.nextLong(300));
    if (mayKillForGood && (bystanders.isEmpty() || choose("killing it"))) {
      cluster.kill(victim);
    } else if (!bystanders.isEmpty()) {
      crash(bystanders.get(random.nextInt(bystanders.size())));
    }
    rig.members.remove(victim);
    Rig.await("node " + victim + " to leave", this::nodesThatListVictim);
    cluster.kill(victim);
  }

  private List<String> nodesThatListVictim() {
    return rig.members.stream()
        .flatMap(member -> rig.status(member).stream())
        .filter(status -> status.members().stream().anyMatch(member -> member.node() == victim))
        .map(status -> status.node() + ": " + status.waiting() + status.members() + status.shards())
        .toList();
  }

  /** Takes one backup after another until the node is back, so that one is under way as it dies. */
  private void backUp() throws IOException {
    long downMillis = random.nextLong(2500);
    CompletableFuture<Void> back =
        CompletableFuture.runAsync(() -> cluster.kill(victim), after(random.nextLong(200, 800)))
            .thenCompose(
                _ -> CompletableFuture.runAsync(() -> cluster.start(victim), after(downMillis)));
    while (!back.isDone()) {
      scene.supervisor.backUp(rig.addresses(), rig.folder.resolve("backup"));
    }
    back.join();
  }

  private static Executor after(long millis) {
    return CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS);
  }

  private List<Integer> everyNodeLeft() {
    return Stream.concat(Stream.of(victim), bystanders.stream()).toList();
  }

  private boolean choose(String note) {
    boolean chosen = random.nextBoolean();
    if (chosen) {
      notes.add(note);
    }
    return chosen;
  }

  private long shortWhile() {
    return random.nextLong(500, 4000);
  }

  private long anyWhile() {
    return random.nextInt(3) == 0 ? LONG_SILENCE_MILLIS : shortWhile();
  }

  private Span sleep(long millis) throws InterruptedException {
    long from = scene.history.now();
    Thread.sleep(millis);
    return new Span(from, scene.history.now());
  }
}
