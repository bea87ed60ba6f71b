package dev.keelson.client.internal.txn;

import dev.keelson.client.Transaction;
import dev.keelson.protocol.Write;

/**
 * What a layer above adds to one transaction: writes that wait for the end of the body, such as
 * additions to sums, and writes that follow from the others, such as the entries of indexes. If
 * only those lose to another commit, the body does not run again. Guarded by the view's lock.
 */
public interface CommitHook {
  /** What a write knows of the value that it replaces. */
  enum Replaced {
    ORDINARY,
    CONCERNED,
    UNSEEN
  }

  /** Writes that waited for the end of the body. A later attempt can make them again. */
  interface LateWrites {
    LateWrites NONE = tx -> {};

    void applyIn(Transaction tx);
  }

  /** Whether a write of this value, or over it, may need others. */
  boolean concerns(byte[] bytes, int from, int to);

  /** Follows a write that has joined the write set. Nobody will change its value. */
  void onWrite(Write write, Replaced replaced);

  /** If this is false, so is {@link #hasWork}. Unlike that, it reads nothing. */
  boolean mayHaveWork();

  boolean hasWork();

  /** Hands over the writes that wait. */
  LateWrites takeLateWrites();

  /**
   * Makes the writes that follow from all the others, and is then {@linkplain #disable disabled}.
   */
  void finish();

  /** Forgets what follows from the writes so far, and ignores later ones. */
  void disable();
}
