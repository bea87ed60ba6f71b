package dev.keelson.torture.workload;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.View;
import dev.keelson.torture.history.Event;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Works in editing sessions on contended objects, and after a conflict discards or redoes what
 * clashed. What a session saves is recorded as one run, with the values that its edits read when
 * they were made. So a save on stale data shows as a cycle or a lost update.
 */
final class Editor {
  private static final int EDITS = 3;
  private static final long PAUSE_MILLIS = 5;

  private final Recorder recorder;
  private final Dataset data;
  private final Transactions transactions;
  private boolean redoes;

  Editor(Recorder recorder, Dataset data, Transactions transactions) {
    this.recorder = recorder;
    this.data = data;
    this.transactions = transactions;
  }

  void round() {
    redoes = !redoes;
    recorder.assembled((run, record) -> new Work(run, record).save());
  }

  private final class Work {
    private final EditingSession session = recorder.database.edit();
    private final long run;
    private final Consumer<Event.Ran> record;

    /** By an edit's label, the last run of its body. */
    private final Map<String, Attempt> parts = new HashMap<>();

    private boolean recorded;

    Work(long run, Consumer<Event.Ran> record) {
      this.run = run;
      this.record = record;
    }

    long save() {
      long[] keys = transactions.pick(data.warm(), 2 * EDITS);
      for (int i = 0; i + 1 < keys.length; i += 2) {
        edit(i == 0 ? transactions.pick(data.hot(), 1)[0] : keys[i + 1], keys[i]);
        LockSupport.parkNanos(PAUSE_MILLIS * 1_000_000);
        display();
      }
      try {
        return session.save(_ -> recordOnce());
      } catch (ConflictException e) {
        if (recorded) {
          throw e; // The run is on record with edits that would now change.
        } else if (redoes) {
          session.redo(session.clashes());
        } else {
          session.clashes().forEach(clash -> session.discard(clash.edit()));
        }
        return session.save(_ -> recordOnce());
      }
    }

    private void edit(long read, long appended) {
      String label = Long.toString(appended);
      session.write(
          label,
          tx -> {
            Attempt part = new Attempt(run, redoes);
            parts.put(label, part);
            part.read(tx, read);
            part.append(tx, appended);
          });
    }

    private void display() {
      long[] shown = transactions.pick(data.hot(), 4);
      List<Edit> edits = session.edits();
      boolean showsEdits =
          session.read(
              view -> {
                checkShared(view, shown);
                return edits.stream().allMatch(edit -> shows(view, edit));
              });
      if (!showsEdits) {
        throw new IllegalStateException("A session's display lacks one of its edits");
      }
    }

    /** Threads that share a display see the same, while one of them fetches through it. */
    private static void checkShared(View view, long[] shown) {
      var fetched =
          CompletableFuture.supplyAsync(() -> view.getMany(shown), Thread::startVirtualThread);
      Object[] read = Arrays.stream(shown).mapToObj(view::get).toArray();
      try {
        if (!Arrays.deepEquals(read, fetched.join().toArray())) {
          throw new IllegalStateException("Two threads saw different values in one display");
        }
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }

    private static boolean shows(View view, Edit edit) {
      return Arrays.stream(edit.written())
          .allMatch(key -> Arrays.equals(view.get(key), edit.value(key)));
    }

    /** The library has just found the edits' reads current, so they must be one snapshot. */
    private void recordOnce() {
      if (!recorded) {
        recorded = true;
        List<Event.Ran> saved =
            session.edits().stream()
                .map(edit -> Objects.requireNonNull(parts.get(edit.label())).record())
                .toList();
        record.accept(
            new Event.Ran(
                run,
                saved.stream().flatMap(part -> part.reads().stream()).toList(),
                saved.stream().flatMap(part -> part.writes().stream()).toList()));
      }
    }
  }
}
