package dev.keelson.peers.ignite;

import dev.keelson.bench.run.Jvm;
import dev.keelson.bench.run.Machine;
import dev.keelson.bench.ship.Layout;
import dev.keelson.bench.ship.Ship;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.bench.store.ServerSpec;
import dev.keelson.bench.store.Servers;
import dev.keelson.bench.store.Store;
import dev.keelson.peers.ServerProcesses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Persistent nodes that each hold a copy of everything. */
public final class IgniteStore implements Store {

  @Override
  public String name() {
    return "ignite";
  }

  @Override
  public int warmUpSeconds() {
    return 50;
  }

  @Override
  public int bestConcurrency() {
    return 32;
  }

  @Override
  public List<String> jvmArguments() {
    return ServerProcesses.resource(IgniteStore.class, "ignite.options")
        .lines()
        .filter(line -> !line.startsWith("#"))
        .toList();
  }

  @Override
  public Servers start(Path folder, ServerSpec spec) throws IOException, InterruptedException {
    long shareMegabytes = (Machine.memoryBytes() >> 20) / 4 / spec.nodes();
    int heap = spec.heapMegabytes();
    List<String> options = new ArrayList<>(jvmArguments());
    options.addAll(List.of("-XX:+UseParallelGC", "-Xms" + heap + "m", "-Xmx" + heap + "m"));
    options.addAll(List.of("-XX:+IgnoreUnrecognizedVMOptions", "-XX:+UseTransparentHugePages"));
    options.addAll(spec.jvmArguments());
    return ServerProcesses.startAll(
        folder,
        spec,
        servers -> {
          for (int node = 0; node < spec.nodes(); node++) {
            List<String> arguments =
                List.of(
                    folder.toAbsolutePath().resolve("node" + node).toString(),
                    Integer.toString(servers.port(node)),
                    Long.toString(shareMegabytes),
                    String.join(",", servers.addresses()));
            servers.start(Jvm.command(options, IgniteNode.class, arguments));
            servers.await(node, IgniteNode.READY);
          }
        });
  }

  @Override
  public Driver open(Endpoint endpoint, Ship ship) {
    if (ship.layout() != Layout.FLAT) {
      throw new IllegalArgumentException("drift and aged need --store keelson or postgres");
    }
    return new IgniteDriver(endpoint, ship);
  }
}
