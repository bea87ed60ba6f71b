package dev.keelson.bench;

import dev.keelson.bench.keelson.KeelsonStore;
import dev.keelson.bench.link.EchoProbe;
import dev.keelson.bench.link.Pinger;
import dev.keelson.bench.link.Wires;
import dev.keelson.bench.run.Machine;
import dev.keelson.bench.run.ServerMeter;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.bench.store.ServerSpec;
import dev.keelson.bench.store.Servers;
import dev.keelson.bench.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The servers of a run on this machine, and how the machine's cores are divided.
 *
 * @param started how many server processes this run started
 * @param serverCores how many cores those are pinned to, or 0
 */
record Site(
    Servers servers,
    Endpoint endpoint,
    ServerMeter meter,
    int started,
    int serverCores,
    int workerCores) {

  static Site given(
      ClusterOptions cluster, ServerOptions options, boolean prefetch, Cleanup cleanup) {
    Require.that(
        options.store.equals(KeelsonStore.NAME) && options.fault() == null,
        "--cluster goes with neither a node's fault nor another --store");
    Require.that(
        options.roundTripMillis == 0 && options.nodeMbit == 0 && !options.jitter,
        "--round-trip-ms, --jitter and --node-mbit need a cluster that bench starts");
    Endpoint endpoint = cluster.endpoint(prefetch);
    Servers servers = cleanup.add(KeelsonStore.given(endpoint));
    return new Site(
        servers,
        endpoint,
        new ServerMeter(servers, null, cleanup.add(new Pinger(endpoint.addresses()))),
        0,
        0,
        Runtime.getRuntime().availableProcessors());
  }

  /** Confines this process and its workers to the first cores, and returns the rest. */
  static List<Integer> setAsideCores(ServerOptions options, Console console)
      throws InterruptedException {
    List<Integer> cores = Machine.cores();
    int split = cores.size() - options.serverCores(cores.size());
    if (split < cores.size() && !Machine.pinSelf(cores.subList(0, split))) {
      console.progress("There is no taskset, so servers and workstations share all cores");
      split = cores.size();
    }
    return cores.subList(split, cores.size());
  }

  /** Starts servers on these cores, or on any if there are none. */
  static Site start(
      Store store,
      ServerOptions options,
      List<Integer> serverCores,
      long seed,
      boolean prefetch,
      Console console,
      Cleanup cleanup)
      throws IOException, InterruptedException {
    Optional<Wires> wires = options.wires(seed, cleanup);
    ServerSpec spec = options.spec(serverCores, wires);

    Path folder = Files.createTempDirectory(options.folder, "keelson-bench");
    if (options.keep) {
      console.progress("The servers' files are in " + folder);
    } else {
      cleanup.delete(folder);
    }
    console.progressf(
        "Starting %d %s servers%s",
        spec.nodes(), store.name(), serverCores.isEmpty() ? "" : " on cores " + spec.cpus());
    Servers servers = cleanup.add(store.start(folder, spec));
    String credentials = servers.credentials().map(Path::toString).orElse(null);
    return new Site(
        servers,
        new Endpoint(store.name(), servers.addresses(), credentials, spec.connections(), prefetch),
        new ServerMeter(
            servers, folder, cleanup.add(wires.map(Wires::meter).orElseGet(EchoProbe::new))),
        spec.nodes(),
        serverCores.size(),
        Runtime.getRuntime().availableProcessors());
  }

  /** A run that lost a server on the way has not measured what it says. */
  void checkAlive() {
    if (servers.processes().stream().filter(ProcessHandle::isAlive).count() < started) {
      throw new IllegalStateException("A server ended during the run. --keep keeps its log.");
    }
  }
}
