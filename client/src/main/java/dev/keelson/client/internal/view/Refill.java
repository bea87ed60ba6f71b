package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Cache.Ask;
import dev.keelson.client.internal.cache.ChangedIndexes;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The calls that make the cache whole at one commit. Each is small, or brings one large value, so
 * that it holds up little else on a slow link. Guarded by the client's lock.
 */
final class Refill {
  /** Each step is planned once the one before has been answered. */
  private enum Step {
    VERSIONS,
    SMALL_VALUES,
    LARGE_VALUES,
    /** It finds one level of an index at a time, and then all steps are taken again. */
    INDEX_NODES
  }

  private static final int CALL_KIB = 256;
  private static final int LEAST_GUESS_KIB = 64;

  /** The picture waits for each, and the query may not even read it. Later ones take the rest. */
  private static final int MOST_LARGE_MEMBERS = 8;

  final Cache cache;
  final long number;

  private final FetchBatching batching =
      new FetchBatching(Limits.FETCH_PAGES, CALL_KIB, 1, this::likelyKib);
  private final ArrayDeque<Step> steps = new ArrayDeque<>(List.of(Step.values()));
  private final ArrayDeque<List<Ask>> calls = new ArrayDeque<>();

  private final PageMasks askedNodes = new PageMasks();
  private final PageMasks askedValues = new PageMasks();
  private final PageMasks askedAlone = new PageMasks();

  private Step step = Step.VERSIONS;
  private boolean wasRefused;
  private boolean hasFetchedAll;

  Refill(Cache cache) {
    this.cache = cache;
    this.number = cache.picture.beginBuilding();
  }

  /** The queries of the next call, or none at the end. */
  List<Ask> nextCall() {
    while (!calls.isEmpty() || !steps.isEmpty()) {
      if (calls.isEmpty()) {
        step = steps.removeFirst();
        calls.addAll(batching.split(step == Step.INDEX_NODES ? planIndexNodes() : plan()));
      } else {
        List<Ask> call = calls.removeFirst().stream().filter(this::isStillNeeded).toList();
        if (!call.isEmpty()) {
          return call;
        }
      }
    }
    hasFetchedAll = !wasRefused;
    return List.of();
  }

  /**
   * Leaves an overloaded gateway alone. Otherwise it tries each shard of the call by itself, so
   * that a dead one does not hold back the others.
   */
  void onRefused(List<Ask> call, Reply.Reason reason) {
    wasRefused = true;
    if (reason == Reply.Reason.OVERLOADED) {
      steps.clear();
      calls.clear();
      return;
    }
    Map<Integer, List<Ask>> byShard =
        call.stream()
            .collect(
                Collectors.groupingBy(
                    ask -> Ids.shardOfPage(ask.query().page()), TreeMap::new, Collectors.toList()));
    if (byShard.size() > 1) {
      calls.addAll(byShard.values());
    }
  }

  boolean wasRefused() {
    return wasRefused;
  }

  void end() {
    cache.picture.endBuilding(hasFetchedAll);
  }

  private List<Ask> plan() {
    List<Ask> missQueries = new ArrayList<>();
    for (Page page : cache.picture.unfinishedPages()) {
      long wanted = page.wantedSlots();
      if (step == Step.VERSIONS) {
        MissQueries.addTracking(
            page.id, page, MissQueries.unknown(page, wanted), number, missQueries);
      } else if (page.verified() >= number) {
        long slots =
            MissQueries.withoutValues(cache, page, number, wanted, step == Step.LARGE_VALUES);
        if (step == Step.LARGE_VALUES) {
          MissQueries.addEachValue(page, slots, number, missQueries);
        } else if (slots != 0) {
          missQueries.add(MissQueries.smallValues(page, slots, number));
        }
      }
    }
    return missQueries;
  }

  private List<Ask> planIndexNodes() {
    if (cache.unloaded.isLoading()) {
      return List.of();
    }
    PageMasks unknown = new PageMasks();
    boolean wantsMore = false;
    Set<Long> nodes = cache.picture.indexes.needed(number);
    for (long id : nodes) {
      wantsMore |= cache.picture.needNode(id);
      if (MissQueries.unknown(cache.page(Ids.page(id)), Ids.bit(id)) != 0
          && !askedNodes.contains(id)) {
        unknown.add(id);
      }
    }
    askedNodes.addAll(unknown);
    List<Ask> missQueries = new ArrayList<>();
    for (int i = 0; i < unknown.pageCount(); i++) {
      MissQueries.addTracking(
          unknown.page(i), cache.page(unknown.page(i)), unknown.mask(i), number, missQueries);
    }
    wantsMore |= planMembers(cache.picture.indexes.neededMembers(nodes, number), missQueries);
    if (wantsMore || !missQueries.isEmpty()) {
      steps.addAll(List.of(Step.values()));
    } else if (!wasRefused) {
      cache.picture.indexes.onFollowedTo(number);
    }
    return missQueries;
  }

  /**
   * Asks once for each member's version and once for its value, and tells whether any has become
   * wanted. A large value does not come that way. Only a few new members' are fetched after that.
   */
  private boolean planMembers(Set<Long> members, List<Ask> missQueries) {
    boolean wantsMore = false;
    PageMasks versions = new PageMasks();
    PageMasks values = new PageMasks();
    List<Long> large = new ArrayList<>();
    for (long id : members) {
      Copy copy = cache.find(id, number);
      if (copy == null && !askedNodes.contains(id)) {
        versions.add(id);
      } else if (copy != null && !copy.isWithheld()) {
        wantsMore |= cache.picture.needNode(id);
      } else if (copy != null && !askedValues.contains(id)) {
        values.add(id);
      } else if (copy != null && !askedAlone.contains(id)) {
        large.add(id);
      }
    }
    planOneLargeMember(large, missQueries);
    askedNodes.addAll(versions);
    askedValues.addAll(values);
    for (int i = 0; i < versions.pageCount(); i++) {
      Page page = cache.page(versions.page(i));
      long slots = MissQueries.withoutLargeValues(MissQueries.unknown(page, versions.mask(i)));
      MissQueries.addTracking(versions.page(i), page, slots, number, missQueries);
    }
    for (int i = 0; i < values.pageCount(); i++) {
      if (cache.page(values.page(i)) instanceof Page page) {
        missQueries.add(MissQueries.smallValues(page, values.mask(i), number));
      }
    }
    return wantsMore;
  }

  /** A version does not tell its size, so each comes by itself while the largest would fit. */
  private void planOneLargeMember(List<Long> large, List<Ask> missQueries) {
    ChangedIndexes indexes = cache.picture.indexes;
    if (!large.isEmpty()) {
      indexes.postpone(indexes.newAmong(large, number));
    }
    long id = askedAlone.size() < MOST_LARGE_MEMBERS ? indexes.takePostponed() : 0;
    if (id != 0 && cache.page(Ids.page(id)) instanceof Page page) {
      askedAlone.add(id);
      MissQueries.addEachValue(page, Ids.bit(id), number, missQueries);
    }
  }

  /** The page may have been evicted since the step was planned, or fetched by a transaction. */
  private boolean isStillNeeded(Ask ask) {
    Page page = cache.page(ask.query().page());
    if (page == null || step == Step.INDEX_NODES) {
      return step == Step.INDEX_NODES;
    }
    boolean lacks = (cache.picture.lacking(page, number) & ask.query().mask()) != 0;
    return ask.query().track()
        ? lacks || !page.isTracked()
        : lacks && !cache.picture.isCompleteAt(number);
  }

  private int likelyKib(Ask ask) {
    if (ask.query().track()) {
      return ask.query().likelyObjects();
    } else if (!ask.query().wantsOneSlot()) {
      return Long.bitCount(ask.query().mask());
    }
    return ask.base() instanceof Copy base
        ? (int) (base.weight() >> 10)
        : Math.max(LEAST_GUESS_KIB, (int) (cache.updates.lastLargeBytes() >> 10));
  }
}
