package dev.keelson.bench;

import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.load.Caches;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The second step of a run on many machines. */
@Command(
    name = "run",
    description =
        "Runs one slice of the workstations against a loaded cluster, and writes a result file. Give every machine the same options but for --slice.",
    sortOptions = false,
    abbreviateSynopsis = true)
final class RunCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin SliceOption machine = new SliceOption();

  @Option(
      names = "--start-at",
      required = true,
      paramLabel = "UNIX_SECONDS",
      description = "When all slices start to warm up. Leave time to fill the caches.")
  long startAt;

  @Option(names = "--out", required = true, paramLabel = "FILE", description = "The result file.")
  Path out = Path.of("");

  @Mixin FleetSize size = new FleetSize();
  @Mixin TrafficOptions trafficOptions = new TrafficOptions();
  @Mixin WorkerOptions workers = new WorkerOptions();
  @Mixin Console console = new Console();

  /** The mark of the run that starts at this time. It is never 0, which marks loaded objects. */
  static int runAt(long millis) {
    return (int) (millis / 10 % Integer.MAX_VALUE) + 1;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    size.requireShip();
    Require.that(!trafficOptions.searches(), "--rate max needs a run on one machine");
    Require.that(
        startAt > System.currentTimeMillis() / 1000 - 3600
            && startAt < System.currentTimeMillis() / 1000 + 86_400,
        "--start-at must be a time soon to come, in seconds since 1970");
    Path folder = out.toAbsolutePath().getParent();
    Require.that(
        folder != null && Files.isWritable(folder) && !Files.isDirectory(out),
        "Cannot write " + out);
    var store = new KeelsonStore();
    Traffic traffic = trafficOptions.traffic(size);
    long warmUpMillis = trafficOptions.warmUpSeconds(store) * 1000L;
    Step step =
        trafficOptions
            .load(traffic, store)
            .at(startAt * 1000 + warmUpMillis, warmUpMillis, trafficOptions.seconds(), false);
    Endpoint endpoint = cluster.endpoint(workers.prefetch);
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
        new Roster(
            runAt(step.startMillis()),
            ship,
            traffic,
            machine.slice,
            trafficOptions.freezeMillis(size.workload));
    Caches caches = workers.caches(roster, size.coldPages());
    try (var cleanup = new Cleanup(console::progress)) {
      Servers servers = cleanup.add(KeelsonStore.given(endpoint));
      Fleet fleet = cleanup.add(new Fleet());
      double fillRate =
          workers.start(
              fleet, endpoint, roster, caches, Runtime.getRuntime().availableProcessors(), console);
      long late = System.currentTimeMillis() - step.startMillis();
      if (late > 0) {
        throw new IllegalStateException(
            "This slice was ready " + late + " ms after measuring began. Give a later --start-at.");
      }
      var conductor =
          new Conductor(
              size.workload,
              fleet,
              servers,
              new ServerMeter(servers, null),
              null,
              console::progress);
      SliceResult result = conductor.runSlice(roster, caches, step);
      result.write(out);
      result.result().evidence().examples().forEach(console::progress);
      console.progress("Wrote " + out);
      console.showFigure("cold_fill_mb_per_s", fillRate);
      return result.result().evidence().violations() == 0 ? 0 : BenchMain.WRONG_ANSWER;
    }
  }
}
