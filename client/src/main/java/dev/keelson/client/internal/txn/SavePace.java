package dev.keelson.client.internal.txn;

import java.util.OptionalLong;

/** Predicts whether one of this client's sessions will be saved right after its first edit. */
public final class SavePace {
  /** A wrong prediction holds up a hot object's writers for about as long, so none is longer. */
  private static final long LONGEST_NANOS = 100_000_000;

  private final Durations quick = new Durations();
  private boolean wasQuick;

  /** Learns from a save that has ended this long after the first edit began. */
  public synchronized void onSave(long nanos) {
    wasQuick = nanos <= LONGEST_NANOS;
    if (wasQuick) {
      quick.add(nanos);
    }
  }

  /** That time, if the last save was quick. It is not given again until another has been. */
  public synchronized OptionalLong takePrediction() {
    OptionalLong nanos = wasQuick ? OptionalLong.of(quick.medianOr(0)) : OptionalLong.empty();
    wasQuick = false;
    return nanos;
  }
}
