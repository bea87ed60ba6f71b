package dev.keelson.client.internal.undo;

import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.txn.Tx;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Writes the root of each sum that a transaction takes an addition out of. So two undos of one
 * addition conflict, and a root that is unchanged shows that there has been none.
 *
 * <p>The root lists the newest undone commits, since clients of 0.7.0 go by that list, and would
 * otherwise take an addition out again. They search the log only if it is full, so it stays full.
 */
public final class SumNotes {
  private static final int MOST = 1000;

  private final Tx tx;
  private final Map<Long, TreeSet<Long>> notes = new TreeMap<>();

  public SumNotes(Tx tx) {
    this.tx = tx;
  }

  /** Notes the undo of a commit. If that was an undo itself, its own notes are reversed. */
  void add(long commit, SumChange change) {
    TreeSet<Long> ofSum =
        notes.computeIfAbsent(change.id, id -> new TreeSet<>(new StoredSums(tx).load(id).undone()));
    List<Long> before = change.notesBefore();
    List<Long> after = change.notesAfter();
    if (!before.equals(after)) {
      if (ofSum.size() < MOST) {
        after.forEach(ofSum::remove);
      }
      ofSum.addAll(before);
    }
    ofSum.add(commit);
    while (ofSum.size() > MOST) {
      ofSum.removeFirst();
    }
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
