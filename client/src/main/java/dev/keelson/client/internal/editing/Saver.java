package dev.keelson.client.internal.editing;

import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Outcome;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.SaveAttempt;
import dev.keelson.client.internal.index.Changes;
import dev.keelson.client.internal.table.TableHook;
import dev.keelson.client.internal.txn.Tx;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Saves a session. A save is an ordinary update that reads again all that the edits read, refuses
 * if any of it has changed, and makes their changes. A doubt about one ends when the program asks.
 */
final class Saver {
  /** A save that threw {@link InDoubtException}. */
  private record Doubted(SaveAttempt save, String transactionId, boolean hadBody) {}

  /**
   * Ends the update first, since naming a clash takes round trips that no reservation should wait
   * for.
   */
  private static final class Clashed extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient List<Clash> clashes;

    Clashed(List<Clash> clashes) {
      super(null, null, true, false);
      this.clashes = clashes;
    }
  }

  private final SessionState state;
  private final SaveOutcomes outcomes;
  private final SessionLock lock;

  /** The last save that was in doubt, until the application has been told its outcome. */
  private volatile @Nullable Doubted untold;

  private @Nullable SaveAttempt lastDoubted;

  /** Whether the session opened with the edits of an earlier run's save, which was in doubt. */
  private boolean owesEarlierOutcome;

  Saver(SessionState state, SaveOutcomes outcomes, SessionLock lock) {
    this.state = state;
    this.outcomes = outcomes;
    this.lock = lock;
    lastDoubted = state.lastSave.isInDoubt() ? state.lastSave : null;
  }

  /** The session is about to be given to the program. */
  void onOpened() {
    owesEarlierOutcome = state.lastSave.isInDoubt();
  }

  long save(@Nullable Consumer<Transaction> last) {
    if (!isRepeat(last)) {
      checkNoDoubt();
    }
    try {
      return lock.online(
          () -> {
            if (untold instanceof Doubted doubt && isRepeat(last)) {
              untold = null;
              if (doubt.save.state instanceof SaveAttempt.Committed(long number)) {
                return number;
              }
            }
            checkNoDoubt();
            boolean isOwed = owesEarlierOutcome && last == null && state.log.isEmpty();
            long saved =
                isOwed && state.lastSave.state instanceof SaveAttempt.Committed(long number)
                    ? number
                    : commit(last);
            owesEarlierOutcome = false;
            return saved;
          });
    } catch (KeelsonException e) {
      // Any other error would promise that the edits are not saved.
      Doubted doubt = untold;
      if (doubt == null
          || e instanceof DatabaseReplacedException
          || (e instanceof InDoubtException own && (own.concernsThisCall() || !isRepeat(last)))) {
        throw e;
      }
      String id = doubt.transactionId;
      KeelsonException unsure =
          e instanceof InDoubtException
              ? new InDoubtException(id, SaveOutcomes.forgotten(id))
              : isRepeat(last) ? inDoubt(id) : refusal(id);
      unsure.initCause(e);
      throw unsure;
    }
  }

  Outcome resolve() {
    return lock.locally(
        () -> {
          if (lastDoubted == null) {
            throw new IllegalStateException("No save of this session has been in doubt");
          }
          untold = null;
          owesEarlierOutcome = false;
          if (state.log.isEmpty()) {
            outcomes.dropDoubt();
          }
          return switch (lastDoubted.state) {
            case SaveAttempt.Committed(long number) -> new Outcome.Committed(number);
            case SaveAttempt.Lost lost -> new Outcome.Aborted();
            default -> new Outcome.Unknown();
          };
        });
  }

  void checkNoDoubt() {
    if (untold instanceof Doubted doubt) {
      throw refusal(doubt.transactionId);
    }
  }

  /** Only a save without a body can be repeated, since the session knows all that it writes. */
  private boolean isRepeat(@Nullable Consumer<Transaction> last) {
    return last == null && untold instanceof Doubted doubt && !doubt.hadBody;
  }

  private long commit(@Nullable Consumer<Transaction> last) {
    state.keeper.checkWritable();
    state.keeper.verify(true);
    SavedAreas.check(state);
    state.keeper.prepareSave();
    if (last != null) {
      state.takenIds.check();
    }
    EditLog log = state.log;
    Changes changes = log.structures.changes(log.objects);
    try {
      return state
          .shared
          .runner
          .update(
              log.cache,
              tx -> attempt(tx, log, changes, last),
              state.reserver.forSave(),
              number -> outcomes.onSaved(state.lastSave, number))
          .commitNumber();
    } catch (Clashed e) {
      state.reserver.onRefused(e.clashes);
      state.takenIds.onClashes(e.clashes);
      throw state.conflict(e.clashes);
    } catch (InDoubtException e) {
      // One that the last body throws is about some other commit.
      SaveAttempt save = state.lastSave;
      if (save.state instanceof SaveAttempt.Sent) {
        save.state = new SaveAttempt.InDoubt(e.transactionId());
        lastDoubted = save;
        untold = new Doubted(save, e.transactionId(), last != null);
        throw inDoubt(e.transactionId());
      }
      throw e;
    } finally {
      state.reserver.afterSave(log);
      outcomes.onLost();
      state.keeper.noteOutcome();
    }
  }

  private boolean attempt(
      Tx tx, EditLog log, Changes changes, @Nullable Consumer<Transaction> last) {
    outcomes.onLost();
    state.keeper.beginSave(tx);
    PageMasks editsReads = new PageMasks();
    log.edits().forEach(edit -> editsReads.addAll(edit.reads));
    tx.setPreconditions(editsReads);
    editsReads.toSet().forEach(tx::keepRead);
    List<Clash> clashes = ClashFinder.find(log, tx);
    if (!clashes.isEmpty()) {
      throw new Clashed(clashes);
    }
    log.edits().forEach(edit -> checkWrites(edit, log, tx));
    SaveAttempt.Replaced replaced = log.objects.replacedIn(tx);
    log.objects.writeIn(tx);
    SavedReferences.check(log, tx);
    log.structures.writeRootsIn(tx);
    changes.applyIn(tx);
    if (last != null) {
      tx.runSessionsBody(last);
      tx.checkAreas();
      Changes additions = TableHook.of(tx).takeLateWrites();
      additions
          .entries()
          .forEach(
              (set, members) -> UsedIds.membersIn(set, members).forEach(state::checkNotRenumbered));
      additions.applyIn(tx);
      if (state.abandoned.pageCount() > 0) {
        tx.forEachReference(
            state.references,
            id -> Drafter.checkNotGone(state.abandoned, id, gone -> tx.version(gone) != 0));
      }
    }
    tx.finish(new Changes());
    state.keeper.completeSave(tx);
    tx.describeSave(log.size.messagesAnd(tx.message()), EditNames.of(log.edits()));
    SaveAttempt save =
        new SaveAttempt(
            tx.snapshot(),
            tx.writtenIds(),
            log.witness(),
            withShownWrites(replaced, tx),
            log.structures.keys());
    if (state.lastSave.equals(lastDoubted)) {
      lastDoubted = state.lastSave.outcomeOnly(); // Or it would keep every later attempt alive.
    }
    state.lastSave.next = save;
    state.lastSave = save;
    return true;
  }

  private static void checkWrites(RecordedEdit edit, EditLog log, Tx tx) {
    try {
      Arrays.stream(edit.written())
          .filter(id -> !log.objects.isCreated(id))
          .forEach(tx.system()::checkMayReplace);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s. Nothing was saved. Discard \"%s\".".formatted(e.getMessage(), edit.label()), e);
    }
  }

  /** Adds the shown objects that the last body and the additions write. */
  private SaveAttempt.Replaced withShownWrites(SaveAttempt.Replaced byEdits, Tx tx) {
    Map<Long, Long> versions = new TreeMap<>();
    tx.writtenIds()
        .forEach(
            id -> {
              if (Arrays.binarySearch(byEdits.ids(), id) < 0
                  && state.shownVersions.of(id).isPresent()) {
                tx.versionReplacedBy(id).ifPresent(version -> versions.put(id, version));
              }
            });
    if (versions.isEmpty()) {
      return byEdits;
    }
    for (int i = 0; i < byEdits.ids().length; i++) {
      versions.put(byEdits.ids()[i], byEdits.versions()[i]);
    }
    return new SaveAttempt.Replaced(
        versions.keySet().stream().mapToLong(id -> id).toArray(),
        versions.values().stream().mapToLong(version -> version).toArray());
  }

  private static InDoubtException refusal(String id) {
    return new InDoubtException(
        id,
        ("This call did nothing, because the session's earlier save %s was in doubt. Call"
                + " session.resolve() for that save's outcome, and then make this call again if it"
                + " is still wanted.")
            .formatted(id),
        false);
  }

  private static InDoubtException inDoubt(String id) {
    return new InDoubtException(
        id,
        ("The outcome of the save %s is not known yet. Call session.resolve() once the cluster can"
                + " be reached.")
            .formatted(id));
  }
}
