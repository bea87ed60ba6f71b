package dev.keelson.client.internal.index;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one commit did to the entries of one index. It is worked out from the leaves that the commit
 * wrote, before and after. An entry that only moved between them cancels out.
 */
public final class EntryDifference {
  public final IndexId index;

  /** Whether the commit created the index. */
  private boolean isCreation;

  // The same keys in both, once complete.
  private final NavigableMap<Object, Long> before = new TreeMap<>();
  private final NavigableMap<Object, Long> after = new TreeMap<>();

  public EntryDifference(IndexId index) {
    this.index = index;
  }

  /** Adds one of the index's nodes. Null stands for one that did not exist. */
  public void add(long id, @Nullable Node earlier, @Nullable Node later) {
    isCreation |= id == index.root() && earlier == null;
    Node from = earlier != null && earlier.isLeaf() ? earlier : Node.EMPTY;
    Node to = later != null && later.isLeaf() ? later : Node.EMPTY;
    addMissing(from, to, before);
    addMissing(to, from, after);
  }

  /** Is called once all nodes have been added. */
  public void complete() {
    after.keySet().forEach(key -> before.putIfAbsent(key, Entry.NONE));
    before.keySet().forEach(key -> after.putIfAbsent(key, Entry.NONE));
    before.entrySet().removeIf(entry -> after.remove(entry.getKey(), entry.getValue()));
  }

  public boolean isCreation() {
    return isCreation;
  }

  /** For each key that the commit changed, its earlier id or {@link Entry#NONE}. */
  public NavigableMap<Object, Long> before() {
    return before;
  }

  public NavigableMap<Object, Long> after() {
    return after;
  }

  private static void addMissing(Node leaf, Node other, Map<Object, Long> to) {
    for (int i = 0; i < leaf.size(); i++) {
      if (other.idOf(leaf.key(i)) != leaf.id(i)) {
        to.put(leaf.key(i), leaf.id(i));
      }
    }
  }
}
