package dev.keelson.client.internal.index;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.view.BaseView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Spares a distant loop of queries a wait for each. A client's first query of an index fetches only
 * its own nodes. A later one that must wait takes whole levels of the index along, from the top, as
 * far as the client's earlier waits have paid for them. So they take the link for no longer than
 * has been spent on waiting. See journal/decisions/opening-a-zone.md.
 *
 * <p>It serves one query. What it looks at or fetches does not count as read.
 */
final class WholeLevels {
  /** The changes to a larger level would keep the link busy. */
  private static final int MOST_BYTES = 32 << 20;

  /** For a level of which no node is cached. */
  private static final int USUAL_NODE_BYTES = 2 << 10;

  /** What fetching and tracking a node costs beside its value. */
  private static final int OVERHEAD_BYTES = 64;

  private static final int SAMPLES = 16;
  private static final int MOST_NODES = 1 << 16;
  private static final int CACHE_SHARE = 8;

  private record Level(List<Long> nodes, boolean hasBranches) {}

  private final Tree tree;
  private final List<Long> roots;

  /** Whether the cache had some of the index when this query first had to wait. */
  private @Nullable Boolean isLaterQuery;

  /**
   * @param roots those of all trees of the index, of which this is one
   */
  WholeLevels(Tree tree, List<Long> roots) {
    this.tree = tree;
    this.roots = roots;
  }

  /** The query is about to read these nodes. */
  void beforeReading(long... nodes) {
    if (!(tree.view() instanceof BaseView view) || !view.isDistant() || hasAll(view, nodes)) {
      return;
    }
    if (isLaterQuery == null) {
      isLaterQuery = roots.stream().anyMatch(view::isKnown);
    }
    view.earnByWaiting();
    List<Long> along = isLaterQuery ? payForLevels(view) : List.of();
    if (!along.isEmpty()) {
      view.prefetchSparse(
          LongStream.concat(LongStream.of(nodes), along.stream().mapToLong(id -> id)).toArray());
    }
  }

  private static boolean hasAll(BaseView view, long[] nodes) {
    for (long node : nodes) {
      if (!view.isKnown(node)) {
        return false;
      }
    }
    return true;
  }

  /** The nodes that the cache lacks and cached ones name, of the levels that can be paid for. */
  private List<Long> payForLevels(BaseView view) {
    long most = Math.min(MOST_BYTES, view.cache.budgetBytes() / CACHE_SHARE);
    List<Long> along = new ArrayList<>();
    for (Level level = new Level(roots, true); !level.nodes.isEmpty(); level = below(view, level)) {
      List<Long> lacking = level.nodes.stream().filter(id -> !view.isKnown(id)).toList();
      long each = OVERHEAD_BYTES + meanBytes(view, level.nodes);
      if (each * level.nodes.size() > most || !view.tryToAfford(each * lacking.size())) {
        break;
      }
      along.addAll(lacking);
    }
    return along;
  }

  private static long meanBytes(BaseView view, List<Long> nodes) {
    return (long)
        nodes.stream()
            .filter(view::isKnown)
            .limit(SAMPLES)
            .mapToInt(id -> view.peek(id) instanceof byte[] value ? value.length : USUAL_NODE_BYTES)
            .average()
            .orElse(USUAL_NODE_BYTES);
  }

  /** The children of a level's cached nodes, or none if those show that there are too many. */
  private Level below(BaseView view, Level level) {
    List<Long> children = new ArrayList<>();
    boolean hasBranches = false;
    int parents = 0;
    for (long id : level.hasBranches ? level.nodes : List.<Long>of()) {
      if (peek(view, id) instanceof Node node && !node.isLeaf()) {
        LongStream.of(node.ids(0, node.size())).forEach(children::add);
        hasBranches |= node.height() > 1;
        if ((long) children.size() * level.nodes.size() / ++parents > MOST_NODES) {
          return new Level(List.of(), false);
        }
      }
    }
    return new Level(children, hasBranches);
  }

  private @Nullable Node peek(BaseView view, long id) {
    try {
      return view.peek(id) instanceof byte[] value ? tree.decode(value) : null;
    } catch (KeelsonException notANode) {
      return null; // It is for a query that needs this node to say so.
    }
  }
}
