package dev.keelson.bridge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Database;
import dev.keelson.client.Watch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps the newest change of each watched object until the program asks for it. */
final class PolledWatch {
  private final long[] ids;
  private final Runnable onClose;

  /** By id, in commit order. */
  private final SequencedMap<Long, Watch.Change> untold = new LinkedHashMap<>();

  private @Nullable Watch watch;
  private boolean isClosed;

  PolledWatch(long[] ids, Runnable onClose) {
    this.ids = ids;
    this.onClose = onClose;
  }

  ObjectNode start(Database database) {
    boolean isKept = false;
    try {
      Watch started = database.watch(ids, this::add);
      synchronized (this) {
        watch = started;
        isKept = !isClosed;
      }
      return Json.object();
    } finally {
      if (!isKept) {
        close();
      }
    }
  }

  private synchronized void add(List<Watch.Change> changes) {
    changes.forEach(change -> untold.putLast(change.id(), change));
    notifyAll();
  }

  /** Waits until there are changes, the time has passed or the watch is closed. */
  ObjectNode take(long waitMillis) {
    return Json.object("changes", Json.array(await(waitMillis).stream().map(PolledWatch::print)));
  }

  private synchronized List<Watch.Change> await(long waitMillis) {
    long began = System.nanoTime();
    long patience = TimeUnit.MILLISECONDS.toNanos(waitMillis);
    try {
      for (long left = patience;
          left > 0 && untold.isEmpty() && !isClosed;
          left = patience - (System.nanoTime() - began)) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    List<Watch.Change> changes = List.copyOf(untold.values());
    untold.clear();
    return changes;
  }

  private static JsonNode print(Watch.Change change) {
    byte[] value = change.value();
    return Json.object()
        .put("object", change.id())
        .put("commit", change.version())
        .set("state", value == null ? NullNode.getInstance() : PrintedObject.of(value).toNode());
  }

  void close() {
    Watch started;
    synchronized (this) {
      isClosed = true;
      started = watch;
      notifyAll();
    }
    onClose.run();
    if (started != null) {
      started.close();
    }
  }
}
