package dev.keelson.bench;

import dev.keelson.bench.features.FeaturesCommand;
import dev.keelson.bench.floor.Outcome;
import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.load.Audit;
import dev.keelson.bench.load.Caches;
import dev.keelson.bench.load.Evidence;
import dev.keelson.bench.load.Overload;
import dev.keelson.bench.load.Traffic;
import dev.keelson.bench.load.Workload;
import dev.keelson.bench.oo7.Oo7;
import dev.keelson.bench.oo7.Size;
import dev.keelson.bench.run.Conductor;
import dev.keelson.bench.run.Fleet;
import dev.keelson.bench.run.Load;
import dev.keelson.bench.run.Measurement;
import dev.keelson.bench.run.RateSearch;
import dev.keelson.bench.run.Report;
import dev.keelson.bench.run.Roster;
import dev.keelson.bench.run.Slice;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.NodeFault;
import dev.keelson.bench.store.Store;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A whole run on this machine: start servers, load, warm up, measure, audit. */
@Command(
    name = "bench",
    description =
        "Measures a workload and checks every answer. Starts its own servers unless it is given a cluster. With join, or with the steps load, run and merge, a run spreads over many machines.",
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = {
      FeaturesCommand.class,
      FloorCommand.class,
      JoinCommand.class,
      LoadCommand.class,
      RunCommand.class,
      MergeCommand.class
    })
final class BenchCommand implements Callable<Integer> {
  private static final int TRIAL_SECONDS = 3;
  private static final long LEAD_IN_MILLIS = 1000;

  /** How {@code --rate max} offers more. */
  enum Raise {
    RATE,
    WORKSTATIONS
  }

  @Mixin FleetSize size = new FleetSize();
  @Mixin TrafficOptions trafficOptions = new TrafficOptions();

  @Option(
      names = "--raise",
      paramLabel = "rate|workstations",
      description =
          "With --rate max: speed all workstations up (the default), or put more of them to work, each at its own rate.")
  Raise raise = Raise.RATE;

  @Option(
      names = "--floor",
      description = "First run the floor on the same cores, and print it beside the run.")
  boolean withFloor;

  @Mixin ShipOptions shipOptions = new ShipOptions();
  @Mixin WorkerOptions workers = new WorkerOptions();
  @Mixin ServerOptions serverOptions = new ServerOptions();
  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Console console = new Console();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (size.workload == Workload.OO7) {
      return runOo7();
    }
    Report report;
    try (var cleanup = new Cleanup(console::progress)) {
      report = run(cleanup);
    }
    return console.show(report);
  }

  private int runOo7() throws IOException, InterruptedException {
    Require.that(
        serverOptions.store.equals(KeelsonStore.NAME) && serverOptions.fault() == null,
        "oo7 goes with neither a node's fault nor another --store");
    Oo7 oo7;
    try (var cleanup = new Cleanup(console::progress)) {
      Site site = site(new KeelsonStore(), cores(), cleanup);
      console.progress("Loading the design");
      oo7 =
          new Oo7(
              KeelsonStore.options(site.endpoint()),
              Size.MEDIUM,
              size.seed,
              "bench/oo7/" + size.seed);
      oo7.run(console::progress);
      site.checkAlive();
    }
    return console.show(oo7);
  }

  private Cores cores() throws InterruptedException {
    return cluster.isGiven() ? Cores.SHARED : Site.setAsideCores(serverOptions, console);
  }

  private Site site(Store store, Cores cores, Cleanup cleanup)
      throws IOException, InterruptedException {
    return cluster.isGiven()
        ? Site.given(cluster, serverOptions, workers.prefetch, cleanup)
        : Site.start(store, serverOptions, cores, size.seed, workers.prefetch, console, cleanup);
  }

  private Report run(Cleanup cleanup) throws IOException, InterruptedException {
    Store store = Store.named(serverOptions.store);
    // Speeding a few workstations up would measure their conflicts with their neighbours.
    if (trafficOptions.searches() && shipOptions.objects == null) {
      size.raiseDefaultTo(WorkerOptions.ampleCaches(shipOptions.ship(size)));
    }
    Traffic traffic = trafficOptions.traffic(size);
    Load load = trafficOptions.load(traffic, store).with(trafficOptions.overload());
    Load saturation = trafficOptions.saturation(traffic, store);
    int warmUpSeconds = trafficOptions.warmUpSeconds(store);

    NodeFault fault = serverOptions.fault();
    Require.that(
        traffic.farOffice().share() == 0 || (raise == Raise.RATE && !store.name().equals("ignite")),
        "--far-share goes with neither --raise workstations nor --store ignite");
    Require.that(
        !traffic.farOffice().siteNode() || store.name().equals(KeelsonStore.NAME),
        "Only Keelson has a --site-node");
    Ship wanted = shipOptions.ship(size);
    // A dry run, so that a mistake in the options is named before anything starts.
    roster(wanted, traffic)
        .assign(workers.processes(1), workers.caches(roster(wanted, traffic), size.coldPages()));

    Require.that(!withFloor || !cluster.isGiven(), "Beside a given cluster, use `bench floor`");
    Cores cores = cores();
    Outcome floor =
        withFloor
            ? FloorCommand.runHere(size, trafficOptions, serverOptions, cores, console)
            : null;
    Site site = site(store, cores, cleanup);
    Optional<Ship> found =
        cluster.isGiven() ? KeelsonStore.findShip(site.endpoint(), size.seed) : Optional.empty();
    Ship ship = found.map(size::checked).orElse(wanted);
    Roster roster = roster(ship, traffic);
    Caches caches = workers.caches(roster, size.coldPages());
    Driver driver = cleanup.add(store.open(site.endpoint(), ship));
    found.ifPresent(
        _ -> console.progressf("Using the ship of seed %d that the cluster holds", size.seed));
    // Building indexes takes round trips in sequence, and so minutes on a slow network.
    site.wires().ifPresent(wires -> wires.setDelaying(ship.layout() != Layout.INDEXED));
    double loadRate = found.isPresent() ? 0 : LoadCommand.load(driver, ship, Slice.WHOLE, console);
    site.wires().ifPresent(wires -> wires.setDelaying(true));

    Fleet fleet = cleanup.add(new Fleet());
    double fillRate =
        workers.start(
            fleet,
            site.endpoint(),
            roster,
            caches,
            site.workerCores(),
            serverOptions.roundTripMillis > 0,
            console);
    var conductor =
        new Conductor(
            size.workload,
            serverOptions.roundTripMillis > 0 || site.endpoint().isDistant(),
            fleet,
            site.servers(),
            site.meter(),
            fault,
            console::progress);
    Measurement measurement = measure(conductor, traffic, load, saturation, warmUpSeconds);
    site.checkAlive();
    fleet.close();

    console.progress("Auditing the ship");
    Evidence evidence = Audit.check(driver, ship, traffic, roster.run(), conductor.evidence());
    var report = new Report(store.name(), roster, caches, fleet.size(), measurement, evidence);
    if (report.isCorrect()) {

      report.add("server_cores", site.serverCores());
      report.add("load_objects_per_s", loadRate);
      report.add("cold_fill_mb_per_s", fillRate);
      if (serverOptions.roundTripMillis > 0) {
        report.addDelay(serverOptions.roundTripMillis, serverOptions.jitter);
      }
      if (floor != null) {
        report.addFloor(floor);
      }
      if (fault != null) {
        report.addRecovery(fault.slowdown() == null ? 0 : fault.length().toSeconds());
        conductor
            .secondsToRejoin()
            .ifPresent(seconds -> report.add("node_counts_again_s", seconds));
      }
    }
    return report;
  }

  private Roster roster(Ship ship, Traffic traffic) {
    return new Roster(
        RunCommand.runAt(System.currentTimeMillis()),
        ship,
        traffic,
        Slice.WHOLE,
        trafficOptions.freezeMillis(size.workload));
  }

  private Measurement measure(
      Conductor conductor, Traffic traffic, Load load, Load saturation, int warmUpSeconds)
      throws IOException, InterruptedException {
    int seconds = trafficOptions.seconds();
    // A closed loop gets the compilers' work done much sooner than a light load would.
    int flatOut =
        trafficOptions.searches()
            ? warmUpSeconds
            : traffic.workload().isSpiral() ? 0 : warmUpSeconds / 2;
    console.progressf("Warming up for %d s, then measuring", warmUpSeconds);
    if (flatOut > 0) {
      conductor.warmUp(saturation, flatOut);
    }
    if (!trafficOptions.searches()) {
      return conductor.run(
          withOverloadRate(load, conductor, saturation),
          (warmUpSeconds - flatOut) * 1000L,
          seconds,
          false);
    }
    RateSearch.Runner runner =
        (next, trial) ->
            conductor.run(
                next, LEAD_IN_MILLIS, trial ? Math.min(TRIAL_SECONDS, seconds) : seconds, trial);
    int working = traffic.working();
    double each = trafficOptions.workstationRate();
    return switch (raise) {
      case RATE ->
          RateSearch.find(runner, saturation, rate -> Load.open(working, rate), Double.MAX_VALUE);
      case WORKSTATIONS ->
          RateSearch.find(runner, saturation, rate -> enough(rate, each), working * each);
    };
  }

  /**
   * Unless its rate is given, an overload is twice what a closed loop carries, or the usual rate if
   * that is more.
   */
  private static Load withOverloadRate(Load load, Conductor conductor, Load saturation)
      throws IOException, InterruptedException {
    Overload overload = load.overload();
    if (overload.seconds() == 0 || overload.rate() > 0) {
      return load;
    }
    double capacity =
        conductor.run(saturation, LEAD_IN_MILLIS, TRIAL_SECONDS, true).committedPerSecond();
    return load.with(new Overload(2 * Math.max(load.rate(), capacity), overload.seconds()));
  }

  private static Load enough(double rate, double each) {
    int working = (int) Math.max(1, Math.round(rate / each));
    return Load.open(working, working * each);
  }
}
