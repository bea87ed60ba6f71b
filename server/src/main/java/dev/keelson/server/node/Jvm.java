package dev.keelson.server.node;

import dev.keelson.protocol.NodeStatus.Measure;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;

/** Figures about the whole process. */
final class Jvm {
  private Jvm() {}

  static List<Measure> counters() {
    List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    return List.of(
        new Measure("process_cpu_micros", cpu.toNanos() / 1000),
        new Measure(
            "jvm_collections",
            collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum()),
        new Measure(
            "jvm_collection_millis",
            collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum()));
  }

  static List<Measure> gauges() {
    Runtime runtime = Runtime.getRuntime();
    return List.of(
        new Measure("jvm_heap_used_bytes", runtime.totalMemory() - runtime.freeMemory()),
        new Measure("jvm_heap_max_bytes", runtime.maxMemory()),
        new Measure("jvm_uptime_millis", ManagementFactory.getRuntimeMXBean().getUptime()));
  }
}
