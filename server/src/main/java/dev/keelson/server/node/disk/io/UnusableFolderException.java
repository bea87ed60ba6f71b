package dev.keelson.server.node.disk.io;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A data folder must not be used. The message tells an operator why, and what to do. */
public final class UnusableFolderException extends IOException {
  private static final long serialVersionUID = 1;

  private final @Nullable String damage;

  public UnusableFolderException(String message) {
    super(message);
    damage = null;
  }

  private UnusableFolderException(String damage, String advice) {
    super(damage + " " + advice);
    this.damage = damage;
  }

  public static UnusableFolderException damaged(Path file, String problem) {
    return new UnusableFolderException(
        file + " is damaged: " + problem + ".",
        "If the other nodes serve, move the node's data folder away and start the node again: it"
            + " is then rebuilt from them. If not, the folder may be a last copy: keep it, and"
            + " restore a backup or run `keelson salvage`.");
  }

  /** What is damaged, without the advice, or null if the folder is unusable for another reason. */
  public @Nullable String damage() {
    return damage;
  }
}
