package dev.keelson.site;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Set;
import java.util.function.BiConsumer;

/** Starts workstations' fetches, and bounds the pages that they pin while they wait. */
final class SiteFetches {
  /** A fetch of no more pages than this has a budget of its own, so it waits for no batch. */
  private static final int SMALL_PAGES = 16;

  /** However small the memory is, the misses of a few threads share a round trip. */
  private static final int LEAST_SMALL_BUDGET_PAGES = 16;

  private final SiteCache cache;
  private final Loads loads;
  private final Uplink uplink;
  private final BulkAnswers answers;
  private final Line small;
  private final Line batches;
  private long answered;
  private long answeredLocally;

  private static final class Line {
    final FairQueue<SiteFetch> waiting = new FairQueue<>();

    /** By the shards that a fetch needs, since those of a dead one keep their pages for seconds. */
    final SharedBudget<Set<Integer>> pinnedPages;

    /** One that takes no answers keeps its pages too, so each may have only a share. */
    final Object2LongOpenHashMap<SiteSession> pagesByWorkstation = new Object2LongOpenHashMap<>();

    final long sharePages;

    /** Whether a fetch has come or ended since the queue was last searched. */
    boolean hasChanged;

    Line(long budgetPages) {
      pinnedPages = new SharedBudget<>(budgetPages);
      sharePages = Math.ceilDiv(budgetPages, 4);
    }

    void add(SiteFetch fetch) {
      waiting.add(fetch.session, fetch);
      hasChanged = true;
    }

    void startDue() {
      while (hasChanged && waiting.poll(this::admits) instanceof SiteFetch fetch) {
        pinnedPages.take(fetch.shards, fetch.pageCount());
        pagesByWorkstation.addTo(fetch.session, fetch.pageCount());
        fetch.start();
      }
      hasChanged = false;
    }

    void onEnded(SiteFetch fetch) {
      pinnedPages.release(fetch.shards, fetch.pageCount());
      pagesByWorkstation.addTo(fetch.session, -fetch.pageCount());
      pagesByWorkstation.remove(fetch.session, 0L);
      hasChanged = true;
    }

    private boolean admits(SiteFetch fetch) {
      return pinnedPages.admits(fetch.shards)
          && pagesByWorkstation.getLong(fetch.session) < sharePages;
    }
  }

  SiteFetches(SiteCache cache, Loads loads, Uplink uplink, Timers timers, long memoryBytes) {
    this.cache = cache;
    this.loads = loads;
    this.uplink = uplink;
    this.answers = new BulkAnswers(timers, memoryBytes);
    long budgetPages = Math.max(1, memoryBytes / 4 / Limits.PAGE_FILL_BYTES);
    this.small = new Line(Math.max(budgetPages, LEAST_SMALL_BUDGET_PAGES));
    this.batches = new Line(budgetPages);
  }

  long answered() {
    return answered;
  }

  long answeredLocally() {
    return answeredLocally;
  }

  /** Takes a fetch, which begins with a {@link #step}. */
  void add(SiteSession session, long call, Request.Fetch request) {
    if (request.queries().size() > Limits.FETCH_PAGES) {
      session.refuse(
          call, Reason.LIMIT, "A fetch may name " + Limits.FETCH_PAGES + " pages at most");
    } else if (request.snapshot() < 0
        || request.snapshot() > cache.through()
        || request.queries().stream()
            .anyMatch(query -> !Ids.isValidPage(query.page()) || query.since() < 0)) {
      session.refuse(call, Reason.INVALID, "The fetch names a page or a commit that cannot exist");
    } else {
      Line line = request.queries().size() <= SMALL_PAGES ? small : batches;
      BiConsumer<SiteFetch, Reply> onDone =
          (fetch, reply) -> {
            line.onEnded(fetch);
            if (reply instanceof Reply.Pages) {
              answered++;
              answeredLocally += fetch.hasWaitedForCluster() ? 0 : 1;
            }
            session.answer(call, reply);
          };
      line.add(new SiteFetch(cache, loads, uplink, answers, session, request, onDone));
    }
  }

  void onClosed(SiteSession session) {
    answers.onClosed(session);
  }

  void step() {
    small.startDue();
    batches.startDue();
    loads.complete();
  }
}
