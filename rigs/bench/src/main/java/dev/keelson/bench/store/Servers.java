package dev.keelson.bench.store;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A store's running servers. Closing them stops those that the benchmark started. */
public interface Servers extends AutoCloseable {
  /** With a node's name, the counter of the CPU time of its core's thread. */
  String CORE_THREAD = "core_thread_cpu_micros of ";

  List<String> addresses();

  /** The folder with a workstation's certificate, if one is needed. */
  default Optional<Path> credentials() {
    return Optional.empty();
  }

  /** The servers' processes on this machine, without their children; none for a given cluster. */
  List<ProcessHandle> processes();

  /** The counters of each node that answers, as totals since that node started. */
  default Map<String, Map<String, Long>> counters() {
    return Map.of();
  }

  /** Returns once the fault is over, with how long killed nodes took from their start to count. */
  default Optional<Duration> suffer(NodeFault fault) throws IOException, InterruptedException {
    throw new IllegalArgumentException("A node's fault needs a Keelson cluster that bench started");
  }

  @Override
  void close();
}
