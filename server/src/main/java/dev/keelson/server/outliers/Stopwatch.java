package dev.keelson.server.outliers;

/** Samples a wait that may never end, one at a time. */
final class Stopwatch {
  private static final int SAMPLES = 5;

  /** A shorter wait may be a single hiccup, so it counts only once it has ended. */
  private static final long HUNG_MICROS = 500_000;

  private final Samples samples = new Samples(SAMPLES);
  private long startMicros;
  private boolean running;

  boolean isRunning() {
    return running;
  }

  void start(long now) {
    running = true;
    startMicros = now;
  }

  /** Ends the wait, and returns how long it took. */
  long stop(long now) {
    running = false;
    samples.add(now - startMicros);
    return now - startMicros;
  }

  /** Forgets the wait that is under way. */
  void cancel() {
    running = false;
  }

  /** How long the present wait has lasted, or 0. */
  long elapsedMicros(long now) {
    return running ? now - startMicros : 0;
  }

  long typicalMicros(long now) {
    long elapsed = elapsedMicros(now);
    return Math.max(samples.median(), elapsed > HUNG_MICROS ? elapsed : 0);
  }
}
