package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The room that a client has for new objects in one area of one history. */
final class AllocatedPages {
  private static final int MAX_PAGES_AT_ONCE = 256;

  /**
   * So many full batches come from one shard. What is created together is mostly changed together,
   * and a commit to one shard takes half the messages of one to two.
   */
  private static final int BATCHES_A_SHARD = 8;

  /** How long a shard is taken to be sound after the cluster has handed out pages of it. */
  private static final long TRUSTED_NANOS = 2_000_000_000;

  private static final int MAX_OPEN_PAGES = 1 << 16;
  private static final int MAX_HOMES = 1024;
  private static final int MAX_PAGES_A_HOME = 64;

  private final Session session;
  private final Cache cache;
  private final String area;
  private final long timeoutNanos;
  private final ArrayDeque<Long> empty = new ArrayDeque<>();

  /** This client's pages that have room and are not lent out, with the slots given out so far. */
  private final LinkedHashMap<Long, Long> open = new LinkedHashMap<>();

  /** Partly filled pages, by the page whose overflow they take. */
  private final LinkedHashMap<Long, ArrayDeque<Long>> overflow = new LinkedHashMap<>();

  /** By shard, when the cluster last handed out pages of it. */
  private final Map<Integer, Long> offeredAt = new ConcurrentHashMap<>();

  /** They arrive under the client's lock, whose holder takes no monitor. */
  private final Queue<Runnable> answers = new ConcurrentLinkedQueue<>();

  private int batchPages = 1;
  private long fullBatches;
  private long lastPage;

  AllocatedPages(Session session, Cache cache, String area, long timeoutNanos) {
    this.area = area;
    this.session = session;
    this.cache = cache;
    this.timeoutNanos = timeoutNanos;
  }

  /**
   * A page that is empty and that nobody else will ever be given.
   *
   * @param hurried whether others wait for the caller, so that no shard is checked
   */
  long takeEmptyPage(boolean hurried) {
    return take(false, hurried).getFirst();
  }

  /**
   * The same for all its pages in one of the {@link PageBlocks}, so that no other transaction
   * creates there meanwhile. The caller gives back those that it does not use.
   */
  Deque<Long> takeBlock(boolean hurried) {
    synchronized (this) {
      batchPages = Math.max(batchPages, PageBlocks.PAGES);
    }
    return take(true, hurried);
  }

  synchronized void giveBack(Deque<Long> unused) {
    unused.reversed().forEach(empty::addFirst);
  }

  private Deque<Long> take(boolean wholeBlock, boolean hurried) {
    Deque<Long> taken = poll(wholeBlock);
    while (!taken.isEmpty() && !hurried && !takesObjects(taken.getFirst())) {
      taken = poll(wholeBlock);
    }
    if (taken.isEmpty()) {
      Reply.Allocated allocated = allocate(nextBatch());
      synchronized (this) {
        lastPage = allocated.firstPage();
        for (long page = lastPage; page < lastPage + allocated.pages(); page++) {
          boolean isTaken = page == lastPage || (wholeBlock && PageBlocks.isSame(page, lastPage));
          (isTaken ? taken : empty).add(page);
        }
      }
    }
    restockIfDistant();
    return taken;
  }

  private synchronized Deque<Long> poll(boolean wholeBlock) {
    Deque<Long> taken = new ArrayDeque<>();
    if (pollEmpty() instanceof Long first) {
      taken.add(first);
      while (wholeBlock
          && empty.peekFirst() instanceof Long next
          && PageBlocks.isSame(next, first)) {
        taken.add(empty.removeFirst());
      }
    }
    return taken;
  }

  private synchronized Request.Allocate nextBatch() {
    boolean stays = batchPages == MAX_PAGES_AT_ONCE && ++fullBatches % BATCHES_A_SHARD != 0;
    var request = new Request.Allocate(stays ? Ids.of(lastPage, 0) : 0, batchPages, 0, area);
    batchPages = Math.min(batchPages * 2, MAX_PAGES_AT_ONCE);
    return request;
  }

  /** Far away, a transaction that waited for pages would take two round trips instead of one. */
  private void restockIfDistant() {
    if (session.roundTrips.isDistant() && isOutOfStock()) {
      allocateLater(
          nextBatch(),
          more -> LongStream.range(0, more.pages()).forEach(i -> empty.add(more.firstPage() + i)));
    }
  }

  private synchronized boolean isOutOfStock() {
    return empty.isEmpty();
  }

  /** The answer is acted on, under this monitor, when a page is next needed. */
  private void allocateLater(Request.Allocate request, Consumer<Reply.Allocated> then) {
    session.submit(
        cache,
        request,
        reply -> {
          if (reply instanceof Reply.Allocated allocated) {
            answers.add(() -> then.accept(allocated));
          }
        });
  }

  private synchronized void takeAnswers() {
    while (answers.poll() instanceof Runnable answer) {
      answer.run();
    }
  }

  synchronized @Nullable Long pollEmpty() {
    takeAnswers();
    return empty.pollFirst();
  }

  /**
   * Whether the page's shard still has a majority and room. The cluster hands out pages only of
   * such shards, so asking for one more tells. If not, the client gives up all its pages there. A
   * distant client does not wait to hear that, so one more of its transactions may meet such a
   * shard.
   */
  private boolean takesObjects(long page) {
    int shard = shardOf(page);
    if (!session.isOpen()
        || (offeredAt.get(shard) instanceof Long at
            && session.platform.nanoTime() - at < TRUSTED_NANOS)) {
      return true;
    }
    Request.Allocate oneMore = new Request.Allocate(Ids.of(page, 0), 1, 0, area);
    if (session.roundTrips.isDistant()) {
      offeredAt.put(shard, session.platform.nanoTime());
      allocateLater(oneMore, given -> keepIfOffered(shard, given));
      return true;
    }
    return keepIfOffered(shard, allocate(oneMore));
  }

  private synchronized boolean keepIfOffered(int shard, Reply.Allocated given) {
    if (shardOf(given.firstPage()) == shard) {
      return true;
    }
    empty.removeIf(other -> shardOf(other) == shard);
    open.keySet().removeIf(other -> shardOf(other) == shard);
    return false;
  }

  Reply.Allocated allocate(Request.Allocate request) {
    Reply.Allocated allocated =
        new Caller(session, timeoutNanos).call(cache, request, Reply.Allocated.class);
    offeredAt.put(shardOf(allocated.firstPage()), session.platform.nanoTime());
    return allocated;
  }

  private static int shardOf(long page) {
    return Ids.shard(Ids.of(page, 0));
  }

  /** Lends a page to one transaction, and returns its taken slots. Null if it is not open. */
  @Nullable Long borrow(long page, boolean hurried) {
    Long takenSlots;
    synchronized (this) {
      takeAnswers();
      takenSlots = open.remove(page);
    }
    return takenSlots != null && (hurried || takesObjects(page)) ? takenSlots : null;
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
