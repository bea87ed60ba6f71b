package dev.keelson.client.internal.editing;

import dev.keelson.client.InDoubtException;
import dev.keelson.client.Outcome;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.SaveAttempt;
import dev.keelson.client.internal.txn.Attempt;
import dev.keelson.client.internal.txn.Doubt;
import dev.keelson.client.internal.txn.Transactions;

/** Finds out what became of a session's attempts to save, and empties the session if they did. */
final class SaveOutcomes {
  private final SessionState state;
  private final Transactions shared;

  SaveOutcomes(SessionState state) {
    this.state = state;
    this.shared = state.shared;
  }

  static String forgotten(String id) {
    return ("The cluster has forgotten whether the save %s committed, and it may have. To go on,"
            + " discard the session's edits, call session.resolve() and see what the database holds.")
        .formatted(id);
  }

  /** A display may resolve a doubt at the same time as the holder of the lock. */
  synchronized void onSaved(SaveAttempt save, long number) {
    if (save.isUndecided()) {
      EditLog saved = state.log;
      state.shownVersions.date(saved);
      state.log = new EditLog(saved.cache);
      save.state = new SaveAttempt.Committed(number);
      state.shownVersions.onSaved(save, number, saved.objects::isUnasked);
      state.shownEntries.onSaved(save, number);
    }
  }

  /** Ends the attempt to save that was last sent, if nothing else has. */
  void onLost() {
    if (state.lastSave.state instanceof SaveAttempt.Sent) {
      state.lastSave.state = new SaveAttempt.Lost();
    }
  }

  /** Asks the cluster, if the attempt is in doubt. */
  void ask(SaveAttempt save) {
    SaveAttempt.State asked = save.state;
    if (!save.isInDoubt()) {
      return;
    }
    Cache cache = state.log.cache;
    Outcome outcome =
        asked instanceof SaveAttempt.InDoubt(String id)
            ? shared.committer.resolve(cache, Doubt.parse(id))
            : new Outcome.Unknown();
    switch (outcome instanceof Outcome.Unknown ? state.keeper.decide(save) : outcome) {
      case Outcome.Committed(long number) -> {
        if (cache.through() < number) {
          state.readIndex(); // Without its edits, a display needs a snapshot that has them.
        }
        if (outcome instanceof Outcome.Unknown) { // Otherwise the cache has been told.
          shared.committer.onEarlierCommit(cache, number);
        }
        onSaved(save, number);
        shared.refiller.awaitOwnWork(shared.fetcher.newDeadline());
      }
      case Outcome.Aborted aborted -> save.state = new SaveAttempt.Lost();
      case Outcome.Unknown unknown -> {
        if (!(asked instanceof SaveAttempt.InDoubt(String id))) {
          return; // It was sent to another database.
        } else if (shared.runner.read(cache, view -> save.isMissingFrom((Attempt) view))) {
          save.state = new SaveAttempt.Lost();
        } else if (save.isUndecided()) {
          throw new InDoubtException(id, forgotten(id), false);
        }
      }
    }
  }

  /** Unlike a restored database, one that has been taken over can say that it lacks a save. */
  void askAfterTakeOver() {
    Cache present = shared.session.cache();
    if (present.followsTakeOver()
        && state.lastSave.state instanceof SaveAttempt.InDoubt(String id)
        && shared.committer.resolve(present, Doubt.parse(id)) instanceof Outcome.Aborted) {
      state.lastSave.state = new SaveAttempt.Lost();
    }
  }

  /** A doubt that nobody can resolve matters only while the session has edits of that save. */
  void dropDoubt() {
    if (state.lastSave.state instanceof SaveAttempt.InDoubt) {
      state.lastSave.state = new SaveAttempt.Forgotten();
    }
  }

  /** A database that was replaced can no longer be asked about a doubt. */
  void settle() {
    if (!state.log.cache.isVoid()) {
      if (state.lastSave.isInDoubt()) {
        ask(state.lastSave);
      }
      state.keeper.noteOutcome();
    } else if (state.log.isEmpty() && !state.keeper.needsRebase()) {
      state.lastSave = new SaveAttempt();
      state.log = new EditLog(shared.session.cache());
    }
  }
}
