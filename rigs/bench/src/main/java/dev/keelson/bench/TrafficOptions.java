package dev.keelson.bench;

import dev.keelson.bench.load.Crowd;
import dev.keelson.bench.load.FarOffice;
import dev.keelson.bench.load.Overload;
import dev.keelson.bench.load.Swarm;
import dev.keelson.bench.load.Traffic;
import dev.keelson.bench.load.Upheaval;
import dev.keelson.bench.load.Workload;
import dev.keelson.bench.run.FarSite;
import dev.keelson.bench.run.Load;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Store;
import dev.keelson.protocol.Limits;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the workstations do, how fast and for how long. */
final class TrafficOptions {
  private static final double SPIRAL_RATE = 400;

  @Option(
      names = "--rate",
      paramLabel = "N|max|saturate",
      description =
          "Transactions a second in all; or the most within the limits; or a closed loop. Default: the workstations' own rates; 400 in spiral and silent.")
  @Nullable String rate;

  @Option(
      names = "--workstation-rate",
      paramLabel = "N",
      description = "One workstation's transactions a second. Default: 13.")
  double workstationRate = 13;

  @Option(
      names = "--burst",
      paramLabel = "N",
      description =
          "Transactions that arrive together at a workstation, 20 ms apart, on average. Default: 1; 4 in swarm.")
  @Nullable Double burst;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "Transactions in flight in a closed loop. Default: what suits the store.")
  @Nullable Integer concurrency;

  @Option(names = "--seconds", paramLabel = "N", description = "How long to measure. Default: 20.")
  int seconds = 20;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "N",
      description = "Load before measuring. Default: 10; 50 for ignite.")
  @Nullable Integer warmUpSeconds;

  @Option(
      names = "--compute-ms",
      paramLabel = "N",
      description = "A wait between reading and writing. Default: 20 in spiral and silent, else 0.")
  @Nullable Double computeMillis;

  @Option(
      names = "--min-reads",
      paramLabel = "N",
      description = "Objects a transaction reads. Default: 200; 2,000 in spiral and silent.")
  @Nullable Integer minReads;

  @Option(names = "--max-reads", paramLabel = "N", description = "Default: 2,000.")
  int maxReads = 2000;

  @Option(
      names = "--per-assembly",
      paramLabel = "N",
      description = "Objects read of each assembly visited; 1 scatters reads. Default: 32.")
  int perAssembly = Ship.SLOTS / 2;

  @Option(
      names = "--update-share",
      paramLabel = "0..1",
      description = "Transactions that write. Default: the workload's.")
  @Nullable Double updateShare;

  @Option(
      names = "--plan-share",
      paramLabel = "0..1",
      description = "Transactions that read the deck plan. Default: the workload's.")
  @Nullable Double planShare;

  @Option(
      names = "--stray-share",
      paramLabel = "0..1",
      description = "Transactions with one more visit, to anywhere in the ship. Default: 0.02.")
  double strayShare = 0.02;

  @Option(
      names = "--anywhere-share",
      paramLabel = "0..1",
      description =
          "Visits that go anywhere in the ship. Default: 0; 0.03 in swarm; two thirds in aged.")
  @Nullable Double anywhereShare;

  @Option(
      names = "--anywhere-skew",
      paramLabel = "S",
      description = "Their Zipf exponent on a linked ship. Default: 0.8.")
  double anywhereSkew = 0.8;

  @Option(
      names = "--catalogue-share",
      paramLabel = "0..1",
      description = "Visits that go to the catalogue. Default: 0.1.")
  double catalogueShare = 0.1;

  @Option(
      names = "--skew",
      paramLabel = "S",
      description =
          "The Zipf exponent of the catalogue, and of what is under review. Default: 0.99.")
  double catalogueSkew = 0.99;

  @Option(
      names = "--home-skew",
      paramLabel = "S",
      description = "The same within a home. Default: 0, even.")
  double homeSkew;

  @Option(
      names = "--hot-rate",
      paramLabel = "N",
      description = "Changes of the deck plan a second. Default: 50.")
  double hotRate = 50;

  @Option(
      names = "--review-rate",
      paramLabel = "N",
      description =
          "In drift and aged, changes a second to assemblies under review; in crowd, to the common zone; in swarm, further ones to the busy area. Default: 100; 10 in crowd; 0 in swarm.")
  @Nullable Double reviewRate;

  @Option(
      names = "--rewrite-share",
      paramLabel = "0..1",
      description =
          "In drift, crowd, swarm and aged, writes that replace a part. The others change one field. Default: 0.25.")
  double rewriteShare = 0.25;

  @Option(
      names = "--zone-assemblies",
      paramLabel = "N",
      description = "In crowd, the size of the common zone. Default: 100.")
  int zoneAssemblies = 100;

  @Option(
      names = "--zone-holders",
      paramLabel = "N",
      description = "In crowd, the workstations that cache and read it. Default: all.")
  @Nullable Integer zoneHolders;

  @Option(
      names = "--zone-share",
      paramLabel = "0..1",
      description = "In crowd, their transactions that read there. Default: 0.05.")
  double zoneShare = 0.05;

  @Option(names = "--counters", paramLabel = "N", description = "In crowd. Default: 8.")
  int counters = 8;

  @Option(
      names = "--counter-rate",
      paramLabel = "N",
      description = "In crowd, updates a second that also raise a counter. Default: 60.")
  double counterRate = 60;

  @Mixin SwarmOptions swarmOptions = new SwarmOptions();

  @Option(
      names = "--watchers",
      paramLabel = "N",
      description = "Workstations that watch the deck plan.")
  int watchers;

  @Option(
      names = "--reports",
      paramLabel = "N",
      description = "Further workstations that run long read-only reports without pause.")
  int reports;

  @Option(
      names = "--report-objects",
      paramLabel = "N",
      description = "What a report reads. Default: 200,000.")
  int reportObjects = 200_000;

  @Option(
      names = "--lanes",
      paramLabel = "N",
      description = "Transactions that one workstation runs at once. Default: 4.")
  @Nullable Integer lanes;

  @Option(
      names = "--serial",
      description =
          "Everybody waits for one transaction before the next: one lane, the busiest tenth at 30 a second, and two writers of the deck plan.")
  boolean serial;

  @Option(
      names = "--freeze-seconds",
      paramLabel = "N",
      description =
          "In silent, how long a tenth freeze. Default: 12, past their leases, or 60%% of a short run.")
  @Nullable Double freezeSeconds;

  @Option(
      names = "--restart-workstations",
      description = "A third of the way in, all end and start again at once, on their cache files.")
  boolean restart;

  @Option(
      names = "--latecomers",
      paramLabel = "N",
      description = "A third of the way in, this many more connect at once and fill empty caches.")
  int latecomers;

  @Option(
      names = "--starve-process",
      description =
          "From a third of the way in, one of the --processes runs for only 10 ms in every 100. Latencies are the others'.")
  boolean starve;

  @Option(
      names = "--overload-seconds",
      paramLabel = "N",
      description = "A third of the way in, offer more for this long.")
  int overloadSeconds;

  @Option(
      names = "--overload-rate",
      paramLabel = "N",
      description = "How much. Default: twice what a closed loop carried just before the run.")
  @Nullable Double overloadRate;

  @Option(
      names = "--far-share",
      paramLabel = "0..1",
      description = "Engineers who work behind a long link. The deck plan's writers never do.")
  double farShare;

  @Option(
      names = "--far-round-trip-ms",
      paramLabel = "N",
      description = "What that link adds to their round trips.")
  double farRoundTripMillis;

  @Option(
      names = "--far-slices",
      paramLabel = "N",
      description =
          "In place of --far-share: the last N machines are really that far away, so no delay is added.")
  int farSlices;

  @Option(names = "--site-node", description = "Run a site node for each machine's far engineers.")
  boolean siteNode;

  Traffic traffic(FleetSize size) {
    Require.that(
        (farShare == 0 && farSlices == 0) == (farRoundTripMillis == 0),
        "--far-share and --far-round-trip-ms go together");
    Require.that(farShare == 0 || farSlices == 0, "Give --far-share or --far-slices, not both");
    Require.that(
        !siteNode || farRoundTripMillis >= FarSite.LEAST_ROUND_TRIP_MILLIS,
        "--site-node needs a --far-round-trip-ms of "
            + FarSite.LEAST_ROUND_TRIP_MILLIS
            + " or more");
    Require.that(!restart || watchers == 0, "--restart-workstations does not go with --watchers");
    Require.that(
        !serial || (lanes == null && !"saturate".equals(rate)),
        "--serial goes with neither --lanes nor --rate saturate");
    Workload workload = size.workload;
    Require.that(
        !workload.isLinked() || reports == 0,
        "--reports does not go with drift, crowd, swarm or aged");
    int most = Require.within("--max-reads", maxReads, 1, 1_000_000);
    int least =
        Objects.requireNonNullElse(minReads, workload.isSpiral() ? most : Math.min(200, most));
    double compute = Objects.requireNonNullElse(computeMillis, workload.isSpiral() ? 20.0 : 0.0);
    double reviews = Objects.requireNonNullElse(reviewRate, workload.reviewRate());
    return new Traffic(
        workload,
        size.workstations(),
        serial ? 1 : Require.within("--lanes", Objects.requireNonNullElse(lanes, 4), 1, 1000),
        serial,
        Require.within("--burst", Objects.requireNonNullElse(burst, workload.burst()), 1, 1000),
        Require.within("--min-reads", least, 1, most),
        most,
        Require.within("--per-assembly", perAssembly, 1, Ship.SLOTS),
        share("--update-share", Objects.requireNonNullElse(updateShare, workload.updateShare())),
        share("--plan-share", Objects.requireNonNullElse(planShare, workload.planShare())),
        share("--stray-share", strayShare),
        share(
            "--anywhere-share",
            Objects.requireNonNullElse(anywhereShare, workload.anywhereShare())),
        Require.within("--anywhere-skew", anywhereSkew, 0, 10),
        share("--catalogue-share", catalogueShare),
        Require.within("--skew", catalogueSkew, 0, 10),
        Require.within("--home-skew", homeSkew, 0, 10),
        Require.within("--compute-ms", compute, 0, 60_000),
        Require.within("--hot-rate", hotRate, 0, 100_000),
        workload.reviewRate() > 0 || workload == Workload.SWARM
            ? Require.within("--review-rate", reviews, 0, 100_000)
            : 0,
        workload.isLinked() ? share("--rewrite-share", rewriteShare) : 1,
        workload == Workload.CROWD ? crowd(size.workstations()) : Crowd.NONE,
        workload == Workload.SWARM ? swarmOptions.swarm() : Swarm.NONE,
        Require.within("--watchers", watchers, 0, size.workstations()),
        Require.within("--reports", reports, 0, 1000),
        Require.within("--report-objects", reportObjects, 1, Limits.TRANSACTION_READS),
        new FarOffice(
            share("--far-share", farShare),
            Require.within("--far-round-trip-ms", farRoundTripMillis, 0, 2000),
            siteNode,
            Require.within("--far-slices", farSlices, 0, 100_000)),
        new Upheaval(
            restart,
            Require.within("--latecomers", latecomers, 0, workload.working(size.workstations())),
            starve));
  }

  private Crowd crowd(int workstations) {
    return new Crowd(
        Require.within("--zone-assemblies", zoneAssemblies, 1, 100_000),
        Require.within(
            "--zone-holders",
            Objects.requireNonNullElse(zoneHolders, workstations),
            0,
            workstations),
        share("--zone-share", zoneShare),
        Require.within("--counters", counters, 1, 10_000),
        Require.within("--counter-rate", counterRate, 0, 100_000));
  }

  boolean searches() {
    return "max".equals(rate);
  }

  /** The load that {@code --rate} asks for; the usual one if that is still to be searched for. */
  Load load(Traffic traffic, Store store) {
    if ("saturate".equals(rate)) {
      return saturation(traffic, store);
    }
    if (rate == null || searches()) {
      return Load.open(
          traffic.working(),
          traffic.workload().isSpiral() ? SPIRAL_RATE : traffic.working() * workstationRate());
    }
    Require.that(
        rate.matches("\\d{1,8}(\\.\\d+)?") && Double.parseDouble(rate) > 0,
        "--rate must be a positive number, max or saturate");
    return Load.open(traffic.working(), Double.parseDouble(rate));
  }

  /** The overload that is asked for. Its rate is 0 if that is to be twice the capacity. */
  Overload overload() {
    if (overloadSeconds == 0) {
      Require.that(overloadRate == null, "--overload-rate needs --overload-seconds");
      return Overload.NONE;
    }
    Require.that(
        !searches() && !"saturate".equals(rate),
        "--overload-seconds needs a --rate that is a number");
    return new Overload(
        overloadRate == null ? 0 : Require.within("--overload-rate", overloadRate, 1, 100_000_000),
        Require.within("--overload-seconds", overloadSeconds, 1, seconds() / 2));
  }

  Load saturation(Traffic traffic, Store store) {
    int inFlight =
        Objects.requireNonNullElse(
            concurrency, Math.min(store.bestConcurrency(), traffic.working()));
    return Load.closed(traffic.working(), Require.within("--concurrency", inFlight, 1, 100_000));
  }

  double workstationRate() {
    Require.that(workstationRate > 0, "--workstation-rate must be positive");
    return Require.within("--workstation-rate", workstationRate, 0, 100_000);
  }

  int seconds() {
    return Require.within("--seconds", seconds, 1, 86_400);
  }

  int warmUpSeconds(Store store) {
    return Require.within(
        "--warm-up-seconds",
        Objects.requireNonNullElse(warmUpSeconds, store.warmUpSeconds()),
        0,
        3600);
  }

  long freezeMillis(Workload workload) {
    double freeze = Objects.requireNonNullElse(freezeSeconds, Math.min(12, 0.6 * seconds()));
    return workload == Workload.SILENT
        ? (long) (1000 * Require.within("--freeze-seconds", freeze, 0, seconds()))
        : 0;
  }

  private static double share(String option, double value) {
    return Require.within(option, value, 0, 1);
  }
}
