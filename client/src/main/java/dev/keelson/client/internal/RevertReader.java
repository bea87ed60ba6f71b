package dev.keelson.client.internal;

import static java.util.Objects.requireNonNull;

import dev.keelson.client.History.Change;
import dev.keelson.client.LimitExceededException;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.format.SealFormat;
import dev.keelson.client.internal.undo.CancelledChanges;
import dev.keelson.client.internal.undo.Undo;
import dev.keelson.client.internal.undo.UndoLog;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.work.Bookkeeping;
import dev.keelson.client.internal.work.UndoPlan;
import dev.keelson.protocol.CommitRecord;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Undoes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Reads the commits of one revert. Each takes several round trips, so many are read at once. */
final class RevertReader {
  private static final int AT_ONCE = 32;

  /**
   * One of the commits.
   *
   * @param created the objects that it created
   * @param unlinked the objects to which it removed a reference, a root or an entry
   */
  record Step(
      long commit, Undo undo, List<Long> created, Set<Long> unlinked, CancelledChanges cancelled) {}

  /** One commit, with its values whole. */
  private record Read(
      long commit,
      Undoes.Kind kind,
      List<Change> changes,
      Bookkeeping books,
      CancelledChanges cancelled) {}

  /** The commits that are being read together hold as much as one may by itself. */
  private static final class NoRoom extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final PastReads reads;
  private final Executor threads;
  private final Map<Long, Step> steps = new HashMap<>();
  private long objects;
  private long bytes;

  RevertReader(PastReads reads, Executor threads) {
    this.reads = reads;
    this.threads = threads;
  }

  /** The commits must be in order, and fit one transaction together. Returns them newest first. */
  List<Step> read(List<Long> commits) {
    List<Long> unread = commits.stream().filter(commit -> !steps.containsKey(commit)).toList();
    for (int to = unread.size(); to > 0; to -= AT_ONCE) {
      addAll(unread.subList(Math.max(0, to - AT_ONCE), to).reversed());
    }
    return commits.reversed().stream().map(commit -> requireNonNull(steps.get(commit))).toList();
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
        UndoLog.claimedKind(record),
        ChangeList.inOrder(changes),
        ClientHistory.bookkeepingAt(reads, commit),
        new CancelledChanges(reads, ClientHistory.evidence(reads), commit, record));
  }

  private void add(Read read) {
    long commit = read.commit;
    List<Long> created = new ArrayList<>();
    Set<Long> unlinked = new HashSet<>();
    List<Change> changes = new ArrayList<>();
    for (Change change : read.changes) {
      long id = change.id();
      if (BaseView.isObject(id) && change.before() == null) {
        created.add(id);
      } else if (BaseView.isObject(id) && !IndexNodes.isNode(change.before())) {
        long[] after = Arrays.stream(RevertReferences.in(change.after())).sorted().toArray();
        Arrays.stream(RevertReferences.in(change.before()))
            .filter(target -> Arrays.binarySearch(after, target) < 0)
            .forEach(unlinked::add);
      }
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
    Undo undo = UndoPlan.ofPlainCommit(commit, read.kind, changes, read.books);
    undo.links().forEach(link -> unlinked.add(link.before()));
    steps.put(commit, new Step(commit, undo, created, unlinked, read.cancelled));
  }
}
