package dev.keelson.server.node;

import com.sun.management.OperatingSystemMXBean;
import dev.keelson.protocol.NodeStatus.Measure;
import dev.keelson.server.host.Gauge;
import dev.keelson.server.host.HostCounter;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/** Figures about the whole process. */
final class Jvm {
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans();
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  /** As of the start, so that a quota which is cut later does not make the process look busy. */
  private final int cores = Runtime.getRuntime().availableProcessors();

  private long sampledNanos = System.nanoTime();
  private long sampledCpuNanos = system.getProcessCpuTime();

  /** How much of the machine's cores the process has used since the last call. */
  int cpuPercent() {
    long nanos = System.nanoTime();
    long cpuNanos = system.getProcessCpuTime();
    long percent = 100 * (cpuNanos - sampledCpuNanos) / Math.max(1, cores * (nanos - sampledNanos));
    sampledNanos = nanos;
    sampledCpuNanos = cpuNanos;
    return (int) percent;
  }

  List<Measure> counters() {
    return List.of(
        HostCounter.PROCESS_CPU_MICROS.of(system.getProcessCpuTime() / 1000),
        HostCounter.JVM_COLLECTIONS.of(
            collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionCount).sum()),
        HostCounter.JVM_COLLECTION_MILLIS.of(
            collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum()));
  }

  List<Measure> gauges() {
    Runtime runtime = Runtime.getRuntime();
    return List.of(
        Gauge.JVM_HEAP_USED_BYTES.of(runtime.totalMemory() - runtime.freeMemory()),
        Gauge.JVM_HEAP_MAX_BYTES.of(runtime.maxMemory()),
        Gauge.JVM_UPTIME_MILLIS.of(ManagementFactory.getRuntimeMXBean().getUptime()));
  }
}
