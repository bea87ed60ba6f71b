package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.view.ViewLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The lock under which a transaction changes: its view's lock, which an {@link Error} poisons. An
 * error such as a stack overflow may leave the read and write sets half changed, so the transaction
 * neither reads nor commits after one.
 */
final class TxLock {
  private final ViewLock lock;

  /** What cut a call short. It is assigned directly, which takes no stack and no heap. */
  @Nullable Error poisonedBy;

  TxLock(ViewLock lock) {
    this.lock = lock;
  }

  /** Runs a step that changes what the transaction has read or written. */
  <T> T call(Supplier<T> step) {
    long outer = lock.acquire();
    try {
      checkIntact();
      return step.get();
    } catch (Error e) {
      poisonedBy = e;
      throw e;
    } finally {
      lock.holder = outer;
    }
  }

  void run(Runnable step) {
    call(
        () -> {
          step.run();
          return true;
        });
  }

  void checkIntact() {
    if (poisonedBy != null) {
      throw new IllegalStateException(
          "This transaction cannot go on, since one of its calls was cut short by an error",
          poisonedBy);
    }
  }
}
