package dev.keelson.site;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fills a site node's cache from its disk and from the cluster, and reads nothing twice at once.
 */
final class Loads {
  private final SiteCache cache;
  private final PageStore store;
  private final Uplink uplink;
  private final NextPages nextPages = new NextPages();
  private final DiskReads disk;

  Loads(SiteCache cache, PageStore store, Uplink uplink, Timers timers) {
    this.cache = cache;
    this.store = store;
    this.uplink = uplink;
    this.disk = new DiskReads(store, timers);
  }

  /** Brings back what the disk has of a page, which stays pinned until the task runs. */
  void readBack(CachedPage page, Runnable then) {
    disk.read(page.id, saved -> cache.restore(page, saved), then);
  }

  /** Whether the disk has a large value of this slot, and the memory has none. */
  boolean hasLargeOnDisk(CachedPage page, int slot) {
    Version head = page.head(slot);
    return head.kind() == Version.Kind.WITHHELD && store.contains(PageStore.keyOfLarge(head.id()));
  }

  /** Like {@link #readBack}, for one large value. */
  void readLargeBack(CachedPage page, int slot, Runnable then) {
    disk.read(
        PageStore.keyOfLarge(Ids.of(page.id, slot)),
        saved -> cache.restoreLarge(page, saved),
        then);
  }

  /** Asks for the values that changes came without, unless that would delay what is waited for. */
  void complete() {
    List<Load> loads = new ArrayList<>(0);
    while (!cache.incomplete.isEmpty()) {
      CachedPage page = cache.incomplete.removeFirst();
      long slots = page.isOnDisk || uplink.isBackedUp() ? 0 : page.withoutSmallValues();
      for (Load underWay : page.loads) {
        slots &= ~underWay.slots;
      }
      if (slots != 0) {
        loads.add(new Load(page, slots, 0, false, false));
      }
    }
    send(null, loads, cache.through(), true, true);
  }

  void onAskedFor(long page) {
    nextPages.onAskedFor(page);
  }

  /** A workstation waits for this whole page, which the site node has never had. */
  void readAheadOf(long missed) {
    List<Load> guesses = new ArrayList<>();
    for (long id :
        nextPages.onMiss(missed, page -> cache.pages.get(page) == null && !store.contains(page))) {
      if (!uplink.isBackedUp()) {
        guesses.add(new Load(cache.pages.pin(id), Ids.ALL_SLOTS, 0, true, false));
      }
    }
    send(null, guesses, cache.through(), true, true);
    guesses.forEach(guess -> cache.pages.unpin(guess.page));
  }

  /**
   * Sends loads, with the meanings of a {@link Request.Fetch}. Each call is for one shard, since
   * others may come to wait for any part of it.
   *
   * @param owner null if no workstation has asked for them
   */
  void send(
      @Nullable SiteSession owner,
      List<Load> loads,
      long snapshot,
      boolean guess,
      boolean orLater) {
    int objects = 0;
    for (Load load : loads) {
      objects += load.query.likelyObjects();
      cache.pages.pin(load.page.id).loads.add(load);
    }
    for (List<Load> call : intoCalls(loads)) {
      List<PageQuery> queries = call.stream().map(load -> load.query).toList();
      uplink.fetch(
          owner,
          new Request.Fetch(snapshot, queries, guess, orLater),
          objects,
          () ->
              owner != null
                  && owner.isClosed()
                  && call.stream().allMatch(load -> load.waiters.size() == 1),
          reply -> onReply(call, reply));
    }
  }

  private static List<List<Load>> intoCalls(List<Load> loads) {
    if (loads.isEmpty()) {
      return List.of();
    }
    List<List<Load>> calls = new ArrayList<>();
    int objects = 0;
    for (Load load : loads.stream().sorted(Comparator.comparingInt(Load::shard)).toList()) {
      if (calls.isEmpty()
          || calls.getLast().getFirst().shard() != load.shard()
          || calls.getLast().size() == Limits.FETCH_PAGES
          || objects >= Uplink.CALL_OBJECTS) {
        calls.add(new ArrayList<>());
        objects = 0;
      }
      calls.getLast().add(load);
      objects += load.query.likelyObjects();
    }
    return calls;
  }

  private void onReply(List<Load> call, Reply reply) {
    for (int i = 0; i < call.size(); i++) {
      Load load = call.get(i);
      load.page.loads.remove(load);
      if (reply instanceof Reply.Pages(long snapshot, List<PageImage> images)) {
        cache.install(load, snapshot, images.get(i));
      } else {
        load.refusal = (Reply.Refused) reply;
      }
    }
    for (Load load : call) {
      load.waiters.forEach(Runnable::run);
      cache.pages.unpin(load.page);
    }
  }
}
