package dev.keelson.server.host;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A block of a page could not be read, or failed its checksum. */
public final class DamagedBlockException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  private final long page;

  public DamagedBlockException(long page, IOException cause) {
    super(cause);
    this.page = page;
  }

  public long page() {
    return page;
  }
}
