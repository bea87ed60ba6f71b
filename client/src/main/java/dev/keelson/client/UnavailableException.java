package dev.keelson.client;

/** The cluster, or a shard that was needed, did not answer in time. */
public final class UnavailableException extends KeelsonException {
  public UnavailableException(String message) {
    super(message);
  }
}
