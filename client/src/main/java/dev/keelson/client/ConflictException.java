package dev.keelson.client;

/** Another commit replaced something that the transaction read. */
public final class ConflictException extends KeelsonException {
  private final long id;
  private final long versionRead;
  private final long currentVersion;

  public ConflictException(long id, long versionRead, long currentVersion) {
    super(
        "Object %d was read at version %d, but commit %d has replaced it. Run the transaction again, or lock the object first."
            .formatted(id, versionRead, currentVersion));
    this.id = id;
    this.versionRead = versionRead;
    this.currentVersion = currentVersion;
  }

  public long id() {
    return id;
  }

  public long versionRead() {
    return versionRead;
  }

  public long currentVersion() {
    return currentVersion;
  }
}
