package dev.keelson.server.node.disk;

import java.io.IOException;
import java.nio.file.Path;

/** A data folder must not be used. The message tells an operator why, and what to do. */
public final class UnusableFolderException extends IOException {
  private static final long serialVersionUID = 1;

  public UnusableFolderException(String message) {
    super(message);
  }

  static UnusableFolderException damaged(Path file, String problem) {
    return new UnusableFolderException(
        file
            + " is damaged: "
            + problem
            + ". Move the node's data folder away or wipe it, and start the node again: it is"
            + " then rebuilt from the other nodes. Without other nodes, restore a backup.");
  }
}
