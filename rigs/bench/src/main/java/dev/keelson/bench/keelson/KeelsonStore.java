package dev.keelson.bench.keelson;

import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.bench.store.ServerSpec;
import dev.keelson.bench.store.Servers;
import dev.keelson.bench.store.Store;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.torture.fault.Network;
import dev.keelson.torture.fault.Slowdown;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Keelson, on a local cluster or a given one. */
public final class KeelsonStore implements Store {
  public static final String NAME = "keelson";

  /** The servers of a cluster that somebody else runs. */
  public static Servers given(Endpoint endpoint) {
    return new KeelsonServers(options(endpoint), null, new Network());
  }

  /**
   * The ship that has been loaded with this seed, if any.
   *
   * @throws IllegalStateException if only part of it is there
   */
  public static Optional<Ship> findShip(Endpoint endpoint, long seed) {
    try (Database database = Database.connect(options(endpoint))) {
      return Catalog.find(database, seed).map(Catalog::ship);
    }
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public Servers start(Path folder, ServerSpec wanted) {
    LocalCluster.Spec spec =
        LocalCluster.Spec.of(wanted.nodes())
            .withReplication(Math.min(3, wanted.nodes()))
            .withHeapMegabytes(wanted.heapMegabytes())
            .withTls(wanted.tls())
            .withCpus(wanted.cpus())
            .withAdvertise(wanted.advertise())
            .withJvmOptions(wanted.jvmArguments());
    if (wanted.shards() > 0) {
      spec = spec.withShards(wanted.shards());
    }

    Network network = new Network();
    if (wanted.slowdown() instanceof Slowdown slowdown) {
      List<String> options = new ArrayList<>(wanted.jvmArguments());
      options.add(Slowdown.jvmOption(folder));
      spec = spec.withJvmOptions(options);
      spec = slowdown.needsProxies() ? spec.withAdvertise(network::proxy) : spec;
    }
    LocalCluster cluster = LocalCluster.create(folder, spec);
    try {
      cluster.start();
      cluster.awaitReady(Duration.ofMinutes(2));
      return new KeelsonServers(cluster.clientOptions(), cluster, network);
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  @Override
  public Driver open(Endpoint endpoint, Ship ship) {
    return new KeelsonDriver(options(endpoint), ship, endpoint.prefetch());
  }

  public static ClientOptions options(Endpoint endpoint) {
    String credentials = endpoint.credentials();
    return ClientOptions.of(endpoint.addresses().toArray(String[]::new))
        .withCacheBytes(32 << 20)
        .withCredentials(credentials == null ? null : Path.of(credentials));
  }
}
