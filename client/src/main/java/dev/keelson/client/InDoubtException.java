package dev.keelson.client;

/** A commit was sent and its outcome could not be learned in time. It may have committed. */
public final class InDoubtException extends KeelsonException {
  private final String transactionId;
  private final boolean concernsThisCall;

  public InDoubtException(String transactionId) {
    this(
        transactionId,
        "The outcome of transaction "
            + transactionId
            + " is not known yet. Pass this id to Database.resolve once the cluster can be reached.");
  }

  public InDoubtException(String transactionId, String message) {
    this(transactionId, message, true);
  }

  public InDoubtException(String transactionId, String message, boolean concernsThisCall) {
    super(message);
    this.transactionId = transactionId;
    this.concernsThisCall = concernsThisCall;
  }

  /**
   * False if this call did nothing, because an earlier save of its {@link EditingSession} is in
   * doubt. The id is then that save's, and its outcome says nothing about this call.
   */
  public boolean concernsThisCall() {
    return concernsThisCall;
  }

  /** What to pass to {@link Database#resolve}. */
  public String transactionId() {
    return transactionId;
  }
}
