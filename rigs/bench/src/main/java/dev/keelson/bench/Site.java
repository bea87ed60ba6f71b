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
    Optional<Wires> wires,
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
        Optional.empty(),
        0,
        0,
        Runtime.getRuntime().availableProcessors());
  }

  /** Confines this process and its workers to the first cores, and returns the rest. */
  static Cores setAsideCores(ServerOptions options, Console console) throws InterruptedException {
    List<Integer> cores = Machine.cores();
    int firstServer = cores.size() - options.serverCores(cores.size());
    int firstProxy = firstServer - options.proxyCores(cores.size());
    if (firstProxy < cores.size() && !Machine.pinSelf(cores.subList(0, firstProxy))) {
      console.progress("There is no taskset, so servers and workstations share all cores");
      return Cores.SHARED;
    }
    return new Cores(
        cores.subList(firstServer, cores.size()), cores.subList(firstProxy, firstServer));
  }

  /** Starts servers, and their proxies if they need any. */
  static Site start(
      Store store,
      ServerOptions options,
      Cores cores,
      long seed,
      boolean prefetch,
      Console console,
      Cleanup cleanup)
      throws IOException, InterruptedException {
    List<Integer> serverCores = cores.servers();
    Optional<Wires> wires = options.wires(seed, cores.proxies(), cleanup);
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
        wires,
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
