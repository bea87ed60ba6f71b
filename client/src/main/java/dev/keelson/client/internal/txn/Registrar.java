package dev.keelson.client.internal.txn;

import dev.keelson.client.DatabaseReplacedException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Caller;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gets the client an incarnation when it first needs one, and another when that one is spent. One
 * thread asks and the others wait, since each incarnation pushes an older one out of the ledger.
 */
final class Registrar {
  private final Session session;
  private final List<Platform.Signal> waiting = new ArrayList<>();
  private @Nullable Incarnation current;
  private boolean asking;

  Registrar(Session session) {
    this.session = session;
  }

  Incarnation incarnation(Cache cache, Caller caller) {
    while (true) {
      Platform.Signal answered = null;
      synchronized (this) {
        if (cache.isVoid()) {
          throw new DatabaseReplacedException();
        } else if (current != null && current.isUsable()) {
          return current;
        } else if (asking) {
          answered = session.platform.newSignal();
          waiting.add(answered);
        }
        asking = true;
      }
      if (answered == null) {
        ask(cache, caller);
      } else if (!answered.await(caller.deadlineNanos())) {
        caller.checkTime();
      }
    }
  }

  private void ask(Cache cache, Caller caller) {
    try {
      long id = caller.call(cache, new Request.Register(), Reply.Registered.class).client();
      synchronized (this) {
        current = new Incarnation(id, cache);
      }
    } finally {
      synchronized (this) {
        asking = false;
        waiting.forEach(Platform.Signal::raise);
        waiting.clear();
      }
    }
  }
}
