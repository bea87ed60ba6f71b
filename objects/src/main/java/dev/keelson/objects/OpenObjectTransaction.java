package dev.keelson.objects;

import dev.keelson.client.OpenTransaction;

/** A transaction that its caller ends. It may stay open for hours, and is never run again. */
public final class OpenObjectTransaction extends ObjectTransaction implements AutoCloseable {
  private final OpenTransaction transaction;

  OpenObjectTransaction(OpenTransaction transaction) {
    super(transaction);
    this.transaction = transaction;
  }

  /**
   * Commits, and returns the commit number.
   *
   * @see OpenTransaction#commit
   */
  public long commit() {
    try (transaction) {
      checkWhole();
      return transaction.commit();
    }
  }

  /** Asks the cluster whether something that it read has changed, so that it cannot commit. */
  public boolean isDoomed() {
    return transaction.isDoomed();
  }

  /** Aborts, unless it has committed. */
  @Override
  public void close() {
    transaction.close();
  }
}
