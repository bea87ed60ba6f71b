package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The room that a client has for new objects in one history. */
final class Space {
  private static final int MAX_PAGES_AT_ONCE = 256;

  /**
   * So many full batches come from one shard. What is created together is mostly changed together,
   * and a commit to one shard takes half the messages of one to two.
   */
  private static final int BATCHES_A_SHARD = 8;

  private static final int MAX_OPEN_PAGES = 1 << 16;
  private static final int MAX_HOMES = 1024;
  private static final int MAX_PAGES_A_HOME = 64;

  private final Session session;
  private final Cache cache;
  private final long timeoutNanos;
  private final ArrayDeque<Long> empty = new ArrayDeque<>();

  /** This client's pages that have room and are not lent out, with the slots given out so far. */
  private final LinkedHashMap<Long, Long> open = new LinkedHashMap<>();

  /** Partly filled pages, by the page whose overflow they take. */
  private final LinkedHashMap<Long, ArrayDeque<Long>> overflow = new LinkedHashMap<>();

  private int batchPages = 1;
  private long fullBatches;
  private long lastPage;

  Space(Session session, Cache cache, long timeoutNanos) {
    this.session = session;
    this.cache = cache;
    this.timeoutNanos = timeoutNanos;
  }

  boolean isVoid() {
    return cache.isVoid();
  }

  /** A page that is empty and that nobody else will ever be given. */
  long takeEmptyPage() {
    Request.Allocate request;
    synchronized (this) {
      if (!empty.isEmpty()) {
        return empty.removeFirst();
      }
      boolean stays = batchPages == MAX_PAGES_AT_ONCE && ++fullBatches % BATCHES_A_SHARD != 0;
      request = new Request.Allocate(stays ? Ids.of(lastPage, 0) : 0, batchPages);
      batchPages = Math.min(batchPages * 2, MAX_PAGES_AT_ONCE);
    }
    Reply.Allocated allocated =
        new Caller(session, timeoutNanos).call(cache, request, Reply.Allocated.class);
    synchronized (this) {
      lastPage = allocated.firstPage();
      for (int i = 1; i < allocated.pages(); i++) {
        empty.add(allocated.firstPage() + i);
      }
    }
    return allocated.firstPage();
  }

  /** Lends a page to one transaction, and returns its taken slots. Null if it is not open. */
  @Nullable Long borrow(long page) {
    synchronized (this) {
      return open.remove(page);
    }
  }

  /** Opens a page to later transactions. One that is forgotten only takes no more objects. */
  void giveBack(long page, long takenSlots) {
    synchronized (this) {
      open.put(page, takenSlots);
      if (open.size() > MAX_OPEN_PAGES) {
        open.pollFirstEntry();
      }
    }
  }

  /** A page that has lately taken this one's overflow, or null. */
  @Nullable Long takeOverflow(long home) {
    synchronized (this) {
      ArrayDeque<Long> pages = overflow.get(home);
      return pages == null ? null : pages.pollLast();
    }
  }

  void offerOverflow(long home, long page) {
    synchronized (this) {
      ArrayDeque<Long> pages = overflow.computeIfAbsent(home, key -> new ArrayDeque<>(1));
      if (pages.size() < MAX_PAGES_A_HOME) {
        pages.add(page);
      }
      overflow.putLast(home, pages);
      if (overflow.size() > MAX_HOMES) {
        overflow.pollFirstEntry();
      }
    }
  }
}
