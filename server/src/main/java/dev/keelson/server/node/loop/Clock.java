package dev.keelson.server.node.loop;

/** A node's monotonic time, in microseconds since its start. Any thread may read it. */
public final class Clock {
  private final long startNanos = System.nanoTime();

  public long nowMicros() {
    return (System.nanoTime() - startNanos) / 1000;
  }

  /** The same instant as a {@link System#nanoTime}. */
  long toNanos(long micros) {
    return startNanos + 1000 * micros;
  }
}
