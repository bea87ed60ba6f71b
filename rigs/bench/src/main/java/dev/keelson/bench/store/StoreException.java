package dev.keelson.bench.store;

import org.jspecify.annotations.Nullable;

/** A store refused a transaction, or could not say what became of it. */
public final class StoreException extends RuntimeException {
  private final boolean inDoubt;

  private StoreException(String message, @Nullable Throwable cause, boolean inDoubt) {
    super(message, cause);
    this.inDoubt = inDoubt;
  }

  public static StoreException refused(String why) {
    return new StoreException(why, null, false);
  }

  public static StoreException refused(Throwable cause) {
    return new StoreException(cause.toString(), cause, false);
  }

  public static StoreException inDoubt(Throwable cause) {
    return new StoreException(cause.toString(), cause, true);
  }

  public boolean isInDoubt() {
    return inDoubt;
  }
}
