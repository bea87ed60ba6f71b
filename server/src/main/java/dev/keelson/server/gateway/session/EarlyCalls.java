package dev.keelson.server.gateway.session;

import dev.keelson.protocol.Call;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.LedgerView;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Calls that wait for this gateway to see a commit which their client has heard of elsewhere. */
public final class EarlyCalls {
  private final LedgerView feed;
  private final Sessions sessions;
  private final BiConsumer<Session, Call> dispatcher;

  /** Each queue begins with a {@link Request.Await}. */
  private final Map<Session, ArrayDeque<Call>> waiting = new LinkedHashMap<>();

  public EarlyCalls(LedgerView feed, Sessions sessions, BiConsumer<Session, Call> dispatcher) {
    this.feed = feed;
    this.sessions = sessions;
    this.dispatcher = dispatcher;
  }

  /** Dispatches a call, now or in its turn. */
  public void onCall(Session session, Call call) {
    ArrayDeque<Call> queue = waiting.isEmpty() ? null : waiting.get(session);
    if (queue != null && !(call.request() instanceof Request.Heartbeat)) {
      queue.add(call);
      if (queue.size() > 2 * Limits.CALLS_IN_FLIGHT) {
        sessions.close(session);
      }
    } else if (mustWait(call)) {
      waiting.put(session, new ArrayDeque<>(List.of(call)));
    } else {
      dispatch(session, call);
    }
  }

  public void step() {
    if (!waiting.isEmpty()) {
      waiting.entrySet().removeIf(entry -> drain(entry.getKey(), entry.getValue()));
    }
  }

  /** Tells whether nothing is left to wait. */
  private boolean drain(Session session, ArrayDeque<Call> queue) {
    while (!session.closed && !queue.isEmpty() && !mustWait(queue.element())) {
      dispatch(session, queue.remove());
    }
    return session.closed || queue.isEmpty();
  }

  private boolean mustWait(Call call) {
    return call.request() instanceof Request.Await(long number)
        && number > feed.ledger().commitNumber();
  }

  private void dispatch(Session session, Call call) {
    if (!(call.request() instanceof Request.Await)) {
      dispatcher.accept(session, call);
    }
  }
}
