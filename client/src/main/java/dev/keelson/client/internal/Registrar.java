package dev.keelson.client.internal;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import org.jspecify.annotations.Nullable;

/** Gets the client an incarnation when it first needs one, and another when that one is spent. */
final class Registrar {
  private final Session session;
  private @Nullable Incarnation current;

  Registrar(Session session) {
    this.session = session;
  }

  Incarnation incarnation(Cache cache, Caller caller) {
    Incarnation known = usable(cache);
    if (known != null) {
      return known;
    }
    long id = caller.call(cache, new Request.Register(), Reply.Registered.class).client();
    synchronized (session) {
      Incarnation winner = usable(cache);
      current = winner != null ? winner : new Incarnation(id, cache);
      return current;
    }
  }

  private @Nullable Incarnation usable(Cache cache) {
    synchronized (session) {
      if (cache.isVoid()) {
        throw new HistoryChangedException();
      }
      return current != null && current.isUsable() ? current : null;
    }
  }
}
