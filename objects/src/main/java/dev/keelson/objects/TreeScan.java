package dev.keelson.objects;

import java.util.Spliterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks a range of an {@link Index}, a leaf at a time.
 *
 * <p>Leaves are not linked, since a split would then write to its neighbour. Each next leaf is
 * found from the root by narrowing the range, which also holds when the transaction changes the
 * tree. After such a change, the scan finds its place anew from the last key that it gave.
 */
final class TreeScan<E> implements Spliterator<E> {
  /** Makes what the scan yields. */
  interface Entries<E> {
    E of(Object key, long id);
  }

  /** A leaf, and the key at which the next one in the scan's direction takes over, if any. */
  private record Reached(Node leaf, @Nullable Object fence) {}

  private final NodeStore nodes;
  private final long root;
  private final boolean ascending;
  private final Entries<E> entries;

  // The range beyond the current leaf, unless exhausted. A null end is open.
  private @Nullable Object from;
  private @Nullable Object to;
  private boolean exhausted;

  // The current leaf, and the positions in it that are still to come.
  private Node leaf = Node.EMPTY;
  private int low;
  private int high;

  private @Nullable Object lastKey;
  private long changesSeen;

  private boolean pastFirstLeaf;
  private long prefetchedBranch;

  TreeScan(
      NodeStore nodes,
      long root,
      @Nullable Object from,
      @Nullable Object to,
      boolean ascending,
      Entries<E> entries) {
    this.nodes = nodes;
    this.root = root;
    this.from = from;
    this.to = to;
    this.ascending = ascending;
    this.entries = entries;
    if (from != null && to != null && Node.compare(from, to) > 0) {
      throw new IllegalArgumentException("The range starts at " + from + ", after its end " + to);
    }
  }

  @Override
  public boolean tryAdvance(Consumer<? super E> action) {
    long changes = nodes.changes();
    if (changes != changesSeen && lastKey != null) {
      low = high;
      exhausted = false;
      if (ascending) {
        from = lastKey;
      } else {
        to = lastKey;
      }
    }
    changesSeen = changes;
    if (changes > 0 && low < high) {
      nodes.checkOpen(root); // The leaf at hand may have entries that were never committed.
    }
    while (low == high) {
      if (exhausted || (from != null && to != null && Node.compare(from, to) >= 0)) {
        return false;
      }
      nextLeaf();
    }
    int position = ascending ? low++ : --high;
    lastKey = leaf.key(position);
    action.accept(entries.of(lastKey, leaf.id(position)));
    return true;
  }

  private Reached descend() {
    Object fence = null;
    NodeStore.Part part = nodes.top(root);
    while (!part.node().isLeaf()) {
      Node node = part.node();
      int first = from == null ? 0 : node.childFor(from);
      int last = to == null ? node.size() - 1 : node.childBelow(to);
      // A scan that ends within its first leaf, as most short ones do, fetches nothing more.
      if (node.height() == 1 && pastFirstLeaf && part.id() != prefetchedBranch) {
        nodes.prefetch(node.ids(first, last + 1));
        prefetchedBranch = part.id();
      }
      if (first < last) {
        fence = node.key(ascending ? first + 1 : last);
      }
      part = nodes.child(root, part, ascending ? first : last);
    }
    return new Reached(part.node(), fence);
  }

  private void nextLeaf() {
    Reached reached = nodes.walk(root, this::descend);
    leaf = reached.leaf;
    low = from == null ? 0 : leaf.ceiling(from);
    high = to == null ? leaf.size() : leaf.ceiling(to);
    if (ascending && low < high && lastKey != null && Node.compare(leaf.key(low), lastKey) == 0) {
      low++;
    }
    pastFirstLeaf = true;
    exhausted = reached.fence == null;
    if (ascending) {
      from = reached.fence;
    } else {
      to = reached.fence;
    }
  }

  /** Never splits, since the calls of a view take turns. */
  @Override
  public @Nullable Spliterator<E> trySplit() {
    return null;
  }

  @Override
  public long estimateSize() {
    return Long.MAX_VALUE;
  }

  @Override
  public int characteristics() {
    return ORDERED | DISTINCT | NONNULL;
  }
}
