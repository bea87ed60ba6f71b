package dev.keelson.objects;

import dev.keelson.client.Database;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.UndoIncompleteException;
import dev.keelson.client.View;
import dev.keelson.client.Watch;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.client.internal.txn.VersionPoller;
import dev.keelson.protocol.ObjectSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a query. It watches all that the query read, the nodes of indexes included, and runs it
 * again when any of that changes.
 */
final class QueryWatch<T> {
  private static final System.Logger LOG = System.getLogger(QueryWatch.class.getName());

  /** While the heap is full, the query is tried this often. */
  private static final long SHORTAGE_PAUSE_NANOS = 1_000_000_000;

  /**
   * A query with a default that its index lacks reads a whole table. Past so many objects it is
   * polled, since it would use up what a client may watch.
   */
  private static final int MOST_WATCHED_OF_A_TABLE = 2000;

  /**
   * @param versions null if the query has no answer until an undo ends
   */
  private record Answer<T>(
      @Nullable Map<Ref<T>, Long> versions,
      List<Change<T>> changed,
      Attempt view,
      ObjectSet read) {}

  private final Database database;
  private final Function<ObjectView, Stream<Ref<T>>> query;
  private final Consumer<Matches<T>> listener;

  /** Is held from a run of the query until the listener has returned. Closing does not take it. */
  private final ReentrantLock turn = new ReentrantLock();

  private final AtomicReference<Watch> current = new AtomicReference<>(() -> {});
  private Map<Ref<T>, Long> reported = Map.of();

  /** The run that gave those versions. Another history may give them to other values. */
  private @Nullable Attempt reportedBy;

  private ObjectSet watched = ObjectSet.EMPTY;
  private volatile boolean closed;

  QueryWatch(
      Database database,
      Function<ObjectView, Stream<Ref<T>>> query,
      Consumer<Matches<T>> listener) {
    this.database = database;
    this.query = query;
    this.listener = listener;
  }

  /** Reports the whole answer, on the caller's thread. */
  Watch start() {
    ((Attempt.Watching) database).checkMayFollow();
    turn.lock();
    try {
      report(answer(), true);
      return this::close;
    } catch (RuntimeException e) {
      close();
      throw e;
    } finally {
      turn.unlock();
    }
  }

  private void close() {
    closed = true;
    current.getAndSet(() -> {}).close();
  }

  private void onChanged() {
    turn.lock();
    try {
      Answer<T> answer = null;
      while (answer == null && !closed) {
        try {
          answer = answer();
        } catch (UnavailableException | OverloadedException | DatabaseReplacedException e) {
          LOG.log(System.Logger.Level.DEBUG, "A followed query waits for the cluster", e);
        } catch (OutOfMemoryError e) {
          LockSupport.parkNanos(SHORTAGE_PAUSE_NANOS);
        } catch (RuntimeException e) {
          close();
          listener.accept(new Matches<>(List.of(), List.of(), e));
        }
      }
      if (answer != null && !closed) {
        report(answer, false);
      }
    } finally {
      turn.unlock();
    }
  }

  /** Runs the query, and watches what it read from its snapshot on, so that no change is missed. */
  private Answer<T> answer() {
    Answer<T> answer = database.read(this::ask);
    boolean polls = answer.view.hasScannedFully() && answer.read.size() > MOST_WATCHED_OF_A_TABLE;
    // One that has read nothing is a group's without areas, which must hear of a grant.
    if (polls || watched.pageCount() == 0 || answer.read.without(watched).pageCount() > 0) {
      // The old watch ends first, since both together may pass the limit.
      current.get().close();
      watched = ObjectSet.EMPTY;
      if (polls) {
        current.set(new VersionPoller(database, answer.view, answer.read).start(this::onChanged));
      } else {
        current.set(
            ((Attempt.Watching) database).watchSince(answer.view, answer.read, this::onChanged));
        watched = answer.read;
      }
      if (closed) {
        close();
      }
    }
    return answer;
  }

  private Answer<T> ask(View view) {
    List<Ref<T>> found;
    try {
      found = query.apply(new ObjectView(view)).distinct().toList();
    } catch (UndoIncompleteException e) {
      if (reportedBy == null) {
        throw e;
      }
      // It has read the sum, which the undo's end changes.
      return new Answer<>(null, List.of(), (Attempt) view, ((Attempt) view).readSoFar());
    }
    view.prefetch(ObjectView.ids(found));
    Map<Ref<T>, Long> versions = new LinkedHashMap<>();
    List<Change<T>> changed = new ArrayList<>();
    WatchedTables tables = new WatchedTables();
    boolean isSameHistory = reportedBy != null && reportedBy.isInHistoryOf((Attempt) view);
    for (Ref<T> ref : found) {
      long version = view.version(ref.id());
      versions.put(ref, version);
      if (!isSameHistory || reported.getOrDefault(ref, -1L) != version) {
        byte[] value = view.get(ref.id());
        tables.readFor(view, value);
        changed.add(tables.change(ref, version, value));
      }
    }
    return new Answer<>(
        versions, List.copyOf(changed), (Attempt) view, ((Attempt) view).readSoFar());
  }

  private void report(Answer<T> answer, boolean isFirst) {
    Map<Ref<T>, Long> versions = answer.versions;
    if (versions == null) {
      return;
    }
    List<Ref<T>> gone =
        reported.keySet().stream().filter(ref -> !versions.containsKey(ref)).toList();
    reported = versions;
    reportedBy = answer.view;
    if (isFirst || !gone.isEmpty() || !answer.changed.isEmpty()) {
      ((Attempt.Watching) database).onReporting(answer.view);
      listener.accept(new Matches<>(answer.changed, gone, null));
    }
  }
}
