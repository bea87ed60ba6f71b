package dev.keelson.bench.features;

import dev.keelson.client.ClientOptions;
import dev.keelson.objects.Keelson;
import java.nio.file.Path;
import java.util.stream.LongStream;

/** One feature at one size: where it runs, and how it reports. */
record Trial(ClientOptions options, Path folder, int size) {
  /** A new client, with an empty cache. */
  Keelson connect() {
    return Keelson.connect(options);
  }

  /** Runs the work once, and prints its time and its rate. */
  void time(String what, long operations, Runnable work) {
    print(what, operations, nanos(work));
  }

  /** Like {@link #time} for the median of seven runs, after three to warm up. */
  long timeWarm(String what, long operations, Runnable work) {
    for (int i = 0; i < 3; i++) {
      work.run();
    }
    long median = LongStream.range(0, 7).map(_ -> nanos(work)).sorted().toArray()[3];
    print(what, operations, median);
    return median;
  }

  void note(String line) {
    System.out.println("  " + line);
  }

  /** A run with a wrong answer has no figure. */
  static void check(long actual, long expected) {
    if (actual != expected) {
      throw new IllegalStateException("Wrong answer: " + actual + " in place of " + expected);
    }
  }

  private void print(String what, long operations, long nanos) {
    note(
        "%-44s %9.3f s %,13.0f /s %,12.3f us each"
            .formatted(what, nanos / 1e9, operations * 1e9 / nanos, nanos / 1e3 / operations));
  }

  private static long nanos(Runnable work) {
    long start = System.nanoTime();
    work.run();
    return System.nanoTime() - start;
  }
}
