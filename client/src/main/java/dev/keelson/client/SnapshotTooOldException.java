package dev.keelson.client;

/** The servers no longer have the versions that this view reads. */
public final class SnapshotTooOldException extends KeelsonException {
  public SnapshotTooOldException(String message) {
    super(message);
  }
}
