package dev.keelson.torture.fault;

import dev.keelson.torture.fault.FaultKind.Target;
import dev.keelson.torture.history.Clock;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Span;
import dev.keelson.torture.history.HistoryFile;
import dev.keelson.torture.workload.Cargo;
import dev.keelson.torture.workload.Fleet;
import dev.keelson.torture.workload.Supervisor;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/**
 * Deals faults from a shuffled deck, so that every kind comes equally often, in episodes: one fault
 * or a few at once, half of the time aimed at the leader, and then a wait until the cluster is
 * whole and every workstation commits again.
 */
public final class Nemesis {
  private static final int OVERLAP_PERCENT = 25;
  private static final long CALM_MILLIS = 500;
  private static final Executor THREAD_EACH = work -> Thread.ofPlatform().daemon().start(work);

  private final Strike.Scene scene;
  private final Rig rig;
  private final List<FaultKind> kinds;
  private final SplittableRandom random;
  private final PrintWriter log;
  private final List<FaultKind> deck = new ArrayList<>();

  public Nemesis(
      Rig rig,
      Fleet fleet,
      Supervisor supervisor,
      HistoryFile history,
      List<FaultKind> kinds,
      long seed,
      PrintWriter log) {
    this.scene = new Strike.Scene(rig, fleet, supervisor, history);
    this.rig = rig;
    this.kinds = kinds;
    this.random = new SplittableRandom(seed);
    this.log = log;
  }

  /** Adds nodes under load, one at a time, until the cluster has its size. */
  public void grow() throws InterruptedException {
    while (rig.members.size() < rig.size) {
      awaitRecovery();
      log.printf(
          "%s %7s  %-13s node %d%n",
          Clock.format(scene.history().now()), "", "grow", rig.addNode());
    }
  }

  /** Stores more on each node than its history's share, as every real cluster has. */
  public void loadBallast() {
    Cargo cargo = scene.supervisor().cargo(rig.addresses(), random.split());
    long wanted = Rig.BALLAST_BYTES * rig.size / rig.replication;
    for (long offered = 0; offered < wanted; offered += Cargo.LOAD_BYTES) {
      cargo.load();
    }
    scene.supervisor().auditHistory(Supervisor.Room.NONE);
  }

  /**
   * Starts episodes until the time is up.
   *
   * @throws Rig.StuckException if the cluster does not recover from one
   */
  public void run(Duration duration) throws InterruptedException {
    awaitRecovery();
    long end = scene.history().now() + duration.toNanos() / 1000;
    while (scene.history().now() < end) {
      Thread.sleep(CALM_MILLIS);
      if (!kinds.isEmpty()) {
        scene.supervisor().keepBaseline();
        episode();
      }
    }
  }

  private void episode() throws InterruptedException {
    int leader = rig.leader();
    List<Integer> nodes = new ArrayList<>(rig.members);
    Collections.shuffle(nodes, random);
    if (random.nextBoolean()) {
      Collections.swap(nodes, 0, nodes.indexOf(leader));
    }
    List<Strike> strikes = deal(nodes);
    long start = scene.history().now();
    try {
      carryOut(strikes, nodes);
      awaitRecovery();
    } finally {
      Span span = new Span(start, scene.history().now());
      for (Strike strike : strikes) {
        record(strike, span, leader, strikes);
      }
    }
    strikes.forEach(strike -> scene.supervisor().excuseHistoryUntil(strike.cargoPushesOutUntil));
    scene.supervisor().auditHistory(roomForHistory(strikes));
  }

  private Supervisor.Room roomForHistory(List<Strike> strikes) {
    boolean losesDisk = strikes.stream().anyMatch(strike -> strike.kind.mayLoseDisk());
    if (strikes.stream()
        .anyMatch(strike -> strike.kind.fillsDisks() && (losesDisk || strike.crowdsOutHistory))) {
      return Supervisor.Room.NONE;
    }
    // What cargo pushed out is excused already, and all since must be there.
    boolean isCargo = strikes.stream().anyMatch(strike -> strike.cargoPushesOutUntil > 0);
    return !isCargo && rig.isHistoryNearItsShare() ? Supervisor.Room.SHORT : Supervisor.Room.AMPLE;
  }

  /** Takes each fault's victim from the list, which leaves the bystanders. */
  private List<Strike> deal(List<Integer> nodes) {
    if (deck.isEmpty()) {
      deck.addAll(kinds);
      Collections.shuffle(deck, random);
    }
    int wanted = random.nextInt(100) < OVERLAP_PERCENT ? random.nextInt(2, 4) : 1;
    List<Strike> strikes = new ArrayList<>();
    while (strikes.size() < wanted && !deck.isEmpty() && !nodes.isEmpty()) {
      if (!fits(deck.getLast(), strikes)) {
        break;
      }
      FaultKind kind = keepingSize(deck.removeLast());
      int victim =
          switch (kind.target) {
            case CLIENT -> random.nextInt(scene.fleet().size());
            case SITE -> 0;
            default -> nodes.removeFirst();
          };
      strikes.add(new Strike(scene, kind, victim, random.split()));
    }
    boolean diskToSpare = hasDiskToSpare(strikes);
    strikes.forEach(strike -> strike.mayKillForGood = diskToSpare);
    return strikes;
  }

  /** The promises hold while only a minority of each group has lost its disk. */
  private boolean fits(FaultKind kind, List<Strike> others) {
    if (others.stream().anyMatch(other -> other.kind.target == Target.ALONE)) {
      return false;
    }
    long alike = others.stream().filter(other -> other.kind.target == kind.target).count();
    boolean sharesBystanders = others.stream().anyMatch(other -> touchesBystanders(other.kind));
    return switch (kind.target) {
      case DISK -> hasDiskToSpare(others);
      case ALONE -> others.isEmpty();
      case CLIENT, SITE -> alike == 0;
      case NODE, CLUSTER, MEMBERSHIP -> !(touchesBystanders(kind) && sharesBystanders);
    };
  }

  private boolean hasDiskToSpare(List<Strike> strikes) {
    long lost = strikes.stream().filter(strike -> strike.kind.target == Target.DISK).count();
    return lost < (rig.replication - 1) / 2;
  }

  private static boolean touchesBystanders(FaultKind kind) {
    return kind.target == Target.CLUSTER
        || kind.target == Target.MEMBERSHIP
        || kind == FaultKind.FULL_DISK;
  }

  /** Adds and drains by turns, whichever was drawn. */
  private FaultKind keepingSize(FaultKind kind) {
    if (kind.target != Target.MEMBERSHIP) {
      return kind;
    }
    return rig.members.size() > rig.size ? FaultKind.DRAIN_NODE : FaultKind.ADD_NODE;
  }

  private void carryOut(List<Strike> strikes, List<Integer> bystanders) {
    List<CompletableFuture<Void>> running = new ArrayList<>();
    for (Strike strike : strikes) {
      long delayMillis = running.isEmpty() ? 0 : random.nextLong(1500);
      running.add(
          CompletableFuture.runAsync(() -> carryOut(strike, delayMillis, bystanders), THREAD_EACH));
    }
    try {
      CompletableFuture.allOf(running.toArray(CompletableFuture[]::new)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static void carryOut(Strike strike, long delayMillis, List<Integer> bystanders) {
    try {
      Thread.sleep(delayMillis);
      strike.run(bystanders);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("Could not carry out " + strike.kind.label() + ": " + e, e);
    }
  }

  private void awaitRecovery() throws InterruptedException {
    rig.awaitWhole();
    scene.awaitCommits();
  }

  private void record(Strike strike, Span span, int leader, List<Strike> all) {
    List<String> words = new ArrayList<>(strike.notes);
    words.addFirst(
        switch (strike.kind.target) {
          case CLIENT -> strike.client;
          case SITE -> DistantOffice.SITE;
          default -> (strike.victim == leader ? "leader " : "node ") + strike.victim;
        });
    if (all.size() > 1) {
      words.add("overlapping");
    }
    String detail = String.join(", ", words);
    boolean tolerated =
        strike.tolerated && all.stream().filter(each -> each.kind.hindersNodes()).count() <= 1;
    scene
        .history()
        .add(new Event.Fault(strike.kind.label(), detail, span, tolerated, strike.client));
    if (strike.takesNodeAway) {
      scene.history().add(new Event.NodeAway(span));
    }
    log.printf(
        "%s %5.1f s  %-13s %s%n",
        Clock.format(span.from()), span.micros() / 1e6, strike.kind.label(), detail);
    log.flush();
  }
}
