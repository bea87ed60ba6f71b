package dev.keelson.client.internal;

import dev.keelson.client.Claim;
import dev.keelson.client.Commit;
import dev.keelson.client.History.Change;
import dev.keelson.client.InDoubtException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.LockedException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.UndoIncompleteException;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.UndoParts.Part;
import dev.keelson.client.internal.format.SealFormat;
import dev.keelson.client.internal.txn.ClientClaims;
import dev.keelson.client.internal.txn.Tx;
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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * One call of {@code undo}. It makes one commit if that can hold the undo, and otherwise one for
 * each of the {@link UndoParts}. Their records in the log are the only record of its progress.
 */
final class UndoCall {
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

  /** The parts that have been committed, by this call or an earlier one. */
  private final List<Long> committed = new ArrayList<>();

  /** The objects that the commit created, and that those parts have deleted. */
  private final Set<Long> gone = new HashSet<>();

  private long earlierBytes;

  UndoCall(Client client, PastReads reads, long commit) {
    this.client = client;
    this.reads = reads;
    this.commit = commit;
    log = new CommitLogReader(reads);
    record = ClientHistory.wholeRecord(reads, commit);
    books = ClientHistory.bookkeepingAt(reads, commit);
    later = new LaterWork(reads, commit, record);
  }

  /** Returns the number of the last commit that it made. */
  long run() {
    long[] ids = ClientHistory.changedBy(record);
    if (Arrays.stream(ids).anyMatch(books::isOfLoad)) {
      // It is refused, or only its roots are put back.
      return inOneCommit(Arrays.stream(ids).filter(this::decidesLoad).toArray());
    }
    try {
      return inOneCommit(ids);
    } catch (LimitExceededException e) {
      if (!isNearLimits(ids)) {
        throw e;
      }
    } catch (UndoRefusedException e) {
      if (!isNearLimits(ids) || later.unfinishedParts().isEmpty()) {
        throw e;
      }
    }
    try {
      return inParts();
    } catch (KeelsonException e) {
      if (committed.isEmpty() && !(e instanceof InDoubtException)) {
        throw e;
      }
      throw new UndoIncompleteException(commit, committed, e);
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
    return update(bodyFor(changes, id -> false));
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
    // The pin keeps the earlier values, which the undo's own writes could push out of the history.
    try (Snapshot pin = PastView.open(reads, commit - 1)) {
      UndoParts plan = new UndoParts(reads, commit, record.written(), record.deleted(), books);
      if (Arrays.stream(record.deleted()).anyMatch(books::listsAlternative)) {
        throw plan.tooLarge("a design alternative and all else that the commit changed");
      }
      List<Part> parts;
      try (Snapshot now = PastView.open(reads, reads.newest())) {
        parts = plan.divide(now, () -> objectsPutBackBy(now.commitNumber()), later);
      }
      checkUnclaimed(plan);
      rehearse(plan, bodyFor(plan.structures(), gone::contains));
      Undo links = plan.links();
      for (Part part : parts) {
        if (part.isHeavy()) {
          rehearse(plan, bodyFor(plan, links, part, parts));
        }
      }
      int count = committed.size() + parts.size();
      for (int i = 0; i < parts.size(); i++) {
        Consumer<Tx> body = bodyFor(plan, links, parts.get(i), parts);
        List<Long> linked = linkedBy(plan, links, parts.get(i), i == parts.size() - 1);
        Undoes undoes =
            Undoes.of(i == parts.size() - 1 ? Undoes.Kind.LAST_PART : Undoes.Kind.PART, commit);
        String message = UndoMessages.ofPart(commit, count - parts.size() + i + 1, count);
        long number =
            update(
                tx -> {
                  body.accept(tx);
                  checkStillThere(tx, linked.stream().mapToLong(id -> id));
                  tx.describeUndo(undoes, message, true);
                });
        if (number != Commit.NONE) {
          committed.add(number);
        }
      }
      return committed.isEmpty() ? Commit.NONE : committed.getLast();
    }
  }

  /** The objects that a part's roots and entries may lead to. */
  private List<Long> linkedBy(UndoParts plan, Undo links, Part part, boolean isLast) {
    if (isLast) {
      return plan.hasLinks() ? plan.deletedObjects() : List.of();
    }
    Set<Long> created = plan.createdIn(part);
    List<Long> linked = new ArrayList<>();
    links.forEachLink(
        (earlier, target) -> {
          if (created.contains(target)) {
            linked.add(earlier);
          }
        });
    return linked;
  }

  private LongStream objectsPutBackBy(long now) {
    later.unfinishedParts().stream().filter(part -> part <= now).forEach(committed::add);
    List<CommitRecord> records = committed.stream().map(log::record).toList();
    records.forEach(part -> Arrays.stream(part.deleted()).forEach(gone::add));
    return records.stream().flatMapToLong(part -> Arrays.stream(ClientHistory.changedBy(part)));
  }

  /** A lock, which is brief, is met only by the part that it stops. */
  private void checkUnclaimed(UndoParts plan) {
    if (reads.cache().rights().isRestricted()) {
      return; // It may not list claims, and meets them as it does locks.
    }
    ClientClaims claims = client.transactions.claims;
    Set<Long> own = claims.list(true).stream().map(Claim::number).collect(Collectors.toSet());
    for (Claim claim : claims.list(false)) {
      if (!own.contains(claim.number()) && claim.brokenBy().isEmpty()) {
        for (long id : claims.objectsOf(claim.number())) {
          if (plan.isPending(id)) {
            throw new LockedException(
                "Object %d is claimed by %s, as \"%s\" (claim %d)"
                    .formatted(id, claim.holder(), claim.name(), claim.number()));
          }
        }
      }
    }
  }

  private Consumer<Tx> bodyFor(UndoParts plan, Undo links, Part part, List<Part> parts) {
    List<Change> changes = new ArrayList<>(plan.changesOf(part));
    Set<Long> created = plan.createdIn(part);
    if (part.equals(parts.getLast())) {
      changes.addAll(plan.structures());
      return bodyFor(
          changes, id -> gone.contains(id) || (plan.wasCreated(id) && !created.contains(id)));
    }
    Consumer<Tx> objects = bodyFor(changes, id -> false);
    return tx -> {
      if (!created.isEmpty()) {
        links.revertLinksTo(tx, created::contains);
      }
      objects.accept(tx);
    };
  }

  private Consumer<Tx> bodyFor(List<Change> changes, LongPredicate isUnlinked) {
    return UndoPlan.of(
        commit,
        UndoLog.callsItselfUndo(record),
        changes,
        books,
        new Alternatives(client.transactions, reads.cache()),
        later,
        isUnlinked);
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
  private void checkStillThere(Tx tx, LongStream objects) {
    long[] deleted = LongStream.of(record.deleted()).sorted().toArray();
    long[] returned = objects.filter(id -> Arrays.binarySearch(deleted, id) >= 0).toArray();
    List<Long> missing = tx.findAbsent(returned);
    if (!missing.isEmpty()) {
      throw new UndoRefusedException(commit, missing, List.of());
    }
  }
}
