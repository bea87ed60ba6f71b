package dev.keelson.protocol;

/** What a request about claims asks. A claim belongs to the caller's name. */
public sealed interface ClaimCall {
  /** Changes nothing. Answered {@link Reply.Claims}. */
  sealed interface Query extends ClaimCall {}

  /**
   * Changes the caller's own claims, at most once for an id, and never after a later id of its
   * lane. So a delayed copy cannot undo what came after it. Such a copy is answered {@link
   * Reply.Fenced}.
   */
  sealed interface Change extends ClaimCall {
    TxId id();

    String name();
  }

  /** Takes a claim, in place of any with this name. Answered {@link Reply.Claims}, with it. */
  @Tag(1)
  record Take(TxId id, String name, long lifeMillis, ObjectSet objects) implements Change {}

  /** Ends a claim, standing or broken, if there is one. Answered {@link Reply.Done}. */
  @Tag(2)
  record Release(TxId id, String name) implements Change {}

  /** For an admin. Answered {@link Reply.Claims}, with the broken claim unless it has ended. */
  @Tag(3)
  record Break(long claim) implements ClaimCall {}

  /** Some of the claims with higher numbers, in order. There are no more once none comes. */
  @Tag(4)
  record After(long claim, boolean ownOnly) implements Query {}

  /** The standing claim on an object, if any. */
  @Tag(5)
  record On(long id) implements Query {}

  /** One claim with its objects, unless it has ended. */
  @Tag(6)
  record Show(long claim) implements Query {}

  /** Like {@link After}, for the caller's own claims that have been broken. */
  @Tag(7)
  record BrokenAfter(long claim) implements Query {}
}
