package dev.keelson.client.internal.work;

/** Where a session's steps are kept. A write that returns is durable. */
public interface StepStore {
  /**
   * Adds nothing, and becomes uncertain, if somebody else has changed the steps or this one is too
   * large.
   */
  void append(Step step, int editsAfter);

  /** The same for a step that a power cut may take back. */
  default void appendUnsynced(Step step, int editsAfter) {
    append(step, editsAfter);
  }

  /** Replaces all steps by this one, atomically. */
  void rewrite(Step whole);

  /**
   * Whether it may hold other steps than the session, as after a failed write. Only a rewrite may
   * then follow.
   */
  boolean isUncertain();

  long bytes();
}
