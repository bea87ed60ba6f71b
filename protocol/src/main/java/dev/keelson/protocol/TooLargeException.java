package dev.keelson.protocol;

/** Decoding stopped because the message would take more memory than its reader allowed. */
public final class TooLargeException extends RuntimeException {
  private final long neededBytes;

  TooLargeException(long neededBytes) {
    super("the message needs at least " + neededBytes + " bytes of memory", null, false, false);
    this.neededBytes = neededBytes;
  }

  /** A lower bound, since the rest of the message was not read. */
  public long neededBytes() {
    return neededBytes;
  }
}
