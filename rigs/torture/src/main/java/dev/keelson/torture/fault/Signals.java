package dev.keelson.torture.fault;

import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** Sends signals to processes, through a shell since Java can only end them. */
final class Signals {
  private Signals() {}

  static void send(String name, long... pids) throws IOException, InterruptedException {
    String targets = Arrays.stream(pids).mapToObj(Long::toString).collect(Collectors.joining(" "));
    if (new ProcessBuilder("sh", "-c", "kill -" + name + " " + targets).start().waitFor() != 0) {
      throw new Rig.StuckException("Process " + targets + " died unasked");
    }
  }

  static void freeze(long pid, long millis) throws IOException, InterruptedException {
    send("STOP", pid);
    try {
      Thread.sleep(millis);
    } finally {
      send("CONT", pid);
    }
  }

  /** Stops a process for 1 to 15 ms at a time, and lets it run for twice as long in between. */
  static void steal(long pid, long millis) throws IOException, InterruptedException {
    // One shell sends them all, since starting a process takes as long as a burst.
    String loop = "while read name; do kill -$name $0; done; kill -CONT $0";
    Process shell = new ProcessBuilder("sh", "-c", loop, Long.toString(pid)).start();
    var random = new SplittableRandom(1);
    long end = System.nanoTime() + millis * 1_000_000;
    try (Writer names = shell.outputWriter(StandardCharsets.US_ASCII)) {
      while (System.nanoTime() - end < 0) {
        long start = System.nanoTime();
        names.append("STOP\n").flush();
        Thread.sleep(random.nextInt(1, 16));
        names.append("CONT\n").flush();
        Thread.sleep(Duration.ofNanos(2 * (System.nanoTime() - start)));
      }
    } finally {
      shell.onExit().join();
    }
  }

  /** Lets a process run for a tenth of the time. */
  static void throttle(long pid, long millis) throws IOException, InterruptedException {
    String loop = "while kill -STOP $0; do sleep 0.09; kill -CONT $0; sleep 0.01; done";
    Process shell = new ProcessBuilder("sh", "-c", loop, Long.toString(pid)).start();
    try {
      Thread.sleep(millis);
    } finally {
      shell.destroyForcibly().onExit().join();
      send("CONT", pid);
    }
  }
}
