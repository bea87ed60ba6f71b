package dev.keelson.client.internal.index;

import dev.keelson.client.View;
import org.jspecify.annotations.Nullable;

/** Lets the structures keep a transaction's writes apart from other clients'. */
public interface Contention {
  /** Null unless the view is a transaction. */
  static @Nullable Contention of(View view) {
    return view instanceof Structures.Holder holder ? holder.contention() : null;
  }

  /**
   * Whether an object changes often, or an earlier attempt of this update has lost on it. Never
   * true in a large transaction.
   */
  boolean isContested(long id);

  /** For a contested object, whether that is more than one meeting by chance. */
  boolean isCrowded(long id);

  /** A number below the bound that other transactions are unlikely to get. */
  int choose(int bound);

  /** Is told of a branch that was read only to find a leaf. */
  void onPassed(long branch);
}
