package dev.keelson.client.internal.work;

import dev.keelson.client.History.Change;
import dev.keelson.client.Transaction;
import dev.keelson.client.internal.table.UndoCommits;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.undo.Undo;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Takes back several commits in one transaction, and lets the caller merge their objects. */
public final class Revert {
  /** Takes back a commit's change of one of the application's objects. */
  public interface Merge {
    /** Returns false to leave that to the undo, which refuses if the object has changed since. */
    boolean revert(long commit, Change change);
  }

  /**
   * One of the commits.
   *
   * @param changes by id, with their later values whole
   */
  public record Step(long commit, Undo undo, Map<Long, Change> changes) {}

  private final List<Step> newestFirst;

  public Revert(List<Step> newestFirst) {
    this.newestFirst = newestFirst;
  }

  /** See {@link Undo#structures}. */
  public List<String> structures() {
    return newestFirst.stream().flatMap(step -> step.undo.structures()).distinct().toList();
  }

  /**
   * Nothing may be written after this.
   *
   * @param author of the commits, for the message
   */
  public void applyIn(Transaction transaction, String author, Merge merge) {
    Tx tx = (Tx) transaction;
    tx.prefetch(
        newestFirst.stream()
            .flatMap(step -> step.changes.keySet().stream())
            .mapToLong(id -> id)
            .distinct()
            .toArray());
    for (Step step : newestFirst) {
      step.undo.putBack(
          tx, id -> merge.revert(step.commit, Objects.requireNonNull(step.changes.get(id))));
    }
    newestFirst.forEach(step -> step.undo.keepTables(tx));
    tx.setMessage(
        UndoCommits.messageOfRevert(
            newestFirst.getLast().commit, newestFirst.getFirst().commit, author));
  }
}
