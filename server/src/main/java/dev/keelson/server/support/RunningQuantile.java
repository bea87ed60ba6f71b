package dev.keelson.server.support;

/** Follows one quantile of a stream of positive samples, in constant space. */
public final class RunningQuantile {
  /** The largest share by which one sample moves the estimate. */
  private static final double STEP = 0.1;

  private final double shareAbove;
  private double estimate;

  /** The quantile lies between 0 and 1. */
  public RunningQuantile(double quantile) {
    this.shareAbove = 1 - quantile;
  }

  /** Samples above and below push in opposite directions, and balance at the quantile. */
  public void add(long sample) {
    double change = STEP * ((sample > estimate ? 1 : 0) - shareAbove);
    estimate = Math.max(1, estimate == 0 ? (double) sample : estimate * (1 + change));
  }

  /** 0 until the first sample. */
  public long value() {
    return Math.round(estimate);
  }
}
