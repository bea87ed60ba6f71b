package dev.keelson.client.internal.txn;

import dev.keelson.client.Commit;
import dev.keelson.client.View;
import java.util.function.LongSupplier;

/** Lets a command make a transaction's changes and check its constraints, and commit nothing. */
public final class DryRun {
  private static final class Ended extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private DryRun() {}

  /** The write's commit, or {@link Commit#NONE} if its body called {@link #end}. */
  public static long allowedIn(LongSupplier write) {
    try {
      return write.getAsLong();
    } catch (Ended e) {
      return Commit.NONE;
    }
  }

  /** Is the last call of a body. */
  public static void end(View transaction) {
    ((Tx) transaction).finish(CommitHook.LateWrites.NONE);
    throw new Ended();
  }
}
