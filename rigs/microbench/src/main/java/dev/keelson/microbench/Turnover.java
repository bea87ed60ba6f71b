package dev.keelson.microbench;

import com.sun.management.GarbageCollectionNotificationInfo;
import dev.keelson.client.Database;
import dev.keelson.protocol.Ids;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * What the collector adds to transactions while a full 2 GiB cache turns over. They start on a
 * schedule, so a pause delays all that fall due during it. Each visits 32 pages, 4 of them new.
 */
public final class Turnover {
  private static final long CACHE_BYTES = 2L << 30;
  private static final int PER_SECOND = 500;
  private static final int SECONDS = 45;
  private static final int VISITS = 32;
  private static final int NEW_PAGES = 4;

  private Turnover() {}

  public static void main(String[] args) {
    SyntheticGateway gateway = new SyntheticGateway();
    try (Database db = gateway.connect(CACHE_BYTES)) {
      long next = 0;
      for (; next < CACHE_BYTES / SyntheticGateway.PAGE_BYTES; next += VISITS) {
        visit(db, LongStream.range(next, next + VISITS));
      }
      List<Long> pauses = recordPauses();
      long served = gateway.pagesServed();
      SplittableRandom random = new SplittableRandom(1);
      long[] nanos = new long[PER_SECOND * SECONDS];
      long start = System.nanoTime();
      for (int i = 0; i < nanos.length; i++, next += NEW_PAGES) {
        long due = start + i * 1_000_000_000L / PER_SECOND;
        while (System.nanoTime() < due) {
          Thread.onSpinWait();
        }
        LongStream recent = random.longs(VISITS - NEW_PAGES, next - 5000, next);
        visit(db, LongStream.concat(recent, LongStream.range(next, next + NEW_PAGES)));
        nanos[i] = System.nanoTime() - due;
      }
      Arrays.sort(nanos);
      System.out.printf(
          "%d MB cached, %d pages replaced. p50 %.1f ms, p99 %.1f ms. Pauses in ms: %s%n",
          db.stats().cachedBytes() / 1_000_000,
          gateway.pagesServed() - served,
          nanos[nanos.length / 2] / 1e6,
          nanos[nanos.length * 99 / 100] / 1e6,
          pauses);
    }
  }

  /** Copies half the objects of each page out. */
  private static void visit(Database db, LongStream pages) {
    long[] ids =
        pages
            .flatMap(page -> LongStream.range(0, Ids.SLOTS / 2).map(i -> page * Ids.SLOTS + 2 * i))
            .map(SyntheticGateway::id)
            .toArray();
    db.read(view -> view.getMany(ids));
  }

  private static List<Long> recordPauses() {
    List<Long> millis = new CopyOnWriteArrayList<>();
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (!collector.getName().contains("Cycles")) {
        ((NotificationEmitter) collector)
            .addNotificationListener(
                (note, _) ->
                    millis.add(
                        GarbageCollectionNotificationInfo.from((CompositeData) note.getUserData())
                            .getGcInfo()
                            .getDuration()),
                null,
                null);
      }
    }
    return millis;
  }
}
