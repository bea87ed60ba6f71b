package dev.keelson.client;

/** Another commit replaced something that the transaction read. */
public final class ConflictException extends KeelsonException {
  private final long id;
  private final long versionRead;
  private final long currentVersion;

  public ConflictException(long id, long versionRead, long currentVersion) {
    this(id, versionRead, currentVersion, "Run the transaction again, or lock the object first.");
  }

  public ConflictException(long id, long versionRead, long currentVersion, String advice) {
    super(
        "Object %d was read at version %d, but commit %d has replaced it. %s"
            .formatted(id, versionRead, currentVersion, advice));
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
