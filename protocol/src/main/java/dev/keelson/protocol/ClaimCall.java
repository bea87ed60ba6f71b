package dev.keelson.protocol;

import org.jspecify.annotations.Nullable;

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

  /**
   * One of the caller's own claims that has been broken, if there is any.
   *
   * @param among if not null, the claim must hold one of these objects
   */
  @Tag(7)
  record Broken(@Nullable ObjectSet among) implements Query {
    /** More pages than this take several calls. */
    public static final int MAX_PAGES = 20_000;
  }
}
