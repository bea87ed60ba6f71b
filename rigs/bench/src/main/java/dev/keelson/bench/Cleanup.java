package dev.keelson.bench;

import dev.keelson.cli.deploy.FileTrees;
import java.nio.file.Path;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;

/** Closes things in reverse order, at the end of a run or when the process is interrupted. */
final class Cleanup implements AutoCloseable {
  private final Deque<AutoCloseable> open = new ConcurrentLinkedDeque<>();
  private final Consumer<String> complaints;

  Cleanup(Consumer<String> complaints) {
    this.complaints = complaints;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  <T extends AutoCloseable> T add(T thing) {
    open.push(thing);
    return thing;
  }

  /** Deletes a folder that this run has made, with all that is in it. */
  void delete(Path folder) {
    open.push(() -> FileTrees.delete(folder));
  }

  @Override
  public synchronized void close() {
    for (AutoCloseable thing = open.poll(); thing != null; thing = open.poll()) {
      try {
        thing.close();
      } catch (Exception e) {
        complaints.accept("Could not clean up: " + e);
      }
    }
  }
}
