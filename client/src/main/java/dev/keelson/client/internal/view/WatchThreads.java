package dev.keelson.client.internal.view;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Session;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Runs the watches' rounds. A few threads take turns at any number of quick ones, and more are
 * started while rounds wait behind listeners that block or compute. Idle watches cost no thread.
 *
 * <p>Guarded by the client's lock.
 */
final class WatchThreads {
  /** This many start at once, so that listeners which compute on every core delay no other. */
  private static final int FEW_THREADS = 64;

  private static final int MAX_ADDED_THREADS = 256;

  /** While rounds wait, the threads double if fewer than so many rounds have begun in this time. */
  private static final long CHECK_NANOS = 10_000_000;

  private static final int LEAST_ROUNDS_A_CHECK = 32;

  /** How long a thread waits for another round. */
  private static final long LINGER_NANOS = 5_000_000;

  private final Session session;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private final ArrayDeque<Platform.Signal> idle = new ArrayDeque<>();
  private int threads;
  private int begunSinceCheck;
  private boolean checkScheduled;

  WatchThreads(Session session) {
    this.session = session;
  }

  void run(Runnable round) {
    waiting.add(round);
    if (idle.pollLast() instanceof Platform.Signal sleeper) {
      sleeper.raise();
    } else if (threads < FEW_THREADS) {
      addThread();
    }
    scheduleCheck();
  }

  /** Makes up for a thread or a check that was lost to an error. */
  void onTick() {
    if (!waiting.isEmpty()) {
      addThread();
    }
  }

  private void scheduleCheck() {
    if (!checkScheduled && threads >= FEW_THREADS && !waiting.isEmpty()) {
      session.platform.schedule(CHECK_NANOS, () -> session.runInOrder(this::check));
      checkScheduled = true;
      begunSinceCheck = 0;
    }
  }

  private void check() {
    checkScheduled = false;
    if (begunSinceCheck < LEAST_ROUNDS_A_CHECK) {
      int more = Math.min(waiting.size(), Math.min(threads, MAX_ADDED_THREADS));
      for (int i = 0; i < more; i++) {
        addThread();
      }
    }
    scheduleCheck();
  }

  private void addThread() {
    session.platform.startPreemptible("keelson-watch", this::work);
    threads++;
  }

  private void work() {
    try {
      while (next() instanceof Runnable round) {
        round.run();
        Thread.interrupted(); // A listener's interrupt ends with its round.
      }
    } finally {
      try (var held = session.lock()) {
        if (--threads < FEW_THREADS && !waiting.isEmpty()) {
          addThread();
        }
      }
    }
  }

  private @Nullable Runnable next() {
    Platform.Signal signal;
    try (var held = session.lock()) {
      if (!waiting.isEmpty() || threads > FEW_THREADS) {
        return take();
      }
      signal = session.platform.newSignal();
      idle.add(signal);
    }
    signal.await(session.platform.nanoTime() + LINGER_NANOS);
    try (var held = session.lock()) {
      idle.remove(signal);
      return take();
    }
  }

  private @Nullable Runnable take() {
    begunSinceCheck++;
    return waiting.poll();
  }
}
