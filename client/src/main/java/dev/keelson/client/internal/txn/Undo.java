package dev.keelson.client.internal.txn;

import dev.keelson.client.History.Change;
import dev.keelson.client.UndoRefusedException;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.client.internal.view.Roots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The body of a transaction that reverses a commit.
 *
 * <p>It compares values, not version numbers. So once the later commits have been undone, an
 * earlier one can be too.
 */
public final class Undo {
  private final Tx tx;
  private final List<Long> changedObjects = new ArrayList<>();
  private final List<String> changedRoots = new ArrayList<>();

  private Undo(Tx tx) {
    this.tx = tx;
  }

  /** Reverses these changes, which include those to the objects that hold the roots. */
  public static boolean apply(Tx tx, long commit, List<Change> changes) {
    Undo undo = new Undo(tx);
    tx.prefetch(changes.stream().mapToLong(Change::id).toArray());
    for (Change change : changes) {
      if (BaseView.isObject(change.id())) {
        undo.revertObject(change);
      } else {
        undo.revertRoots(rootsIn(change.before()), rootsIn(change.after()));
      }
    }
    if (!undo.changedObjects.isEmpty() || !undo.changedRoots.isEmpty()) {
      throw new UndoRefusedException(commit, undo.changedObjects, undo.changedRoots);
    }
    tx.setMessage("Undo commit " + commit);
    return true;
  }

  private void revertObject(Change change) {
    if (!Arrays.equals(tx.get(change.id()), change.after())) {
      changedObjects.add(change.id());
    } else {
      tx.restore(change.id(), change.before());
    }
  }

  /** Name by name, since unrelated names share an object. */
  private void revertRoots(Map<String, Long> before, Map<String, Long> after) {
    Set<String> names = new TreeSet<>(before.keySet());
    names.addAll(after.keySet());
    names.removeIf(name -> Objects.equals(before.get(name), after.get(name)));
    for (String name : names) {
      OptionalLong now = tx.root(name);
      if (!Objects.equals(now.isPresent() ? now.getAsLong() : null, after.get(name))) {
        changedRoots.add(name);
      } else if (before.get(name) instanceof Long id) {
        tx.setRoot(name, id);
      } else {
        tx.removeRoot(name);
      }
    }
  }

  private static Map<String, Long> rootsIn(byte @Nullable [] bucket) {
    return bucket == null ? Map.of() : Roots.DECODER.decode(bucket);
  }
}
