package dev.keelson.client.internal.ahead;

import dev.keelson.client.internal.ahead.Guess.State;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Cache.Ask;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageImage;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the guesses that were paid for, in calls of their own, so that a refusal or a dead shard
 * among them fails no read. Only a few of a miss's own shard go in its call. It keeps what is in
 * flight within the {@link Distance}'s window, and what is unread within the cache's room for
 * guesses.
 */
final class GuessSender {
  private static final int PAGES_A_CALL = 16;

  /** A miss and this many more pages are still a small answer, which waits for no credit. */
  private static final int PAGES_WITH_A_MISS = 3;

  /** What a guess of a few objects counts for. Each may take two of a call's queries. */
  private static final double LEAST_OF_A_PAGE = 2.0 * PAGES_A_CALL / Limits.FETCH_PAGES;

  /** Once the cache is full, unread guesses hold this share of it, which is half of probation. */
  private static final int URGENT_SHARE = 16;

  /** Guesses that are not urgent stop at this share, and so leave room for those that are. */
  private static final int LATER_SHARE = 64;

  private static final int OVERHEAD_BYTES = 256;
  private static final int MAX_QUEUED = 4096;
  private static final long LONGEST_QUEUED_NANOS = 2_000_000_000;

  /** A guess that is unread for this many usual waits stops holding back newer ones. */
  private static final int HOLDS_ROOM_WAITS = 16;

  private static final long PAUSE_AFTER_REFUSAL_NANOS = 250_000_000;

  /** One fetch of guesses. */
  static final class Call {
    final List<Guess> guesses = new ArrayList<>();
    final List<Ask> asks = new ArrayList<>();
    final List<Platform.Signal> waiting = new ArrayList<>(0);
    double pages;
    long sentNanos;
  }

  private final Session session;
  private final Fetching fetching;
  private final Guesses guesses;
  private final Distance distance;
  private final Consumer<List<Guess>> onCached;

  // The queues, in the order in which they are served. The first two have the latest first.
  private final ArrayDeque<Guess> imminent = new ArrayDeque<>();
  private final ArrayDeque<Guess> urgent = new ArrayDeque<>();
  private final ArrayDeque<Guess> later = new ArrayDeque<>();
  private final List<Call> inFlight = new ArrayList<>();
  private final ArrayDeque<Guess> holdingRoom = new ArrayDeque<>();
  private double pagesInFlight;
  private long unreadBytes;

  /** The mean size of what came lately. */
  private double bytesPerPage = 25 << 10;

  private boolean refused;
  private long refusedNanos;

  GuessSender(
      Session session,
      Fetching fetching,
      Guesses guesses,
      Distance distance,
      Consumer<List<Guess>> onCached) {
    this.session = session;
    this.fetching = fetching;
    this.guesses = guesses;
    this.distance = distance;
    this.onCached = onCached;
  }

  int queued() {
    return imminent.size() + urgent.size() + later.size();
  }

  /** Queues guesses that come of what is being read now. */
  void addUrgent(List<Guess> batch) {
    // The tail of a long list is not imminent, and would be evicted before it is read.
    double pages = room(session.cache(), URGENT_SHARE, 0) / bytesPerPage;
    for (Guess guess : batch) {
      guess.imminent &= pages > 0;
      pages -= guess.imminent ? (double) Long.bitCount(guess.slots) / Ids.SLOTS : 0;
    }
    for (Guess guess : batch.reversed()) {
      (guess.imminent ? imminent : urgent).addFirst(guess);
    }
    onAdded(batch);
  }

  void addLater(List<Guess> batch) {
    later.addAll(batch);
    onAdded(batch);
  }

  /** Posts as much of the queues as may go now, and tells whether that was anything. */
  boolean send() {
    if (queued() == 0 || !session.isOpen()) {
      return false;
    }
    long now = session.platform.nanoTime();
    if (isPaused(now)) {
      return false;
    }
    freeOldRoom(now);
    Cache cache = session.cache();
    double imminentPages = allowedPages(cache, URGENT_SHARE, 0);
    double urgentPages = allowedPages(cache, URGENT_SHARE, unreadBytes);
    double laterPages = allowedPages(cache, LATER_SHARE, unreadBytes);
    for (boolean sent = false; ; sent = true) {
      Call call = new Call();
      fill(call, imminent, imminentPages, cache.through(), now);
      fill(call, urgent, urgentPages, cache.through(), now);
      fill(call, later, laterPages, cache.through(), now);
      if (call.asks.isEmpty()) {
        return sent;
      }
      post(cache, call);
    }
  }

  /**
   * Takes the guesses that come of what is being read, if they are few and on the shard of a page
   * that is about to be fetched. The caller must {@linkplain #onReply answer} or {@linkplain
   * #giveUp give up} the call.
   */
  @Nullable Call takeToGoWith(long page, long snapshot) {
    int count = imminent.size() + urgent.size();
    long now = session.platform.nanoTime();
    // One slot by itself would bring a large value.
    Predicate<Guess> fits =
        guess ->
            Ids.shardOfPage(guess.page) == Ids.shardOfPage(page) && Long.bitCount(guess.slots) > 1;
    if (count == 0
        || count > PAGES_WITH_A_MISS
        || !session.isOpen()
        || isPaused(now)
        || !Stream.concat(imminent.stream(), urgent.stream()).allMatch(fits)) {
      return null;
    }
    freeOldRoom(now);
    Cache cache = session.cache();
    Call call = new Call();
    fill(call, imminent, allowedPages(cache, URGENT_SHARE, 0), snapshot, now);
    fill(call, urgent, allowedPages(cache, URGENT_SHARE, unreadBytes), snapshot, now);
    if (call.asks.isEmpty()) {
      return null;
    }
    begin(call);
    return call;
  }

  /** Does nothing if the call has ended. */
  void giveUp(Call call) {
    if (inFlight.contains(call)) {
      end(call).forEach(guesses::drop);
    }
  }

  void onRead(Guess guess) {
    freeRoom(guess);
  }

  /** The calls in flight were lost with the last session. */
  void onOpened() {
    List.copyOf(inFlight).forEach(this::giveUp);
  }

  private boolean isPaused(long now) {
    refused &= now - refusedNanos < PAUSE_AFTER_REFUSAL_NANOS;
    return refused;
  }

  private void onAdded(List<Guess> batch) {
    long now = batch.isEmpty() ? 0 : session.platform.nanoTime();
    batch.forEach(guess -> guess.sinceNanos = now);
    trim(imminent);
    trim(urgent);
    trim(later);
  }

  private void trim(ArrayDeque<Guess> queue) {
    while (queue.size() > MAX_QUEUED) {
      dropIfQueued(queue.removeLast());
    }
  }

  /** How many pages may be in flight, if unread guesses may take this share of a full cache. */
  private double allowedPages(Cache cache, int share, long heldBytes) {
    return Math.min(distance.windowPages(), room(cache, share, heldBytes) / bytesPerPage);
  }

  private static long room(Cache cache, int share, long heldBytes) {
    return Math.max(
        cache.budgetBytes() - cache.store.bytes(), cache.budgetBytes() / share - heldBytes);
  }

  private void freeOldRoom(long now) {
    long holdNanos = HOLDS_ROOM_WAITS * distance.promptNanos();
    while (!holdingRoom.isEmpty() && now - holdingRoom.getFirst().sinceNanos > holdNanos) {
      freeRoom(holdingRoom.removeFirst());
    }
  }

  private void freeRoom(Guess guess) {
    unreadBytes -= guess.unreadBytes;
    guess.unreadBytes = 0;
  }

  private void fill(
      Call call, ArrayDeque<Guess> queue, double allowedPages, long snapshot, long now) {
    Cache cache = session.cache();
    double pages = Math.min(PAGES_A_CALL, allowedPages - pagesInFlight);
    while (!queue.isEmpty() && call.pages + 1 <= pages) {
      Guess guess = queue.removeFirst();
      boolean wanted = guess.state == State.QUEUED && now - guess.sinceNanos < LONGEST_QUEUED_NANOS;
      List<Ask> asks =
          wanted ? fetching.asksFor(cache, guess.page, guess.slots, snapshot) : List.of();
      if (asks.isEmpty()) {
        dropIfQueued(guess);
      } else {
        guess.state = State.SENT;
        guess.call = call;
        call.guesses.add(guess);
        call.asks.addAll(asks);
        call.pages += Math.max(LEAST_OF_A_PAGE, (double) Long.bitCount(guess.slots) / Ids.SLOTS);
      }
    }
  }

  private void dropIfQueued(Guess guess) {
    if (guess.state == State.QUEUED) {
      guesses.drop(guess);
    }
  }

  private void post(Cache cache, Call call) {
    List<PageQuery> queries = call.asks.stream().map(Ask::query).toList();
    begin(call);
    session.post(
        new Request.Fetch(cache.through(), queries, true, cache.views.mayReadersAdvance()),
        reply -> onReply(cache, call, reply));
  }

  private void begin(Call call) {
    call.sentNanos = session.platform.nanoTime();
    inFlight.add(call);
    pagesInFlight += call.pages;
  }

  void onReply(Cache cache, Call call, Reply reply) {
    if (!inFlight.contains(call)) {
      fetching.install(cache, call.asks, reply); // The miss was sent again, or given up.
      return;
    }
    long now = session.platform.nanoTime();
    if (!(reply instanceof Reply.Pages answer)) {
      refused = true;
      refusedNanos = now;
      distance.onGuessesAnswered(call.pages, false);
      end(call).forEach(guesses::drop);
      return;
    }
    distance.onGuessesAnswered(call.pages, now - call.sentNanos <= distance.promptNanos());
    // What a read has fetched meanwhile is no guess.
    List<Guess> lacking =
        call.guesses.stream()
            .filter(
                guess -> Guess.slotsToFetch(cache, guess.page, guess.slots, guess.together) != 0)
            .toList();
    fetching.install(cache, call.asks, reply);
    long bytes = answer.pages().stream().mapToLong(GuessSender::sizeOf).sum();
    List<Guess> cached = new ArrayList<>();
    for (Guess guess : lacking) {
      if (guess.state == State.SENT && cache.page(guess.page) instanceof Page page) {
        page.guessedSlots |= guess.slots;
        guess.state = State.CACHED;
        guess.sinceNanos = now;
        if (!guess.imminent) {
          guess.unreadBytes = bytes / call.guesses.size();
          unreadBytes += guess.unreadBytes;
          holdingRoom.add(guess);
        }
        cached.add(guess);
      }
    }
    bytesPerPage += (bytes / call.pages - bytesPerPage) * call.pages / (4 * PAGES_A_CALL);
    end(call).forEach(guesses::drop);
    onCached.accept(cached);
  }

  /** Wakes those that wait for a call, and returns its guesses that brought nothing. */
  private List<Guess> end(Call call) {
    inFlight.remove(call);
    pagesInFlight -= call.pages;
    call.waiting.forEach(Platform.Signal::raise);
    call.guesses.forEach(guess -> guess.call = null);
    return call.guesses.stream().filter(guess -> guess.state == State.SENT).toList();
  }

  static long sizeOf(PageImage image) {
    long bytes = OVERHEAD_BYTES;
    for (Version version : image.versions()) {
      bytes += 2 * Long.BYTES + version.bytes().length;
    }
    return bytes;
  }
}
