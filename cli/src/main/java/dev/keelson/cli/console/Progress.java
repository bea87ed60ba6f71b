package dev.keelson.cli.console;

import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.health.Survey;
import dev.keelson.client.ClientOptions;
import dev.keelson.server.node.health.Health;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Predicate;

/** Tells a waiting person how things stand: only what is new, and not too often. */
public final class Progress {
  private static final Duration GAP = Duration.ofSeconds(2);

  private final PrintWriter out;
  private long saidAtNanos = System.nanoTime();
  private String said = "";

  public Progress(PrintWriter out) {
    this.out = out;
  }

  public static Progress silent() {
    return new Progress(new PrintWriter(Writer.nullWriter()));
  }

  /** Keeps quiet for a while, during which trouble is to be expected. */
  public Progress after(Duration quiet) {
    saidAtNanos = System.nanoTime() + quiet.toNanos();
    return this;
  }

  /** Reports a long copy, as in "Copied 5,000 objects (2.0 MB)". */
  public Meter meter(String verb) {
    return (objects, bytes) ->
        say(String.format(Locale.ROOT, "%s %,d objects (%s)", verb, objects, Units.bytes(bytes)));
  }

  public void say(String line) {
    if (System.nanoTime() - saidAtNanos >= GAP.toNanos() && !line.isEmpty() && !line.equals(said)) {
      out.println(line);
      out.flush();
      said = line;
      saidAtNanos = System.nanoTime();
    }
  }

  /** Surveys the cluster until the goal is met or the time is up, and returns the last result. */
  public Health await(ClientOptions cluster, Duration limit, Predicate<Health> goal) {
    try (Survey survey = new Survey(cluster)) {
      return Waiting.poll(
          limit,
          survey::take,
          health -> {
            boolean met = goal.test(health);
            if (!met) {
              say(health.summary());
            }
            return met;
          });
    }
  }
}
