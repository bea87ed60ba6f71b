package dev.keelson.server.node.disk;

import dev.keelson.server.node.loop.Threads;
import java.util.function.Consumer;

/** A background thread whose failure halts the node, and which an interrupt ends quietly. */
final class Worker implements AutoCloseable {
  /** What the thread does until it is interrupted. */
  interface Job {
    void run() throws Exception;
  }

  private final Thread thread;
  private volatile boolean closed;

  Worker(String name, Job job, Consumer<Throwable> halt) {
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(
                () -> {
                  try {
                    job.run();
                  } catch (Throwable e) {
                    if (!closed) {
                      halt.accept(e);
                    }
                  }
                });
  }

  void start() {
    thread.start();
  }

  /** Returns only once the thread has ended, since its files and native memory are freed next. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    Threads.joinUninterruptibly(thread);
  }
}
