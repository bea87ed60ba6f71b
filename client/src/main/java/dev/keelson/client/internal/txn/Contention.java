package dev.keelson.client.internal.txn;

import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.ObjectSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells indexes and sums where a transaction is likely to meet other writers, from the hot objects
 * that it has read and the losses of its earlier attempts. The sets that it is given are guarded by
 * the view's lock.
 */
public final class Contention {
  /** Past this, no sums are spread and no leaves split, which could exceed the limits. */
  private static final int MOST_WRITES_TO_SPREAD = 1024;

  private final PageMasks hotReads;
  private final ObjectSet warm;
  private final PageMasks written;
  private final @Nullable Reserver reserver;
  private final Platform platform;
  private final LongConsumer onBranch;

  /**
   * Judges by these sets, as they grow.
   *
   * @param warm objects that change often enough to be spread out, if not to be reserved
   * @param reserver null unless the transaction is an attempt of an update
   */
  Contention(
      PageMasks hotReads,
      ObjectSet warm,
      PageMasks written,
      @Nullable Reserver reserver,
      Platform platform,
      LongConsumer onBranch) {
    this.hotReads = hotReads;
    this.warm = warm;
    this.written = written;
    this.reserver = reserver;
    this.platform = platform;
    this.onBranch = onBranch;
  }

  /** Null unless the view is a transaction. */
  public static @Nullable Contention of(View view) {
    return view instanceof Tx tx ? tx.contention() : null;
  }

  /**
   * Whether an object changes often, or an earlier attempt of this update has lost on it. Never
   * true in a large transaction.
   */
  public boolean isContested(long id) {
    return (isWarm(id) || (reserver != null && reserver.hasLostOn(id)))
        && written.size() < MOST_WRITES_TO_SPREAD;
  }

  /** For a contested object, whether that is more than one meeting by chance. */
  public boolean isCrowded(long id) {
    return isWarm(id) || (reserver != null && reserver.hasLostTwice());
  }

  private boolean isWarm(long id) {
    return hotReads.contains(id) || warm.contains(id);
  }

  /** A number below the bound that other transactions are unlikely to get. */
  public int choose(int bound) {
    return Math.floorMod(reserver == null ? platform.randomLong() : reserver.choice(), bound);
  }

  /** Is told of a branch that was read only to find a leaf. */
  public void onPassed(long branch) {
    onBranch.accept(branch);
  }
}
