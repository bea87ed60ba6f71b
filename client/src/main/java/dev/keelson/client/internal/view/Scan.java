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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Goes through a snapshot, and asks for each stretch while the one before is being visited. */
public final class Scan {
  private final Session session;
  private final Fetcher fetcher;
  private final Cache cache;
  private final long snapshot;
  private List<Version> versions = List.of();
  private long nextId;
  private long toId;
  private long since;
  private @Nullable Exchange ahead;

  public Scan(Session session, Fetcher fetcher, Cache cache, long snapshot) {
    this.session = session;
    this.fetcher = fetcher;
    this.cache = cache;
    this.snapshot = snapshot;
  }

  void visitAll(Snapshot.Visitor visitor) {
    visit(
        0,
        Long.MAX_VALUE,
        Request.Scan.LIVE_OBJECTS,
        stretch ->
            stretch.stream()
                .filter(version -> !cache.format.isHidden(version.id(), version.bytes()))
                .forEach(version -> visitor.visit(version.id(), version.bytes())));
  }

  /**
   * Visits the objects from an id up to the start of a shard, in stretches.
   *
   * @param since as in {@link Request.Scan}
   */
  public void visit(long fromId, long toId, long since, Consumer<List<Version>> visitor) {
    this.nextId = Math.max(fromId, Ids.of(Ids.FIRST_FREE_PAGE, 0));
    this.toId = toId;
    this.since = since;
    while (hasMore()) {
      fetcher.persist(this::awaitNext, fetcher::newDeadline, () -> false);
      visitor.accept(versions);
    }
  }

  private boolean hasMore() {
    return nextId != 0 && nextId < toId;
  }

  private void awaitNext() {
    Exchange exchange = ahead == null ? ask() : ahead;
    ahead = null;
    Reply reply = new Caller(session, fetcher.newDeadline()).finish(exchange);
    Reply.Scanned scanned = Caller.expect(reply, Reply.Scanned.class);
    versions = scanned.versions();
    nextId = scanned.nextId();
    ahead = hasMore() ? ask() : null;
  }

  private Exchange ask() {
    return session.submit(cache, new Request.Scan(snapshot, nextId, since), null);
  }
}
