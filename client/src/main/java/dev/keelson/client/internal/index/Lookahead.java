package dev.keelson.client.internal.index;

import dev.keelson.client.View;
import dev.keelson.client.internal.view.BaseView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Fetches the nodes that the scans of one range will read, in one or several trees. Each round
 * takes a round trip for each level, and fetches no node that a scan to the end would pass by.
 *
 * <p>A reader that may stop at any entry gets four times as many leaves in each round, so at least
 * a fifth of them are needed. One that will read to the end gets them all at once.
 */
public final class Lookahead {
  private static final int GROWTH = 4;

  /** A search may pass many leaves before it finds anything. */
  private static final int FIRST_LEAVES_OF_A_SEARCH = 4;

  /** Of all trees together, in one round. They take some 10 MB. */
  private static final int MOST_LEAVES = 4096;

  /** One tree, and the part of the range whose nodes have not been fetched. */
  private static final class Progress {
    final Tree tree;
    KeyRange rest;

    Progress(Tree tree, KeyRange rest) {
      this.tree = tree;
      this.rest = rest;
    }
  }

  /** A node, and the part of the range that lies under it. */
  private record Visit(Progress of, long node, KeyRange range, boolean isLeaf) {}

  private final View view;
  private final WholeLevels wholeLevels;
  private final KeyRange range;
  private final boolean ascending;
  private final BooleanSupplier readsToTheEnd;
  private final Map<Long, Progress> byRoot = new LinkedHashMap<>();

  /** For each tree, in the next round. */
  private int leaves;

  /**
   * The trees must be of one view.
   *
   * @param allRoots those of all trees of their index
   */
  public Lookahead(
      List<Tree> trees,
      List<Long> allRoots,
      KeyRange range,
      boolean ascending,
      BooleanSupplier readsToTheEnd) {
    this.view = trees.getFirst().view();
    this.wholeLevels = new WholeLevels(trees.getFirst(), allRoots);
    this.range = range;
    this.ascending = ascending;
    this.readsToTheEnd = readsToTheEnd;
    trees.forEach(tree -> byRoot.put(tree.root(), new Progress(tree, range)));
    leaves = range.skips() ? FIRST_LEAVES_OF_A_SEARCH : 1;
  }

  /** A scan is about to go down one of the trees, to the first leaf of what it has left. */
  void beforeLeaf(long root, KeyRange left) {
    if (byRoot.get(root) instanceof Progress own
        && !own.rest.isEmpty()
        && (ascending
            ? left.from().compareTo(own.rest.from()) >= 0
            : left.to().compareTo(own.rest.to()) <= 0)
        && !(view instanceof BaseView base && base.isOffline())) {
      own.rest = left;
      if (byRoot.size() == 1 && leaves == 1 && !readsToTheEnd.getAsBoolean()) {
        leaves = GROWTH; // The scan finds one leaf as quickly by itself.
      } else {
        fetchRound();
      }
    }
  }

  /** A scan is about to read this node, which no round may have fetched. */
  void beforeReading(long node) {
    wholeLevels.beforeReading(node);
  }

  private void fetchRound() {
    List<Visit> level = new ArrayList<>();
    for (Progress each : byRoot.values()) {
      if (!each.rest.isEmpty()) {
        level.add(new Visit(each, each.tree.root(), each.rest, false));
        each.rest = KeyRange.NONE;
      }
    }
    fetch(level);
    long deepTrees = level.stream().filter(top -> !top.of.tree.load(top.node).isLeaf()).count();
    int share = (int) Math.max(1, MOST_LEAVES / Math.max(1, deepTrees));
    int most = readsToTheEnd.getAsBoolean() ? share : Math.min(leaves, share);
    leaves = Math.min(leaves * GROWTH, MOST_LEAVES);
    for (level = childrenOf(level, most); !level.isEmpty(); level = childrenOf(level, most)) {
      fetch(level);
    }
  }

  private void fetch(List<Visit> level) {
    long[] nodes = level.stream().mapToLong(Visit::node).toArray();
    wholeLevels.beforeReading(nodes);
    if (nodes.length > 1 && view instanceof BaseView base) {
      base.prefetchSparse(nodes);
    }
  }

  /** Takes so many of each tree, and leaves the rest of its range to a later round. */
  private List<Visit> childrenOf(List<Visit> level, int most) {
    List<Visit> children = new ArrayList<>();
    for (int i = 0; i < level.size(); ) {
      Progress of = level.get(i).of;
      int limit = children.size() + (needsOneBranch(level.get(i), most) ? 1 : most);
      for (boolean fits = true; i < level.size() && level.get(i).of.equals(of); i++) {
        fits = fits && (level.get(i).isLeaf || addChildren(level.get(i), children, limit));
      }
    }
    return children;
  }

  /** So few leaves in a row mostly lie under the branch at hand, and others would cost a wait. */
  private boolean needsOneBranch(Visit first, int most) {
    return most <= TreeWriter.MIN_ENTRIES
        && !range.skips()
        && !first.isLeaf
        && first.of.tree.load(first.node).height() > 1;
  }

  private boolean addChildren(Visit visit, List<Visit> children, int limit) {
    Progress of = visit.of;
    KeyRange left = visit.range;
    Node node = children.size() < limit ? of.tree.load(visit.node) : null;
    while (!left.isEmpty() && (node == null || !node.isLeaf())) {
      if (node == null || children.size() == limit) {
        of.rest =
            ascending
                ? new KeyRange(left.from(), range.to())
                : new KeyRange(range.from(), left.to());
        return false;
      }
      int first = node.childAbove(left.from());
      int last = node.childBelow(left.to());
      KeyRange under = left;
      if (first >= last) {
        left = KeyRange.NONE;
      } else if (ascending) {
        under = new KeyRange(left.from(), Cut.below(node.key(first + 1)));
        left = new KeyRange(Cut.below(range.nextWanted(node.key(first + 1))), left.to());
      } else {
        under = new KeyRange(Cut.below(node.key(last)), left.to());
        left = new KeyRange(left.from(), under.from());
      }
      children.add(new Visit(of, node.id(ascending ? first : last), under, node.height() == 1));
    }
    return true;
  }
}
