package dev.keelson.client.internal.undo;

import dev.keelson.client.History;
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
    boolean stands = IndexNodes.isOfSum(tx.get(id)) && sums.total(id) == added();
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

  List<Long> notesBefore() {
    return decode(root == null ? null : root.before()).undone();
  }

  List<Long> notesAfter() {
    return decode(root == null ? null : root.after()).undone();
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
