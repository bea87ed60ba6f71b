package dev.keelson.server.gateway;

/**
 * What a gateway makes a read-only transaction wait: for the thread, as a tick does, then to be
 * admitted, and then for a read index. The core adds these up over its gateways.
 */
public record Delays(Waits thread, Waits admission, Waits readIndex) {
  public static final Delays NONE = new Delays(Waits.NONE, Waits.NONE, Waits.NONE);

  /** So many waits, which took so long together. */
  public record Waits(long count, long micros) {
    static final Waits NONE = new Waits(0, 0);

    Waits plus(Waits more) {
      return new Waits(count + more.count, micros + more.micros);
    }

    Waits plusOneOf(long waitedMicros) {
      return new Waits(count + 1, micros + waitedMicros);
    }

    public long meanMicros() {
      return micros / Math.max(1, count);
    }
  }

  public Delays plus(Delays more) {
    return new Delays(
        thread.plus(more.thread), admission.plus(more.admission), readIndex.plus(more.readIndex));
  }

  /** The mean of all three together, or 0 if no read index has come. */
  public long meanMicros() {
    return readIndex.count == 0
        ? 0
        : thread.meanMicros() + admission.meanMicros() + readIndex.meanMicros();
  }
}
