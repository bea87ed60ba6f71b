package dev.keelson.bench;

import dev.keelson.bench.floor.Floor;
import dev.keelson.bench.floor.Outcome;
import dev.keelson.bench.floor.Plan;
import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.load.Workload;
import dev.keelson.bench.run.Machine;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One machine's part in a run of the floor on many. */
@Command(
    name = "floor",
    description =
        "Runs this machine's part of the floor of peak-a or peak-b: only their messages, probes and fsyncs, over TLS. Server 0 prints the result. Give every machine the same options but for --server and the slice's number.",
    sortOptions = false,
    abbreviateSynopsis = true)
final class FloorCommand implements Callable<Integer> {
  private static final int LOCAL_PROCESSES = 8;

  @Option(
      names = "--nodes",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Where the floor's servers are to listen.")
  List<String> nodes = new ArrayList<>();

  @Option(
      names = "--server",
      paramLabel = "I",
      description = "Be this server, from 0, and not a slice of the workstations.")
  @Nullable Integer server;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "Wait until then. The warm-up begins once all the machines are connected.")
  long startAt;

  @Mixin SliceOption machine = new SliceOption();
  @Mixin FleetSize size = new FleetSize();
  @Mixin Console console = new Console();
  @Mixin TrafficOptions traffic = new TrafficOptions();

  /** Runs all of the floor on this machine, placed and wired as the servers would be. */
  static Outcome runHere(
      FleetSize size, TrafficOptions traffic, ServerOptions options, Cores cores, Console console)
      throws IOException {
    console.progress("Running the floor");
    try (var cleanup = new Cleanup(console::progress)) {
      List<String> listen = Stream.generate(LoopbackPorts::reserve).limit(options.nodes).toList();
      List<String> nodes =
          listen.stream()
              .map(ServerOptions.wiring(options.wires(size.seed, cores.proxies(), cleanup)))
              .toList();
      int processes = Math.min(LOCAL_PROCESSES, Runtime.getRuntime().availableProcessors());
      Plan plan = plan(nodes, size, traffic, processes, options.tls);
      Path folder = Files.createTempDirectory(options.folder, "keelson-floor");
      cleanup.delete(folder);
      List<Process> started = new ArrayList<>();
      cleanup.add(() -> started.forEach(process -> process.destroyForcibly().onExit().join()));
      for (int i = 0; i < nodes.size(); i++) {
        started.add(
            Floor.startServer(
                plan,
                i,
                listen.get(i),
                folder,
                cores.servers().isEmpty() ? null : Machine.formatCores(cores.servers())));
      }
      for (int i = 0; i < processes; i++) {
        started.add(Floor.startWorkstations(plan, i));
      }
      return Floor.outcomeOf(started.getFirst());
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Plan plan = plan(nodes, size, traffic, machine.slice.count(), true);
    Thread.sleep(Math.max(0, 1000 * startAt - System.currentTimeMillis()));
    if (server == null) {
      return Floor.startWorkstations(plan, machine.slice.index()).waitFor();
    }
    int index = Require.within("--server", server, 0, nodes.size() - 1);
    try (var cleanup = new Cleanup(console::progress)) {
      Path folder = Files.createTempDirectory("keelson-floor");
      cleanup.delete(folder);
      String listen = "0.0.0.0:" + URI.create("//" + nodes.get(index)).getPort();
      Outcome outcome = Floor.outcomeOf(Floor.startServer(plan, index, listen, folder, null));
      if (index == 0) {
        console.show(outcome);
      }
      return 0;
    }
  }

  private static Plan plan(
      List<String> nodes, FleetSize size, TrafficOptions traffic, int processes, boolean tls) {
    var store = new KeelsonStore();
    double rate = traffic.load(traffic.traffic(size), store).rate();
    Require.that(
        List.of(Workload.PEAK_A, Workload.PEAK_B).contains(size.workload)
            && rate > 0
            && !traffic.searches()
            && nodes.size() >= 3,
        "The floor runs peak-a and peak-b, at a given rate, on three nodes or more");
    Require.that(!traffic.serial, "The floor does not go with --serial");
    return new Plan(
        nodes,
        size.workload == Workload.PEAK_B,
        rate,
        size.workstations(),
        processes,
        tls,
        traffic.warmUpSeconds(store),
        traffic.seconds());
  }
}
