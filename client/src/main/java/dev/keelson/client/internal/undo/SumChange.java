package dev.keelson.client.internal.undo;

import dev.keelson.client.History;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.index.SumObject;
import dev.keelson.client.internal.txn.Tx;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a commit did to the objects of one sum, and how an {@link Undo} takes that back. */
final class SumChange {
  /**
   * How many notes a sum keeps. A full list stays full, and its first number only rises. Nothing is
   * known of the commits up to that one.
   */
  private static final int MOST_UNDONE = 1000;

  final long id;
  final List<History.Change> objects = new ArrayList<>();
  private History.@Nullable Change root;

  private SumChange(long id) {
    this.id = id;
  }

  /** Sorts changes by their sums. Each value is an object of a sum, or null. */
  static Collection<SumChange> of(List<History.Change> changes) {
    Map<Long, SumChange> sums = new LinkedHashMap<>();
    for (History.Change change : changes) {
      long root = decode(change.after() == null ? change.before() : change.after()).root();
      SumChange sum = sums.computeIfAbsent(root == 0 ? change.id() : root, SumChange::new);
      sum.objects.add(change);
      sum.root = root == 0 ? change : sum.root;
    }
    return sums.values();
  }

  boolean isDeletion() {
    return root != null && root.after() == null;
  }

  boolean isCreation() {
    return root != null && root.before() == null;
  }

  /** Deletes the sum if it has its first total, and tells whether it has. */
  boolean revertCreation(Tx tx) {
    StoredSums sums = new StoredSums(tx);
    boolean stands = IndexNodes.isOfSum(tx.get(id)) && sums.total(id) == added();
    if (stands) {
      sums.delete(id);
    }
    return stands;
  }

  /**
   * Takes back what the commit added, and leaves later additions. No value shows whether that has
   * been done before, so the sum keeps a note of it. Where the notes cannot tell, the history does.
   */
  void revertAddition(Tx tx, long commit, BooleanSupplier wasEverUndone) {
    StoredSums sums = new StoredSums(tx);
    List<Long> notes = sums.load(id).undone();
    // A note that is older than its commit came with an import.
    boolean notesTell = commit > horizon(notes) && !notesBefore().contains(commit);
    if (notesTell || !notesBefore().equals(notesAfter())) {
      sums.setUndone(id, notesAfterUndo(notes, commit));
    } else {
      checkNeverUndone(commit, wasEverUndone);
      // Any undo that the second, short search misses changes the total, and so conflicts.
      long unused = sums.total(id);
      checkNeverUndone(commit, wasEverUndone);
    }
    long added = added();
    if (added == Long.MIN_VALUE) { // Its opposite is one more than a long holds.
      sums.add(id, 1);
      added++;
    }
    sums.add(id, -added);
  }

  private void checkNeverUndone(long commit, BooleanSupplier wasEverUndone) {
    if (wasEverUndone.getAsBoolean()) {
      throw refusal(commit, "has had this change undone already");
    }
  }

  private List<Long> notesBefore() {
    return decode(root == null ? null : root.before()).undone();
  }

  private List<Long> notesAfter() {
    return decode(root == null ? null : root.after()).undone();
  }

  /** If the commit is an undo itself, its own notes are reversed too. */
  private List<Long> notesAfterUndo(List<Long> now, long commit) {
    List<Long> before = notesBefore();
    List<Long> after = notesAfter();
    TreeSet<Long> toNote = new TreeSet<>(before);
    after.forEach(toNote::remove);
    toNote.remove(horizon(before));
    toNote.add(commit);
    TreeSet<Long> toClear = new TreeSet<>(after);
    before.forEach(toClear::remove);

    TreeSet<Long> notes = new TreeSet<>(now);
    if (toNote.floor(horizon(now)) != null || toClear.floor(horizon(now)) != null) {
      throw refusal(
          commit,
          "remembers only its last %d undos, and cannot tell whether this one was made already. Correct it with an addition"
              .formatted(MOST_UNDONE));
    } else if (toNote.stream().anyMatch(notes::contains) || !notes.containsAll(toClear)) {
      throw refusal(commit, "has had this change undone already");
    }
    notes.addAll(toNote);
    notes.removeAll(toClear);
    while (notes.size() > MOST_UNDONE) {
      notes.removeFirst();
    }
    return List.copyOf(notes);
  }

  private static long horizon(List<Long> notes) {
    return notes.size() < MOST_UNDONE ? 0 : notes.getFirst();
  }

  private UndoRefusedException refusal(long commit, String reason) {
    return new UndoRefusedException(commit, "Sum#" + id + " " + reason, List.of(id));
  }

  private long added() {
    long before = 0;
    long after = 0;
    for (History.Change change : objects) {
      before = Math.addExact(before, decode(change.before()).value());
      after = Math.addExact(after, decode(change.after()).value());
    }
    return Math.subtractExact(after, before);
  }

  private static SumObject decode(byte @Nullable [] value) {
    return value == null ? SumObject.ZERO : StoredForms.installed().sums().decode(value);
  }
}
