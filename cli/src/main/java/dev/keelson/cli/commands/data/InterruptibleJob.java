package dev.keelson.cli.commands.data;

import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Progress;
import dev.keelson.cli.transfer.Reporter;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Shows a job's progress, and turns Ctrl-C into an exception at its next report, so that it can
 * clean up before the process ends.
 */
final class InterruptibleJob implements Reporter, AutoCloseable {
  /** How long the process waits for a report. A job that is waiting for input makes none. */
  private static final long PATIENCE_SECONDS = 10;

  private static final long REPORT_GAP_NANOS = 100_000_000;

  private final Progress progress;
  private final Thread hook = new Thread(this::interrupt, "interrupt");
  private final CountDownLatch ended = new CountDownLatch(1);
  private volatile boolean interrupted;
  private volatile boolean cleaningUp;
  private long reportedNanos = System.nanoTime();

  InterruptibleJob(Progress progress) {
    this.progress = progress;
    Runtime.getRuntime().addShutdownHook(hook);
  }

  @Override
  public void report(Supplier<String> status) {
    if (interrupted) {
      cleaningUp = true;
      throw new CommandException("Interrupted.");
    }
    if (System.nanoTime() - reportedNanos >= REPORT_GAP_NANOS) {
      reportedNanos = System.nanoTime();
      progress.say(status.get());
    }
  }

  private void interrupt() {
    interrupted = true;
    System.err.println("Interrupted. Cleaning up ...");
    try {
      if (!ended.await(PATIENCE_SECONDS, TimeUnit.SECONDS) && cleaningUp) {
        ended.await();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    ended.countDown();
    if (!interrupted) {
      Runtime.getRuntime().removeShutdownHook(hook);
    }
  }
}
