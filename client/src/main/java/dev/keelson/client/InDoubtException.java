package dev.keelson.client;

/** A commit was sent and its outcome could not be learned in time. It may have committed. */
public final class InDoubtException extends KeelsonException {
  private final String transactionId;

  public InDoubtException(String transactionId) {
    this(
        transactionId,
        "The outcome of transaction "
            + transactionId
            + " is not known yet. Pass this id to Database.resolve once the cluster can be reached.");
  }

  public InDoubtException(String transactionId, String message) {
    super(message);
    this.transactionId = transactionId;
  }

  /** What to pass to {@link Database#resolve}. */
  public String transactionId() {
    return transactionId;
  }
}
