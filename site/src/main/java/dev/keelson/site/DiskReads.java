package dev.keelson.site;

import dev.keelson.site.PageStore.SavedPage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads from a site node's disk, and nothing twice at once. While the disk answers no read, its
 * pages count as lost, so the cluster is asked for them.
 */
final class DiskReads {
  private static final Logger LOG = LoggerFactory.getLogger(DiskReads.class);

  /** The disk is hung if reads wait through such a period, and none ends. */
  private static final long CHECK_NANOS = 2_000_000_000L;

  private record Read(long key, Consumer<@Nullable SavedPage> restore, List<Runnable> waiters) {}

  private final PageStore store;
  private final Timers timers;
  private final Map<Long, Read> awaited = new LinkedHashMap<>();
  private long answers;
  private boolean isChecking;
  private boolean isHung;

  DiskReads(PageStore store, Timers timers) {
    this.store = store;
    this.timers = timers;
  }

  /**
   * In a later event, restores the page once for all who wait for it, and then runs their tasks.
   */
  void read(long key, Consumer<@Nullable SavedPage> restore, Runnable then) {
    if (awaited.get(key) instanceof Read underWay) {
      underWay.waiters.add(then);
      return;
    }
    Read read = new Read(key, restore, new ArrayList<>(List.of(then)));
    awaited.put(key, read);
    if (isHung) {
      timers.after(0, () -> end(read, null));
    } else {
      store.read(key, saved -> timers.inOrder().execute(() -> onAnswer(read, saved)));
      checkLater();
    }
  }

  private void onAnswer(Read read, @Nullable SavedPage saved) {
    answers++;
    isHung = false;
    end(read, saved);
  }

  private void end(Read read, @Nullable SavedPage saved) {
    if (awaited.remove(read.key, read)) {
      read.restore.accept(saved);
      read.waiters.forEach(Runnable::run);
    }
  }

  private void checkLater() {
    if (!isChecking && !awaited.isEmpty()) {
      isChecking = true;
      long before = answers;
      timers.after(CHECK_NANOS, () -> check(before));
    }
  }

  private void check(long answersBefore) {
    isChecking = false;
    if (answers > answersBefore) {
      checkLater();
    } else {
      LOG.warn("The disk does not answer. Its pages come from the cluster until it does");
      isHung = true;
      List.copyOf(awaited.values()).forEach(read -> end(read, null));
    }
  }
}
