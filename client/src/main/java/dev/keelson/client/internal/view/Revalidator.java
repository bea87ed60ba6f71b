package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Deadline;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Brings the pages that came from the cache file, or that a lost session left behind, up to date in
 * the background. Until then each costs its first reader a round trip, and an offline view cannot
 * combine it with newer pages.
 *
 * <p>It works in rounds of calls, which grow fast while they are answered quickly. A slow round
 * shows that the link or the gateway is busy, as when every workstation comes back at once. The
 * next is then smaller, and starts after a pause.
 */
public final class Revalidator implements Session.Participant {
  private static final int FIRST_CALLS = 2;
  private static final int MAX_CALLS = 32;
  private static final int GROWTH = 4;

  /** A round is slow if it takes this much more than twice the session's quickest answer. */
  private static final long SLOW_NANOS = 100_000_000;

  /** A longer one is taken for queueing. */
  private static final long MAX_ROUND_TRIP_NANOS = 300_000_000;

  private static final int TICKS_AFTER_REFUSAL = 8;

  private final Session session;
  private final Fetcher fetcher;
  private final List<Platform.Signal> waiting = new ArrayList<>();

  /** The pages of the round's unanswered calls, by the first of each. */
  private final Map<Page, List<Page>> inFlight = new LinkedHashMap<>();

  private int calls = FIRST_CALLS;
  private long roundNanos;
  private long quickestNanos;
  private int ticksToWait;
  private long checkedPages;

  public Revalidator(Session session, Fetcher fetcher) {
    this.session = session;
    this.fetcher = fetcher;
  }

  /** Waits at most this long for all pages to be checked. False if the time ran out. */
  public boolean await(long patienceNanos) {
    Platform.Signal done = session.platform.newSignal();
    if (!session.callInOrder(() -> enlist(done))) {
      return true;
    }
    session.flush();
    boolean isDone = done.await(session.platform.nanoTime() + patienceNanos);
    session.runInOrder(() -> waiting.remove(done));
    return isDone;
  }

  /** Waits for all pages to be checked, while some are in each stretch of this length. */
  public void awaitWhileProgressing(long patienceNanos, Deadline deadline) {
    long before;
    do {
      before = session.callInOrder(() -> checkedPages);
    } while (!await(Math.min(patienceNanos, deadline.remainingNanos()))
        && deadline.remainingNanos() > 0
        && session.callInOrder(() -> checkedPages) > before);
  }

  boolean isBusy() {
    return !inFlight.isEmpty();
  }

  /** Calls in flight were lost with the last session. */
  @Override
  public void onOpened() {
    inFlight.values().forEach(this::requeue);
    inFlight.clear();
    calls = FIRST_CALLS;
    quickestNanos = MAX_ROUND_TRIP_NANOS;
    ticksToWait = 0;
    sendNext();
  }

  @Override
  public void onTick() {
    session.cache().offlinePins.expire(session.platform.nanoTime());
    ticksToWait = Math.max(0, ticksToWait - 1);
    sendNext();
  }

  @Override
  public boolean isRelying() {
    return ticksToWait > 0;
  }

  private boolean enlist(Platform.Signal done) {
    if (!session.isOpen()) {
      return false;
    }
    waiting.add(done);
    sendNext();
    return true;
  }

  private void sendNext() {
    if (!inFlight.isEmpty() || ticksToWait > 0) {
      return;
    }
    Cache cache = session.cache();
    while (inFlight.size() < calls) {
      List<Page> pages = cache.tracking.takeUnverified(Limits.FETCH_PAGES);
      if (pages.isEmpty()) {
        break;
      }
      inFlight.put(pages.getFirst(), pages);
      fetcher.verifyLater(cache, pages, reply -> onReply(pages, reply));
    }
    if (inFlight.isEmpty()) {
      waiting.forEach(Platform.Signal::raise);
    } else {
      roundNanos = session.platform.nanoTime();
    }
  }

  private void onReply(List<Page> pages, Reply reply) {
    long nanos = session.platform.nanoTime() - roundNanos;
    quickestNanos = Math.min(quickestNanos, nanos);
    inFlight.remove(pages.getFirst());
    if (reply instanceof Reply.Pages) {
      checkedPages += pages.size();
    } else {
      requeue(pages);
      ticksToWait = TICKS_AFTER_REFUSAL;
    }
    if (!inFlight.isEmpty()) {
      return;
    }
    if (ticksToWait > 0 || nanos > SLOW_NANOS + 2 * quickestNanos) {
      calls = Math.max(1, calls / 2);
      ticksToWait = Math.max(ticksToWait, 1);
    } else {
      calls = Math.min(calls * GROWTH, MAX_CALLS);
      sendNext();
    }
  }

  private void requeue(List<Page> pages) {
    pages.forEach(session.cache().tracking::queueUnverified);
  }
}
