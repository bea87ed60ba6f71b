package dev.keelson.server.mirror;

/**
 * How many bytes a mirror node asks the main site for at once, and how long it waits for them. The
 * window doubles in each round trip while answers are prompt, and shrinks once they queue, so that
 * a slow link stays open for the log.
 */
final class LinkWindow {
  private static final long SMALLEST_BYTES = 64 << 10;
  private static final long LARGEST_BYTES = 64 << 20;

  /** An answer that takes longer has waited behind others, on any link that is supported. */
  private static final long QUEUED_MICROS = 700_000;

  private static final long SHORTEST_PATIENCE_MICROS = 1_000_000;
  private static final long LONGEST_PATIENCE_MICROS = 60_000_000;

  private long windowBytes = 4 * SMALLEST_BYTES;
  private long askedBytes;
  private long patienceMicros = SHORTEST_PATIENCE_MICROS;

  /** The most that the next request may ask for. Any more than 0 allows one value. */
  long room() {
    return windowBytes - askedBytes;
  }

  long patienceMicros() {
    return patienceMicros;
  }

  void onAsked(long bytes) {
    askedBytes += bytes;
  }

  void onEnded(long bytes) {
    askedBytes -= bytes;
  }

  /** Call it before {@link #onEnded}. */
  void onAnswered(long bytes, long micros) {
    if (micros > QUEUED_MICROS) {
      resize(windowBytes - bytes / 2);
    } else if (2 * askedBytes >= windowBytes) {
      resize(windowBytes + bytes);
    }
    setPatience(Math.max(3 * micros, patienceMicros - patienceMicros / 8));
  }

  void onTimeout(long waitedMicros) {
    resize(windowBytes / 2);
    setPatience(Math.max(patienceMicros, 3 * waitedMicros / 2));
  }

  /** The leader has been silent, so what timed out meanwhile says nothing of the link's speed. */
  void onOutage() {
    patienceMicros = SHORTEST_PATIENCE_MICROS;
  }

  private void resize(long bytes) {
    windowBytes = Math.clamp(bytes, SMALLEST_BYTES, LARGEST_BYTES);
  }

  private void setPatience(long micros) {
    patienceMicros = Math.clamp(micros, SHORTEST_PATIENCE_MICROS, LONGEST_PATIENCE_MICROS);
  }
}
