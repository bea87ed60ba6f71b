package dev.keelson.site;

import dev.keelson.site.PageStore.SavedPage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads from a site node's disk, and nothing twice at once. Once a read is overdue, its pages count
 * as lost, so the cluster is asked for them. That lasts until the disk has worked off its queue.
 */
final class DiskReads {
  private static final Logger LOG = LoggerFactory.getLogger(DiskReads.class);

  /** Half of what a workstation waits, which leaves the cluster the other half. */
  private static final long TIMEOUT_NANOS = 2_000_000_000L;

  private record Read(
      long key, long dueNanos, Consumer<@Nullable SavedPage> restore, List<Runnable> waiters) {}

  private final PageStore store;
  private final Timers timers;
  private final SequencedMap<Long, Read> awaited = new LinkedHashMap<>();

  /** The reads that the disk has yet to end, awaited or not. */
  private int queued;

  private boolean isChecking;
  private boolean isBehind;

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
    Read read =
        new Read(key, timers.now() + TIMEOUT_NANOS, restore, new ArrayList<>(List.of(then)));
    awaited.put(key, read);
    if (isBehind) {
      timers.after(0, () -> end(read, null));
    } else {
      queued++;
      store.read(key, saved -> timers.inOrder().execute(() -> onAnswer(read, saved)));
      checkLater();
    }
  }

  private void onAnswer(Read read, @Nullable SavedPage saved) {
    queued--;
    isBehind &= queued > 0;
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
      timers.after(Math.max(0, nanosLeft()), this::check);
    }
  }

  private long nanosLeft() {
    return awaited.firstEntry().getValue().dueNanos - timers.now();
  }

  private void check() {
    isChecking = false;
    if (awaited.isEmpty() || nanosLeft() > 0) {
      checkLater();
    } else {
      LOG.warn("The disk is slow or hangs. Its pages come from the cluster until it has caught up");
      isBehind = queued > 0;
      List.copyOf(awaited.values()).forEach(read -> end(read, null));
    }
  }
}
