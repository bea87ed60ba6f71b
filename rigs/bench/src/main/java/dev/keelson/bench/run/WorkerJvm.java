package dev.keelson.bench.run;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.keelson.bench.load.Assignment;
import dev.keelson.bench.load.Caches;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** Sizes and tunes a worker's JVM, whose pauses and cache misses would count against the store. */
final class WorkerJvm {
  /** A process with no more workstations than this gets a small JVM. */
  private static final int SMALL_CREW = 4;

  private WorkerJvm() {}

  /** The extra options come last and so override the others; they may name another collector. */
  static List<String> options(Assignment assignment, int cores, List<String> extra) {
    Caches caches = assignment.caches();
    long cached =
        assignment.reports() * caches.bytes()
            + assignment.workstations().stream()
                .filter(number -> number < assignment.traffic().working() || caches.coldPages() > 0)
                .mapToLong(caches::bytesOf)
                .sum();
    int workstations = assignment.workstations().size();
    boolean small = workstations <= SMALL_CREW && cached < 1 << 30;
    // A real restart frees the old caches at once. Here they stay until the new ones have loaded.
    int thirds = assignment.traffic().upheaval().restart() ? 7 : 4;
    // Dozens of caches that are full of decoded records would keep the collector running.
    thirds += assignment.ship().typed() ? 3 : 0;
    long heapBytes =
        cached * thirds / 3
            + (workstations + assignment.hotWriters())
                * ((256 << 10) + Caches.planBytes(assignment.ship()))
            + (small ? 96 << 20 : 768 << 20);
    List<String> options = new ArrayList<>();
    options.add("-Xmx" + (heapBytes >> 20) + "m");
    options.add("-XX:ActiveProcessorCount=" + (small ? cores : Math.max(2, cores)));
    // Hundreds of small processes cannot each afford the optimizing compiler.
    options.addAll(small ? List.of("-Xms16m", "-XX:TieredStopAtLevel=1") : hugePages(heapBytes));
    // A socket wakes its reader through one thread of the JDK's instead of two.
    options.add("-Djdk.pollerMode=SYSTEM_THREADS");
    if (extra.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.addAll(small ? List.of("-XX:+UseSerialGC", "-Xmn4m") : concurrentCollector());
      if (!small && assignment.ship().typed()) {
        options.addAll(forRecords(cores));
      }
    }
    options.addAll(extra);
    return options;
  }

  /** Shenandoah asks for huge pages only for the heap that it starts with. */
  private static List<String> hugePages(long heapBytes) {
    return hasOption("UseTransparentHugePages")
        ? List.of(
            "-Xms" + (heapBytes >> 20) + "m", "-XX:+UseTransparentHugePages", "-Xlog:pagesize=off")
        : List.of();
  }

  /**
   * ZGC's heap is shared memory, for which Linux gives no huge pages by default. Shenandoah's
   * generational mode can collect without pause in a heap that is mostly caches. See
   * journal/decisions/the-load-generators-collector.md.
   */
  private static List<String> concurrentCollector() {
    return hasOption("ShenandoahGCMode")
        ? List.of(
            "-XX:+UseShenandoahGC",
            "-XX:+UnlockExperimentalVMOptions",
            // Its control thread would wake every millisecond to see whether to collect.
            "-XX:ShenandoahControlIntervalMin=10")
        : List.of("-XX:+UseZGC");
  }

  /**
   * Dozens of workstations decode records in one heap. Shenandoah would collect for them on one
   * thread, fall behind, and put whoever allocates to sleep. See
   * journal/decisions/the-tail-of-tool.md.
   */
  private static List<String> forRecords(int cores) {
    return hasOption("ShenandoahGCMode")
        ? List.of(
            "-XX:ConcGCThreads=" + Math.ceilDiv(cores, 2),
            "-XX:ParallelGCThreads=" + cores,
            "-XX:ShenandoahMinFreeThreshold=25",
            "-XX:+AlwaysPreTouch",
            // Pacing is deprecated, and the JVM warns even when it is turned off.
            "-XX:-PrintWarnings",
            "-XX:-ShenandoahPacing")
        : List.of();
  }

  private static boolean hasOption(String name) {
    try {
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption(name);
      return true;
    } catch (IllegalArgumentException unknown) {
      return false;
    }
  }
}
