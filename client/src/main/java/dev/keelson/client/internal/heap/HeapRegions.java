package dev.keelson.client.internal.heap;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * What a large array really takes. Most collectors divide the heap into regions, which an array
 * shares with others only if they fit whole.
 */
final class HeapRegions {
  /** An array up to this size wastes little under any collector. */
  static final long SMALL_BYTES = 64 << 10;

  private static final long MIB = 1 << 20;
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  private static final boolean IS_ZGC = Boolean.parseBoolean(option("UseZGC", "false"));

  /** The size of a region. ZGC has two, and this is the larger. */
  private static final long REGION = regionBytes();

  private HeapRegions() {}

  static long occupiedBy(long size) {
    if (!IS_ZGC) {
      return share(size, REGION);
    } else if (size <= REGION / 8) {
      return share(size, size <= MIB / 4 ? 2 * MIB : REGION);
    }
    return Math.ceilDiv(size, 2 * MIB) * 2 * MIB;
  }

  private static long share(long size, long region) {
    if (size <= region / 8) {
      return size;
    }
    return size <= region ? region / (region / size) : Math.ceilDiv(size, region) * region;
  }

  private static long regionBytes() {
    if (IS_ZGC) {
      return Math.clamp(Long.highestOneBit(HEAP_BYTES / 32), 2 * MIB, 32 * MIB);
    } else if (Boolean.parseBoolean(option("UseShenandoahGC", "false"))) {
      return Math.clamp(Long.highestOneBit(HEAP_BYTES / 2048), MIB / 4, 32 * MIB);
    }
    long usual = Math.clamp(Long.highestOneBit(HEAP_BYTES / 1024 - 1), MIB, 32 * MIB);
    // It is 0 under the serial and parallel collectors, which have no regions.
    return Math.max(Long.BYTES, Long.parseLong(option("G1HeapRegionSize", Long.toString(usual))));
  }

  private static String option(String name, String otherwise) {
    try {
      return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .getVMOption(name)
          .getValue();
    } catch (RuntimeException | LinkageError lacksOptionOrModule) {
      return otherwise;
    }
  }
}
