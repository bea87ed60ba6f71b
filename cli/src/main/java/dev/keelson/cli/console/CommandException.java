package dev.keelson.cli.console;

/** A command cannot go on. The message is one line that tells its user why, and what to do. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CommandException(String message) {
    super(message);
  }
}
