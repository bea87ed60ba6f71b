package dev.keelson.client.internal.txn;

import dev.keelson.client.ConflictException;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Outcome;
import dev.keelson.client.OverloadedException;
import dev.keelson.client.Transaction;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.heap.Holdings;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.txn.UntoldSaves.Untold;
import dev.keelson.client.internal.view.OfflineView;
import dev.keelson.client.internal.view.OverlayView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EditingSession}. Each edit runs in a {@link Draft} and joins the {@link EditLog}. A
 * save is an ordinary update that reads again all that the edits read, refuses if any of it has a
 * later version, and repeats their writes. So the usual validation covers every read.
 */
public final class Editor implements EditingSession {
  private static final int REDO_ATTEMPTS = 10;

  private static final String OTHER_BODY =
      "it is another, or its module hides what it has captured";
  private static final long POLL_NANOS = 1_000_000;

  /** How long an offline view that can show nothing without a save's outcome waits for it. */
  private static final long OUTCOME_PATIENCE_NANOS = 1_000_000_000;

  /** The body of a save that has none. */
  @SuppressWarnings("UnnecessaryLambda") // It is recognised by its identity.
  private static final Consumer<Transaction> NO_BODY = tx -> {};

  private enum Run {
    FIRST,
    /** The user has chosen to redo it on whatever is there now, and nobody sees its result. */
    AGAIN
  }

  /**
   * The edits that a display shows.
   *
   * @param save the last attempt to save that had been made when they were taken
   */
  private record Unsaved(EditLog log, OverlayView.Overlay overlay, SaveAttempt save) {}

  /** A run of a display's body. Only the one that stands has shown anything. */
  private record Sight<T extends @Nullable Object>(
      T result, ShownVersions shown, long snapshot, SaveAttempt save) {}

  private final Transactions shared;
  private final Runner runner;
  private final References references;

  /** Held by whoever changes or checks the edits, also while waiting. Displays do not take it. */
  private final ReentrantLock lock = new ReentrantLock(true);

  /** How many holders of the lock have given up waiting for the cluster. */
  private final AtomicInteger timeouts = new AtomicInteger();

  /** Objects of edits that were discarded or redone. They will never exist. */
  private final PageMasks abandoned = new PageMasks();

  private final ShownVersions displayed = new ShownVersions();
  private final ShownSpans displayedKeys = new ShownSpans();

  private final Holdings.Holding memory;

  private volatile EditLog log;

  /** While it is undecided, {@link #log} holds the edits that it saves. */
  private volatile SaveAttempt lastSave = new SaveAttempt();

  private final UntoldSaves untold = new UntoldSaves();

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
        () -> log.isEmpty(),
        true,
        () -> {
          Deadline deadline = shared.fetcher.newDeadline();
          long present = shared.fetcher.readIndex(log.cache, deadline);
          try {
            Edit edit =
                deadline.excluding(() -> append(log, label, body, present, abandoned, Run.FIRST));
            untold.onEdit(shared.session.platform.currentThread());
            dropDoubt();
            shared.refiller.awaitPicture(deadline);
            return edit;
          } catch (NoSuchObjectException e) {
            throw explained(e, log.isEmpty() ? List.of() : findClashes());
          }
        });
  }

  @Override
  public <T extends @Nullable Object> T read(Function<View, T> body) {
    shared.bodies.checkOutside("An editing session");
    while (true) {
      Cache cache = cacheOf(log);
      try {
        Sight<T> sight = runner.read(cache, view -> display((Attempt) view, body));
        displayed.putAll(sight.shown, sight.snapshot, sight.save);
        return sight.result;
      } catch (DatabaseReplacedException e) {
        if (!cache.isVoid() || (!log.isEmpty() && log.cache.isVoid())) {
          throw e;
        }
      }
    }
  }

  private <T extends @Nullable Object> Sight<T> display(Attempt attempt, Function<View, T> body) {
    Unsaved unsaved = unsavedAt(attempt);
    ShownVersions seen = new ShownVersions();
    Display.Notes notes = (id, version) -> seen.put(id, version, version);
    Consumer<ShownSpans.Span> keys = span -> displayedKeys.add(span, attempt.snapshot());
    try {
      T result =
          body.apply(new Display(attempt, unsaved.log, unsaved.overlay, displayed, notes, keys));
      return new Sight<T>(result, seen, attempt.snapshot(), unsaved.save);
    } catch (NoSuchObjectException e) {
      throw explained(e, unsaved.log.clashes(attempt));
    }
  }

  /**
   * Takes the edits for an attempt that has not begun to read, and keeps its snapshot before any
   * save of them. An earlier attempt to save is kept out by reading what it writes, and a later one
   * by standing still.
   */
  private Unsaved unsavedAt(Attempt attempt) {
    try (var guard = attempt.viewLock.acquire()) {
      while (true) {
        SaveAttempt save = lastSave;
        boolean undecided = save.mayHaveWritten();
        EditLog shown = log;
        OverlayView.Overlay overlay = shown.overlay();
        if (!cacheOf(shown).equals(attempt.cache)) {
          throw new DatabaseReplacedException();
        }
        attempt.startAfresh();
        if (undecided && !shown.isEmpty() && !save.isKeptOutOf(attempt)) {
          awaitOutcome(save);
        } else if (save.equals(lastSave)) {
          attempt.moveOnlyWhile(() -> shown.isEmpty() || save.equals(lastSave));
          return new Unsaved(shown, overlay, save);
        }
      }
    }
  }

  /**
   * For a save that has committed, or whose objects others have all changed. Its answer is on the
   * way.
   */
  private void awaitOutcome(SaveAttempt save) {
    Platform platform = shared.session.platform;
    Caller caller = new Caller(shared.session, shared.fetcher.newDeadline());
    while (save.state instanceof SaveAttempt.Sent) {
      caller.checkTime();
      platform.newSignal().await(platform.nanoTime() + POLL_NANOS);
    }
    resolve(save);
  }

  @Override
  public View offline() {
    Platform platform = shared.session.platform;
    long giveUpNanos = platform.nanoTime() + OUTCOME_PATIENCE_NANOS;
    while (true) {
      SaveAttempt save = lastSave;
      boolean undecided = save.mayHaveWritten();
      EditLog shown = log;
      OverlayView.Overlay overlay = shown.overlay();
      long earliest = shown.newestRead();
      OfflineView cached = new OfflineView(shared.session, cacheOf(shown), earliest);
      if (undecided && !shown.isEmpty()) {
        cached.stayBeforeChangeOf(save.witness, save.after);
        // A later own commit, most often this very save, rules out a view from before the save.
        if (cached.showsNothing() && isDecidedSoon(save, giveUpNanos)) {
          continue;
        }
      }
      if (save.equals(lastSave)) {
        Display.Notes notes = (id, version) -> displayed.put(id, version, version, save);
        return new Display(
            cached, shown, overlay, displayed, notes, span -> displayedKeys.add(span, 0));
      }
    }
  }

  /** Asks no server: the save's answer may be on its way, or the application have resolved it. */
  private boolean isDecidedSoon(SaveAttempt save, long giveUpNanos) {
    Platform platform = shared.session.platform;
    while (save.state instanceof SaveAttempt.Sent
        && shared.session.isOpen()
        && platform.nanoTime() - giveUpNanos < 0
        && !Thread.currentThread().isInterrupted()) {
      platform.newSignal().await(platform.nanoTime() + POLL_NANOS);
    }
    if (save.state instanceof SaveAttempt.InDoubt(String id)) {
      shared.committer.resolvedNumber(Doubt.parse(id)).ifPresent(number -> onSaved(save, number));
    }
    return !save.isUndecided();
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
        () -> true,
        false,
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
          if (!lastSave.isUndecided()) {
            dropped.forEach(each -> abandoned.addAll(each.created));
          }
          log = kept;
          if (kept.isEmpty() && !dropped.isEmpty()) {
            dropDoubt();
          }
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
  public long save() {
    return save(NO_BODY);
  }

  @Override
  public long save(Consumer<Transaction> last) {
    try {
      return exclusively(() -> false, repeatedBy(last).isEmpty(), () -> saveOnce(last));
    } catch (InDoubtException | DatabaseReplacedException e) {
      throw e;
    } catch (KeelsonException e) {
      // Any other error would promise that the edits are not saved.
      KeelsonException unsure;
      if (repeatedBy(last).orElse(null) instanceof Untold repeated) {
        unsure = new InDoubtException(repeated.transactionId());
      } else if (!(lastSave.state instanceof SaveAttempt.InDoubt(String id))) {
        throw e;
      } else if (last.equals(NO_BODY)) {
        unsure = new InDoubtException(id);
      } else {
        unsure =
            new KeelsonException(
                ("The earlier save %s is still in doubt, with its edits and its body. This call's"
                        + " body was not run: %s.")
                    .formatted(id, OTHER_BODY));
      }
      unsure.initCause(e);
      throw unsure;
    }
  }

  /** The save that a call with this body repeats, until a call has been told of it. */
  private Optional<Untold> repeatedBy(Consumer<Transaction> last) {
    return last.equals(NO_BODY)
        ? untold.dueTo(shared.session.platform.currentThread())
        : untold.find(save -> SameBody.holds(last, save.body()));
  }

  private long saveOnce(Consumer<Transaction> last) {
    Predicate<Untold> isRepeated =
        save -> !last.equals(NO_BODY) && SameBody.holds(last, save.body());
    Untold earlier = untold.take(shared.session.platform.currentThread(), isRepeated).orElse(null);
    if (earlier == null || !(earlier.save().state instanceof SaveAttempt.Committed done)) {
      return commit(last);
    } else if (earlier.isOvertaken()) {
      throw notRun(done, "it may be a repeat, although another save or edit has come between");
    } else if (last.equals(NO_BODY) || isRepeated.test(earlier)) {
      return done.number();
    } else if (earlier.body().equals(NO_BODY)) {
      return commit(last);
    }
    throw notRun(done, OTHER_BODY);
  }

  private static KeelsonException notRun(SaveAttempt.Committed earlier, String why) {
    return new KeelsonException(
        ("The save that was in doubt is commit %d, with its edits and its body. This call's body"
                + " was not run: %s. Save again only if it is new work.")
            .formatted(earlier.number(), why));
  }

  private long commit(Consumer<Transaction> last) {
    Function<Tx, Boolean> body =
        tx -> {
          onLost();
          List<Clash> clashes = log.clashes(tx);
          if (!clashes.isEmpty()) {
            throw conflict(clashes);
          }
          SaveAttempt.Replaced replaced = log.replacedIn(tx);
          log.writeIn(tx);
          last.accept(tx);
          if (!last.equals(NO_BODY) && abandoned.pageCount() > 0) {
            tx.forEachReference(references, id -> checkNotGone(abandoned, id));
          }
          SaveAttempt save = new SaveAttempt(tx.snapshot(), log.witness(), replaced);
          lastSave.next = save;
          lastSave = save;
          return true;
        };
    try {
      return runner.update(log.cache, body, number -> onSaved(lastSave, number)).commitNumber();
    } catch (InDoubtException e) {
      // One that the last body throws is about some other commit.
      if (lastSave.state instanceof SaveAttempt.Sent) {
        lastSave.state = new SaveAttempt.InDoubt(e.transactionId());
        Object thread = shared.session.platform.currentThread();
        untold.add(new Untold(lastSave, e.transactionId(), last, thread, false));
      }
      throw e;
    } finally {
      onLost();
    }
  }

  /** Ends the attempt to save that was last sent, if nothing else has. */
  private void onLost() {
    if (lastSave.state instanceof SaveAttempt.Sent) {
      lastSave.state = new SaveAttempt.Lost();
    }
  }

  /** A display may resolve a doubt at the same time as the holder of the lock. */
  private void onSaved(SaveAttempt save, long number) {
    synchronized (displayed) {
      if (save.isUndecided()) {
        log = new EditLog(log.cache);
        save.state = new SaveAttempt.Committed(number);
        displayed.onSaved(save, number);
        displayedKeys.onSaved(save, number);
      }
    }
  }

  private void resolve(SaveAttempt save) {
    if (save.state instanceof SaveAttempt.InDoubt(String id)) {
      Cache cache = log.cache;
      switch (shared.committer.resolve(cache, Doubt.parse(id))) {
        case Outcome.Committed(long number) -> {
          if (cache.through() < number) {
            readIndex(); // Without its edits, a display needs a snapshot that has them.
          }
          onSaved(save, number);
        }
        case Outcome.Aborted aborted -> save.state = new SaveAttempt.Lost();
        case Outcome.Unknown unknown -> {
          if (runner.read(cache, view -> save.isMissingFrom((Attempt) view))) {
            save.state = new SaveAttempt.Lost();
          } else if (save.isUndecided()) {
            throw new InDoubtException(
                id,
                ("The cluster has forgotten whether the save %s committed, and it may have. To go on,"
                        + " discard the session's edits and see what the database holds.")
                    .formatted(id));
          }
        }
      }
    }
  }

  /** A doubt that nobody can resolve matters only while the session has edits of that save. */
  private void dropDoubt() {
    if (lastSave.state instanceof SaveAttempt.InDoubt) {
      lastSave.state = new SaveAttempt.Lost();
    }
  }

  /** Edits of a database that was replaced can never be saved, so no doubt about them matters. */
  private void settle() {
    if (!log.cache.isVoid()) {
      if (lastSave.state instanceof SaveAttempt.InDoubt) {
        resolve(lastSave);
        shared.refiller.awaitPicture(shared.fetcher.newDeadline());
      }
    } else if (log.isEmpty()) {
      untold.clear();
      lastSave = new SaveAttempt();
      log = new EditLog(shared.session.cache());
    }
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
      runBody(draft, body);
      draft.checkOpen();
      draft.checkIntact();
      draft.endReading();
      if (draft.wasInterrupted()) {
        throw draft.lost();
      }
      draft.writes.ids().toSet().forEach(draft::restOn);
      if (to.hasCreated() || gone.pageCount() > 0) {
        draft.forEachReference(references, id -> onReference(draft, to, gone, id));
      }
      RecordedEdit edit =
          new RecordedEdit(label, body, draft, displayed, displayedKeys, run == Run.AGAIN);
      // A redo is not refused, since it takes the place of others and may be the only way to save.
      if (run == Run.FIRST && !to.cache.budget.edits.hasRoom(edit.heapBytes())) {
        throw new LimitExceededException(
            "Unsaved edits have filled their share of the heap. This edit was not made, and the"
                + " earlier ones are kept: save or discard them first.");
      }
      shared.session.runInOrder(() -> to.cache.picture.onOwnWork(edit.newestRead));
      to.add(edit);
      draft.sharePages();
      return edit;
    }
  }

  private void runBody(Draft draft, Consumer<Transaction> body) {
    try {
      shared.bodies.run(
          draft,
          () -> {
            body.accept(draft);
            return true;
          });
    } catch (Throwable e) {
      // Only a nested read that the draft could not follow leaves it unconfirmed.
      if (draft.isConfirmed() || draft.isBroken() || Runner.stands(e, draft)) {
        throw e;
      }
      KeelsonException conflict = draft.lost();
      conflict.initCause(e);
      throw conflict;
    }
  }

  private static void onReference(Draft draft, EditLog earlier, PageMasks gone, long id) {
    checkNotGone(gone, id);
    if (earlier.latest(id) instanceof EditLog.Unsaved target && target.created()) {
      draft.restOn(id);
    }
  }

  private static void checkNotGone(PageMasks gone, long id) {
    if (gone.contains(id)) {
      throw new NoSuchObjectException(
          "Object " + id + " came of an edit that was discarded or redone, so it will never exist");
    }
  }

  private List<Clash> findClashes() {
    return runner.read(log.cache, view -> List.copyOf(log.clashes((Attempt) view)));
  }

  /**
   * An edit that clashes may lead to what a colleague has deleted, which is no fault of the caller.
   */
  private static KeelsonException explained(NoSuchObjectException missing, List<Clash> clashes) {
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
    return exclusively(() -> false, true, work);
  }

  /**
   * @param despiteDoubt whether the work may go on if the last save's outcome is forgotten
   * @param needsCluster whether the work itself waits for the cluster
   */
  private <T> T exclusively(BooleanSupplier despiteDoubt, boolean needsCluster, Supplier<T> work) {
    shared.bodies.checkOutside("An editing session");
    Deadline deadline = shared.fetcher.newDeadline();
    int timeoutsBefore = timeouts.get();
    lock();
    try {
      // Waiting behind a call that timed out was waiting for the cluster, unlike behind a body.
      if (timeouts.get() != timeoutsBefore && (needsCluster || lastSave.isUndecided())) {
        new Caller(shared.session, deadline).checkTime();
        shared.fetcher.readIndex(shared.session.cache(), deadline);
      }
      try {
        settle();
      } catch (InDoubtException forgotten) {
        if (!despiteDoubt.getAsBoolean()) {
          throw forgotten;
        }
      }
      return work.get();
    } catch (UnavailableException | OverloadedException | InDoubtException e) {
      timeouts.incrementAndGet();
      throw e;
    } finally {
      unlock();
    }
  }

  private void lock() {
    try {
      lock.lockInterruptibly();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      if (!lock.tryLock()) {
        throw new UnavailableException("Interrupted while waiting for the session's other calls");
      }
    }
  }

  /** Has the cache make room for what the session now holds. */
  private void unlock() {
    try {
      memory.set(log.heapBytes() + displayed.bytes() + displayedKeys.bytes());
      shared.session.runInOrder(() -> shared.session.cache().trim());
    } finally {
      lock.unlock();
    }
  }
}
