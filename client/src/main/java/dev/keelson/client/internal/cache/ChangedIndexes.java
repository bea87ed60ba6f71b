package dev.keelson.client.internal.cache;

import dev.keelson.client.internal.cache.ValueFormat.ListedTree;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes to which colleagues' splits and joins have moved the keys of cached index nodes.
 * The {@link OfflinePicture} waits for them, or it would lose entries that nobody has changed.
 *
 * <p>It compares no keys. A node keeps the lower end of its range for life. So a child that is in
 * both versions of a branch begins a <i>run</i> of children, which has the same keys in both. If a
 * run has changed and had a wanted node, all its nodes are needed. So are the children of a needed
 * branch that has changed too.
 *
 * <p>A leaf among the {@link CandidateNodes} that has changed needs the small members of both
 * versions, since an entry that came, went or moved can make one a candidate.
 *
 * <p>If a table drops an index, each tree that was in use is followed by the whole of that tree in
 * the other indexes on the same fields. Guarded by the client's lock.
 */
public final class ChangedIndexes {
  /** Added nodes beyond this share of the cache go first, since an index can grow for ever. */
  private static final int CACHE_SHARE = 8;

  private static final int MOST_POSTPONED = 1 << 14;
  private static final int ENTRIES_A_NODE = 64;

  /** What a tree's root is taken to need, since it has no parent to judge by. */
  private static final int ROOT_BYTES = 2048;

  /** Begins the run of the children before any that both versions have. */
  private static final long FIRST_RUN = 0;

  /** A branch that keeps changing while nothing can be fetched keeps only its earliest versions. */
  private static final int MOST_VERSIONS = 16;

  /** The heap that a kept version takes in its maps, and what each of its children adds. */
  private static final int VERSION_BYTES = 240;

  private static final int CHILD_BYTES = 24;

  /** What a child takes in {@link #inViews}, and a node in {@link #added}. */
  private static final int ENTRY_BYTES = 104;

  /**
   * A node's children up to a commit. A leaf has none, or its members if it has given candidates.
   * It may be a root that has grown since.
   */
  public record Before(long id, List<Long> children, long until) {}

  /** A replaced branch that an open view can still descend from, and its version's number. */
  private record InView(Before before, long from) {}

  public final CandidateNodes candidates = new CandidateNodes();

  private final Cache cache;

  /** The versions that are still to be compared with a later one, by node and last commit. */
  private final Map<Long, TreeMap<Long, Before>> changed = new LinkedHashMap<>();

  /** By each of their children. One that the view reads later has them compared again. */
  private final Map<Long, List<InView>> inViews = new HashMap<>();

  /** The trees that were wanted, for each table whose definition is among the changed. */
  private final Map<Long, Set<ListedTree>> stripesInUse = new HashMap<>();

  /** Pages that were dropped since the last save, which the cache file need not keep. */
  private final Set<Long> dropped = new HashSet<>();

  /** The nodes that were needed and not wanted, and the most that they are likely to take. */
  private final Map<Long, Long> added = new HashMap<>();

  /** The sum of those sizes. */
  private long addedBytes;

  /** The part of that which the cache does not hold yet. */
  private long awaitedBytes;

  /** The pages that were fetched only for nodes beyond the share, the oldest first. */
  private final SequencedSet<Long> surplus = new LinkedHashSet<>();

  /** Large new members that an earlier picture did not wait for, the oldest first. */
  private final SequencedSet<Long> postponed = new LinkedHashSet<>();

  // The heap that is held by changed and by inViews. A version that is in both counts twice.
  private long changedBytes;
  private long inViewsBytes;

  ChangedIndexes(Cache cache) {
    this.cache = cache;
  }

  /** The heap that all these notes take, which counts towards the cache's bound. */
  long bytes() {
    return changedBytes
        + inViewsBytes
        + candidates.bytes()
        + ((long) added.size() + surplus.size() + postponed.size()) * ENTRY_BYTES;
  }

  void clear() {
    changed.clear();
    candidates.clear();
    inViews.clear();
    stripesInUse.clear();
    added.clear();
    surplus.clear();
    postponed.clear();
    changedBytes = 0;
    inViewsBytes = 0;
    recount();
  }

  /** An object's value, which was current up to a commit, is about to be replaced. */
  void onReplaced(long id, Copy old, long until, Copy next) {
    if (isWanted(id)) {
      onOutdated(id, old, until, next);
    }
  }

  /**
   * The cache has been given a value that was current at a commit, and may not be so now.
   *
   * @param head the object's latest version, if that is known
   */
  void onOutdated(long id, Copy old, long until, @Nullable Copy head) {
    if (!cache.format.canBranch(old.value())) {
      for (ListedTree stripe : cache.format.treesOf(old.value())) {
        if (isWanted(stripe.root())) {
          stripesInUse.computeIfAbsent(id, unused -> new LinkedHashSet<>()).add(stripe);
          compareLater(new Before(id, List.of(), until));
        }
      }
      return;
    }
    for (InView parent : inViews.getOrDefault(id, List.of())) {
      if (old.number() <= parent.before.until && parent.from <= until) {
        compareLater(parent.before);
      }
    }
    if (head == null
        || head.isWithheld()
        || cache.format.isBranch(head.value())
        || candidates.contains(id)) {
      Before before = new Before(id, below(id, old), until);
      compareLater(before);
      if (cache.format.isBranch(old.value()) && cache.views.hasReaderIn(old.number(), until)) {
        InView inView = new InView(before, old.number());
        for (long child : before.children) {
          List<InView> parents = inViews.computeIfAbsent(child, unused -> new ArrayList<>(1));
          if (!parents.contains(inView)) { // A view fetches an evicted branch again.
            parents.add(inView);
            inViewsBytes += ENTRY_BYTES + CHILD_BYTES;
          }
        }
      }
    }
  }

  /** Has a version compared with the one in the next picture. It may come from the cache file. */
  public void compareLater(Before before) {
    TreeMap<Long, Before> versions = changed.computeIfAbsent(before.id, unused -> new TreeMap<>());
    changedBytes += weightOf(before) - weightOf(versions.put(before.until, before));
    if (versions.size() > MOST_VERSIONS) {
      changedBytes -= weightOf(versions.pollLastEntry().getValue());
    }
  }

  private static long weightOf(@Nullable Before before) {
    return before == null ? 0 : VERSION_BYTES + (long) before.children.size() * CHILD_BYTES;
  }

  /** The versions that a picture of this commit is still to be compared with, the oldest first. */
  public List<Before> toCompareWith(long number) {
    return changed.values().stream()
        .flatMap(versions -> versions.headMap(number).values().stream())
        .sorted(Comparator.comparingLong(Before::until))
        .toList();
  }

  /** Whether no change up to this commit is still to be looked at. */
  boolean areFollowedTo(long number) {
    return changed.isEmpty()
        || changed.values().stream().allMatch(versions -> versions.firstKey() >= number);
  }

  /** The nodes that are needed at a commit, as far as the cached values tell. */
  public Set<Long> needed(long number) {
    Set<Long> needed = new LinkedHashSet<>();
    if (!changed.isEmpty()) {
      recount();
    }
    for (Before before : toCompareWith(number)) {
      if (cache.find(before.id, number) instanceof Copy now) {
        List<Long> children = cache.format.children(now.value());
        List<Long> nodes =
            wasCandidateLeaf(before, now) ? children : inChangedRuns(before.children, children);
        addChildren(before.id, nodes, now, before.until, number, needed);
        List<ListedTree> stripes = cache.format.treesOf(now.value());
        stripesInUse.getOrDefault(before.id, Set.of()).stream()
            .filter(used -> !stripes.contains(used))
            .flatMap(used -> stripes.stream().filter(next -> next.purpose().equals(used.purpose())))
            .forEach(next -> add(next.root(), ROOT_BYTES, 0, number, needed));
      }
    }
    return needed;
  }

  /**
   * The members that the changed {@link CandidateNodes} name, and that are not wanted yet. Nobody
   * has read them, so they are as many as fit the free room if small, and their pages go first.
   *
   * @param nodes those that are {@link #needed} at this commit
   */
  public Set<Long> neededMembers(Set<Long> nodes, long number) {
    Set<Long> leaves = new LinkedHashSet<>(nodes);
    Set<Long> named = new LinkedHashSet<>();
    for (Before before : toCompareWith(number)) {
      leaves.add(before.id);
      if (cache.find(before.id, number) instanceof Copy now && wasCandidateLeaf(before, now)) {
        named.addAll(before.children);
      }
    }
    for (long id : leaves) {
      if (candidates.contains(id) && cache.find(id, number) instanceof Copy leaf) {
        named.addAll(cache.format.members(leaf.value()));
      }
    }
    Set<Long> members = new LinkedHashSet<>();
    long awaited = awaitedBytes;
    for (long id : named) {
      boolean isAtHand = cache.find(id, number) instanceof Copy copy && !copy.isWithheld();
      if (!isWanted(id)
          && (isAtHand || cache.store.savedPageFits(awaited + Limits.SMALL_OBJECT_BYTES))) {
        members.add(id);
        awaited += isAtHand ? 0 : Limits.SMALL_OBJECT_BYTES;
        if (cache.page(Ids.page(id)) == null) {
          surplus.add(Ids.page(id));
        }
      }
    }
    return members;
  }

  /** Of these, those that no changed leaf had before. */
  public List<Long> newAmong(List<Long> members, long number) {
    Set<Long> earlier = new HashSet<>();
    toCompareWith(number).forEach(before -> earlier.addAll(before.children));
    return members.stream().filter(id -> !earlier.contains(id)).toList();
  }

  /** Leaves these members to later pictures. */
  public void postpone(List<Long> members) {
    members.stream().limit(MOST_POSTPONED - postponed.size()).forEach(postponed::add);
  }

  boolean hasPostponed() {
    return !postponed.isEmpty();
  }

  /** The next of those that is still missing, or 0. All are given up once there is no room. */
  public long takePostponed() {
    if (!hasRoomForAnyValue()) {
      postponed.clear();
    }
    while (!postponed.isEmpty()) {
      long id = postponed.removeFirst();
      if (cache.page(Ids.page(id)) instanceof Page page
          && (page.known() & Ids.bit(id)) != 0
          && page.length(Ids.slot(id)) == Cursor.WITHHELD) {
        return id;
      }
    }
    return 0;
  }

  /** Whether an object of any size would push nothing out. */
  public boolean hasRoomForAnyValue() {
    return cache.store.savedPageFits(awaitedBytes + Limits.OBJECT_BYTES);
  }

  /** Also true of such a branch if it has none of its children left, which does no harm. */
  private boolean wasCandidateLeaf(Before before, Copy now) {
    return candidates.contains(before.id)
        && Collections.disjoint(before.children, cache.format.children(now.value()));
  }

  /** Ends the search up to a commit. A node that has changed again since is looked at again. */
  public void onFollowedTo(long number) {
    Set<Long> nodes = needed(number);
    toCompareWith(number).forEach(before -> nodes.add(before.id));
    for (long id : nodes) {
      Copy copy = cache.find(id, number);
      if (!isWanted(id)) {
        changed.remove(id);
      } else if (copy != null && !copy.isWithheld()) {
        if (changed.get(id) instanceof TreeMap<Long, Before> versions) {
          versions.headMap(number).clear();
          changed.remove(id, Map.of());
        }
        if (cache.page(Ids.page(id)) instanceof Page page && page.number(Ids.slot(id)) > number) {
          compareLater(new Before(id, below(id, copy), number));
        }
      }
    }
    stripesInUse.keySet().retainAll(changed.keySet());
    changedBytes =
        changed.values().stream()
            .flatMap(versions -> versions.values().stream())
            .mapToLong(ChangedIndexes::weightOf)
            .sum();
  }

  /** Lets go of the branches of views that have ended, and of added nodes that are deleted. */
  void tidy() {
    forgetEndedViews();
    candidates.sweep(id -> isWanted(id) || cache.unloaded.contains(Ids.page(id)));
    surplus.removeIf(id -> !isSurplus(id));
    PageMasks nodes = new PageMasks();
    added.keySet().forEach(nodes::add);
    for (int i = 0; i < nodes.pageCount(); i++) {
      if (cache.page(nodes.page(i)) instanceof Page page && holdsOnlyDeleted(page, nodes.mask(i))) {
        cache.store.drop(page);
        dropped.add(page.id);
      }
    }
  }

  void forgetEndedViews() {
    inViews
        .values()
        .forEach(all -> all.removeIf(one -> !cache.views.hasReaderIn(one.from, one.before.until)));
    inViews.values().removeIf(List::isEmpty);
    inViewsBytes =
        inViews.values().stream().mapToLong(List::size).sum() * (ENTRY_BYTES + CHILD_BYTES);
  }

  /** Evicts the newest page of nodes beyond the share that nobody has read, if there is one. */
  boolean dropSurplusPage() {
    for (long id : surplus.reversed()) {
      if (cache.page(id) instanceof Page page && isSurplus(id)) {
        for (long rest = page.known(); rest != 0; rest &= rest - 1) {
          added.remove(Ids.of(id, Long.numberOfTrailingZeros(rest)));
        }
        surplus.remove(id);
        cache.store.drop(page);
        dropped.add(id);
        return true;
      }
    }
    return false;
  }

  /** Those pages, for the cache file. The next run would otherwise take them for read. */
  public long[] surplusPages() {
    return surplus.stream().mapToLong(id -> id).filter(this::isSurplus).toArray();
  }

  public void restoreSurplus(List<Long> pages) {
    surplus.addAll(pages);
  }

  private boolean isSurplus(long id) {
    return cache.page(id) instanceof Page page
        ? page.uses == 0 && cache.watched.slots(id) == 0
        : cache.unloaded.contains(id);
  }

  /** The program has read or prefetched something on this page. */
  void onUsed(long page) {
    surplus.remove(page);
  }

  /** Takes the pages that it has dropped. */
  public Set<Long> takeDropped() {
    Set<Long> taken = Set.copyOf(dropped);
    dropped.clear();
    return taken;
  }

  /** Whether the page has nothing but these slots, and no picture still has a use for them. */
  private boolean holdsOnlyDeleted(Page page, long slots) {
    for (long rest = page.known(); rest != 0; rest &= rest - 1) {
      int slot = Long.numberOfTrailingZeros(rest);
      if (page.length(slot) != Cursor.ABSENT
          || (page.number(slot) != 0 && (slots & 1L << slot) == 0)) {
        return false;
      }
    }
    return page.newest() > 0
        && (page.wantedSlots() & ~slots) == 0
        && cache.watched.slots(page.id) == 0
        && !cache.picture.anyIn(0, page.newest() - 1)
        && areFollowedTo(page.newest());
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

  /** See {@link Before}. */
  private List<Long> below(long id, Copy node) {
    return candidates.contains(id) && !cache.format.isBranch(node.value())
        ? cache.format.members(node.value())
        : cache.format.children(node.value());
  }

  /** A child's keys are like its parent's, and so are the queries that read it. */
  private void addChildren(
      long id, List<Long> some, Copy parent, long since, long number, Set<Long> needed) {
    if (candidates.contains(id)) {
      some.forEach(candidates::add);
    }
    if (!some.isEmpty()) {
      long bytes = parent.weight() * ENTRIES_A_NODE / cache.format.children(parent.value()).size();
      some.forEach(child -> add(child, bytes, since, number, needed));
    }
  }

  private void add(long id, long bytes, long since, long number, Set<Long> needed) {
    if ((isWanted(id) || added.containsKey(id) || findsRoom(id, bytes))
        && needed.add(id)
        && cache.find(id, number) instanceof Copy node
        && node.number() > since) {
      addChildren(id, cache.format.children(node.value()), node, since, number, needed);
    }
  }

  /** Nobody has read the node, so it may push nothing out. */
  private boolean findsRoom(long id, long bytes) {
    if (!cache.store.savedPageFits(awaitedBytes + bytes)) {
      return false;
    }
    if (addedBytes + bytes > cache.budgetBytes() / CACHE_SHARE
        && cache.page(Ids.page(id)) == null) {
      surplus.add(Ids.page(id));
    }
    added.put(id, bytes);
    addedBytes += bytes;
    awaitedBytes += bytes;
    return true;
  }

  /**
   * Charges the added nodes as they are now. One that is not cached must find room again. One that
   * exists keeps room to fill up, and a deleted one is free, since its page goes with the last.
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
      } else if (page.length(Ids.slot(id)) != Cursor.ABSENT || page.number(Ids.slot(id)) == 0) {
        addedBytes += node.getValue();
        awaitedBytes += Math.max(0, node.getValue() - Math.max(0, page.length(Ids.slot(id))));
      }
    }
  }

  private boolean isWanted(long id) {
    return cache.page(Ids.page(id)) instanceof Page page && (page.wantedSlots() & Ids.bit(id)) != 0;
  }
}
