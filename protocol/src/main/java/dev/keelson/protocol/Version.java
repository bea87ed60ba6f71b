package dev.keelson.protocol;

/**
 * An object as one commit left it.
 *
 * @param number that commit's number
 * @param bytes the value or the difference; otherwise empty
 */
public record Version(long id, long number, Kind kind, byte[] bytes) {
  private static final byte[] NONE = {};

  public enum Kind {
    VALUE,
    DELETED,
    /** It exists, and its value was not sent. */
    WITHHELD,
    /**
     * It exists, and the bytes are a {@link Difference}. One with no steps says that they follow.
     */
    DELTA
  }

  public static Version value(long id, long number, byte[] bytes) {
    return new Version(id, number, Kind.VALUE, bytes);
  }

  public static Version deleted(long id, long number) {
    return new Version(id, number, Kind.DELETED, NONE);
  }

  public static Version withheld(long id, long number) {
    return new Version(id, number, Kind.WITHHELD, NONE);
  }

  /** A version without its value. */
  public static Version mark(long id, long number, boolean deleted) {
    return deleted ? deleted(id, number) : withheld(id, number);
  }
}
