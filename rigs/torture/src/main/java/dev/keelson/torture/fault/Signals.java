package dev.keelson.torture.fault;

import java.io.IOException;
import java.util.Arrays;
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
