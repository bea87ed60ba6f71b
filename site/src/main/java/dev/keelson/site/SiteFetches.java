package dev.keelson.site;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;

/** Starts workstations' fetches, and bounds the pages that they pin while they wait. */
final class SiteFetches {
  /** A fetch of no more pages than this has a budget of its own, so it waits for no batch. */
  private static final int SMALL_PAGES = 16;

  private final SiteCache cache;
  private final Loads loads;
  private final Uplink uplink;
  private final long budgetPages;
  private final Line small = new Line();
  private final Line batches = new Line();
  private long answered;
  private long answeredLocally;

  private static final class Line {
    final ArrayDeque<SiteFetch> waiting = new ArrayDeque<>();
    long pinnedPages;
  }

  SiteFetches(SiteCache cache, Loads loads, Uplink uplink, long memoryBytes) {
    this.cache = cache;
    this.loads = loads;
    this.uplink = uplink;
    this.budgetPages = Math.max(1, memoryBytes / 4 / Limits.PAGE_FILL_BYTES);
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
            line.pinnedPages -= fetch.pageCount();
            if (reply instanceof Reply.Pages) {
              answered++;
              answeredLocally += fetch.hasWaitedForCluster() ? 0 : 1;
            }
            session.answer(call, reply);
          };
      line.waiting.add(new SiteFetch(cache, loads, uplink, session, request, onDone));
    }
  }

  void step() {
    start(small);
    start(batches);
    loads.complete();
  }

  private void start(Line line) {
    while (line.pinnedPages < budgetPages && line.waiting.poll() instanceof SiteFetch fetch) {
      line.pinnedPages += fetch.pageCount();
      fetch.start();
    }
  }
}
