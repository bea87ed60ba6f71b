package dev.keelson.client.internal;

import dev.keelson.client.CommitLostException;
import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.LostCommits;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TakeOver;

/** Waits until the second site has something, so that a take-over would keep it. */
record SecondSiteWait(Session session, long timeoutNanos) {
  private static final long POLL_NANOS = 20_000_000;

  void forCommit(long commit) {
    Caller caller = new Caller(session, timeoutNanos);
    awaitMirrored(caller, commit);
    // Asked last, so that no restore can come between.
    if (commit > 0 && commit < Client.restoredAt(caller)) {
      throw new SnapshotTooOldException(
          "Commit %d is from before the database was restored, and may have been lost"
              .formatted(commit));
    }
  }

  private void awaitMirrored(Caller caller, long commit) {
    for (Reply.Mirrored now = ask(caller); ; now = askAgain(caller, "commit " + commit)) {
      if (TakeOver.thatLost(commit, now.takeOvers()) instanceof TakeOver loss) {
        throw new CommitLostException(new LostCommits(loss.lastKept(), commit));
      } else if (now.takeOvers().stream().anyMatch(one -> commit <= one.lastKept())) {
        return;
      } else if (!now.hasSecondSite()) {
        throw new KeelsonException("This database has no second site");
      } else if (now.mirroredIndex() > 0 && now.mirroredCommit() >= commit) {
        return;
      }
    }
  }

  /** For all that has been decided so far. Returns false at once if there is no second site. */
  boolean forEverything() {
    Caller caller = new Caller(session, timeoutNanos);
    Reply.Mirrored first = ask(caller);
    Reply.Mirrored now = first;
    while (now.hasSecondSite() && now.mirroredIndex() < first.index()) {
      now = askAgain(caller, "the last change");
      if (now.takeOvers().size() != first.takeOvers().size()) {
        throw new DatabaseReplacedException("A take-over may have lost the last change");
      }
    }
    return now.hasSecondSite();
  }

  private Reply.Mirrored askAgain(Caller caller, String what) {
    session.platform.newSignal().await(session.platform.nanoTime() + POLL_NANOS);
    if (caller.remainingNanos() < POLL_NANOS) {
      throw new UnavailableException("The second site has not confirmed " + what + " in time");
    }
    return ask(caller);
  }

  private static Reply.Mirrored ask(Caller caller) {
    return caller.call(null, new Request.Mirrored(), Reply.Mirrored.class);
  }
}
