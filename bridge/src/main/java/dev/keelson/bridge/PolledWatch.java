package dev.keelson.bridge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.Commit;
import dev.keelson.client.Watch;
import dev.keelson.objects.Document;
import dev.keelson.objects.Documents;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Matches;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the newest change of each watched object until the program asks for it. */
final class PolledWatch {
  private final Runnable onClose;

  /** By id, in commit order. */
  private final SequencedMap<Long, Watch.Change> untold = new LinkedHashMap<>();

  private @Nullable Watch watch;
  private boolean isClosed;

  /** What a followed query threw. The program is told once it has taken the changes before that. */
  private @Nullable RuntimeException failure;

  PolledWatch(Runnable onClose) {
    this.onClose = onClose;
  }

  ObjectNode watch(Keelson db, long[] ids) {
    return start(() -> db.raw().watch(ids, this::add));
  }

  ObjectNode follow(Keelson db, Function<ObjectView, Stream<Ref<Document>>> query) {
    return start(() -> db.follow(query, this::addMatches));
  }

  private ObjectNode start(Supplier<Watch> source) {
    boolean isKept = false;
    try {
      Watch started = source.get();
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

  private synchronized void addMatches(Matches<Document> matches) {
    try {
      add(
          matches.gone().stream()
              .map(ref -> new Watch.Change(ref.id(), Commit.NONE, null))
              .toList());
      add(
          matches.present().stream()
              .map(it -> new Watch.Change(it.ref().id(), it.version(), Documents.stored(it)))
              .toList());
    } catch (RuntimeException e) {
      failure = e;
      notifyAll();
    }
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
          left > 0 && untold.isEmpty() && !isClosed && failure == null;
          left = patience - (System.nanoTime() - began)) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (untold.isEmpty() && failure != null) {
      throw failure;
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
