package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;

import dev.keelson.client.ClientOptions;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.oracle.Operation;
import dev.keelson.simulation.oracle.Oracle;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.SiteMachine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.Workstation;
import dev.keelson.simulation.world.World;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The applications of one run, and what they share. */
final class Workload implements AutoCloseable {
  /** A commit whose outcome its caller never learned. */
  record Doubt(Operation operation, String transactionId) {}

  private static final long ROOMY_CACHE_BYTES = 4 << 20;
  static final long LATE_MICROS = 55 * SECONDS;

  private final World world;
  private final Cluster cluster;
  private final Oracle oracle;
  private final Catalogue catalogue;
  private final Clocks clocks;
  private final HistoryDue historyDue;
  private final CacheFiles cacheFiles;
  private final Menu<Seat.Task> tasks;
  private final Menu<Writer.Way> ways;
  private final long rushMicros;
  private final double distantShare;
  private final @Nullable Office office;
  private final long longestPauseMicros;
  private final List<Seat> seats = new ArrayList<>();
  private final ArrayDeque<Doubt> doubts = new ArrayDeque<>();
  private final Map<Instant, Long> timeAnswers = new TreeMap<>();
  private final NavigableSet<Long> calledTooOld = new TreeSet<>();
  private final NavigableMap<String, Long> baselines = new TreeMap<>();
  private long rushEndMicros;
  private boolean resting;
  private boolean holdsTransactionsOpen;

  Workload(Cluster cluster, Oracle oracle, Setup setup) {
    this.world = cluster.world();
    this.cluster = cluster;
    this.oracle = oracle;
    this.catalogue = new Catalogue(world, setup.largeObjects());
    this.clocks = new Clocks(cluster);
    this.historyDue = new HistoryDue(cluster, oracle);
    this.cacheFiles = new CacheFiles(world);
    this.tasks = new Menu<>(world, Seat.Task.values(), task -> task.weight);
    this.ways = new Menu<>(world, Writer.Way.values(), _ -> 1);
    this.rushMicros = setup.rushMicros();
    this.distantShare = world.chance(0.35) ? 0.7 : 0;
    this.office = distantShare > 0 && world.chance(0.6) ? Office.draw(cluster) : null;
    this.longestPauseMicros = setup.stormMicros() / world.spread(2, 20);
    cluster.addTap(
        new Tap() {
          @Override
          public void onAnswer(Connection connection, Request request, Answer answer) {
            countFetch(connection.workstation(), request, answer);
          }

          @Override
          public void onSiteAnswer(Workstation workstation, Request request, Answer answer) {
            countFetch(workstation, request, answer);
          }
        });
  }

  private void countFetch(Workstation workstation, Request request, Answer answer) {
    if (request instanceof Request.Fetch fetch
        && !fetch.guess()
        && answer.reply() instanceof Reply.Pages) {
      seats.stream()
          .filter(seat -> seat.workstation().equals(workstation))
          .forEach(seat -> seat.onFetched(fetch.queries().size()));
    }
  }

  Cluster cluster() {
    return cluster;
  }

  World world() {
    return world;
  }

  Oracle oracle() {
    return oracle;
  }

  /** The office in which most distant workstations are, if the run has one. */
  Optional<Office> office() {
    return Optional.ofNullable(office);
  }

  Catalogue catalogue() {
    return catalogue;
  }

  Clocks clocks() {
    return clocks;
  }

  HistoryDue historyDue() {
    return historyDue;
  }

  /** The commits that could not be read so far, since they were too old. */
  NavigableSet<Long> calledTooOld() {
    return calledTooOld;
  }

  /** By name, the commits of the baselines that were acknowledged, and that nobody has dropped. */
  NavigableMap<String, Long> baselines() {
    return baselines;
  }

  /** The commits to which times have led so far. */
  Map<Instant, Long> timeAnswers() {
    return timeAnswers;
  }

  List<Seat> seats() {
    return List.copyOf(seats);
  }

  /** A client with the default patience, which does only what it is told. */
  Seat newVisitor() {
    Workstation workstation = cluster.addWorkstation();
    return new Seat(this, workstation, options(workstation.toString()), false);
  }

  /** Starts an application with a cache of any size, down to none. */
  void addSeat(boolean keepsIndex) {
    ClientOptions options =
        options("seat" + seats.size())
            .withCacheBytes(world.chance(0.5) ? ROOMY_CACHE_BYTES : world.spread(64, 1 << 18))
            .withCacheFile(world.chance(0.3) ? cacheFiles.create() : null)
            .withTimeout(Duration.ofNanos(1000 * world.spread(300 * MILLIS, 20 * SECONDS)));
    seats.add(start(options, keepsIndex));
  }

  /** Starts an application that only glances at what others change, and so pulls its pages. */
  void addGlancer() {
    seats.add(start(options(Seat.GLANCER), false));
  }

  /** Ends an application, abruptly or not, and starts it again. */
  void restart(Seat seat, boolean crash) {
    Runnable replace =
        () -> {
          if (seats.contains(seat)) {
            Path file = seat.options().cacheFile();
            Path left = file == null ? null : cacheFiles.afterCrash(file);
            seat.crash();
            seats.set(
                seats.indexOf(seat), start(seat.options().withCacheFile(left), seat.keepsIndex()));
          }
        };
    if (crash) {
      replace.run();
    } else {
      seat.leave(replace);
    }
  }

  /** Restarts the applications that were given only the addresses of nodes that have left. */
  void redirect(List<Machine> members) {
    for (Seat seat : seats()) {
      if (members.stream().map(Machine::address).noneMatch(seat.options().addresses()::contains)) {
        restart(seat, true);
      }
    }
  }

  /** Lets no more calls begin. Explicit transactions may be left open. */
  void startResting(boolean holdOpen) {
    resting = true;
    holdsTransactionsOpen = holdOpen;
  }

  /**
   * Waits until no client is committing. Late in the minute after the faults, it returns false if
   * all that is left are bulk loads of clients with no cache.
   */
  boolean awaitRest(long healedMicros) {
    seats.forEach(Seat::forgivePausesOfLoads);
    world.await(
        Cluster.PATIENCE_MICROS,
        () -> isIdle() || (world.nowMicros() - healedMicros > LATE_MICROS && onlyLoadsAreLeft()),
        () -> "a client's call never ends. " + cluster.describe());
    return isIdle();
  }

  /** Waits until no client is committing, for a minute at most. */
  void awaitRest() {
    awaitRest(Long.MAX_VALUE);
  }

  /** Runs these probes, and waits for the bulk loads. All the while, those must keep their pace. */
  void awaitLoads(Runnable probes) {
    seats.forEach(seat -> seat.soleLoads().forEach(BulkLoad::startPacing));
    checkPace();
    probes.run();
    world.await(Long.MAX_VALUE, this::isIdle, cluster::describe);
  }

  private void checkPace() {
    if (!onlyLoadsAreLeft()
        || !seats.stream()
            .flatMap(seat -> seat.soleLoads().stream())
            .allMatch(BulkLoad::keepsPace)) {
      throw new Violation(
          "progress", "a bulk load falls behind its round trips. " + cluster.describe());
    } else if (!isIdle()) {
      world.after(10 * MILLIS, this::checkPace);
    }
  }

  private boolean isIdle() {
    return seats.stream().allMatch(Seat::isIdle);
  }

  private boolean onlyLoadsAreLeft() {
    return seats.stream()
        .filter(seat -> !seat.isIdle())
        .allMatch(
            seat -> seat.options().cacheBytes() < ROOMY_CACHE_BYTES && !seat.soleLoads().isEmpty());
  }

  void resume() {
    resting = false;
    rushEndMicros = world.nowMicros() + rushMicros;
    doubts.clear();
    timeAnswers.clear();
    calledTooOld.clear();
  }

  boolean isResting() {
    return resting;
  }

  /** Whether all work on the few hottest objects just now, with hardly a pause. */
  boolean isRushing() {
    return world.nowMicros() < rushEndMicros;
  }

  boolean holdsTransactionsOpen() {
    return holdsTransactionsOpen;
  }

  Seat.Task nextTask() {
    return tasks.next();
  }

  Writer.Way nextWay() {
    return ways.next();
  }

  long pauseMicros() {
    return world.spread(MILLIS, isRushing() ? 40 * MILLIS : longestPauseMicros);
  }

  void addDoubt(Doubt doubt) {
    doubts.add(doubt);
  }

  @Nullable Doubt takeDoubt() {
    return doubts.poll();
  }

  /** Crashes every application, and the site node. */
  @Override
  public void close() {
    seats.forEach(Seat::crash);
    seats.clear();
    office().map(Office::site).ifPresent(SiteMachine::crash);
    cacheFiles.close();
  }

  private Seat start(ClientOptions like, boolean keepsIndex) {
    ClientOptions options =
        new ClientOptions(
            addresses(), like.name(), like.cacheBytes(), like.cacheFile(), like.timeout(), null);
    Seat seat = new Seat(this, cluster.addWorkstation(), options, keepsIndex);
    seat.workstation().forceRarePaths(world.pick(List.of(0.0, 0.0, 0.3, 1.0)));
    boolean isInOffice = false;
    if (world.chance(distantShare)) {
      // Connecting takes three round trips, which must fit in the timeout on a fast clock too.
      long farthestMicros = Math.min(240, like.timeout().toMillis() / 4) * MILLIS;
      if (office != null && office.roundTripMicros() <= farthestMicros) {
        cluster.moveAway(seat.workstation(), office.roundTripMicros());
        isInOffice = true;
      } else {
        cluster.moveAway(seat.workstation(), world.spread(20 * MILLIS, farthestMicros));
      }
    }
    if (office != null && !isInOffice) {
      cluster
          .network()
          .delay(seat.workstation().site(), office.site().host().site(), office.roundTripMicros());
    }
    seat.startThreads(seat.onlyGlances() ? 1 : world.random().nextInt(1, 4));
    return seat;
  }

  private List<String> addresses() {
    return cluster.machines().stream().map(Machine::address).toList();
  }

  private ClientOptions options(String name) {
    return ClientOptions.of(addresses().toArray(String[]::new))
        .withName(name)
        .withCacheBytes(ROOMY_CACHE_BYTES);
  }
}
