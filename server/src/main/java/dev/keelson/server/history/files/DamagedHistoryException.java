package dev.keelson.server.history.files;

import dev.keelson.server.host.ReadFailedException;

/**
 * Part of a history file is missing or has failed its checksum, in two reads. The node fetches its
 * versions from a peer, and then gives it up.
 */
public final class DamagedHistoryException extends ReadFailedException {
  private static final long serialVersionUID = 1;

  private final long lastId;

  DamagedHistoryException(long file, long offset, long lastId) {
    super("History file %016x is damaged at byte %d".formatted(file, offset));
    this.lastId = lastId;
  }

  /** The last object that the damaged section has, or leads to. */
  public long lastId() {
    return lastId;
  }
}
