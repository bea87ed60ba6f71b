package dev.keelson.audit.cluster;

import dev.keelson.audit.load.Auditor;
import dev.keelson.audit.load.Chance;
import dev.keelson.audit.load.Desk;
import dev.keelson.audit.record.Event.Count;
import dev.keelson.audit.record.Event.CutOff;
import dev.keelson.audit.record.Event.Faulted;
import dev.keelson.audit.record.Event.Frozen;
import dev.keelson.audit.record.Event.LockAfterLease;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Tape;
import dev.keelson.client.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Strikes with one fault after another, and lets the cluster recover from each. */
public final class Nemesis {
  private final Cluster cluster;
  private final Processes processes;
  private final Network network;
  private final Tape tape;
  private final Office office;
  private final Auditor auditor;
  private final Counters counters;
  private final @Nullable Releases releases;
  private final Random random;

  public Nemesis(
      Cluster cluster,
      Office office,
      Auditor auditor,
      Counters counters,
      @Nullable Releases releases,
      Random random) {
    this.cluster = cluster;
    this.office = office;
    this.auditor = auditor;
    this.counters = counters;
    this.releases = releases;
    this.random = random;
    processes = cluster.processes;
    network = cluster.network;
    tape = cluster.tape;
  }

  /** Half of the faults of a node are aimed at the leader. */
  public void strike(Fault fault) throws IOException, InterruptedException {
    String leader = cluster.leader();
    String node =
        random.nextBoolean() && cluster.nodes.contains(leader)
            ? leader
            : any(List.copyOf(cluster.nodes));
    long start = System.nanoTime();
    System.out.printf(
        "%tT %s (%s, leader %s) at %d%n",
        System.currentTimeMillis(), fault.label(), node, leader, start);
    inflict(fault, node);
    cluster.awaitHealth();
    auditor.listBaselines();
    Thread.sleep(1000);
    tape.add(new Faulted(fault.label(), fault.isMasked, Span.since(start)));
    processes.requireAlive();
  }

  private void inflict(Fault fault, String node) throws IOException, InterruptedException {
    switch (fault) {
      case KILL -> {
        processes.kill(node);
        linger(0, random.nextInt(3) == 0 ? 12 : 3);
        cluster.start(node);
      }
      case RESTART -> cluster.restart(node);
      case FREEZE -> freeze(node);
      case ISOLATE -> cutAmongNodes((from, to) -> from.equals(node) || to.equals(node));
      case MUTE -> cutAmongNodes((from, _) -> from.equals(node));
      case DEAFEN -> cutAmongNodes((_, to) -> to.equals(node));
      case DROP_REPLIES -> cut((from, to) -> from.equals(node) && !Cluster.isNode(to));
      case WIPE -> cluster.wipe(node);
      case ROLL_BACK -> rollBack(node);
      case NEW_DISKS -> {
        for (String each : cluster.nodes) {
          cluster.wipe(each);
          cluster.awaitHealth();
        }
      }
      case WRONG_CLOCK -> {
        processes.shiftClock(node, Duration.ofSeconds(any(List.of(3, -3, 3600, -3600, 864_000))));
        linger(3, 6);
        processes.shiftClock(node, Duration.ZERO);
      }
      case SPLIT -> {
        Set<String> links = new HashSet<>();
        cluster.nodes.forEach(
            from ->
                cluster.nodes.stream()
                    .filter(_ -> random.nextInt(3) == 0)
                    .forEach(to -> links.add(from + to)));
        cutAmongNodes((from, to) -> links.contains(from + to));
      }
      case OUTAGE -> {
        network.sever((from, to) -> Cluster.isNode(from) && Cluster.isNode(to) && !from.equals(to));
        long start = onceInForce();
        linger(11, 14);
        tape.add(new CutOff("", Span.since(start)));
        network.heal(random.nextBoolean());
      }
      case KILL_ALL -> {
        processes.kill(List.copyOf(cluster.nodes));
        linger(0, 3);
        cluster.startAll();
      }
      case REPLACE -> {
        if (cluster.canReplace()) {
          if (random.nextInt(3) == 0) {
            processes.kill(node);
          }
          cluster.replace(node);
        }
      }
      case DAMAGE_HISTORY -> {
        processes.signal(node, "STOP");
        if (Folders.damage(cluster.dataOf(node).resolve("history"), random)) {
          tape.count("history_files_damaged");
        }
        processes.signal(node, "CONT");
        linger(5, 6);
        cluster.wipe(node);
      }
      case SMALL_DISK -> {
        processes.kill(node);
        cluster.start(node, "disk_limit_bytes = " + random.nextInt(30, 150) + "000000\n");
        linger(12, 16);
        processes.kill(node);
        cluster.start(node);
      }
      case FLOOD -> flood(node);
      case KILL_CLIENT -> killClient(any(List.of(Desk.LARGE, Desk.HASTY)));
      case FREEZE_CLIENT ->
          freezeClient(any(List.of(Desk.LARGE, Desk.TINY, Desk.MANY, Desk.HASTY)));
      case CUT_CLIENT -> cutClient(any(List.of(Desk.LARGE, Desk.TINY, Desk.MANY, Desk.HASTY)));
      case SWAP_RELEASE -> Objects.requireNonNull(releases).swap(node);
      case FINISH_UPGRADE -> Objects.requireNonNull(releases).finish();
      case ADD_MIRRORS -> {
        cluster.addMirrors();
        // This desk opens new connections, so it must be given both sites' addresses.
        killClient(Desk.MANY);
      }
      case CUT_MIRRORS -> cut(network::joinsSites);
      case SWITCH_OVER -> cluster.switchOver();
      default -> strikeOffice(fault);
    }
  }

  private void strikeOffice(Fault fault) throws IOException, InterruptedException {
    // Workstations look for their site node at least every 16 s.
    long deadline = System.nanoTime() + 20 * Span.SECOND;
    int served = counters.pollSite();
    while (served < 4 && System.nanoTime() < deadline) {
      served = counters.pollSite();
    }
    tape.add(new Count("at_site_before_" + fault.label(), served));
    Desk desk = any(List.of(Desk.FAR, Desk.FARFILE));
    switch (fault) {
      case KILL_SITE -> {
        processes.kill(Cluster.SITE);
        if (random.nextBoolean() && Folders.damage(cluster.dataOf(Cluster.SITE), random)) {
          tape.count("site_files_damaged");
        }
        linger(0, 3);
        cluster.start(Cluster.SITE);
      }
      case FREEZE_SITE -> freeze(Cluster.SITE);
      case CUT_SITE ->
          cut(
              (from, to) ->
                  network.crossesLongLink(from, to)
                      && (from.equals(Cluster.SITE) || to.equals(Cluster.SITE)));
      case CUT_OFFICE ->
          cutClients(network::crossesLongLink, office.desks.stream().filter(Desk::isFar).toList());
      case LONGER_LINK -> {
        network.setLongLink(Duration.ofMillis(240));
        linger(6, 9);
        network.setLongLink(Cluster.LONG_LINK);
      }
      case KILL_FAR_CLIENT -> killClient(Desk.FARFILE);
      case FREEZE_FAR_CLIENT -> freezeClient(desk);
      case CUT_FAR_CLIENT -> cutClient(desk);
      default -> throw new IllegalArgumentException(fault.label());
    }
  }

  private void freeze(String server) throws IOException, InterruptedException {
    processes.signal(server, "STOP");
    linger(1, random.nextInt(3) == 0 ? 13 : 5);
    processes.signal(server, "CONT");
  }

  private void cutAmongNodes(BiPredicate<String, String> links) {
    cut(links.and((from, to) -> Cluster.isNode(from) && Cluster.isNode(to) && !from.equals(to)));
  }

  private void cut(BiPredicate<String, String> links) {
    network.sever(links);
    linger(2, 7);
    network.heal(random.nextBoolean());
  }

  private void rollBack(String node) throws IOException, InterruptedException {
    Path older = cluster.home.resolve("older");
    processes.signal(node, "STOP");
    Thread.sleep(300);
    Folders.copy(cluster.dataOf(node), older);
    processes.signal(node, "CONT");
    linger(2, 6);
    processes.kill(node);
    Folders.delete(cluster.dataOf(node));
    Files.move(older, cluster.dataOf(node));
    cluster.start(node);
  }

  private void flood(String node) throws IOException, InterruptedException {
    Process crowd = office.start(Desk.CROWD);
    linger(12, 15);
    processes.kill(node);
    cluster.start(node);
    tape.require(
        crowd.waitFor(90, TimeUnit.SECONDS) && crowd.exitValue() == 0,
        Rule.RUN_COMPLETES,
        "the crowd does not end");
    processes.kill(Desk.CROWD.label());
  }

  private void killClient(Desk desk) throws InterruptedException {
    processes.kill(desk.label());
    linger(0, 2);
    office.start(desk);
    linger(2, 3);
  }

  private void freezeClient(Desk desk) throws IOException, InterruptedException {
    long start = System.nanoTime();
    processes.signal(desk.label(), "STOP");
    outwaitLease(List.of(desk));
    processes.signal(desk.label(), "CONT");
    tape.add(new Frozen(desk.prefix(), Span.since(start)));
  }

  private void cutClient(Desk desk) throws InterruptedException {
    cutClients((from, to) -> from.equals(desk.label()) || to.equals(desk.label()), List.of(desk));
  }

  private void cutClients(BiPredicate<String, String> links, List<Desk> desks)
      throws InterruptedException {
    network.sever(links);
    long start = onceInForce();
    outwaitLease(desks);
    desks.forEach(desk -> tape.add(new CutOff(desk.prefix(), Span.since(start))));
    network.heal(random.nextBoolean());
  }

  private void outwaitLease(List<Desk> desks) throws InterruptedException {
    long end = System.nanoTime() + 10 * Span.SECOND;
    try (Database db = Database.connect(cluster.adminOptions())) {
      TimeUnit.NANOSECONDS.sleep(end - System.nanoTime());
      desks.forEach(
          desk ->
              tape.add(
                  new LockAfterLease(db.lockHolder(auditor.data().lockedBy(desk)).orElse(""))));
    }
  }

  /** The time from which no proxy still passes on bytes that it took before a cut. */
  private static long onceInForce() {
    Chance.sleep(100);
    return System.nanoTime();
  }

  private void linger(int leastSeconds, int mostSeconds) {
    Chance.sleep(random.nextInt(1000 * leastSeconds, 1000 * mostSeconds));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
