package dev.keelson.server.node.disk.io;

import dev.keelson.server.node.loop.Threads;
import java.util.function.Consumer;

/**
 * A background thread for a job that never ends. If it does, other than by a close, the node halts.
 */
public final class Worker implements AutoCloseable {
  /** What the thread does until it is interrupted. */
  public interface Job {
    void run() throws Exception;
  }

  private final Thread thread;
  private volatile boolean closed;

  public Worker(String name, Job job, Consumer<Throwable> halt) {
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .unstarted(
                () -> {
                  try {
                    job.run();
                    throw new IllegalStateException("The job of " + name + " has ended");
                  } catch (Throwable e) {
                    if (!closed) {
                      halt.accept(e);
                    }
                  }
                });
  }

  public void start() {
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
