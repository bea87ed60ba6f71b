package dev.keelson.client.internal.txn;

import org.jspecify.annotations.Nullable;

/**
 * One attempt to commit a session's edits, from the end of its body. Displays look at it without
 * the session's lock, since edits must never be shown over a snapshot that has their own save.
 */
final class SaveAttempt {
  /** It goes from {@link Sent} to any other, and from {@link InDoubt} to one of the last two. */
  sealed interface State {}

  record Sent() implements State {}

  record InDoubt(String transactionId) implements State {}

  record Lost() implements State {}

  record Committed(long number, long[] written) implements State {}

  /** If it commits, its number is higher than this. */
  final long after;

  /** An object that it writes, so that a snapshot without a newer version of it lacks the save. */
  final long witness;

  volatile State state;

  /** The session's next attempt, so that a display can find those which were made while it ran. */
  volatile @Nullable SaveAttempt next;

  /** For a session that has made none. */
  SaveAttempt() {
    this(0, 0);
    state = new Lost();
  }

  SaveAttempt(long after, long witness) {
    this.after = after;
    this.witness = witness;
    state = new Sent();
  }

  boolean mayHaveWritten() {
    return witness != 0 && isUndecided();
  }

  boolean isUndecided() {
    State now = state;
    return now instanceof Sent || now instanceof InDoubt;
  }
}
