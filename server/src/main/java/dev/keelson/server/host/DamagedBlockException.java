package dev.keelson.server.host;

/** A block of a page is missing or has failed its checksum, in two reads. */
public final class DamagedBlockException extends ReadFailedException {
  private static final long serialVersionUID = 1;

  /** For the page, if a stopped node's store has lost an index or a file, and so many pages. */
  public static final long MANY_PAGES = -1;

  private final long page;

  public DamagedBlockException(long page, Exception cause) {
    super(cause);
    this.page = page;
  }

  public long page() {
    return page;
  }
}
