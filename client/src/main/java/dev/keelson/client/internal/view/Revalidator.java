package dev.keelson.client.internal.view;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings the pages that came from the cache file, or that a lost session left behind, up to date in
 * the background, one batch at a time. Until then each costs its first reader a round trip, and an
 * offline view cannot combine it with newer pages.
 */
public final class Revalidator implements Session.Tenant {
  private static final int BATCH_PAGES = Limits.FETCH_PAGES / 2;
  private static final int TICKS_AFTER_REFUSAL = 8;

  private final Session session;
  private final Fetcher fetcher;
  private final List<Platform.Signal> waiting = new ArrayList<>();
  private List<Page> inFlight = List.of();
  private int ticksToWait;

  public Revalidator(Session session, Fetcher fetcher) {
    this.session = session;
    this.fetcher = fetcher;
  }

  /** Waits at most this long for all pages to be checked. */
  public void await(long patienceNanos) {
    Platform.Signal done = session.platform.newSignal();
    if (!session.callInOrder(() -> enlist(done))) {
      return;
    }
    session.flush();
    done.await(session.platform.nanoTime() + patienceNanos);
    session.runInOrder(() -> waiting.remove(done));
  }

  /** A batch in flight was lost with the last session. */
  @Override
  public void onOpened() {
    requeue();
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
    inFlight = cache.takeUnverified(BATCH_PAGES);
    if (inFlight.isEmpty()) {
      waiting.forEach(Platform.Signal::raise);
    } else {
      fetcher.verifyLater(cache, inFlight, this::onReply);
    }
  }

  private void onReply(Reply reply) {
    if (reply instanceof Reply.Pages) {
      inFlight = List.of();
      sendNext();
    } else {
      requeue();
      ticksToWait = TICKS_AFTER_REFUSAL;
    }
  }

  private void requeue() {
    inFlight.forEach(session.cache()::queueUnverified);
    inFlight = List.of();
  }
}
