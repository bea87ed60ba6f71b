package dev.keelson.client.internal.undo;

import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.index.SumObject;
import dev.keelson.client.internal.txn.Tx;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Writes the root of each sum that a transaction takes an addition out of. So two undos of one
 * addition conflict.
 *
 * <p>The root lists the newest undone commits, which spares most undos the log. Clients of 0.7.0 go
 * by that list alone unless it is full, so it stays full.
 */
public final class SumNotes {
  private final Tx tx;
  private final Map<Long, TreeSet<Long>> notes = new TreeMap<>();

  public SumNotes(Tx tx) {
    this.tx = tx;
  }

  /**
   * Whether a sum's notes show that a commit has not been taken back. They tell of every undo but
   * the oldest. An undo's own commit may also have been taken back again, so they cannot tell of
   * that.
   */
  static boolean showNoUndoOf(long commit, SumChange change, SumObject now) {
    List<Long> notes = now.undone();
    return change.notesBefore().equals(change.notesAfter())
        && !notes.contains(commit)
        && (now.hasAllNotes() || notes.stream().anyMatch(oldest -> oldest < commit));
  }

  /** Notes the undo of a commit. If that was an undo itself, its own notes are reversed. */
  void add(long commit, SumChange change) {
    TreeSet<Long> ofSum =
        notes.computeIfAbsent(change.id, id -> new TreeSet<>(new StoredSums(tx).load(id).undone()));
    List<Long> before = change.notesBefore();
    List<Long> after = change.notesAfter();
    if (!before.equals(after)) {
      if (ofSum.size() < SumObject.MOST_NOTES) {
        without(after, before).forEach(ofSum::remove);
      }
      ofSum.addAll(without(before, after));
    }
    ofSum.add(commit);
    while (ofSum.size() > SumObject.MOST_NOTES) {
      ofSum.removeFirst();
    }
  }

  private static Set<Long> without(List<Long> some, List<Long> others) {
    Set<Long> rest = new HashSet<>(some);
    others.forEach(rest::remove);
    return rest;
  }

  public void write() {
    notes.forEach(
        (id, commits) -> {
          if (IndexNodes.isOfSum(tx.get(id))) {
            new StoredSums(tx).setUndone(id, List.copyOf(commits));
          }
        });
  }
}
