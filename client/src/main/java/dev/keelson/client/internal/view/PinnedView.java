package dev.keelson.client.internal.view;

import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Page;
import dev.keelson.client.internal.session.Session;

/** A view whose snapshot never moves. */
public final class PinnedView extends OnlineView implements Snapshot {

  public PinnedView(Session session, Fetcher fetcher, Cache cache) {
    super(session, fetcher, cache);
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
