package dev.keelson.bench.load;

import dev.keelson.bench.hops.Calls;
import dev.keelson.bench.hops.Hops;
import dev.keelson.bench.hops.Trace;
import dev.keelson.bench.load.Workstation.Role;
import dev.keelson.bench.ship.Edits;
import dev.keelson.bench.ship.Part;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Client;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Parallel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The workstations of one process, which keep their caches from step to step. */
public final class Crew implements AutoCloseable {

  private static final long REVIEWER_CACHE_ASSEMBLIES = 2 * Walks.UNDER_REVIEW;

  private final Assignment assignment;
  private final Driver driver;
  private final Ship ship;
  private final Traffic traffic;
  private final FarOffice office;
  private final Scripts scripts;
  private final Walks walks;
  private final Edits edits;
  private final WarmUp warmUp;
  private final Ledger ledger;
  private final Freezer freezer;
  private final SplittableRandom seeds;
  private final Findings findings = new Findings();
  private final LongAdder notifications = new LongAdder();
  private final List<Workstation> engineers = new ArrayList<>();
  private final List<Workstation> hotWriters = new ArrayList<>();
  private final List<Workstation> reporters = new ArrayList<>();
  private final List<Workstation> reviewers = new ArrayList<>();

  /** How long the steps so far have lasted. Homes and reviews move only during steps. */
  private long loadNanos;

  /** When the load would have begun, had there been no pauses between the steps. */
  private volatile long origin;

  /** Connects the workstations. */
  public Crew(Assignment assignment, Driver driver, Ledger ledger) {
    this.assignment = assignment;
    this.driver = driver;
    this.ledger = ledger;
    ship = assignment.ship();
    traffic = assignment.traffic();
    if (ship.hasHeads() && traffic.reports() > 0) {
      throw new IllegalArgumentException("--reports needs a ship without heads");
    }
    office = assignment.far() ? traffic.farOffice() : FarOffice.NONE;
    freezer = new Freezer(assignment.freezeMillis());
    seeds = new SplittableRandom(Part.weight(ship.seed()) + assignment.workstations().hashCode());
    scripts = new Scripts(ship, traffic);
    walks =
        new Walks(
            ship, traffic, (double) assignment.workstations().size() / traffic.workstations());
    edits = new Edits(ship, traffic.rewriteShare());
    Caches caches = assignment.caches();
    warmUp = new WarmUp(ship, traffic, caches, walks);
    var connected = new Workstation[assignment.late() ? 0 : assignment.workstations().size()];
    Parallel.run(
        connected.length,
        16,
        i -> {
          int number = assignment.workstations().get(i);
          String name = "workstation-" + number;
          Client client =
              traffic.upheaval().restart()
                  ? driver.connectWithFile(name, caches.bytesOf(number))
                  : driver.connect(name, caches.bytesOf(number));
          var holdings = new Holdings(edits, caches.assemblies(ship));
          warmUp.assemblies(number).forEach(holdings::warmed);
          connected[i] =
              new Workstation(
                  number, client, office.lanes(traffic.lanes()), engineerRole(number), holdings);
        });
    engineers.addAll(List.of(connected));
    for (int i = 0; i < assignment.hotWriters(); i++) {
      Client client = driver.connect("planner-" + i, (1 << 20) + Caches.planBytes(ship));
      hotWriters.add(
          new Workstation(i, client, traffic.writerLanes(), Role.scripted(scripts::hotWrite)));
    }
    for (int i = 0; i < assignment.reports(); i++) {
      Client client = driver.connect("reporter-" + i, caches.bytes());
      reporters.add(new Workstation(i, client, 1, Role.scripted(scripts::report)));
    }
    for (int i = 0; i < assignment.reviewers(); i++) {
      Client client =
          driver.connect(
              "reviewer-" + i,
              Math.min(caches.bytes(), REVIEWER_CACHE_ASSEMBLIES * ship.assemblyBytes()));
      reviewers.add(
          new Workstation(
              i,
              client,
              traffic.writerLanes(),
              Role.walking((walk, random) -> walks.reviewer(walk, seconds(), random))));
    }
    rehearseRecording();
  }

  /** Fills the caches and starts the watches. Returns the bytes of the objects fetched. */
  public long warm(int threads) {
    var bytes = new LongAdder();
    Parallel.run(
        engineers.size(),
        office.lanes(threads),
        i -> bytes.add(warm(engineers.get(i).client, engineers.get(i).number)));
    return bytes.sum();
  }

  public Result run(Step step) throws InterruptedException {
    var runner = new StepRunner(step, office.leastMillis(), this::newBlank, findings);
    origin = runner.start - step.leadInMillis() * 1_000_000 - loadNanos;
    loadNanos = runner.end - origin;
    recordCalls(engineers, runner.tally.callsOf(Hops.ENGINEERS));
    recordCalls(hotWriters, runner.tally.callsOf(Hops.HOT_WRITERS));
    recordCalls(reviewers, runner.tally.callsOf(Hops.OTHERS));
    recordCalls(reporters, runner.tally.callsOf(Hops.OTHERS));
    List<Workstation> working = weighted(step);
    double share =
        (double) working.size()
            / IntStream.range(0, step.working()).map(number -> traffic.weight(number, step)).sum();
    boolean freezes = assignment.freezeMillis() > 0 && !step.trial();
    if (step.saturates()) {
      runner.closedLoop(working, (int) Math.ceil(share * step.concurrency()));
    } else {
      runner.openLoop(
          working,
          share * step.rate(),
          share * step.overload().rate(),
          traffic.burst(),
          !freezes,
          split());
    }
    runner.openLoop(hotWriters, assignment.hotRate(), assignment.hotRate(), 1, true, split());
    runner.openLoop(reviewers, assignment.reviewRate(), assignment.reviewRate(), 1, true, split());
    runner.closedLoop(reporters, reporters.size());

    CompletableFuture<Void> upheaval =
        CompletableFuture.runAsync(() -> upset(step, runner.start), Thread::startVirtualThread);
    Freezer.sleepUntil(runner.start);
    countUse(runner.tally, -1);
    int frozenHolders = 0;
    if (freezes) {
      Freezer.sleepUntil(runner.start + (runner.end - runner.start) / 5);
      frozenHolders = freezer.freezeSoon();
    }
    Freezer.sleepUntil(runner.end);
    countUse(runner.tally, 1);
    runner.finish();
    upheaval.join();
    findings.lasted(seconds());
    countFullCaches(runner.tally);
    runner.countBehind(Count.WORKSTATIONS_BEHIND, engineers);
    runner.countBehind(Count.WORKSTATIONS_BEHIND, reviewers);
    runner.countBehind(Count.HOT_WRITERS_BEHIND, hotWriters);
    Result result = runner.tally.result(findings.evidence());
    if (!freezes && !(assignment.starved() && !step.trial())) {
      return result;
    }
    Map<Count, Long> counts = new TreeMap<>(result.counts());
    counts
        .keySet()
        .removeAll(
            Set.of(
                Count.STARVED,
                Count.REFUSED,
                Count.UNSERVED,
                Count.WORKSTATIONS_BEHIND,
                Count.HOT_WRITERS_BEHIND,
                Count.HOT_LANE_MICROS,
                Count.HOT_LANE_TURNS,
                Count.LANE_MICROS,
                Count.LANE_TURNS));
    if (freezes) {
      counts.put(Count.FROZEN_WORKSTATIONS, (long) engineers.size());
      counts.put(Count.FROZEN_HOLDERS, (long) frozenHolders);
    }
    return new Result(counts, Map.of(), Map.of(), List.of(), result.failures(), result.evidence());
  }

  @Override
  public void close() {
    List<Client> clients = clients();
    Parallel.run(clients.size(), 16, i -> clients.get(i).close());
  }

  private static void recordCalls(List<Workstation> workstations, Calls.Recorder recorder) {
    workstations.forEach(workstation -> workstation.client.recordCalls(recorder));
  }

  private Role engineerRole(int number) {
    if (!ship.hasHeads()) {
      return Role.scripted((script, random) -> scripts.engineer(script, number, random));
    }
    var model = new ModelCache(ship, assignment.caches().bytesOf(number));
    warmUp.favourites(number).forEach(assembly -> model.read(assembly, -1L));
    return Role.walking(
        (walk, random) -> {
          walks.engineer(walk, number, seconds(), random);
          walk.model = model;
        });
  }

  /** How long the load has been running. */
  private double seconds() {
    return Math.max(0, System.nanoTime() - origin) / 1e9;
  }

  /** The engineers that work, each as many times as its weight. */
  private List<Workstation> weighted(Step step) {
    List<Workstation> entries = new ArrayList<>();
    for (Workstation engineer : engineers) {
      if (engineer.number < step.working()) {
        entries.addAll(Collections.nCopies(traffic.weight(engineer.number, step), engineer));
      }
    }
    if (traffic.workload().isLinked()) {
      Collections.shuffle(entries, split());
    }
    return entries;
  }

  private void upset(Step step, long startNanos) {
    if (step.trial()) {
      return;
    }
    Freezer.sleepUntil(startNanos + step.faultSecond() * 1_000_000_000L);
    List<Runnable> atOnce = new ArrayList<>();
    if (assignment.starved()) {
      Freezer.starve(step.seconds() - step.faultSecond());
    } else if (assignment.late()) {
      assignment.workstations().forEach(number -> atOnce.add(() -> comeLate(number)));
    } else if (traffic.upheaval().restart()) {
      engineers.forEach(engineer -> atOnce.add(engineer.client::restart));
    }
    Parallel.run(atOnce.size(), atOnce.size(), i -> atOnce.get(i).run());
  }

  /** Fills an empty cache with what this engineer's holds. */
  private void comeLate(int number) {
    try (Client client =
        driver.connect("latecomer-" + number, assignment.caches().bytesOf(number))) {
      warm(client, number);
    }
  }

  private long warm(Client client, int number) {
    long bytes = warmUp.fill(client, number);
    if (number < traffic.watchers()) {
      watchPlan(client);
    }
    return bytes;
  }

  private void watchPlan(Client client) {
    var last = new AtomicInteger(-1);
    client.watch(
        0,
        value -> {
          notifications.increment();
          if (value.length != ship.planBytes() || !Part.isIntact(value, value.length, 0)) {
            findings.violation("Wrong bytes: a watcher was given a damaged deck plan");
          } else if (last.getAndSet(Part.version(value)) >= Part.version(value)) {
            findings.violation("Stale read: a watcher was told of changes out of order");
          }
        });
  }

  /** Or else a machine's hundred processes all load this code in the first measured second. */
  private void rehearseRecording() {
    long now = System.nanoTime();
    var tally = new Tally(now, 1, false);
    countUse(tally, 1);
    tally.committed(Kind.HOT_WRITE, true, now, 0, 1);
    tally.traced(Kind.HOT_WRITE, now, new Trace(now, now, false), 0);
    tally.callsOf(Hops.OTHERS).answered("commit", now, now);
  }

  /** Adds the running totals of this process to the tally, or takes them away. */
  private void countUse(Tally tally, int sign) {
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    tally.add(Count.CLIENT_CPU_MICROS, sign * cpu.toNanos() / 1000);
    tally.add(Count.NOTIFICATIONS, sign * notifications.sum());
    for (Client client : clients()) {
      Client.Stats stats = client.stats();
      tally.add(Count.PLAN_FETCHES, sign * stats.planFetches());
      tally.add(Count.HITS, sign * stats.hits());
      tally.add(Count.MISSES, sign * stats.misses());
      tally.add(Count.REQUESTS, sign * stats.requests());
      tally.add(Count.BYTES_SENT, sign * stats.bytesSent());
      tally.add(Count.BYTES_RECEIVED, sign * stats.bytesReceived());
    }
    for (Workstation engineer : engineers) {
      Client.Stats stats = engineer.client.stats();
      tally.add(Count.FETCH_WAITS, sign * stats.fetchWaits());
      tally.add(Count.BYTES_SHIPPED, sign * stats.bytesReceived());
    }
  }

  private void countFullCaches(Tally tally) {
    for (Workstation engineer : engineers) {
      if (assignment.caches().full().contains(engineer.number)) {
        tally.add(Count.FULL_CACHE_BYTES, engineer.client.cachedBytes());
      }
    }
  }

  private List<Client> clients() {
    return Stream.of(engineers, hotWriters, reviewers, reporters)
        .flatMap(List::stream)
        .map(workstation -> workstation.client)
        .toList();
  }

  private Job.Blank newBlank() {
    return new Job.Blank(
        new CheckedTransaction(edits, assignment.run(), ledger, findings, freezer, split()),
        new CheckedWalk(edits, assignment.run(), ledger, findings, freezer, split()));
  }

  private synchronized RandomGenerator split() {
    return seeds.split();
  }
}
