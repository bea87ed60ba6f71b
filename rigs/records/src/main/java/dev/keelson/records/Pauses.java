package dev.keelson.records;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.LongSummaryStatistics;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/** The collector's pauses, in milliseconds. */
final class Pauses {
  private record Pause(long start, long millis) {}

  private static final Queue<Pause> ALL = new ConcurrentLinkedQueue<>();

  static {
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector)
          .addNotificationListener(
              (note, _) -> {
                var info =
                    GarbageCollectionNotificationInfo.from((CompositeData) note.getUserData());
                if (!info.getGcCause().equals("System.gc()")
                    && !info.getGcName().endsWith("Cycles")) {
                  ALL.add(
                      new Pause(info.getGcInfo().getStartTime(), info.getGcInfo().getDuration()));
                }
              },
              null,
              null);
    }
  }

  private final long since = ManagementFactory.getRuntimeMXBean().getUptime();

  /** Those since this was made. */
  LongSummaryStatistics summary() {
    return ALL.stream().filter(p -> p.start >= since).mapToLong(Pause::millis).summaryStatistics();
  }
}
