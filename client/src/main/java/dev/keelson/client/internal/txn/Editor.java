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
import dev.keelson.client.internal.view.OfflineView;
import dev.keelson.client.internal.view.OverlayView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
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
  private static final long POLL_NANOS = 1_000_000;

  /** How long an offline view that can show nothing without a save's outcome waits for it. */
  private static final long OUTCOME_PATIENCE_NANOS = 1_000_000_000;

  /** A save that threw {@link InDoubtException}. */
  private record Doubted(SaveAttempt save, String transactionId, boolean hadBody) {}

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

  /** The last save that was in doubt, until the application has been told its outcome. */
  private volatile @Nullable Doubted untold;

  private @Nullable SaveAttempt lastDoubted;

  /** What {@link #clashes} last returned. */
  private volatile List<Clash> listed = List.of();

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
    checkNoDoubt();
    return exclusively(
        () -> {
          checkNoDoubt();
          Deadline deadline = shared.fetcher.newDeadline();
          long present = shared.fetcher.readIndex(log.cache, deadline);
          try {
            Edit edit =
                deadline.excluding(() -> append(log, label, body, present, abandoned, null));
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
      OfflineView cached =
          new OfflineView(
              shared.session, cacheOf(shown), earliest, shared.bodies::checkOfflineRead);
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
    return exclusively(
        () -> {
          listed = findClashes();
          return listed;
        });
  }

  @Override
  public List<Edit> discard(Edit edit) {
    return exclusively(
        true,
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
    return redo(listed);
  }

  @Override
  public List<Edit> redo(List<Clash> accepted) {
    return exclusively(() -> redoClashing(accepted));
  }

  @Override
  public long save() {
    return saveWith(null);
  }

  @Override
  public long save(Consumer<Transaction> last) {
    return saveWith(Objects.requireNonNull(last, "last"));
  }

  private long saveWith(@Nullable Consumer<Transaction> last) {
    if (!isRepeat(last)) {
      checkNoDoubt();
    }
    try {
      return exclusively(
          () -> {
            if (untold instanceof Doubted doubt && isRepeat(last)) {
              untold = null;
              if (doubt.save.state instanceof SaveAttempt.Committed(long number)) {
                return number;
              }
            }
            checkNoDoubt();
            return commit(last);
          });
    } catch (KeelsonException e) {
      // Any other error would promise that the edits are not saved.
      Doubted doubt = untold;
      if (doubt == null
          || e instanceof DatabaseReplacedException
          || (e instanceof InDoubtException own && (own.concernsThisCall() || !isRepeat(last)))) {
        throw e;
      }
      KeelsonException unsure =
          e instanceof InDoubtException
              ? new InDoubtException(doubt.transactionId, forgotten(doubt.transactionId))
              : isRepeat(last) ? inDoubt(doubt.transactionId) : refusal(doubt);
      unsure.initCause(e);
      throw unsure;
    }
  }

  /** Only a save without a body can be repeated, since the session knows all that it writes. */
  private boolean isRepeat(@Nullable Consumer<Transaction> last) {
    return last == null && untold instanceof Doubted doubt && !doubt.hadBody;
  }

  @Override
  public Outcome resolve() {
    return exclusively(
        true,
        false,
        () -> {
          if (lastDoubted == null) {
            throw new IllegalStateException("No save of this session has been in doubt");
          }
          untold = null;
          if (log.isEmpty()) {
            dropDoubt();
          }
          return switch (lastDoubted.state) {
            case SaveAttempt.Committed(long number) -> new Outcome.Committed(number);
            case SaveAttempt.Lost lost -> new Outcome.Aborted();
            default -> new Outcome.Unknown();
          };
        });
  }

  private void checkNoDoubt() {
    if (untold instanceof Doubted doubt) {
      throw refusal(doubt);
    }
  }

  private static InDoubtException refusal(Doubted doubt) {
    return new InDoubtException(
        doubt.transactionId,
        ("This call did nothing, because the session's earlier save %s was in doubt. Call"
                + " session.resolve() for that save's outcome, and then make this call again if it"
                + " is still wanted.")
            .formatted(doubt.transactionId),
        false);
  }

  private static InDoubtException inDoubt(String id) {
    return new InDoubtException(
        id,
        "The outcome of the save %s is not known yet. Call session.resolve() once the cluster can be reached."
            .formatted(id));
  }

  private static String forgotten(String id) {
    return ("The cluster has forgotten whether the save %s committed, and it may have. To go on,"
            + " discard the session's edits, call session.resolve() and see what the database holds.")
        .formatted(id);
  }

  private long commit(@Nullable Consumer<Transaction> last) {
    Function<Tx, Boolean> body =
        tx -> {
          onLost();
          List<Clash> clashes = log.clashes(tx);
          if (!clashes.isEmpty()) {
            throw conflict(clashes);
          }
          SaveAttempt.Replaced replaced = log.replacedIn(tx);
          log.writeIn(tx);
          if (last != null) {
            last.accept(tx);
            if (abandoned.pageCount() > 0) {
              tx.forEachReference(references, id -> checkNotGone(abandoned, id));
            }
          }
          tx.message = log.messagesAnd(tx.message);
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
        lastDoubted = lastSave;
        untold = new Doubted(lastSave, e.transactionId(), last != null);
        throw inDoubt(e.transactionId());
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
            throw new InDoubtException(id, forgotten(id), false);
          }
        }
      }
    }
  }

  /** A doubt that nobody can resolve matters only while the session has edits of that save. */
  private void dropDoubt() {
    if (lastSave.state instanceof SaveAttempt.InDoubt) {
      lastSave.state = new SaveAttempt.Forgotten();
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
      lastSave = new SaveAttempt();
      log = new EditLog(shared.session.cache());
    }
  }

  private List<Edit> redoClashing(List<Clash> listed) {
    Map<Long, Long> accepted = new HashMap<>();
    listed.forEach(clash -> accepted.merge(clash.id(), clash.currentVersion(), Math::max));
    Set<Edit> replaced = new HashSet<>();
    acceptedClashes(accepted).forEach(clash -> replaced.add(clash.edit()));
    if (replaced.isEmpty()) {
      return List.of();
    }
    Map<Long, Long> known = new HashMap<>(accepted);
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
        edit.addVersionsTo(known);
        RecordedEdit again = append(next, edit.label(), edit.body, present, gone, known);
        again.writes.forEach(write -> rewritten.add(write.id()));
        redone.add(again);
      } else {
        next.add(edit);
      }
    }
    acceptedClashes(accepted); // A colleague may have committed while the bodies ran.
    abandoned.addAll(gone);
    log = next;
    return List.copyOf(redone);
  }

  /** The present clashes. Throws if one is with a version that was neither listed nor shown. */
  private List<Clash> acceptedClashes(Map<Long, Long> listed) {
    List<Clash> clashes = findClashes();
    for (Clash clash : clashes) {
      long known =
          Math.max(listed.getOrDefault(clash.id(), 0L), displayed.of(clash.id()).orElse(0));
      if (clash.currentVersion() > known) {
        throw new ConflictException(
            clash.id(),
            clash.versionRead(),
            clash.currentVersion(),
            ("Nothing was redone, because this clash of \"%s\" has been neither listed nor"
                    + " displayed. Call clashes(), show the user the list, and redo that.")
                .formatted(clash.edit().label()));
      }
    }
    return clashes;
  }

  /**
   * Runs a body on top of a log, and adds the edit to it.
   *
   * @param accepted for a redo, the version of each object that the user has accepted
   */
  private RecordedEdit append(
      EditLog to,
      String label,
      Consumer<Transaction> body,
      long present,
      PageMasks gone,
      @Nullable Map<Long, Long> accepted) {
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
      RecordedEdit edit = new RecordedEdit(label, body, draft, displayed, displayedKeys, accepted);
      // A redo is not refused, since it takes the place of others and may be the only way to save.
      if (accepted == null && !to.cache.budget.edits.hasRoom(edit.heapBytes())) {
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
    return exclusively(false, true, work);
  }

  /**
   * @param despiteDoubt whether the work may go on if the last save's outcome is forgotten
   * @param needsCluster whether the work itself waits for the cluster
   */
  private <T> T exclusively(boolean despiteDoubt, boolean needsCluster, Supplier<T> work) {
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
        if (!despiteDoubt) {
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
