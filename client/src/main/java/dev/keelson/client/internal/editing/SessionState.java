package dev.keelson.client.internal.editing;

import dev.keelson.client.ConflictException;
import dev.keelson.client.EditingSession;
import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.History;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.SaveAttempt;
import dev.keelson.client.internal.editing.log.ShownEntries;
import dev.keelson.client.internal.editing.log.ShownVersions;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.client.internal.txn.Transactions;
import dev.keelson.client.internal.work.Step;
import java.util.List;

/** What the parts of one session share. Displays read it without the session's lock. */
final class SessionState {
  static final String SAVED_FROM_A_COPY =
      "A copy of this session's file has been saved. Discard the edits that clash with that save.";

  final Transactions shared;
  final History history;
  final EditingSession.References references;

  /**
   * Objects of edits that were discarded or redone. Only a redo with their keys brings them back.
   */
  final PageMasks abandoned = new PageMasks();

  /** Those of them that have got other ids after a restore. */
  final PageMasks renumbered = new PageMasks();

  final TakenIds takenIds = new TakenIds(this);

  final ShownVersions shownVersions = ShownVersions.withDigests();
  final ShownValues shownValues = new ShownValues(this);
  final ShownEntries shownEntries = new ShownEntries();

  final SpareIds spareIds = new SpareIds(this);
  final Presence presence = new Presence(this);
  final EditReserver reserver;
  volatile EditLog log;

  /** Is set once, while the session is opened. */
  volatile Keeper keeper;

  /** Guarded by the session's lock. */
  long lastSerial;

  /** While it is undecided, {@link #log} holds the edits that it saves. */
  volatile SaveAttempt lastSave = new SaveAttempt();

  SessionState(Transactions shared, History history, EditingSession.References references) {
    this.shared = shared;
    this.history = history;
    this.references = references;
    reserver = new EditReserver(this);
    log = new EditLog(shared.session.cache());
    keeper = new MemoryKeeper(this);
  }

  /** Where the log's cache stands. */
  Step.Position position() {
    Cache cache = log.cache;
    return shared.session.callInOrder(
        () -> new Step.Position(cache.identity(), cache.epoch(), cache.through()));
  }

  /** Adds an edit and stores it, or else throws and changes nothing. */
  void add(RecordedEdit edit) {
    edit.newestShown = newestShown();
    log.addPending(edit);
    try {
      keeper.onAdded(edit);
      log.confirm();
    } catch (RuntimeException | Error e) {
      EditLog without = new EditLog(log.cache);
      log.edits().stream().filter(each -> !each.equals(edit)).forEach(without::add);
      log = without;
      throw e;
    }
  }

  /** Takes another log and stores it, or else throws and changes nothing. */
  void replace(EditLog next, PageMasks gone) {
    keeper.onReplacing(next, gone);
    shownVersions.date(log);
    abandoned.without(gone).forEach(abandoned::remove); // A redo has used their keys again.
    abandoned.addAll(gone);
    log = next;
  }

  void checkNotRenumbered(long id) {
    if (renumbered.contains(id) && abandoned.contains(id)) {
      throw new NoSuchObjectException(
          "Object %d has another id since a restore. Look it up again.".formatted(id));
    }
  }

  long readIndex() {
    return shared.fetcher.readIndex(log.cache, shared.fetcher.newDeadline());
  }

  /** The clashes with the present database, without their types and authors. */
  List<Clash> findClashes() {
    keeper.verify(true);
    EditLog edits = log;
    List<Clash> clashes =
        shared.runner.read(edits.cache, view -> ClashFinder.find(edits, (Attempt) view));
    takenIds.onClashes(clashes);
    return clashes;
  }

  /** Tells of one clash, and of what to do. */
  ConflictException conflict(Clash clash, String advice) {
    Clash named = ConflictAuthors.name(this, List.of(clash)).getFirst();
    return new ConflictException(
            named.id(),
            named.versionRead(),
            named.currentVersion(),
            named.isSavedCopy()
                ? SAVED_FROM_A_COPY
                : named.type().equals(Clash.UNVERIFIED)
                    ? named + ", and then keep or discard it."
                    : advice.formatted(named.edit().label()))
        .naming(named.type(), named.index(), named.key(), named.author());
  }

  ConflictException conflict(List<Clash> clashes) {
    return conflict(
        clashes.getFirst(),
        "The session keeps its edits: see its clashes, then redo or discard \"%s\".");
  }

  /**
   * An edit that clashes may lead to what a colleague has deleted, which is no fault of the caller.
   */
  KeelsonException explained(NoSuchObjectException missing, List<Clash> clashes) {
    if (clashes.isEmpty()) {
      return missing;
    }
    ConflictException conflict = conflict(clashes);
    conflict.initCause(missing);
    return conflict;
  }

  /** Whether the database has, or has had, an object with this id. */
  boolean isCommitted(long id) {
    return shared.runner.read(log.cache, view -> view.version(id) != 0);
  }

  /** No display so far has shown a later commit. */
  long newestShown() {
    return Math.max(shownVersions.newest(), shownEntries.newest());
  }

  boolean hasUnstoredSights() {
    return shownVersions.hasChanges() || shownEntries.hasChanges();
  }

  long heapBytes() {
    return log.heapBytes() + shownVersions.bytes() + shownEntries.bytes();
  }
}
