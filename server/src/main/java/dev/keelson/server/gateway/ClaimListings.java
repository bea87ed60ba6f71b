package dev.keelson.server.gateway;

import dev.keelson.protocol.ClaimCall;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.gateway.session.Sessions;
import dev.keelson.server.support.AgentContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Forwards the questions about claims whose answers can take megabytes, a few at a time. So the
 * answers fill neither the leader's heap nor this node's. Sessions take turns.
 */
final class ClaimListings {
  private static final int MAX_UNDER_WAY = 2;

  /** One that has not had its turn by then is refused, and its client backs off. */
  private static final long MAX_WAIT_MICROS = 5_000_000;

  private record Listing(Session session, long call, Request.Claims request, long arrivedMicros) {}

  private final AgentContext context;
  private final Sessions sessions;
  private final Forwarder forwarder;
  private final List<Listing> underWay = new ArrayList<>();

  /** No queue is empty. */
  private final SequencedMap<Session, ArrayDeque<Listing>> waiting = new LinkedHashMap<>();

  ClaimListings(AgentContext context, Sessions sessions, Forwarder forwarder) {
    this.context = context;
    this.sessions = sessions;
    this.forwarder = forwarder;
  }

  /** Not {@link ClaimCall.Broken}, which every commit without writes asks. */
  static boolean takes(Request.Claims request) {
    return request.call() instanceof ClaimCall.Show || request.call() instanceof ClaimCall.After;
  }

  void add(Session session, long call, Request.Claims request) {
    waiting
        .computeIfAbsent(session, _ -> new ArrayDeque<>())
        .add(new Listing(session, call, request, context.now()));
    forwardNext();
  }

  void tick() {
    underWay.removeIf(listing -> listing.session.closed);
    waiting.keySet().removeIf(session -> session.closed);
    for (ArrayDeque<Listing> queue : waiting.values()) {
      while (queue.peek() instanceof Listing oldest
          && context.now() > oldest.arrivedMicros + MAX_WAIT_MICROS) {
        queue.remove();
        sessions.refuse(
            oldest.session,
            oldest.call,
            Reason.OVERLOADED,
            "Too many listings of claims are waiting");
      }
    }
    waiting.values().removeIf(ArrayDeque::isEmpty);
    forwardNext();
  }

  private void forwardNext() {
    while (underWay.size() < MAX_UNDER_WAY && !waiting.isEmpty()) {
      ArrayDeque<Listing> queue = waiting.pollFirstEntry().getValue();
      Listing next = queue.remove();
      if (!queue.isEmpty()) {
        waiting.put(next.session, queue);
      }
      underWay.add(next);
      forwarder.forward(
          next.session,
          next.request,
          reply -> {
            underWay.remove(next);
            sessions.answer(next.session, next.call, reply);
            forwardNext();
          });
    }
  }
}
