package dev.keelson.bench;

import dev.keelson.bench.ship.Ship;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A small {@code peak-a} that any laptop can run. */
@Command(
    name = "demo",
    description =
        "Starts a three-node cluster, loads a small ship, has 20 workstations in 4 processes work on it, checks every answer and cleans up.")
final class DemoCommand implements Callable<Integer> {
  @Option(names = "--seconds", paramLabel = "N", description = "How long they work. Default: 8.")
  int seconds = 8;

  @Mixin Console console = new Console();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var bench = new BenchCommand();
    bench.console = console;
    bench.size.workstations = 20;
    bench.shipOptions.objects = Ship.objectsFor(20);
    bench.workers.processes = 4;

    bench.serverOptions.heapMegabytes = 768;
    bench.serverOptions.serverCores = 0;
    bench.trafficOptions.warmUpSeconds = 8;
    bench.trafficOptions.seconds = seconds;
    return bench.call();
  }
}
