package dev.keelson.client.internal.view;

import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Session;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a cache with a file whole for offline work. A change comes without its value if that is
 * large, or many come at once. This fetches such values in the background, for the objects whose
 * earlier values were cached.
 */
public final class Refiller implements Session.Tenant {
  private static final System.Logger LOG = System.getLogger(Refiller.class.getName());

  /** An object that keeps changing is fetched about once a second. */
  private static final int TICKS_BETWEEN_ROUNDS = 8;

  private final Session session;
  private final Fetcher fetcher;
  private final List<Platform.Signal> waiting = new ArrayList<>();
  private boolean running;
  private int ticksToWait;

  public Refiller(Session session, Fetcher fetcher) {
    this.session = session;
    this.fetcher = fetcher;
  }

  /** Waits until nothing is left to fetch, but not past this time. */
  public void await(long deadlineNanos) {
    Platform.Signal done = session.platform.newSignal();
    try (var held = session.lock()) {
      if (!session.isOpen() || !isRelying()) {
        return;
      }
      waiting.add(done);
      startRound();
    }
    done.await(deadlineNanos);
    session.runInOrder(() -> waiting.remove(done));
  }

  @Override
  public void onTick() {
    if (ticksToWait > 0) {
      ticksToWait--;
    } else {
      startRound();
    }
  }

  @Override
  public boolean isRelying() {
    return running || session.cache().hasLostValues();
  }

  private void startRound() {
    if (!running && session.cache().hasLostValues()) {
      session.platform.startPreemptible("keelson-refill", this::round);
      running = true;
    }
  }

  private void round() {
    Cache cache = session.cache();
    boolean succeeded = false;
    try (PinnedView view = new PinnedView(session, fetcher, cache)) {
      PageMasks lost = session.callInOrder(cache::lostValues);
      fetcher.prefetch(cache, view.snapshot(), lost, page -> {}, all -> all);
      succeeded = true;
    } catch (KeelsonException | IllegalStateException e) {
      LOG.log(Level.DEBUG, "Cannot fetch changed values for the cache file yet", e);
    } finally {
      endRound(succeeded);
    }
  }

  private void endRound(boolean succeeded) {
    try (var held = session.lock()) {
      running = false;
      ticksToWait = TICKS_BETWEEN_ROUNDS;
      if (succeeded && !waiting.isEmpty()) {
        startRound();
      }
      if (!running) {
        waiting.forEach(Platform.Signal::raise);
      }
    }
  }
}
