package dev.keelson.bench.run;

import dev.keelson.bench.load.Assignment;
import dev.keelson.bench.load.Crew;
import dev.keelson.bench.load.Ledger;
import dev.keelson.bench.load.Step;
import dev.keelson.bench.store.Driver;
import dev.keelson.bench.store.Endpoint;
import dev.keelson.bench.store.Store;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * A process of workstations. It answers each line of JSON from its parent with one line: a {@link
 * Setup} once connected, a number of threads with the bytes that they warmed the caches with, and
 * then each {@link Step} with its result. It ends as soon as its parent closes the pipe.
 */
public final class Worker {
  /** Tells answers from what a library or a profiler prints. */
  static final String ANSWER = "answer ";

  record Setup(Endpoint endpoint, Assignment assignment, String ledger) {}

  private Worker() {}

  public static void main(String[] arguments) {
    BlockingQueue<String> orders = new LinkedBlockingQueue<>();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                serve(orders, System.out);
              } catch (Exception | Error e) {
                complain(e);
              } finally {
                Runtime.getRuntime().halt(1);
              }
            });
    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
        .lines()
        .forEach(orders::add);
    System.exit(0);
  }

  /** The parent shares this process's standard error. */
  private static void complain(Throwable failure) {
    System.err.println("keelson: in a worker: " + failure);
    if (System.getenv("KEELSON_TRACE") != null) {
      failure.printStackTrace(System.err);
    }
  }

  private static void serve(BlockingQueue<String> orders, PrintStream out)
      throws IOException, InterruptedException {
    Setup setup = Json.read(orders.take(), Setup.class);
    Assignment assignment = setup.assignment();
    Driver driver = Store.named(setup.endpoint().store()).open(setup.endpoint(), assignment.ship());
    var crew = new Crew(assignment, driver, new Ledger(Path.of(setup.ledger()), assignment.ship()));
    out.println(ANSWER + Json.write(true));
    out.println(ANSWER + Json.write(crew.warm(Json.read(orders.take(), Integer.class))));
    while (!out.checkError()) {
      out.println(ANSWER + Json.write(crew.run(Json.read(orders.take(), Step.class))));
    }
  }
}
