package dev.keelson.client.internal.txn;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The body of one update, followed by its additions. A loss on those alone does not rerun it. */
final class UpdateBody<T extends @Nullable Object> implements Function<Tx, T> {
  private record Kept<T extends @Nullable Object>(T value, BodyEffects effects) {}

  private final Function<? super Tx, T> body;
  private @Nullable Kept<T> kept;

  UpdateBody(Function<? super Tx, T> body) {
    this.body = body;
  }

  @Override
  public T apply(Tx tx) {
    Kept<T> earlier = kept;
    if (earlier != null && earlier.effects.repeatIn(tx)) {
      return earlier.value;
    }
    kept = null;
    T value = body.apply(tx);
    tx.checkIntact();
    tx.checkAreas();
    // Asking whether a write needs upkeep reads a root, which must not count as the body's read.
    if (tx.hook().mayHaveWork()) {
      CommitHook.LateWrites additions = tx.hook().takeLateWrites();
      if (isWorthKeeping(tx)) {
        kept = new Kept<T>(value, BodyEffects.of(tx, additions));
      }
      tx.finish(additions);
    }
    return value;
  }

  /** What a body has read of a hot object will hardly last, and a deferred value has no version. */
  private static boolean isWorthKeeping(Tx tx) {
    return tx.hotReads.pageCount() == 0
        && !tx.restsOnDeferredValues()
        && !tx.deferred.wantedNumbers()
        && !tx.wasInterrupted();
  }
}
