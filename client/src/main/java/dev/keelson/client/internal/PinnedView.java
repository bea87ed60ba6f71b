package dev.keelson.client.internal;

import dev.keelson.client.Snapshot;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;

/** A view whose snapshot never moves. */
final class PinnedView extends OnlineView implements Snapshot {
  private final long timeoutNanos;

  PinnedView(Session session, Fetcher fetcher, Cache cache, long timeoutNanos) {
    super(session, fetcher, cache);
    this.timeoutNanos = timeoutNanos;
  }

  @Override
  void locate(long id, Need need) {
    turnTo(id);
    if (isCached(id, need)) {
      countHit(id);
    } else {
      load(id, need);
    }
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
    Exchange next = scanFrom(Ids.of(Ids.FIRST_FREE_PAGE, 0));
    while (next != null) {
      Reply reply = new Caller(session, timeoutNanos).finish(next);
      Reply.Scanned scanned = Caller.expect(reply, Reply.Scanned.class);
      next = scanned.nextId() == 0 ? null : scanFrom(scanned.nextId());
      for (Version version : scanned.versions()) {
        visitor.visit(version.id(), version.bytes());
      }
    }
  }

  @Override
  public void close() {
    endReading();
  }

  private Exchange scanFrom(long id) {
    return session.submit(cache, new Request.Scan(snapshot(), id), null);
  }
}
