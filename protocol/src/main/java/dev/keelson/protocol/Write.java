package dev.keelson.protocol;

/** One object's new state in a commit. A deletion has an empty value. */
public record Write(long id, Kind kind, byte[] value) {
  public enum Kind {
    /** Creates or replaces. The object must also be in the read set. */
    PUT,
    /** Replaces whatever is there. Conflicts only with a deletion. */
    BLIND,
    /** Deletes. The object must also be in the read set. */
    DELETE
  }
}
