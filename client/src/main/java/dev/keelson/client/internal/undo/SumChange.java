package dev.keelson.client.internal.undo;

import dev.keelson.client.History;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.format.IndexNodes;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.index.SumObject;
import dev.keelson.client.internal.index.UnfinishedUndo;
import dev.keelson.client.internal.txn.Tx;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a commit did to the objects of one sum, and how an {@link Undo} takes that back. */
final class SumChange {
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
    boolean stands =
        IndexNodes.isOfSum(tx.get(id))
            && sums.storedTotal(id) == added()
            && sums.load(id).unfinished().equals(rootAfter().unfinished());
    if (stands) {
      sums.delete(id);
    }
    return stands;
  }

  /** Takes back what the commit added, and leaves later additions. */
  void revertAddition(Tx tx) {
    StoredSums sums = new StoredSums(tx);
    long added = added();
    if (added == Long.MIN_VALUE) { // Its opposite is one more than a long holds.
      sums.add(id, 1);
      added++;
    }
    sums.add(id, -added);
  }

  /** If the commit is a part of an undo, makes the sum say again how far that had come before. */
  void revertProgress(Tx tx, long commit) {
    StoredSums sums = new StoredSums(tx);
    List<UnfinishedUndo> undos = new ArrayList<>(rootBefore().unfinished());
    undos.addAll(rootAfter().unfinished());
    for (long whole : undos.stream().map(UnfinishedUndo::commit).distinct().toList()) {
      UnfinishedUndo before = rootBefore().unfinishedUndoOf(whole);
      UnfinishedUndo after = rootAfter().unfinishedUndoOf(whole);
      if (Objects.equals(before, after)) {
        continue;
      } else if (!Objects.equals(sums.load(id).unfinishedUndoOf(whole), after)) {
        throw new UndoRefusedException(
            commit,
            "The undo of commit %d, which changes Sum#%d, is no longer as it left it. Undo the parts newest first"
                .formatted(whole, id),
            List.of(id));
      }
      sums.setUnfinished(id, whole, before);
    }
  }

  List<Long> notesBefore() {
    return rootBefore().undone();
  }

  List<Long> notesAfter() {
    return rootAfter().undone();
  }

  private SumObject rootBefore() {
    return decode(root == null ? null : root.before());
  }

  private SumObject rootAfter() {
    return decode(root == null ? null : root.after());
  }

  /** What it added, or created or deleted the sum with. An overflow wraps around. */
  long addedModulo64Bits() {
    return objects.stream()
        .mapToLong(change -> decode(change.after()).value() - decode(change.before()).value())
        .sum();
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

  static SumObject decode(byte @Nullable [] value) {
    return value == null ? SumObject.ZERO : StoredForms.installed().sums().decode(value);
  }
}
