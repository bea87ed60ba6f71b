package dev.keelson.server.host;

/**
 * The store or the history could not be read. What the read has visited is right, but nothing
 * follows from what it has not.
 *
 * <p>Only a subclass means damage. Otherwise the cause may pass, as a lack of file descriptors
 * does, and the same read may be tried again.
 */
public class ReadFailedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ReadFailedException(Exception cause) {
    super(cause);
  }

  protected ReadFailedException(String message) {
    super(message);
  }
}
