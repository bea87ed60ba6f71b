package dev.keelson.server.node.disk.store;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The store's share of the process.
 *
 * @param indexBytes the heap for cached indexes
 * @param runs how many runs the manifest may list before tiers are merged further than reads need
 * @param openTables how many tables are open, and mapped, at once
 */
public record StoreLimits(long indexBytes, long runs, int openTables) {
  /** What a run takes, with its share of its tier. Snapshots add nothing. */
  private static final int RUN_HEAP_BYTES = 320;

  private static final int MIN_OPEN_TABLES = 32;
  private static final int MAX_OPEN_TABLES = 3072;

  public static StoreLimits ofThisProcess() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    long files =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    return new StoreLimits(
        heapBytes / 6,
        heapBytes / 8 / RUN_HEAP_BYTES,
        Math.clamp(files / 8, MIN_OPEN_TABLES, MAX_OPEN_TABLES));
  }
}
