package dev.keelson.client.internal;

import dev.keelson.client.History.Change;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.internal.format.SealFormat;
import dev.keelson.client.internal.table.UndoCommits;
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.work.Bookkeeping;
import dev.keelson.client.internal.work.Revert;
import dev.keelson.client.internal.work.UndoPlan;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Reads the commits of one revert. Each takes several round trips, so many are read at once. */
final class RevertReader {
  private static final int AT_ONCE = 32;

  /** One commit, with its values whole. */
  private record Read(long commit, String message, List<Change> changes, Bookkeeping books) {}

  /** The commits that are being read together hold as much as one may by itself. */
  private static final class NoRoom extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final PastReads reads;
  private final Executor threads;
  private final List<Revert.Step> steps = new ArrayList<>();
  private long objects;
  private long bytes;

  RevertReader(PastReads reads, Executor threads) {
    this.reads = reads;
    this.threads = threads;
  }

  /** The commits must be in order, and fit one transaction together. */
  Revert read(List<Long> commits) {
    for (int to = commits.size(); to > 0; to -= AT_ONCE) {
      addAll(commits.subList(Math.max(0, to - AT_ONCE), to).reversed());
    }
    return new Revert(steps);
  }

  private void addAll(List<Long> commits) {
    AtomicLong held = new AtomicLong();
    LongConsumer hold =
        more -> {
          if (held.addAndGet(more) > Limits.TRANSACTION_BYTES) {
            throw new NoRoom();
          }
        };
    List<CompletableFuture<Read>> begun =
        commits.stream()
            .map(commit -> CompletableFuture.supplyAsync(() -> readOne(commit, hold), threads))
            .toList();
    for (int i = 0; i < commits.size(); i++) {
      add(await(begun.get(i), commits.get(i)));
    }
  }

  private Read await(CompletableFuture<Read> begun, long commit) {
    try {
      return begun.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof NoRoom) {
        return readOne(commit, more -> {});
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * @param hold is told the length of each value that has come
   */
  private Read readOne(long commit, LongConsumer hold) {
    CommitRecord record = ClientHistory.wholeRecord(reads, commit);
    List<Change> changes = new ArrayList<>();
    long[] earlierBytes = {0};
    ClientHistory.forEachChange(
        reads,
        commit,
        ClientHistory.changedBy(record),
        (id, later) -> {
          hold.accept(ChangeList.lengthOf(later));
          return later;
        },
        change -> {
          hold.accept(ChangeList.lengthOf(change.before()));
          changes.add(change);
          earlierBytes[0] += ChangeList.lengthOf(change.before());
          if (earlierBytes[0] > Limits.TRANSACTION_BYTES) {
            throw new LimitExceededException(
                ("Commit %d replaced or deleted over %d bytes, which is more than a transaction"
                        + " can write. Nothing was changed. Use `undo` for that commit.")
                    .formatted(commit, Limits.TRANSACTION_BYTES));
          }
        });
    changes.removeIf(change -> SealFormat.isOne(change.id(), change.after()));
    return new Read(
        commit,
        record.message(),
        ChangeList.inOrder(changes),
        ClientHistory.bookkeepingAt(reads, commit));
  }

  private void add(Read read) {
    long commit = read.commit;
    Map<Long, Change> whole = new HashMap<>();
    List<Change> changes = new ArrayList<>();
    for (Change change : read.changes) {
      long id = change.id();
      whole.put(id, change);
      changes.add(new Change(id, change.before(), Undo.fingerprint(id, change.after())));
      bytes += Math.max(ChangeList.lengthOf(change.before()), ChangeList.lengthOf(change.after()));
    }
    objects += changes.size();
    if (!steps.isEmpty()
        && (objects > Limits.TRANSACTION_WRITES || bytes > Limits.TRANSACTION_BYTES)) {
      throw new LimitExceededException(
          "These commits wrote more than one transaction can. Nothing was changed. Revert them in turn, first with --since %d and then with --until %d."
              .formatted(commit, commit));
    }
    Undo undo =
        UndoPlan.ofPlainCommit(
            commit,
            read.message,
            changes,
            read.books,
            UndoCommits.search(commit, after -> new CommitLogReader(reads).after(after)));
    steps.add(new Revert.Step(commit, undo, whole));
  }
}
