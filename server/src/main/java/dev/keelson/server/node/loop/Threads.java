package dev.keelson.server.node.loop;

/** Waiting for threads to end. */
public final class Threads {
  private Threads() {}

  /** Returns only once the thread has ended. An interrupt meanwhile stays set on the caller. */
  public static void joinUninterruptibly(Thread thread) {
    boolean interrupted = false;
    while (thread.isAlive()) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
