package dev.keelson.protocol;

/**
 * What a commit takes back, as its client said. A node cannot check that, since it knows no types,
 * so a reader compares the values before it believes it.
 *
 * @param commits in ascending order
 */
public record Undoes(Kind kind, long[] commits) {
  /** For a commit that takes nothing back, whatever its message says. */
  public static final Undoes NOTHING = new Undoes(Kind.NOTHING, new long[0]);

  public enum Kind {
    NOTHING,
    /** All of one commit. */
    UNDO,
    /** Some objects of one commit, whose undo takes several. */
    PART,
    /** What the parts before it have left. */
    LAST_PART,
    /** Any number of commits, but not the fields that others have written since. */
    REVERT,
    /** Nothing, and it is a step of an import or a copy, which cannot be undone by itself. */
    LOAD_STEP
  }

  public static Undoes of(Kind kind, long... commits) {
    return new Undoes(kind, commits);
  }
}
