package dev.keelson.client;

/** What became of a commit that was in doubt. */
public sealed interface Outcome {
  /** It committed, with this number. */
  record Committed(long commitNumber) implements Outcome {}

  /** It did not commit and never will. */
  record Aborted() implements Outcome {}

  /** The cluster does not remember it, or never knew its client. */
  record Unknown() implements Outcome {}
}
