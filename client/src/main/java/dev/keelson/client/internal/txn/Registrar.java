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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets the client an incarnation when it first needs one, and another when that one is spent. One
 * thread asks and the others wait, since each incarnation pushes an older one out of the ledger.
 * The answer itself wakes them, since the thread that asked may not get to run.
 */
final class Registrar {
  private final Session session;
  private final List<Platform.Signal> waiting = new ArrayList<>();
  private volatile @Nullable Incarnation current;

  /** Who is asking now. The client's lock guards this and {@link #waiting}. */
  private @Nullable Caller asker;

  Registrar(Session session) {
    this.session = session;
  }

  Incarnation incarnation(Cache cache, Caller caller) {
    while (true) {
      if (cache.isVoid()) {
        throw new DatabaseReplacedException();
      } else if (current instanceof Incarnation known && known.isUsable()) {
        return known;
      }
      Platform.Signal answered = null;
      try (var held = session.lock()) {
        if (current instanceof Incarnation known && known.isUsable()) {
          continue;
        } else if (asker != null) {
          answered = session.platform.newSignal();
          waiting.add(answered);
        } else {
          asker = caller;
        }
      }
      if (answered == null) {
        ask(cache, caller);
      } else if (!answered.await(caller.deadlineNanos())) {
        caller.checkTime();
      }
    }
  }

  private void ask(Cache cache, Caller caller) {
    Consumer<Reply> onReply =
        reply -> {
          if (reply instanceof Reply.Registered registered && caller.equals(asker)) {
            current = new Incarnation(registered.client(), cache);
            endAsking(caller);
          }
        };
    try {
      Reply reply = caller.finish(session.submit(cache, new Request.Register(), onReply));
      Caller.expect(reply, Reply.Registered.class);
    } finally {
      try (var held = session.lock()) { // Needs no memory, unlike a lambda.
        endAsking(caller);
      }
    }
  }

  private void endAsking(Caller caller) {
    if (caller.equals(asker)) {
      asker = null;
      waiting.forEach(Platform.Signal::raise);
      waiting.clear();
    }
  }
}
