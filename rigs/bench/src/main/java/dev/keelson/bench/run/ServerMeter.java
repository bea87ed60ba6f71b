package dev.keelson.bench.run;

import dev.keelson.bench.link.LinkMeter;
import dev.keelson.bench.link.LinkUse;
import dev.keelson.bench.load.Step;
import dev.keelson.bench.store.Servers;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples the servers once a second, so that a node that is killed loses little of its totals. */
public final class ServerMeter {
  private static final String NODE_CPU = "process_cpu_micros";

  /** Turns totals that may start again from 0 into their rises. */
  private static final class Rises {
    final Map<String, Map<String, Long>> sums = new TreeMap<>();
    private final Map<List<String>, Long> last = new HashMap<>();
    private boolean started;

    /** Takes each source's totals. The first call only sets the base. */
    void sample(Map<String, Map<String, Long>> sources, boolean newcomersStartAtZero) {
      sources.forEach(
          (source, totals) ->
              totals.forEach(
                  (name, total) -> {
                    Long before = last.put(List.of(source, name), total);
                    if (started && (before != null || newcomersStartAtZero)) {
                      long rise = before == null || total < before ? total : total - before;
                      sums.computeIfAbsent(name, _ -> new TreeMap<>())
                          .merge(source, rise, Long::sum);
                    }
                  }));
      started = true;
    }

    long sum(String name) {
      return sums.getOrDefault(name, Map.of()).values().stream().mapToLong(n -> n).sum();
    }
  }

  private final Servers servers;
  private final @Nullable Path folder;
  private final LinkMeter links;

  /** The folder holds the servers' files, if they run on this machine. */
  public ServerMeter(Servers servers, @Nullable Path folder, LinkMeter links) {
    this.links = links;
    this.servers = servers;
    this.folder = folder;
  }

  /** Measures a step, and returns when it ends. */
  public ServerUse measure(Step step) throws InterruptedException {
    var processes = new Rises();
    var nodes = new Rises();
    Rises cpu = folder == null ? nodes : processes;
    List<Long> cpuMicros = new ArrayList<>();
    List<Long> residentBytes = new ArrayList<>();
    List<Long> diskBytes = new ArrayList<>();
    LinkUse linkUse = LinkUse.unmeasured();
    if (folder == null) {
      // A first answer names the members that were not given.
      servers.counters();
    }
    for (int second = 0; second <= step.seconds(); second++) {
      sleepUntil(step.startMillis() + second * 1000L);
      if (second == 0 || second == step.seconds()) {
        linkUse = links.take();
      }
      long cpuBefore = cpu.sum(NODE_CPU);
      List<ProcessHandle> running = servers.processes();
      processes.sample(cpuOf(running), true);
      nodes.sample(servers.counters(), false);
      if (second > 0) {
        cpuMicros.add(cpu.sum(NODE_CPU) - cpuBefore);
        residentBytes.add(running.stream().mapToLong(Machine::residentBytes).sum());
        diskBytes.add(folder == null ? 0 : bytesIn(folder.toFile()));
      }
    }
    Map<String, Long> counters = new TreeMap<>();
    nodes.sums.keySet().forEach(name -> counters.put(name, nodes.sum(name)));
    return new ServerUse(
        cpuMicros,
        residentBytes,
        diskBytes,
        counters,
        cpu.sums.getOrDefault(NODE_CPU, Map.of()),
        linkUse);
  }

  static void sleepUntil(long millis) throws InterruptedException {
    Thread.sleep(Math.max(0, millis - System.currentTimeMillis()));
  }

  private static Map<String, Map<String, Long>> cpuOf(List<ProcessHandle> running) {
    Map<String, Map<String, Long>> totals = new HashMap<>();
    for (ProcessHandle process : running) {
      long micros = Machine.cpuMicros(process);
      if (process.isAlive()) {
        totals.put("process " + process.pid(), Map.of(NODE_CPU, micros));
      }
    }
    return totals;
  }

  /** By {@link File}, which takes a file that vanishes meanwhile as empty. */
  private static long bytesIn(File file) {
    File[] inside = file.listFiles();
    return inside == null ? file.length() : Stream.of(inside).mapToLong(ServerMeter::bytesIn).sum();
  }
}
