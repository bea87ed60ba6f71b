package dev.keelson.client.internal.heap;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a large array really takes. Most collectors divide the heap into regions, which an array
 * shares with others only if they fit whole.
 */
final class HeapRegions {
  /** An array up to this size wastes little under any collector. */
  static final long SMALL_BYTES = 64 << 10;

  private static final long MIB = 1 << 20;
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A program that lacks the module for asking is taken to run G1, the default. */
  private static final boolean CAN_ASK =
      ModuleLayer.boot().findModule("java.management").isPresent();

  private static final String COLLECTOR =
      CAN_ASK ? ManagementFactory.getGarbageCollectorMXBeans().getFirst().getName() : "G1";

  private static final boolean IS_ZGC = COLLECTOR.startsWith("ZGC");

  /** The size of a region. ZGC has two, and this is the larger. Without regions it is a word. */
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
    } else if (COLLECTOR.startsWith("Shenandoah")) {
      return Math.clamp(Long.highestOneBit(HEAP_BYTES / 2048), MIB / 4, 32 * MIB);
    }
    return COLLECTOR.startsWith("G1") ? regionOfG1() : Long.BYTES;
  }

  private static long regionOfG1() {
    String options =
        CAN_ASK ? ManagementFactory.getRuntimeMXBean().getInputArguments().toString() : "";
    Matcher set =
        Pattern.compile(".*g1heapregionsize=(\\d+)([km]?)")
            .matcher(options.toLowerCase(Locale.ROOT));
    return set.find()
        ? Math.max(
            MIB, Long.parseLong(set.group(1)) << (10 * List.of("", "k", "m").indexOf(set.group(2))))
        : Math.clamp(Long.highestOneBit(HEAP_BYTES / 1024 - 1), MIB, 32 * MIB);
  }
}
