package dev.keelson.bridge;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Commit;
import dev.keelson.client.Watch;
import dev.keelson.objects.Change;
import dev.keelson.objects.Document;
import dev.keelson.objects.Documents;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Matches;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the newest change of each watched object until the program asks for it. */
final class PolledWatch {
  /** About what a change takes in an answer, besides its state. */
  private static final int CHANGE_CHARS = 64;

  /** The value is null if it has gone, and the definition if it is in no table. */
  @SuppressWarnings("ArrayRecordComponent")
  private record News(
      long id, long version, byte @Nullable [] value, byte @Nullable [] definition) {}

  private final Runnable onClose;

  /** By id. */
  private final SequencedMap<Long, News> untold = new LinkedHashMap<>();

  /** What is left of the batch that the program is taking, in commit order. */
  private final Queue<News> batch = new ArrayDeque<>();

  private @Nullable Watch watch;
  private boolean isClosed;

  /** Why the watch ended. The program is told once it has taken the changes before that. */
  private @Nullable Throwable failure;

  /** The program is told of this once, and the watch goes on. */
  private @Nullable Throwable denial;

  PolledWatch(Runnable onClose) {
    this.onClose = onClose;
  }

  ObjectNode watch(Keelson db, long[] ids) {
    List<Ref<Document>> refs = LongStream.of(ids).mapToObj(Documents::ref).toList();
    return start(() -> db.watch(refs, this::add));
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

  private synchronized void add(List<Change<Document>> changes) {
    if (failure == null) {
      List<Long> denied = new ArrayList<>();
      for (Change<Document> change : changes) {
        long id = change.ref().id();
        if (change.isDenied()) {
          denied.add(id);
        } else {
          untold.putLast(
              id,
              new News(
                  id, change.version(), Documents.stored(change), Documents.definition(change)));
        }
      }
      if (!denied.isEmpty()) {
        denial =
            new AccessDeniedException(
                "The right to read %d watched objects, such as %d, has been taken away"
                    .formatted(denied.size(), denied.getFirst()));
      }
      notifyAll();
    }
  }

  private synchronized void addMatches(Matches<Document> matches) {
    try {
      if (failure == null) {
        matches
            .gone()
            .forEach(ref -> untold.putLast(ref.id(), new News(ref.id(), Commit.NONE, null, null)));
      }
      add(matches.present());
    } catch (RuntimeException | Error e) {
      failure = e;
      notifyAll();
    }
  }

  /** Ends the watch, because changes that were taken from it did not reach the program. */
  synchronized void lose(Throwable cause) {
    failure = cause;
    batch.clear();
    untold.clear();
    notifyAll();
  }

  /**
   * Waits until there are changes, the time has passed or the watch is closed. A batch that is too
   * large for one answer goes on in the next.
   */
  ObjectNode take(long waitMillis) {
    if (awaitBatch(waitMillis) instanceof Throwable ending) {
      return Errors.answer(ending);
    }
    ArrayNode changes = Json.MAPPER.createArrayNode();
    ArrayNode tables = Json.MAPPER.createArrayNode();
    Map<ByteBuffer, Integer> places = new HashMap<>();
    long chars = 0;
    while (chars < Pipe.ANSWER_CHARS && nextOfBatch() instanceof News change) {
      ObjectNode entry = changes.addObject().put("object", change.id());
      entry.put("commit", change.version()).putNull("state");
      chars += CHANGE_CHARS;
      if (change.value() instanceof byte[] value) {
        PrintedObject state = PrintedObject.of(value);
        entry.set("state", state.toNode());
        chars += state.text().length();
      }
      if (change.definition() instanceof byte[] definition) {
        if (places.putIfAbsent(ByteBuffer.wrap(definition), places.size()) == null) {
          tables.add(definition);
          chars += 2L * definition.length;
        }
        entry.put("table", places.get(ByteBuffer.wrap(definition)));
      }
    }
    ObjectNode answer = Json.object("changes", changes);
    if (!tables.isEmpty()) {
      answer.set("tables", tables);
    }
    synchronized (this) {
      return batch.isEmpty() ? answer : answer.put("more", true);
    }
  }

  private synchronized @Nullable News nextOfBatch() {
    return batch.poll();
  }

  /** Begins a batch unless one is under way. Returns the failure, if nothing else is left. */
  private synchronized @Nullable Throwable awaitBatch(long waitMillis) {
    long began = System.nanoTime();
    long patience = TimeUnit.MILLISECONDS.toNanos(waitMillis);
    try {
      for (long left = patience;
          left > 0
              && batch.isEmpty()
              && untold.isEmpty()
              && !isClosed
              && failure == null
              && denial == null;
          left = patience - (System.nanoTime() - began)) {
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (batch.isEmpty() && denial instanceof Throwable once) {
      denial = null;
      return once;
    } else if (batch.isEmpty()) {
      untold.values().stream()
          .sorted(Comparator.comparingLong(News::version))
          .forEachOrdered(batch::add);
      untold.clear();
    }
    return batch.isEmpty() ? failure : null;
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
