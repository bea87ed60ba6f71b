package dev.keelson.client.internal.view;

import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Exchange;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view whose snapshot never moves. */
public final class PinnedView extends OnlineView implements Snapshot {
  private final long timeoutNanos;

  public PinnedView(Session session, Fetcher fetcher, Cache cache, long timeoutNanos) {
    super(session, fetcher, cache);
    this.timeoutNanos = timeoutNanos;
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
    Scan scan = new Scan();
    while (scan.hasMore) {
      persist(scan::awaitNext);
      for (Version version : scan.versions) {
        visitor.visit(version.id(), version.bytes());
      }
    }
  }

  @Override
  public void close() {
    endReading();
  }

  /** Goes through the database, and asks for each stretch while the one before is being visited. */
  private final class Scan {
    List<Version> versions = List.of();
    boolean hasMore = true;
    private long nextId = Ids.of(Ids.FIRST_FREE_PAGE, 0);
    private @Nullable Exchange ahead;

    void awaitNext() {
      Exchange exchange = ahead == null ? ask() : ahead;
      ahead = null;
      Reply reply = new Caller(session, timeoutNanos).finish(exchange);
      Reply.Scanned scanned = Caller.expect(reply, Reply.Scanned.class);
      versions = scanned.versions();
      nextId = scanned.nextId();
      hasMore = nextId != 0;
      ahead = hasMore ? ask() : null;
    }

    private Exchange ask() {
      return session.submit(cache, new Request.Scan(snapshot(), nextId), null);
    }
  }
}
