package dev.keelson.bench;

import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.link.Pinger;
import dev.keelson.bench.load.Caches;
import dev.keelson.bench.load.Overload;
import dev.keelson.bench.load.Step;
import dev.keelson.bench.load.Traffic;
import dev.keelson.bench.run.Conductor;
import dev.keelson.bench.run.Fleet;
import dev.keelson.bench.run.Roster;
import dev.keelson.bench.run.ServerMeter;
import dev.keelson.bench.run.SliceResult;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.bench.store.Servers;
import java.io.IOException;
import picocli.CommandLine.Mixin;

/** The options of one machine's part in a run on many, and the starting of its workstations. */
final class SliceRun {
  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin SliceOption machine = new SliceOption();
  @Mixin FleetSize size = new FleetSize();
  @Mixin TrafficOptions trafficOptions = new TrafficOptions();
  @Mixin WorkerOptions workers = new WorkerOptions();

  /**
   * Workstations with filled caches.
   *
   * @param fillRate how fast those filled, in megabytes a second
   */
  record Ready(Conductor conductor, Roster roster, Caches caches, double fillRate) {
    SliceResult run(Step step) throws IOException, InterruptedException {
      return conductor.runSlice(roster, caches, step);
    }
  }

  Endpoint endpoint() {
    return cluster.endpoint(workers.prefetch);
  }

  /** The step whose warm-up begins at this time. It also checks the options. */
  Step stepAt(long millis) {
    size.requireShip();
    Require.that(!trafficOptions.searches(), "--rate max needs a run on one machine");
    Overload overload = trafficOptions.overload();
    Require.that(
        overload.seconds() == 0 || overload.rate() > 0, "On many machines, give --overload-rate");
    var store = new KeelsonStore();
    long warmUpMillis = trafficOptions.warmUpSeconds(store) * 1000L;
    return trafficOptions
        .load(trafficOptions.traffic(size), store)
        .with(overload)
        .at(millis + warmUpMillis, warmUpMillis, trafficOptions.seconds(), false);
  }

  /** Starts the workstations of the run with this mark, and fills their caches. */
  Ready start(int run, Cleanup cleanup, Console console) throws IOException {
    Endpoint endpoint = endpoint();
    Traffic traffic = trafficOptions.traffic(size);
    Ship ship =
        KeelsonStore.findShip(endpoint, size.seed)
            .map(size::checked)
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "The cluster has no ship of seed "
                            + size.seed
                            + ". Run `keelson bench load` first."));
    var roster =
        new Roster(run, ship, traffic, machine.slice, trafficOptions.freezeMillis(size.workload));
    Caches caches = workers.caches(roster, size.coldPages());
    Servers servers = cleanup.add(KeelsonStore.given(endpoint));
    Fleet fleet = cleanup.add(new Fleet());
    double fillRate =
        workers.start(
            fleet,
            endpoint,
            roster,
            caches,
            Runtime.getRuntime().availableProcessors(),
            false,
            console);
    var conductor =
        new Conductor(
            size.workload,
            endpoint.isDistant(),
            fleet,
            servers,
            new ServerMeter(servers, null, cleanup.add(new Pinger(endpoint.addresses()))),
            null,
            console::progress);
    return new Ready(conductor, roster, caches, fillRate);
  }
}
