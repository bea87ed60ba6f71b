package dev.keelson.client;

/** A transaction that its caller ends. It may stay open for hours. */
public interface OpenTransaction extends Transaction, AutoCloseable {
  /**
   * Commits, and returns the commit number, or {@link Commit#NONE} if it wrote nothing. Only {@link
   * InDoubtException} leaves the outcome open: after any other exception the transaction has had no
   * effect and never will.
   *
   * @throws ConflictException if something that it read has changed
   */
  long commit();

  /** Asks the cluster whether something that it read has changed, so that it cannot commit. */
  boolean isDoomed();

  /** Ends the transaction without effect. Does nothing if it has ended. */
  void abort();

  /** Aborts, unless it has committed. */
  @Override
  default void close() {
    abort();
  }
}
