package dev.keelson.server.node.loop;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Starts a node's listeners, tasks and threads, under one policy: an exception that one of them
 * lets out halts the node, as one in its logic does. Left to themselves, Netty would only log it
 * and a future would only keep it, and the node would go on without that job.
 *
 * <p>The exception goes to its thread's handler of uncaught exceptions, and a thread that is made
 * here inherits that handler. {@code ArchitectureTest} forbids other ways to start such work. For a
 * job that recurs, see {@link AgentRunner#every}.
 */
public final class Background {
  private Background() {}

  /** Makes the threads from which a node's others descend. */
  public static Thread.Builder.OfPlatform rootThread(String name, Consumer<Throwable> halt) {
    return Thread.ofPlatform().name(name).uncaughtExceptionHandler((_, e) -> halt.accept(e));
  }

  /** The same threads, under the calling thread's policy. */
  public static ThreadFactory threads(ThreadFactory factory) {
    Thread.UncaughtExceptionHandler handler = Thread.currentThread().getUncaughtExceptionHandler();
    return task -> {
      Thread thread = factory.newThread(task);
      thread.setUncaughtExceptionHandler(handler);
      return thread;
    };
  }

  /** Runs a task that may block, on a virtual thread. */
  public static Thread start(Runnable task) {
    Thread thread = threads(Thread.ofVirtual().factory()).newThread(task);
    thread.start();
    return thread;
  }

  /**
   * Like {@link #start}, for a caller that waits for the result, and gets any exception instead.
   */
  public static <T> CompletableFuture<T> supply(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Background::start);
  }

  public static void execute(Executor executor, Runnable task) {
    executor.execute(() -> run(task));
  }

  public static Future<?> schedule(EventExecutor executor, Duration delay, Runnable task) {
    return executor.schedule(
        () -> run(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
  }

  /** Runs a task once the future has succeeded or failed. */
  public static void whenDone(Future<?> future, Runnable task) {
    future.addListener(_ -> run(task));
  }

  static void run(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
    }
  }
}
