package dev.keelson.site;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * One workstation at a site node: what it holds, and the changes that it has yet to hear of. As at
 * a gateway, those ride on its next answer, unless it watches them or they have grown many.
 */
final class SiteSession {
  private static final int MAX_PENDING_CHANGES = 4096;
  private static final long MAX_PENDING_BYTES = 2 << 20;
  private static final long WATCH_INTERVAL_NANOS = 50_000_000;

  final WorkstationLink link;

  /** The calls behind a {@link Request.Await} for a commit that has not come, that one first. */
  final ArrayDeque<Call> early = new ArrayDeque<>();

  boolean isOpen;
  int callsInFlight;
  int silentTicks;

  private final Supplier<SiteCache> cache;
  private final Timers timers;
  private final Set<CachedPage> held = new LinkedHashSet<>();

  private Long2ObjectOpenHashMap<Update> pending = new Long2ObjectOpenHashMap<>();
  private long pendingBytes;
  private ObjectSet watched = ObjectSet.EMPTY;
  private long nextWatchPushNanos;
  private boolean isWatchPushDue;
  private boolean isOverflowing;
  private boolean isClosed;

  SiteSession(WorkstationLink link, Supplier<SiteCache> cache, Timers timers) {
    this.link = link;
    this.cache = cache;
    this.timers = timers;
    this.nextWatchPushNanos = timers.now();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Tells it of changes to these tracked slots from now on, if there is room for that. */
  boolean hold(CachedPage page, long slots) {
    if (page.holders.isEmpty() && cache.get().pages.isFull()) {
      return false;
    }
    page.holders.put(this, page.holders.getLong(this) | slots);
    held.add(page);
    return true;
  }

  void forget(Request.Forget forget) {
    for (long page : forget.pages()) {
      release(page, Ids.ALL_SLOTS);
    }
    for (int i = 0; i < forget.objects().pageCount(); i++) {
      release(forget.objects().page(i), forget.objects().mask(i));
    }
  }

  void watch(ObjectSet objects) {
    watched = objects;
  }

  /** Notes a change. No push leaves before the rest of its answer's changes are noted too. */
  void onChange(Update update) {
    long id = update.whole().id();
    if (pending.put(id, update) instanceof Update earlier) {
      pending.put(id, earlier.followedBy(update));
    } else {
      pendingBytes += update.bytes();
    }
    if (!isOverflowing
        && (pending.size() > MAX_PENDING_CHANGES || pendingBytes > MAX_PENDING_BYTES)) {
      isOverflowing = true;
      timers.after(0, this::push);
    } else if (!isWatchPushDue && watched.pageCount() > 0 && watched.contains(id)) {
      isWatchPushDue = true;
      timers.after(Math.max(0, nextWatchPushNanos - timers.now()), this::pushWatched);
    }
  }

  /** Answers a call, with the changes up to where the site node stands. */
  void answer(long call, Reply reply) {
    callsInFlight--;
    send(call, reply);
  }

  void refuse(long call, Reply.Reason reason, String why) {
    answer(call, new Reply.Refused(reason, why));
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      List.copyOf(held).forEach(page -> release(page.id, Ids.ALL_SLOTS));
      pending.clear();
      early.clear();
      link.close();
    }
  }

  private void release(long id, long slots) {
    Residency pages = cache.get().pages;
    if (!(pages.get(id) instanceof CachedPage page) || !held.contains(page)) {
      return;
    }
    long left = page.holders.removeLong(this) & ~slots;
    if (left != 0) {
      page.holders.put(this, left);
    } else if (held.remove(page) && page.holders.isEmpty()) {
      pages.onUnheld(page);
    }
  }

  private void pushWatched() {
    isWatchPushDue = false;
    nextWatchPushNanos = timers.now() + WATCH_INTERVAL_NANOS;
    push();
  }

  private void push() {
    if (!pending.isEmpty()) {
      send(0, Reply.DONE);
    }
  }

  private void send(long call, Reply reply) {
    if (!isClosed) {
      link.send(new Answer(call, isOpen ? takeChanges() : null, reply));
    }
  }

  private Answer.Changes takeChanges() {
    List<Version> versions = new ArrayList<>(pending.size());
    List<Answer.Hot> hot = new ArrayList<>();
    if (!pending.isEmpty()) {
      for (Update update : pending.values()) {
        versions.add(update.toSend(update.hot() != null && watched.contains(update.whole().id())));
        if (update.hot() != null) {
          hot.add(update.hot());
        }
      }
      pending = new Long2ObjectOpenHashMap<>();
    }
    pendingBytes = 0;
    isOverflowing = false;
    PageStore.Place place = cache.get().place();
    return new Answer.Changes(place.epoch(), place.number(), versions, hot);
  }
}
