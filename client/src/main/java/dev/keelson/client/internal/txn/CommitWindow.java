package dev.keelson.client.internal.txn;

import dev.keelson.protocol.Limits;

/**
 * How many new commits this client sends at once. A refusal costs the cluster work too, so when it
 * says that it is overloaded the window halves and the excess waits here. It widens again by one
 * for each window's worth of commits.
 */
final class CommitWindow {
  private double width = Limits.LANES;
  private int inside;

  synchronized boolean tryEnter() {
    boolean room = inside + 1 <= width;
    inside += room ? 1 : 0;
    return room;
  }

  synchronized void leave() {
    inside--;
  }

  synchronized void onCommitted() {
    width = Math.min(width + 1 / width, Limits.LANES);
  }

  synchronized void onOverloaded() {
    width = Math.max(1, Math.min(width, inside / 2.0));
  }
}
