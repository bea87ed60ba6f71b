package dev.keelson.client;

/** A take-over by the second site has lost the commit. Nothing of it is in the database. */
public final class CommitLostException extends KeelsonException {
  public CommitLostException(LostCommits lost) {
    super(
        "Commit %d was lost: the second site took over from commit %d"
            .formatted(lost.lastLost(), lost.lastKept()));
  }
}
