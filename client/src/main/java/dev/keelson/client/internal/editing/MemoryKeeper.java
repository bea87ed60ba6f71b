package dev.keelson.client.internal.editing;

import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.draft.Footprint;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.Evidences;
import dev.keelson.client.internal.editing.log.SaveAttempt;
import dev.keelson.client.internal.session.Session;
import dev.keelson.client.internal.work.Step;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.List;

/** Stores nothing. Its session cannot be reopened after a restore, so it is rebased in place. */
final class MemoryKeeper implements Keeper {
  private final SessionState state;
  private final Session session;

  MemoryKeeper(SessionState state) {
    this.state = state;
    session = state.shared.session;
  }

  /** Asks for the database's origin, without making the edit wait for it. */
  @Override
  public void prepareEdit(boolean isOnline) {
    Cache cache = state.log.cache;
    if (isOnline && cache.origin == 0) {
      session.submit(
          cache,
          new Request.Describe(),
          reply -> {
            if (reply instanceof Reply.Described database) {
              cache.origin = new Lineage(database).origin();
            }
          });
    }
  }

  @Override
  public Step.Evidence evidence(Footprint objects, EditLog log, long seal) {
    return new Step.Evidence(
        0,
        0,
        List.of(),
        Evidences.digests(session, log.cache, objects),
        Evidences.areas(log.cache, objects));
  }

  @Override
  public boolean needsRebase() {
    return state.log.cache.isVoid();
  }

  @Override
  public void rebase() {
    EditLog old = state.log;
    Cache present = session.cache();
    SessionRebase rebase = new SessionRebase(state, present);
    if (old.isEmpty()) {
      state.lastSave = new SaveAttempt();
    } else {
      checkMayMoveTo(present);
    }
    EditLog next = old.isEmpty() ? new EditLog(present) : rebase.ofMemory();
    rebase.rebaseDisplay(next);
    state.replace(next, rebase.formerIds);
    state.renumbered.addAll(rebase.formerIds);
  }

  private void checkMayMoveTo(Cache present) {
    Cache former = state.log.cache;
    if (state.lastSave.isUndecided()) {
      throw new DatabaseReplacedException(
          "The database was restored or replaced while this session's save was in doubt, and may"
              + " have that save. Discard the edits, and see what the database holds.");
    }
    Lineage lineage = Lineage.ask(state.shared, present);
    present.origin = lineage.origin(); // Another restore may come before the next edit.
    if (!lineage.isRelatedTo(session.identityOf(former), former.origin)) {
      throw new DatabaseReplacedException(
          "This session's edits were made in another database, which this one was not restored"
              + " from. They can only be listed and discarded here.");
    }
  }
}
