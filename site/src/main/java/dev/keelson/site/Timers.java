package dev.keelson.site;

import dev.keelson.client.internal.platform.Platform;
import java.util.concurrent.Executor;

/** A site node's clock, and its tasks for later, each of which runs as one of its events. */
record Timers(Platform platform, Executor inOrder) {
  long now() {
    return platform.nanoTime();
  }

  /** Each run is due whatever becomes of the one before. */
  void every(long nanos, Runnable task) {
    platform.schedule(
        nanos,
        () -> {
          every(nanos, task);
          inOrder.execute(task);
        });
  }

  void after(long nanos, Runnable task) {
    platform.schedule(nanos, () -> inOrder.execute(task));
  }
}
