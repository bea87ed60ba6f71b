package dev.keelson.client.internal.work;

/** Where a session's steps are kept. A write that returns is durable. */
public interface StepStore {
  void append(Step step, int editsAfter);

  /** The same for a step that a power cut may take back. */
  default void appendUnsynced(Step step, int editsAfter) {
    append(step, editsAfter);
  }

  /** Replaces all steps by this one, atomically. */
  void rewrite(Step whole);

  /** Whether a write has failed and may have left its step. Only a rewrite may then follow. */
  boolean isUncertain();

  long bytes();
}
