package dev.keelson.client.internal.platform;

import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Work that needs a thread. While the program has none to give, or no memory for one, it waits in a
 * queue that the {@link Watchdog} empties. Joining that queue takes no memory, so no task is lost.
 */
final class Task {
  // The queue, guarded by the class.
  private static @Nullable Task first;
  private static @Nullable Task last;
  private @Nullable Task next;

  private final Executor threads;
  private final Runnable work;

  Task(Executor threads, Runnable work) {
    this.threads = threads;
    this.work = work;
  }

  void start() {
    if (!tryStart()) {
      postpone(this);
    }
  }

  boolean tryStart() {
    try {
      threads.execute(work);
      return true;
    } catch (OutOfMemoryError noThread) {
      return false;
    }
  }

  /** Starts the tasks that wait, oldest first, for as long as there are threads. */
  static synchronized void startPostponed() {
    while (first != null && first.tryStart()) {
      first = first.next;
    }
    if (first == null) {
      last = null;
    }
  }

  private static synchronized void postpone(Task task) {
    if (last == null) {
      first = task;
    } else {
      last.next = task;
    }
    last = task;
  }
}
