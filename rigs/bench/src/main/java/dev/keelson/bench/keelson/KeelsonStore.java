package dev.keelson.bench.keelson;

import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.bench.store.ServerSpec;
import dev.keelson.bench.store.Servers;
import dev.keelson.bench.store.Store;
import dev.keelson.cli.LocalCluster;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/** Keelson, on a local cluster or a given one. */
public final class KeelsonStore implements Store {
  public static final String NAME = "keelson";

  /** The servers of a cluster that somebody else runs. */
  public static Servers given(Endpoint endpoint) {
    return new KeelsonServers(options(endpoint), null);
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
            .withJvmOptions(wanted.jvmArguments());
    if (wanted.shards() > 0) {
      spec = spec.withShards(wanted.shards());
    }

    LocalCluster cluster = LocalCluster.create(folder, spec);
    try {
      cluster.start();
      cluster.awaitReady(Duration.ofMinutes(2));
      return new KeelsonServers(cluster.clientOptions(), cluster);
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
