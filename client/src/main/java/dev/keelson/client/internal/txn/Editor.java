package dev.keelson.client.internal.txn;

import dev.keelson.client.ConflictException;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Outcome;
import dev.keelson.client.Transaction;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.heap.Holdings;
import dev.keelson.client.internal.view.OfflineView;
import dev.keelson.client.internal.view.OverlayView;
import dev.keelson.protocol.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EditingSession}. Each edit runs in a {@link Draft} and joins the {@link EditLog}. A
 * save is an ordinary update that reads again all that the edits read, refuses if any of it has a
 * later version, and repeats their writes. So the usual validation covers every read.
 */
public final class Editor implements EditingSession {
  private static final int REDO_ATTEMPTS = 10;

  private enum Run {
    FIRST,
    /** The user has chosen to redo it on whatever is there now, and nobody sees its result. */
    AGAIN
  }

  /** A run of a display's body. Only the one that stands has shown anything. */
  private record Sight<T extends @Nullable Object>(T result, ShownVersions shown, long snapshot) {}

  private final Transactions shared;
  private final Runner runner;
  private final References references;

  /** Held by whoever changes or checks the edits, also while waiting. Displays do not take it. */
  private final ReentrantLock lock = new ReentrantLock();

  /** Objects of edits that were discarded or redone. They will never exist. */
  private final PageMasks abandoned = new PageMasks();

  private final ShownVersions displayed = new ShownVersions();

  private final Holdings.Holding memory;

  private volatile EditLog log;

  /** The transaction id of a save whose outcome is not known. */
  private @Nullable String doubt;

  public Editor(Transactions shared, Runner runner, References references) {
    this.shared = shared;
    this.runner = runner;
    this.references = references;
    log = new EditLog(shared.session.cache());
    memory = log.cache.budget.edits.open(this);
  }

  @Override
  public <T extends @Nullable Object> T update(String label, Function<Transaction, T> body) {
    List<T> result = new ArrayList<>(Collections.nCopies(1, null));
    write(label, tx -> result.set(0, body.apply(tx)));
    return result.getFirst();
  }

  @Override
  public Edit write(String label, Consumer<Transaction> body) {
    Objects.requireNonNull(label, "label");
    return exclusively(
        () -> {
          long present = readIndex();
          try {
            return append(log, label, body, present, abandoned, Run.FIRST);
          } catch (NoSuchObjectException e) {
            throw explained(e);
          }
        });
  }

  @Override
  public <T extends @Nullable Object> T read(Function<View, T> body) {
    shared.bodies.checkOutside("An editing session");
    while (true) {
      EditLog shown = log;
      Cache cache = cacheOf(shown);
      OverlayView.Overlay overlay = shown.overlay();
      try {
        Sight<T> sight =
            runner.read(
                cache,
                view -> {
                  Attempt attempt = (Attempt) view;
                  ShownVersions seen = new ShownVersions();
                  T result = body.apply(new Display(attempt, shown, overlay, displayed, seen));
                  return new Sight<T>(result, seen, attempt.snapshot());
                });
        displayed.putAll(sight.shown, sight.snapshot);
        return sight.result;
      } catch (ConflictException e) {
        // What has overtaken the edits may be their own save, on another thread.
        if (exclusively(() -> log).equals(shown)) {
          throw e;
        }
      } catch (NoSuchObjectException e) {
        throw shown.isEmpty() ? e : exclusively(() -> explained(e));
      } catch (DatabaseReplacedException e) {
        if (!shown.isEmpty() || !cache.isVoid()) {
          throw e;
        }
      }
    }
  }

  @Override
  public View offline() {
    EditLog shown = log;
    OverlayView.Overlay overlay = shown.overlay();
    OfflineView cached = new OfflineView(shared.session, cacheOf(shown));
    return new Display(cached, shown, overlay, displayed, displayed);
  }

  @Override
  public List<Edit> edits() {
    return List.copyOf(log.edits());
  }

  @Override
  public List<Clash> clashes() {
    return exclusively(this::findClashes);
  }

  @Override
  public List<Edit> discard(Edit edit) {
    return exclusively(
        () -> {
          EditLog kept = new EditLog(log.cache);
          Set<RecordedEdit> dropped = new LinkedHashSet<>();
          for (RecordedEdit each : log.edits()) {
            if (each.equals(edit) || each.restsOn.stream().anyMatch(dropped::contains)) {
              dropped.add(each);
            } else {
              kept.add(each);
            }
          }
          dropped.forEach(each -> abandoned.addAll(each.created));
          log = kept;
          return List.<Edit>copyOf(dropped);
        });
  }

  @Override
  public List<Edit> redo() {
    for (int attempt = 1; ; attempt++) {
      try {
        return exclusively(this::redoClashing);
      } catch (ConflictException e) {
        // A colleague has changed an index between two of the edits.
        if (attempt == REDO_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  @Override
  public long save(Consumer<Transaction> last) {
    shared.bodies.checkOutside("An editing session");
    lock.lock();
    try {
      return resolveDoubt().orElseGet(() -> commit(last));
    } finally {
      unlock();
    }
  }

  private long commit(Consumer<Transaction> last) {
    Function<Tx, Boolean> body =
        tx -> {
          List<Clash> clashes = log.clashes(tx);
          if (!clashes.isEmpty()) {
            throw conflict(clashes);
          }
          log.writeIn(tx);
          last.accept(tx);
          return true;
        };
    try {
      long number = runner.update(log.cache, body).commitNumber();
      onSaved(number);
      return number;
    } catch (InDoubtException e) {
      doubt = e.transactionId();
      throw e;
    }
  }

  private void onSaved(long number) {
    log.written().forEach(id -> displayed.onSaved(id, number));
    log = new EditLog(log.cache);
  }

  /** Returns the commit number of a save that was in doubt and has committed. */
  private OptionalLong resolveDoubt() {
    OptionalLong number = OptionalLong.empty();
    if (doubt != null) {
      Outcome outcome = shared.committer.resolve(log.cache, Doubt.parse(doubt));
      if (outcome instanceof Outcome.Unknown) {
        throw new InDoubtException(doubt);
      } else if (outcome instanceof Outcome.Committed committed) {
        number = OptionalLong.of(committed.commitNumber());
        onSaved(committed.commitNumber());
      }
      doubt = null;
    }
    if (log.isEmpty() && log.cache.isVoid()) {
      log = new EditLog(shared.session.cache());
    }
    return number;
  }

  private List<Edit> redoClashing() {
    Set<Edit> replaced = new HashSet<>();
    findClashes().forEach(clash -> replaced.add(clash.edit()));
    if (replaced.isEmpty()) {
      return List.of();
    }
    long present = readIndex();
    EditLog next = new EditLog(log.cache);
    PageMasks rewritten = new PageMasks();
    PageMasks gone = new PageMasks();
    gone.addAll(abandoned);
    List<Edit> redone = new ArrayList<>();
    for (RecordedEdit edit : log.edits()) {
      if (replaced.contains(edit)
          || edit.restsOn.stream().anyMatch(replaced::contains)
          || edit.touches(rewritten)) {
        replaced.add(edit);
        gone.addAll(edit.created);
        RecordedEdit again = append(next, edit.label(), edit.body, present, gone, Run.AGAIN);
        again.writes.forEach(write -> rewritten.add(write.id()));
        redone.add(again);
      } else {
        next.add(edit);
      }
    }
    abandoned.addAll(gone);
    log = next;
    return List.copyOf(redone);
  }

  /** Runs a body on top of a log, and adds the edit to it. */
  private RecordedEdit append(
      EditLog to, String label, Consumer<Transaction> body, long present, PageMasks gone, Run run) {
    try (Draft draft = new Draft(shared, to, present)) {
      shared.bodies.run(
          draft,
          () -> {
            body.accept(draft);
            return true;
          });
      draft.checkOpen();
      if (run == Run.FIRST) {
        draft.checkRoots();
      }
      draft.endReading();
      if (draft.wasInterrupted()) {
        throw draft.lost();
      }
      boolean mayReferToUnsaved = to.hasCreated() || gone.pageCount() > 0;
      for (Write write : draft.writes.inOrder()) {
        draft.restOn(write.id());
        if (mayReferToUnsaved && write.kind() != Write.Kind.DELETE) {
          references.forEach(write.value().clone(), id -> onReference(draft, to, gone, id));
        }
      }
      RecordedEdit edit =
          new RecordedEdit(label, body, draft, run == Run.FIRST ? displayed : new ShownVersions());
      // A redo is not refused, since it takes the place of others and may be the only way to save.
      if (run == Run.FIRST && !to.cache.budget.edits.hasRoom(edit.heapBytes())) {
        throw new LimitExceededException(
            "Unsaved edits have filled their share of the heap. This edit was not made, and the"
                + " earlier ones are kept: save or discard them first.");
      }
      to.add(edit);
      draft.sharePages();
      return edit;
    }
  }

  private static void onReference(Draft draft, EditLog earlier, PageMasks gone, long id) {
    if (gone.contains(id)) {
      throw new NoSuchObjectException(
          "Object " + id + " came of an edit that was discarded or redone, so it will never exist");
    } else if (earlier.latest(id) instanceof EditLog.Unsaved target && target.created()) {
      draft.restOn(id);
    }
  }

  private List<Clash> findClashes() {
    return runner.read(log.cache, view -> List.copyOf(log.clashes((Attempt) view)));
  }

  /**
   * An edit that clashes may lead to what a colleague has deleted, which is no fault of the caller.
   */
  private KeelsonException explained(NoSuchObjectException missing) {
    List<Clash> clashes = log.isEmpty() ? List.of() : findClashes();
    if (clashes.isEmpty()) {
      return missing;
    }
    ConflictException conflict = conflict(clashes);
    conflict.initCause(missing);
    return conflict;
  }

  private static ConflictException conflict(List<Clash> clashes) {
    Clash first = clashes.getFirst();
    return new ConflictException(
        first.id(),
        first.versionRead(),
        first.currentVersion(),
        "The session keeps its edits: see its clashes, then redo or discard \"%s\"."
            .formatted(first.edit().label()));
  }

  private long readIndex() {
    return shared.fetcher.readIndex(log.cache, shared.fetcher.newDeadline());
  }

  /** A session without edits belongs to no history, so it follows a restore. */
  private Cache cacheOf(EditLog shown) {
    return shown.isEmpty() ? shared.session.cache() : shown.cache;
  }

  private <T> T exclusively(Supplier<T> work) {
    shared.bodies.checkOutside("An editing session");
    lock.lock();
    try {
      resolveDoubt();
      return work.get();
    } finally {
      unlock();
    }
  }

  /** Has the cache make room for what the session now holds. */
  private void unlock() {
    try {
      memory.set(log.heapBytes() + displayed.bytes());
      shared.session.runInOrder(() -> shared.session.cache().trim());
    } finally {
      lock.unlock();
    }
  }
}
