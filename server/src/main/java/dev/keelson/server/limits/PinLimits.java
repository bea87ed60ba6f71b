package dev.keelson.server.limits;

/** Bounds on the snapshots and baselines that the ledger holds. */
public final class PinLimits {
  /** Past this many clients with open snapshots, those of the longest silent one end. */
  public static final int MAX_HOLDS = 100_000;

  /** How many clients that have closed their snapshots are remembered. */
  public static final int MAX_ENDED_HOLDS = 4096;

  /** Past this many snapshots in all, a client's oldest stands for every later commit. */
  public static final int MAX_LISTED = 200_000;

  /** Every node reports on each baseline that is not confirmed yet. */
  public static final int MAX_UNCONFIRMED = 32;

  /** A baseline that one leader could not confirm in this time is dropped. */
  public static final long CONFIRMATION_MICROS = 600_000_000;

  private PinLimits() {}
}
