package dev.keelson.client.internal.index;

import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks a range of a {@link Tree}, a leaf at a time.
 *
 * <p>Leaves are not linked, since a split would then write to its neighbour. Each next leaf is
 * found from the root by narrowing the range, which also holds when the transaction changes the
 * tree. After such a change, the scan finds its place anew from the last key that it gave.
 */
public final class TreeScan implements Entries.Scan {
  private final Tree tree;
  private final KeyRange range;
  private final boolean ascending;

  /** The part of the range that lies beyond the current leaf. */
  private KeyRange rest;

  // The current leaf, and the positions in it that are still to come.
  private Node leaf = Node.EMPTY;
  private long leafId;
  private int low;
  private int high;

  private @Nullable Object lastKey;
  private long changesSeen;
  private @Nullable Lookahead lookahead;
  private boolean readsToTheEnd;
  private boolean skips;
  private LongConsumer nodeListener = id -> {};

  TreeScan(Tree tree, KeyRange range, boolean ascending) {
    this.tree = tree;
    this.range = range;
    this.ascending = ascending;
    rest = range;
  }

  @Override
  public @Nullable Entry next() {
    if (tree.changes() != changesSeen) {
      changesSeen = tree.changes();
      low = high;
      rest = lastKey == null ? range : range.beyond(lastKey, ascending);
    }
    if (changesSeen > 0 && low < high) {
      tree.checkOpen(); // The leaf at hand may have entries that were never committed.
    }
    for (skipInLeaf(); low == high; skipInLeaf()) {
      if (rest.isEmpty()) {
        return null;
      }
      nextLeaf();
    }
    return take();
  }

  /** Most of a search's skips land in the same leaf, and need no way down from the root. */
  private void skipInLeaf() {
    while (skips && low < high) {
      Object wanted = range.nextWanted(leaf.key(low));
      if (wanted.equals(leaf.key(low))) {
        return;
      }
      low = Math.min(high, leaf.ceiling(wanted));
    }
  }

  @Override
  public @Nullable Entry nextAtHand() {
    return low < high && tree.changes() == 0 ? take() : null;
  }

  @Override
  public void tellOfNodes(LongConsumer listener) {
    nodeListener = listener;
  }

  @Override
  public void share(Lookahead shared) {
    lookahead = shared;
  }

  @Override
  public void expectAll() {
    readsToTheEnd = true;
  }

  @Override
  public void leaveOutUnwanted() {
    skips = ascending && range.skips();
  }

  private Node load(Lookahead ahead, long id) {
    ahead.beforeReading(id);
    nodeListener.accept(id);
    return tree.load(id);
  }

  private Entry take() {
    int position = ascending ? low++ : --high;
    lastKey = leaf.key(position);
    return new Entry(lastKey, leaf.id(position));
  }

  /** The object of the leaf that was read last, or 0. */
  public long leafId() {
    return leafId;
  }

  private void nextLeaf() {
    if (lookahead == null) {
      lookahead =
          new Lookahead(List.of(tree), List.of(tree.root()), range, ascending, () -> readsToTheEnd);
    }
    lookahead.beforeLeaf(tree.root(), rest);
    Cut fence = ascending ? rest.to() : rest.from();
    long id = tree.root();
    Node node = load(lookahead, id);
    while (!node.isLeaf()) {
      int first = node.childAbove(rest.from());
      int last = node.childBelow(rest.to());
      if (first < last) {
        fence = Cut.below(node.key(ascending ? first + 1 : last));
      }
      id = node.id(ascending ? first : last);
      node = load(lookahead, id);
    }
    leaf = node;
    leafId = id;
    low = leaf.positionOf(rest.from());
    high = leaf.positionOf(rest.to());
    // So which leaves a search reads depends on their ranges alone, as the offline picture assumes.
    if (ascending && fence.key() instanceof Object key && !fence.equals(rest.to())) {
      fence = Cut.below(range.nextWanted(key));
    }
    rest = ascending ? new KeyRange(fence, rest.to()) : new KeyRange(rest.from(), fence);
  }
}
