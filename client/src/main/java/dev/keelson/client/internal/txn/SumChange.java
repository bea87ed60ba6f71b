package dev.keelson.client.internal.txn;

import dev.keelson.client.History;
import dev.keelson.client.internal.index.StoredForms;
import dev.keelson.client.internal.index.StoredSums;
import dev.keelson.client.internal.index.SumObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What a commit did to the objects of one sum, and how an {@link Undo} takes that back. */
final class SumChange {
  private static final int MOST_UNDONE = 32;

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
    boolean stands = StoredSums.isSum(tx.get(id)) && sums.total(id) == added();
    if (stands) {
      sums.delete(id);
    }
    return stands;
  }

  /**
   * Takes back what the commit added, and leaves later additions. Tells whether that is allowed.
   *
   * @param isAlone whether nothing else shows that the commit has not been undone already. The sum
   *     then keeps a note of it.
   */
  boolean revertAddition(Tx tx, long commit, boolean isAlone) {
    if (!StoredSums.isSum(tx.get(id)) || (isAlone && !noteUndone(tx, commit))) {
      return false;
    }
    new StoredSums(tx).add(id, Math.negateExact(added()));
    return true;
  }

  /** If the commit is an undo itself, its own notes are reversed too. */
  private boolean noteUndone(Tx tx, long commit) {
    StoredSums sums = new StoredSums(tx);
    SumObject now = sums.load(id);
    SumObject after = decode(root == null ? null : root.after());
    List<Long> before = decode(root == null ? null : root.before()).undone();
    TreeSet<Long> undone = new TreeSet<>(now.undone());
    boolean mayBeForgotten = undone.size() >= MOST_UNDONE && commit < undone.first();
    if (mayBeForgotten) {
      return now.parts().isEmpty() && now.value() == after.value();
    } else if (!undone.add(commit)) {
      return false;
    }
    for (long earlier : before) {
      if (!after.undone().contains(earlier) && !undone.add(earlier)) {
        return false;
      }
    }
    after.undone().stream().filter(noted -> !before.contains(noted)).forEach(undone::remove);
    while (undone.size() > MOST_UNDONE) {
      undone.removeFirst();
    }
    sums.setUndone(id, List.copyOf(undone));
    return true;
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
