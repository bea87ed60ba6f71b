package dev.keelson.client.internal.view;

import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Reply;

/** A view whose snapshot never moves. */
public final class PinnedView extends OnlineView implements Snapshot {

  public PinnedView(Session session, Fetcher fetcher, Cache cache) {
    super(session, fetcher, cache);
  }

  /**
   * Waits until its pin is in the log. Returns false if the history has passed its commit first.
   */
  public boolean pinOrClose(Caller caller) {
    try {
      caller.call(cache, session.pinning(snapshot()), Reply.Done.class);
      return true;
    } catch (SnapshotTooOldException e) {
      close();
      return false;
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public void locate(long id, Need need) {
    turnTo(id);
    if (isCached(id, need)) {
      countHit(id);
    } else {
      load(id, need);
    }
  }

  @Override
  protected boolean tryToNoteRead(long id, Page holder) {
    return true;
  }

  @Override
  public boolean needsPin(long nowNanos) {
    return true;
  }

  @Override
  public long commitNumber() {
    return snapshot();
  }

  @Override
  public void scan(Visitor visitor) {
    checkOpen();
    new Scan(session, fetcher, cache, snapshot()).visitAll(visitor);
  }

  @Override
  public void close() {
    closeReading();
  }
}
