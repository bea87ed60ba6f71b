package dev.keelson.client.internal;

import dev.keelson.client.Claim;
import dev.keelson.client.Commit;
import dev.keelson.client.History.Change;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UndoIncompleteException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.UndoParts.Part;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.format.SealFormat;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.index.UnfinishedUndo;
import dev.keelson.client.internal.txn.ClientClaims;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.undo.CancelledChanges;
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.undo.UndoLog;
import dev.keelson.client.internal.undo.UndoMessages;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.PastView;
import dev.keelson.client.internal.work.Alternatives;
import dev.keelson.client.internal.work.Bookkeeping;
import dev.keelson.client.internal.work.UndoPlan;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Undoes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One call of {@code undo}. It makes one commit if that can hold the undo, and otherwise one for
 * each of the {@link UndoParts}. Their records in the log are the only record of its progress.
 */
final class UndoCall {
  private static final System.Logger LOG = System.getLogger(UndoCall.class.getName());

  /** Indexes may push the undo of a commit with this share of a transaction's limits past them. */
  private static final int NEAR_LIMITS = 16;

  /** Ends a transaction without a commit. */
  private static final class Stop extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Client client;
  private final PastReads reads;
  private final CommitLogReader log;
  private final long commit;
  private final CommitRecord record;
  private final Bookkeeping books;
  private final LaterWork later;
  private final UndoBaselines baselines;

  private final UndoProgress progress;

  private long earlierBytes;

  /** Whether this call has named them. */
  private boolean hasKeptBaselines;

  private UndoCall(
      Client client, PastReads reads, long commit, CommitRecord record, boolean isPastHistory) {
    this.client = client;
    this.reads = reads;
    this.commit = commit;
    this.record = record;
    log = new CommitLogReader(reads);
    books = ClientHistory.bookkeepingAt(reads, commit);
    later = new LaterWork(reads, commit, record);
    baselines = new UndoBaselines(reads, commit);
    progress = new UndoProgress(reads, commit, record, later, isPastHistory);
  }

  /** Returns the number of the last commit that it made. */
  static long run(Client client, PastReads reads, long commit) {
    try {
      return new UndoCall(client, reads, commit, ClientHistory.wholeRecord(reads, commit), false)
          .run();
    } catch (SnapshotTooOldException | UndoIncompleteException e) {
      UndoBaselines baselines = new UndoBaselines(reads, commit);
      if (!(e instanceof SnapshotTooOldException || e.getCause() instanceof SnapshotTooOldException)
          || !baselines.exist()) {
        throw e;
      }
      UndoCall call = new UndoCall(client, reads, commit, baselines.record(), true);
      call.later.goOnPastHistory();
      return call.inPartsOrStop();
    }
  }

  private long run() {
    long[] ids = ClientHistory.changedBy(record);
    if (Arrays.stream(ids).anyMatch(books::isOfLoad)) {
      // It is refused, or only its roots are put back.
      return inOneCommit(Arrays.stream(ids).filter(this::decidesLoad).toArray());
    }
    try {
      long made = inOneCommit(ids);
      dropBaselinesIfGivenUp();
      return made;
    } catch (LimitExceededException e) {
      if (!isNearLimits(ids)) {
        throw e;
      }
    } catch (UndoRefusedException e) {
      if (!isNearLimits(ids) || later.unfinishedParts().isEmpty()) {
        throw e;
      }
    }
    return inPartsOrStop();
  }

  /** An undo whose parts have all been undone needs its baselines no more. */
  private void dropBaselinesIfGivenUp() {
    if (record.undoes() instanceof Undoes undoes && undoes.kind() == Undoes.Kind.PART) {
      long whole = undoes.commits()[0];
      tidyUp(
          () -> {
            UndoBaselines ofWhole = new UndoBaselines(reads, whole);
            if (ofWhole.exist()
                && new LaterWork(reads, whole, log.record(whole)).unfinishedParts().isEmpty()) {
              ofWhole.drop();
            }
          });
    }
  }

  /** The undo's own outcome is what the caller must learn. */
  private void tidyUp(Runnable drop) {
    try {
      drop.run();
    } catch (KeelsonException e) {
      LOG.log(System.Logger.Level.WARNING, "An undo has left its baselines. Drop them", e);
    }
  }

  private long inPartsOrStop() {
    try {
      long last = inParts();
      tidyUp(baselines::drop);
      return last;
    } catch (KeelsonException e) {
      if (progress.parts.isEmpty() && !progress.isPastHistory && !(e instanceof InDoubtException)) {
        if (hasKeptBaselines) {
          tidyUp(baselines::drop);
        }
        throw e;
      }
      throw new UndoIncompleteException(commit, progress.parts, e);
    }
  }

  private boolean decidesLoad(long id) {
    return !BaseView.isObject(id) || books.isOfLoad(id);
  }

  private boolean isNearLimits(long[] ids) {
    return ids.length > Limits.TRANSACTION_WRITES / NEAR_LIMITS
        || earlierBytes > Limits.TRANSACTION_BYTES / NEAR_LIMITS;
  }

  private long inOneCommit(long[] ids) {
    List<Change> changes = fetch(ids, reads.cache().budget.changesBytes);
    if (earlierBytes > reads.cache().budget.changesBytes) {
      changes = fetch(ids, Limits.TRANSACTION_BYTES);
    }
    return update(cancelledChangesCheck().andThen(bodyFor(changes, true)));
  }

  private Consumer<Tx> cancelledChangesCheck() {
    var cancelled = new CancelledChanges(reads, ClientHistory.evidence(reads), commit, record);
    return tx -> cancelled.check(tx, List.of());
  }

  /** Keeps nothing if the earlier values exceed the room, but still finds out whether they fit. */
  private List<Change> fetch(long[] ids, long roomBytes) {
    List<Change> changes = new ArrayList<>();
    earlierBytes = 0;
    ClientHistory.forEachChange(
        reads,
        commit,
        ids,
        Undo::fingerprint,
        change -> {
          changes.add(change);
          earlierBytes += ChangeList.lengthOf(change.before());
          if (earlierBytes > Limits.TRANSACTION_BYTES) {
            throw new LimitExceededException(
                "Commit %d replaced or deleted more than a transaction can write"
                    .formatted(commit));
          } else if (earlierBytes > roomBytes) {
            changes.clear();
          }
        });
    changes.removeIf(change -> SealFormat.isOne(change.id(), change.after()));
    return ChangeList.inOrder(changes);
  }

  private long inParts() {
    // The pins keep the values, which the undo's own writes could push out of the history.
    try (Snapshot before = PastView.open(reads, commit - 1);
        Snapshot after = PastView.open(reads, commit)) {
      UndoParts plan = new UndoParts(reads, commit, record.written(), record.deleted(), books);
      if (Arrays.stream(record.deleted()).anyMatch(books::listsAlternative)) {
        throw plan.tooLarge("a design alternative and all else that the commit changed");
      }
      List<Part> parts;
      try (Snapshot now = PastView.open(reads, reads.newest())) {
        parts = plan.divide(now, progress, later);
      }
      check(plan, parts);
      hasKeptBaselines = !baselines.exist();
      // The baselines cannot tell which entries release 0.7.0 has left behind.
      boolean isKept = !plan.catchesUp();
      if (isKept) {
        baselines.keep();
      }
      later.goOnPastHistory();
      int earlier = progress.parts.size();
      for (int i = 0; i < parts.size(); i++) {
        String message = UndoMessages.ofPart(commit, earlier + i + 1, earlier + parts.size());
        commit(plan, parts.get(i), i == parts.size() - 1, message);
        if (!isKept && parts.get(i).opens()) {
          baselines.keep();
        }
      }
      return progress.parts.isEmpty() ? Commit.NONE : progress.parts.getLast();
    }
  }

  private void check(UndoParts plan, List<Part> parts) {
    checkUnclaimed(plan);
    rehearse(plan, cancelledChangesCheck());
    Undo links =
        Undo.ofLinks(
            commit,
            plan.withoutAbsentIndexes(
                parts.stream().flatMap(part -> part.links().stream()).toList()));
    later.checkAllLinks(links.linksAsLeft());
    Consumer<Tx> structures = bodyFor(plan.structures(), false);
    rehearse(
        plan,
        tx -> {
          links.putBackLinks(tx, later);
          noteProgress(tx, plan, true);
          structures.accept(tx);
        });
    for (Part part : parts) {
      if (part.isHeavy()) {
        boolean isLast = part.equals(parts.getLast());
        Consumer<Tx> objects = bodyFor(plan, part, isLast);
        rehearse(
            plan,
            tx -> {
              if (part.opens()) {
                plan.open(tx);
              }
              Undo.ofLinks(
                      commit, part.opens() ? part.links() : plan.withoutAbsentIndexes(part.links()))
                  .putBackLinks(tx, later);
              objects.accept(tx);
            });
      }
    }
  }

  private void commit(UndoParts plan, Part part, boolean isLast, String message) {
    Undo links = Undo.ofLinks(commit, part.links());
    Consumer<Tx> objects = bodyFor(plan, part, isLast);
    long[] targets = plan.returnedTargetsOf(part, isLast);
    Undoes undoes = Undoes.of(isLast ? Undoes.Kind.LAST_PART : Undoes.Kind.PART, commit);
    AtomicBoolean isChecked = new AtomicBoolean();
    long number =
        update(
            tx -> {
              if (part.opens()) {
                plan.open(tx);
              }
              links.putBackLinks(tx, later);
              isChecked.set(
                  Arrays.stream(tx.writtenIds().toArray())
                      .allMatch(id -> later.hasChecked(tx.storedVersion(id))));
              objects.accept(tx);
              checkStillThere(tx, targets);
              tx.describeUndo(undoes, message, true);
            });
    if (number != Commit.NONE) {
      progress.parts.add(number);
      if (isChecked.get()) {
        later.addCheckedPart(number);
      }
    }
  }

  /** Nothing says how much of a total is for which object, so nobody may read it meanwhile. */
  private void noteProgress(Tx tx, UndoParts plan, boolean isLast) {
    tx.prefetch(plan.sums().stream().mapToLong(id -> id).toArray());
    for (long id : plan.sums()) {
      if (IndexNodes.isOfSum(tx.get(id))) {
        StoredSums sums = new StoredSums(tx);
        UnfinishedUndo next =
            sums.load(id).unfinishedUndoOf(commit) instanceof UnfinishedUndo undo
                ? undo.withNextPart()
                : new UnfinishedUndo(commit, 1);
        sums.setUnfinished(id, commit, isLast ? null : next);
      }
    }
  }

  /** A lock, which is brief, is met only by the part that it stops. */
  private void checkUnclaimed(UndoParts plan) {
    if (reads.cache().rights().isRestricted()) {
      return; // It may not list claims, and meets them as it does locks.
    }
    Set<Long> ofStructures = plan.writtenStructures().boxed().collect(Collectors.toSet());
    ClientClaims claims = client.transactions.claims;
    Set<Long> own = claims.list(true).stream().map(Claim::number).collect(Collectors.toSet());
    for (Claim claim : claims.list(false)) {
      if (!own.contains(claim.number()) && claim.brokenBy().isEmpty()) {
        for (long id : claims.objectsOf(claim.number())) {
          if (plan.isPending(id) || ofStructures.contains(id)) {
            throw new LockedException(
                "Object %d is claimed by %s, as \"%s\" (claim %d)"
                    .formatted(id, claim.holder(), claim.name(), claim.number()));
          }
        }
      }
    }
  }

  /** All of a part but its roots and entries. */
  private Consumer<Tx> bodyFor(UndoParts plan, Part part, boolean isLast) {
    List<Change> changes = new ArrayList<>(plan.changesOf(part));
    if (isLast) {
      changes.addAll(plan.structures());
    }
    Consumer<Tx> body = bodyFor(changes, false);
    return tx -> {
      if (isLast || part.isChange()) {
        noteProgress(tx, plan, isLast);
      }
      body.accept(tx);
    };
  }

  private Consumer<Tx> bodyFor(List<Change> changes, boolean withLinks) {
    return UndoPlan.of(
        commit,
        UndoLog.claimedKind(record),
        changes,
        books,
        new Alternatives(client.transactions, reads.cache()),
        later,
        withLinks);
  }

  /** Throws what a part would, without committing it. Earlier parts will move pending objects. */
  private void rehearse(UndoParts plan, Consumer<Tx> body) {
    try {
      update(
          body.andThen(
              unused -> {
                throw new Stop();
              }));
    } catch (Stop e) {
      // Nothing is in its way.
    } catch (LimitExceededException e) {
      throw plan.tooLarge("objects and entries that depend on each other");
    } catch (UndoRefusedException e) {
      if (e.objects().isEmpty() || !e.objects().stream().allMatch(plan::isPending)) {
        throw e;
      }
    }
  }

  private long update(Consumer<Tx> body) {
    return client
        .runner
        .update(
            reads.cache(),
            tx -> {
              body.accept(tx);
              return true;
            })
        .commitNumber();
  }

  /**
   * Stops before a root or an entry returns for an object that an earlier part has brought back,
   * and that a colleague has deleted again.
   */
  private void checkStillThere(Tx tx, long[] returned) {
    List<Long> missing = tx.findAbsent(returned);
    if (!missing.isEmpty()) {
      throw new UndoRefusedException(commit, missing, List.of());
    }
  }
}
