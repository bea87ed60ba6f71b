package dev.keelson.server.node.loop;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Whether the machine has cores to spare for more threads. */
final class IdleCores {
  private static final long SAMPLE_MICROS = 1_000_000;

  // In cores. They are far enough apart that the added threads do not undo the verdict.
  private static final double PLENTY_ABOVE = 3;
  private static final double SCARCE_BELOW = 1.5;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final int cores = Runtime.getRuntime().availableProcessors();
  private long nextSampleMicros;
  private boolean plenty;

  boolean arePlenty(long nowMicros) {
    if (nowMicros >= nextSampleMicros) {
      nextSampleMicros = nowMicros + SAMPLE_MICROS;
      double load = system.getCpuLoad(); // Negative if it is unknown.
      plenty = load >= 0 && (1 - load) * cores > (plenty ? SCARCE_BELOW : PLENTY_ABOVE);
    }
    return plenty;
  }
}
