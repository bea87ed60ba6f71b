package dev.keelson.objects;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** What the log has against an undo, whatever the present values are. */
final class UndoModel {
  /** For each commit, the objects, roots and keys that it changed. */
  private final NavigableMap<Long, Set<?>> changes = new TreeMap<>();

  /** For each undo, the commit that it took back. */
  private final Map<Long, Long> undos = new HashMap<>();

  static <K> Set<K> changed(Map<K, ?> before, Map<K, ?> after) {
    Set<K> keys = new HashSet<>(before.keySet());
    keys.addAll(after.keySet());
    keys.removeIf(key -> Objects.equals(before.get(key), after.get(key)));
    return keys;
  }

  void onWork(long commit, Set<?> changed) {
    changes.put(commit, changed);
  }

  void onUndo(long commit, long undone) {
    if (commit != 0) {
      changes.put(commit, Objects.requireNonNull(changes.get(undone)));
      undos.put(commit, undone);
    }
  }

  /** It must be in force, and so must what it put back, but no later work on what it changed. */
  boolean allows(long commit) {
    Set<?> changed = Objects.requireNonNull(changes.get(commit));
    return isAsLeft(commit)
        && changes.tailMap(commit, false).entrySet().stream()
            .filter(later -> !undos.containsKey(later.getKey()) && isInForce(later.getKey()))
            .allMatch(later -> Collections.disjoint(later.getValue(), changed));
  }

  private boolean isAsLeft(long commit) {
    boolean isIn = true;
    for (Long each = commit; each != null; each = undos.get(each), isIn = !isIn) {
      if (isInForce(each) != isIn) {
        return false;
      }
    }
    return true;
  }

  private boolean isInForce(long commit) {
    return undos.entrySet().stream()
        .noneMatch(undo -> undo.getValue() == commit && isInForce(undo.getKey()));
  }
}
