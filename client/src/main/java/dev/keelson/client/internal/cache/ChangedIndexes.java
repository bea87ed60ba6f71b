package dev.keelson.client.internal.cache;

import dev.keelson.protocol.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the nodes to which colleagues' splits and joins have moved the keys of cached index nodes.
 * The {@link OfflinePicture} waits for them, or it would lose entries that nobody has changed.
 *
 * <p>It compares no keys. A node keeps the lower end of its range for life. So a child that is in
 * both versions of a branch begins a <i>run</i> of children, which has the same keys in both. If a
 * run has changed and had a wanted node, all its nodes are needed. So are the children of a needed
 * branch that has changed too. Guarded by the client's lock.
 */
public final class ChangedIndexes {
  /** The nodes that it adds may take this share of the cache, since an index can grow for ever. */
  private static final int CACHE_SHARE = 8;

  private static final int ENTRIES_A_NODE = 64;

  /** Begins the run of the children before any that both versions have. */
  private static final long FIRST_RUN = 0;

  /** A node's children up to a commit. A leaf has none, and may be a root that has grown since. */
  private record Before(List<Long> children, long until) {}

  private final Cache cache;
  private final Map<Long, Before> changed = new LinkedHashMap<>();

  /** The nodes that were needed and not wanted, and the most that they are likely to take. */
  private final Map<Long, Long> added = new HashMap<>();

  /** How much of the share those take. */
  private long addedBytes;

  /** The part of that which the cache does not hold yet. */
  private long awaitedBytes;

  ChangedIndexes(Cache cache) {
    this.cache = cache;
  }

  /** An object's value, which was current up to a commit, is about to be replaced. */
  void onReplaced(long id, Copy old, long until, Copy next) {
    if (IndexNodes.isNode(old.value())
        && (next.isWithheld() || IndexNodes.isBranch(next.value()))
        && isWanted(id)) {
      changed.computeIfAbsent(id, unused -> new Before(IndexNodes.children(old.value()), until));
    }
  }

  /** Whether no change up to this commit is still to be looked at. */
  boolean areFollowedTo(long number) {
    return changed.values().stream().allMatch(before -> before.until >= number);
  }

  /** The nodes that are needed at a commit, as far as the cached values tell. */
  public Set<Long> needed(long number) {
    Set<Long> needed = new LinkedHashSet<>();
    if (!changed.isEmpty()) {
      recount();
    }
    changed.forEach(
        (id, before) -> {
          if (before.until < number && cache.find(id, number) instanceof Copy now) {
            List<Long> nodes = inChangedRuns(before.children, IndexNodes.children(now.value()));
            nodes.forEach(child -> add(child, now, before.until, number, needed));
          }
        });
    return needed;
  }

  /** Ends the search up to a commit. A node that has changed again since is looked at again. */
  public void onFollowedTo(long number) {
    Set<Long> nodes = needed(number);
    nodes.addAll(changed.keySet());
    for (long id : nodes) {
      if (changed.get(id) instanceof Before before && before.until >= number) {
        continue;
      }
      Copy copy = cache.find(id, number);
      if (!isWanted(id)) {
        changed.remove(id);
      } else if (copy != null && !copy.isWithheld()) {
        changed.remove(id);
        if (cache.page(Ids.page(id)) instanceof Page page && page.number(Ids.slot(id)) > number) {
          changed.put(id, new Before(IndexNodes.children(copy.value()), number));
        }
      }
    }
  }

  private List<Long> inChangedRuns(List<Long> before, List<Long> now) {
    if (before.isEmpty()) {
      return now;
    }
    Map<Long, List<Long>> earlier = runs(before, now);
    List<Long> nodes = new ArrayList<>();
    runs(now, before)
        .forEach(
            (first, run) -> {
              List<Long> was = earlier.getOrDefault(first, List.of());
              if (!was.equals(run) && was.stream().anyMatch(this::isWanted)) {
                nodes.addAll(run);
              }
            });
    return nodes;
  }

  private static Map<Long, List<Long>> runs(List<Long> children, List<Long> otherVersion) {
    Map<Long, List<Long>> runs = new LinkedHashMap<>();
    long first = FIRST_RUN;
    for (long child : children) {
      first = otherVersion.contains(child) ? child : first;
      runs.computeIfAbsent(first, unused -> new ArrayList<>()).add(child);
    }
    return runs;
  }

  private void add(long id, Copy parent, long since, long number, Set<Long> needed) {
    if ((isWanted(id) || added.containsKey(id) || findsRoom(id, parent))
        && needed.add(id)
        && cache.find(id, number) instanceof Copy node
        && node.number() > since) {
      IndexNodes.children(node.value()).forEach(child -> add(child, node, since, number, needed));
    }
  }

  /** Nobody has read the node, so it may push nothing out. Its keys are like its parent's. */
  private boolean findsRoom(long id, Copy parent) {
    long bytes = parent.weight() * ENTRIES_A_NODE / IndexNodes.children(parent.value()).size();
    if (addedBytes + bytes > cache.budgetBytes() / CACHE_SHARE
        || !cache.hasRoomForSaved(awaitedBytes + bytes)) {
      return false;
    }
    added.put(id, bytes);
    addedBytes += bytes;
    awaitedBytes += bytes;
    return true;
  }

  /**
   * Charges the added nodes as they are now. One that is not cached must find room again. One that
   * exists keeps room to fill up, and a deleted one still keeps its page in the cache.
   */
  private void recount() {
    addedBytes = 0;
    awaitedBytes = 0;
    for (var nodes = added.entrySet().iterator(); nodes.hasNext(); ) {
      Map.Entry<Long, Long> node = nodes.next();
      long id = node.getKey();
      Page page = cache.page(Ids.page(id));
      if (page == null || (page.known() & Ids.bit(id)) == 0) {
        nodes.remove();
      } else if (page.length(Ids.slot(id)) == Cursor.ABSENT && page.number(Ids.slot(id)) != 0) {
        addedBytes += Page.OVERHEAD_BYTES;
      } else {
        addedBytes += node.getValue();
        awaitedBytes += Math.max(0, node.getValue() - Math.max(0, page.length(Ids.slot(id))));
      }
    }
  }

  private boolean isWanted(long id) {
    return cache.page(Ids.page(id)) instanceof Page page && (page.wantedSlots() & Ids.bit(id)) != 0;
  }
}
