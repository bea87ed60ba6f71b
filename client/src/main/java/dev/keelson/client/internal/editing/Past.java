package dev.keelson.client.internal.editing;

import dev.keelson.client.History;
import dev.keelson.client.Snapshot;
import dev.keelson.client.View;
import dev.keelson.client.internal.editing.log.CommittedIndex;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.index.Tree;
import java.util.LinkedHashMap;

/** A few snapshots of earlier commits, which are opened as they are needed. */
final class Past implements AutoCloseable {
  /** A leaf as it was, and the commit that had last written it. */
  record Leaf(IndexId index, Node node, long version) {}

  private static final int MOST_OPEN = 8;
  private static final int MOST_LEAVES = 128;

  private final History history;
  private final LinkedHashMap<Long, Snapshot> open = new LinkedHashMap<>(16, 0.75f, true);

  /** By commit, the leaf that was last asked for. Its other keys then need no snapshot. */
  private final LinkedHashMap<Long, Leaf> leaves = new LinkedHashMap<>(16, 0.75f, true);

  Past(History history) {
    this.history = history;
  }

  /** It is good until a few others have been asked for. */
  View asOf(long commit) {
    Snapshot snapshot = open.computeIfAbsent(commit, history::asOf);
    if (open.size() > MOST_OPEN) {
      open.pollFirstEntry().getValue().close();
    }
    return snapshot;
  }

  Tree tree(IndexId index, long commit) {
    return new Tree(asOf(commit), index);
  }

  /** The leaf where a key was or would have been. */
  Leaf leafFor(IndexId index, long commit, Object key) {
    if (leaves.get(commit) instanceof Leaf last
        && last.index.equals(index)
        && last.node.idOf(key) != Entry.NONE) {
      return last;
    }
    CommittedIndex tree = CommittedIndex.of(asOf(commit), index);
    Tree.Stored stored = tree.leafFor(key);
    Leaf leaf = new Leaf(index, stored.node(), tree.version(stored.id()));
    leaves.put(commit, leaf);
    if (leaves.size() > MOST_LEAVES) {
      leaves.pollFirstEntry();
    }
    return leaf;
  }

  @Override
  public void close() {
    open.values().forEach(Snapshot::close);
    open.clear();
  }
}
