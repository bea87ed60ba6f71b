package dev.keelson.server.node.disk;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A block of a page could not be read, or failed its checksum. */
final class DamagedBlockException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  private final long page;

  DamagedBlockException(long page, IOException cause) {
    super(cause);
    this.page = page;
  }

  long page() {
    return page;
  }
}
