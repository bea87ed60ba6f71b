package dev.keelson.client;

/**
 * The database was restored or replaced, or its second site took over, while a transaction or
 * snapshot was open. Nothing of it has been committed. {@code read}, {@code update} and {@code
 * write} run their bodies again instead.
 */
public final class DatabaseReplacedException extends KeelsonException {
  public DatabaseReplacedException() {
    super(
        "The database was restored, replaced or taken over, so what was read before is void. Begin again.");
  }

  public DatabaseReplacedException(String message) {
    super(message);
  }
}
