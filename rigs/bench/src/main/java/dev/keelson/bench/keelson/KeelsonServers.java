package dev.keelson.bench.keelson;

import dev.keelson.bench.run.Waits;
import dev.keelson.bench.store.NodeFault;
import dev.keelson.bench.store.Parallel;
import dev.keelson.bench.store.Servers;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.torture.fault.Network;
import dev.keelson.torture.fault.Slowdown;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A Keelson cluster, whose nodes are this benchmark's own processes or somebody else's. */
final class KeelsonServers implements Servers {
  private final ClientOptions options;
  private final @Nullable LocalCluster local;
  private final Network network;
  private final Admin admin;

  /** Those given, until a node has named all members. */
  private volatile List<String> members;

  KeelsonServers(ClientOptions options, @Nullable LocalCluster local, Network network) {
    this.network = network;
    this.options = options;
    this.local = local;
    admin = Admin.connect(options.withTimeout(Duration.ofMillis(900)));
    members = options.addresses();
  }

  @Override
  public List<String> addresses() {
    return options.addresses();
  }

  @Override
  public Optional<Path> credentials() {
    return Optional.ofNullable(options.credentials());
  }

  @Override
  public List<ProcessHandle> processes() {
    return local == null
        ? List.of()
        : local.nodes().stream().flatMap(node -> process(local, node).stream()).toList();
  }

  private static Optional<ProcessHandle> process(LocalCluster cluster, int node) {
    try {
      return ProcessHandle.of(cluster.pid(node));
    } catch (IllegalStateException notRunning) {
      return Optional.empty();
    }
  }

  @Override
  public Map<String, Map<String, Long>> counters() {
    Map<String, Map<String, Long>> nodes = new TreeMap<>();
    for (NodeStatus status : statuses()) {
      Map<String, Long> counters = new TreeMap<>();
      status.counters().forEach(counter -> counters.put(counter.name(), counter.value()));
      status.latencies().forEach(histogram -> Waits.put(histogram, counters));
      counters.put(
          Servers.CORE_THREAD + "node " + status.node(),
          counters.getOrDefault("core_thread_cpu_micros", 0L));
      nodes.put("node " + status.node(), counters);
    }

    return nodes;
  }

  @Override
  public Optional<Duration> suffer(NodeFault fault) throws IOException, InterruptedException {
    if (local == null) {
      return Servers.super.suffer(fault);
    }
    int leader = statuses().stream().mapToInt(NodeStatus::leader).max().orElse(0);
    List<Integer> nodes =
        switch (fault.which()) {
          case "all" -> local.nodes();
          case "leader" -> List.of(leader);
          case "follower" -> List.of(leader % local.nodes().size() + 1);
          default -> List.of(Integer.parseInt(fault.which()));
        };
    if (fault.slowdown() instanceof Slowdown slowdown) {
      slowdown.inflict(local, network, nodes.getFirst(), fault.length().toMillis());
    } else if (fault.orderly()) {
      for (int node : nodes) {
        local.stop(node);
        Thread.sleep(fault.length());
        local.start(node);
        local.awaitReady(Duration.ofMinutes(2));
      }
    } else {
      nodes.forEach(local::kill);
      Thread.sleep(fault.length());
      long restarted = System.nanoTime();
      nodes.forEach(local::start);
      local.awaitReady(Duration.ofMinutes(10));
      return Optional.of(Duration.ofNanos(System.nanoTime() - restarted));
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    admin.close();

    if (local != null) {
      local.stop();
    }
    try {
      network.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<NodeStatus> statuses() {
    List<String> addresses = members;
    List<NodeStatus> answers = Collections.synchronizedList(new ArrayList<>());
    Parallel.run(addresses.size(), 64, i -> status(addresses.get(i)).ifPresent(answers::add));
    if (!answers.isEmpty() && !answers.getFirst().members().isEmpty()) {
      members = answers.getFirst().members().stream().map(NodeStatus.Member::address).toList();
    }
    return answers;
  }

  private Optional<NodeStatus> status(String address) {
    try {
      return Optional.of(admin.status(address));
    } catch (UnavailableException down) {
      return Optional.empty();
    }
  }
}
