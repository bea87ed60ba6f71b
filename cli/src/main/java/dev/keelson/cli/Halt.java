package dev.keelson.cli;

import dev.keelson.cli.console.Waiting;
import dev.keelson.server.node.Node;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Ends a server's process some seconds after a failure, unless it has ended in order by then, so
 * that it can be restarted. Its threads start with the server, since the failure may be that no
 * thread can start.
 */
final class Halt {
  /** EX_CONFIG. It tells a supervisor not to start the server again. */
  static final int NEEDS_OPERATOR = 78;

  /** Time to close the node, drain the log and print the last message. */
  private static final Duration CLOSING = Duration.ofSeconds(8);

  /** Time for the report and the log to be written. */
  private static final Duration REPORTING = Duration.ofSeconds(2);

  private record Failure(Throwable cause, Duration grace) {}

  private final CompletableFuture<Failure> failure = new CompletableFuture<>();

  static int exitCodeOf(Throwable cause) {
    return Node.needsOperator(cause) ? NEEDS_OPERATOR : 1;
  }

  /** From now on a failure ends the process, and so does anything that a thread lets out. */
  void arm(Path report) {
    after(Duration.ZERO, "halt-report", cause -> writeReport(report, cause));
    after(REPORTING, "halt", cause -> Runtime.getRuntime().halt(exitCodeOf(cause)));
    Thread.setDefaultUncaughtExceptionHandler(this::onUncaught);
  }

  /** Waits for nothing. The first cause counts. */
  void onFailure(Throwable cause) {
    failure.complete(new Failure(cause, CLOSING));
  }

  private void onUncaught(Thread thread, Throwable thrown) {
    failure.complete(new Failure(thrown, Duration.ZERO)); // Nothing closes the server.
    LoggerFactory.getLogger(Halt.class)
        .error("Thread {} has failed, and the process halts", thread.getName(), thrown);
  }

  private void after(Duration delay, String name, Consumer<Throwable> task) {
    Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(
            () -> {
              Failure failed = failure.join();
              Waiting.until(failed.grace.plus(delay), () -> false);
              task.accept(failed.cause);
            });
  }

  /** Standard error may be what is stuck. */
  private static void writeReport(Path report, Throwable cause) {
    try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(report))) {
      cause.printStackTrace(out);
    } catch (IOException e) {
      // There is nowhere left to say it but the exit code.
    }
  }
}
