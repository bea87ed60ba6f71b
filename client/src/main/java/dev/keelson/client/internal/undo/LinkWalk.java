package dev.keelson.client.internal.undo;

import static java.util.Objects.requireNonNull;

import dev.keelson.client.internal.index.IndexId;
import dev.keelson.client.internal.index.Node;
import dev.keelson.client.internal.undo.PastNodes.At;
import dev.keelson.client.internal.undo.PastNodes.Found;
import dev.keelson.client.internal.view.PastReads;
import dev.keelson.client.internal.view.Roots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Walks back through the history of some roots and entries, and tells of each change.
 *
 * <p>A commit that changes a key, or moves its place to another leaf, writes the leaf that has the
 * place afterwards. So nothing has happened to the key since that leaf's version, and the walk goes
 * on just before it, from the top of the tree. Keys that share a leaf go together.
 */
final class LinkWalk {
  private static final int NODES_AT_ONCE = 512;

  interface Visitor {
    /** The target is what the commit made the link lead to, or 0. */
    void onChange(long commit, Link link, long target);
  }

  /** An index, or with null a bucket of roots. */
  private record Top(long id, @Nullable IndexId index) {
    Link linkOf(Object key) {
      return index == null ? new Link.Root((String) key) : new Link.Key(index, key);
    }
  }

  /**
   * The search for some keys' leaves as of one commit.
   *
   * @param starts for each key, the commit at which its walk ends
   * @param lastStart none of those is later
   * @param next the leaf that had the keys one commit later. Null in the present
   */
  private record Search(
      Top top, NavigableMap<Object, Long> starts, long lastStart, At at, @Nullable Node next) {}

  private final PastNodes nodes;
  private final Visitor visitor;
  private final Deque<Search> due = new ArrayDeque<>();
  private final Set<Long> holders = new HashSet<>();

  private LinkWalk(PastNodes nodes, Visitor visitor) {
    this.nodes = nodes;
    this.visitor = visitor;
  }

  /**
   * Returns the leaves and buckets that have the links' places in the present.
   *
   * @param starts for each link, the commit after which its changes are wanted
   */
  static Set<Long> run(PastReads reads, Map<Link, Long> starts, long present, Visitor visitor) {
    Map<Top, NavigableMap<Object, Long>> byTop = new HashMap<>();
    starts.forEach(
        (link, start) -> {
          if (link instanceof Link.Key(IndexId index, Object key)) {
            byTop
                .computeIfAbsent(new Top(index.root(), index), top -> new TreeMap<>())
                .put(key, start);
          } else if (link instanceof Link.Root(String name)) {
            byTop
                .computeIfAbsent(new Top(Roots.bucketOf(name), null), top -> new TreeMap<>())
                .put(name, start);
          }
        });
    long first = starts.values().stream().mapToLong(start -> start).min().orElse(present);
    LinkWalk walk = new LinkWalk(new PastNodes(reads, first), visitor);
    byTop.forEach(
        (top, keys) ->
            walk.due.push(
                new Search(
                    top, keys, Collections.max(keys.values()), new At(top.id, present), null)));
    walk.finish();
    return walk.holders;
  }

  private void finish() {
    while (!due.isEmpty()) {
      List<Search> waiting = new ArrayList<>();
      while (waiting.size() < NODES_AT_ONCE && due.poll() instanceof Search search) {
        Found found = nodes.find(search.at);
        if (found == null) {
          waiting.add(search);
        } else if (found.node().isLeaf()) {
          stepBack(search, found);
        } else {
          descend(search, found.node());
        }
      }
      if (!waiting.isEmpty()) {
        nodes.fetch(waiting.stream().map(Search::at).toList());
      }
      waiting.forEach(due::push);
    }
  }

  private void descend(Search search, Node branch) {
    NavigableMap<Object, Long> keys = search.starts;
    for (Object first = keys.firstKey(), last; first != null; first = keys.higherKey(last)) {
      int child = branch.childFor(first);
      last =
          child + 1 < branch.size()
              ? requireNonNull(keys.lowerKey(branch.key(child + 1)))
              : keys.lastKey();
      due.push(
          new Search(
              search.top,
              keys.subMap(first, true, last, true),
              search.lastStart,
              new At(branch.id(child), search.at.commit()),
              search.next));
    }
  }

  private void stepBack(Search search, Found leaf) {
    if (search.next == null) {
      holders.add(search.at.id());
    } else {
      tellOfChanges(search, leaf.node(), search.next);
    }
    NavigableMap<Object, Long> starts = search.starts;
    long lastStart = search.lastStart;
    if (leaf.number() <= lastStart) {
      starts = new TreeMap<>(starts);
      starts.values().removeIf(start -> leaf.number() <= start);
      if (starts.isEmpty()) {
        return;
      }
      lastStart = Collections.max(starts.values());
    }
    At earlier = new At(search.top.id, leaf.number() - 1);
    due.push(new Search(search.top, starts, lastStart, earlier, leaf.node()));
  }

  private void tellOfChanges(Search search, Node before, Node after) {
    for (Node leaf : List.of(before, after)) {
      for (int i = 0; i < leaf.size(); i++) {
        Object key = leaf.key(i);
        if (search.starts.containsKey(key) && before.idOf(key) != after.idOf(key)) {
          visitor.onChange(search.at.commit() + 1, search.top.linkOf(key), after.idOf(key));
        }
      }
    }
  }
}
