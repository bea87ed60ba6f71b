package dev.keelson.site;

import dev.keelson.client.internal.session.Liveness;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Call;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Version;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Takes the calls of a site node's workstations, checks who may make them, and hands each on. */
final class SiteSessions {
  private static final long LEASE_TICKS =
      Limits.SESSION_LEASE_MILLIS * 1_000_000 / Liveness.TICK_NANOS;

  private final SiteNode node;
  private final SharedReadIndex readIndex;
  private final Set<SiteSession> all = new LinkedHashSet<>();
  private final Set<SiteSession> waiting = new LinkedHashSet<>();
  private Set<String> revoked = Set.of();

  SiteSessions(SiteNode node, SharedReadIndex readIndex) {
    this.node = node;
    this.readIndex = readIndex;
  }

  int openCount() {
    return (int) all.stream().filter(session -> session.isOpen).count();
  }

  void add(SiteSession session) {
    all.add(session);
  }

  void close(SiteSession session) {
    all.remove(session);
    waiting.remove(session);
    session.close();
    node.fetches().onClosed(session);
  }

  void closeAll(Predicate<SiteSession> which) {
    all.stream().filter(which).toList().forEach(this::close);
  }

  void onRevoked(List<String> names) {
    revoked = Set.copyOf(names);
    closeAll(this::isRevoked);
  }

  private boolean isRevoked(SiteSession session) {
    return revoked.contains(session.link.name())
        || (!session.link.key().isEmpty() && revoked.contains(session.link.key()));
  }

  void tick() {
    all.forEach(session -> session.silentTicks++);
    closeAll(session -> session.silentTicks > LEASE_TICKS);
  }

  void onCall(SiteSession session, Call call) {
    session.silentTicks = 0;
    if (session.isClosed()
        || isRevoked(session)
        || session.callsInFlight + session.early.size() > 3 * Limits.CALLS_IN_FLIGHT) {
      close(session);
    } else if (call.request() instanceof Request.Heartbeat) {
      session.link.send(new Answer(call.id(), null, Reply.DONE));
    } else if (call.request() instanceof Request.Admin.DescribeSite) {
      session.link.send(new Answer(call.id(), null, node.report()));
    } else {
      session.early.add(call);
      serveDue(session);
    }
  }

  /** The site node has moved on, or has begun to serve. */
  void onAdvanced() {
    if (!waiting.isEmpty()) {
      List<SiteSession> due = List.copyOf(waiting);
      waiting.clear();
      due.forEach(this::serveDue);
    }
  }

  private void serveDue(SiteSession session) {
    while (session.early.peek() instanceof Call call) {
      if (!node.isServing()
          || (call.request() instanceof Request.Await(long number)
              && number > node.cache().through())) {
        waiting.add(session);
        return;
      }
      session.early.remove();
      if (call.request() instanceof Request.Forget forget) {
        session.forget(forget);
      } else if (!(call.request() instanceof Request.Await)) {
        session.callsInFlight++;
        serve(session, call.id(), call.request());
      }
    }
  }

  private void serve(SiteSession session, long call, Request request) {
    switch (request) {
      case Request.Open open when !session.isOpen -> open(session, call, open);
      case Request.Sync sync when session.isOpen -> sync(session, call, sync);
      case Request.Refresh refresh when session.isOpen ->
          session.answer(call, new Reply.Refreshed(newerThan(refresh.wanted())));
      case Request.Fetch fetch when session.isOpen -> fetch(session, call, fetch);
      case Request.Watch watch when session.isOpen -> {
        session.watch(watch.objects());
        session.answer(call, Reply.DONE);
      }
      default ->
          session.refuse(
              call,
              Reason.INVALID,
              "This is a site node. Give the addresses of the cluster's nodes");
    }
  }

  /**
   * The request names the place at which the workstation's gateway has just welcomed it. Both must
   * be in one history (I10). A new epoch may only not have been heard of yet.
   */
  private void open(SiteSession session, long call, Request.Open request) {
    Runnable decide =
        () -> {
          session.isOpen = node.hasPassed(request);
          if (session.isOpen) {
            session.answer(call, Reply.DONE);
          } else {
            session.refuse(
                call,
                Reason.UNAVAILABLE,
                "it is a site node. Give the addresses of the nodes of its cluster");
          }
        };
    if (node.hasPassed(request)) {
      decide.run();
    } else {
      readIndex.await(_ -> decide.run());
    }
  }

  /** The cluster would deny it too, together with any other fetch that shared its call. */
  private void fetch(SiteSession session, long call, Request.Fetch request) {
    for (PageQuery query : request.queries()) {
      if (!node.rights().mayRead(query.page())) {
        session.answer(call, node.rights().denialOf(query));
        return;
      }
    }
    node.fetches().add(session, call, request);
  }

  private void sync(SiteSession session, long call, Request.Sync request) {
    readIndex.await(
        reply ->
            session.answer(
                call,
                reply instanceof Reply.Synced
                    ? new Reply.Synced(newerThan(request.wanted()))
                    : reply));
  }

  /** The newer versions of objects that a workstation wants, as far as they are at hand. */
  private List<Version> newerThan(List<Request.Held> wanted) {
    SiteCache cache = node.cache();
    List<Version> found = new ArrayList<>();
    long bytes = 0;
    for (Request.Held held : wanted.subList(0, Math.min(wanted.size(), Request.Held.MAX_WANTED))) {
      if (bytes < Limits.FETCH_BYTES
          && cache.pages.get(Ids.page(held.id())) instanceof CachedPage page
          && cache.find(page, Ids.slot(held.id()), cache.through()) instanceof Version newest
          && newest.number() > held.number()
          && newest.kind() != Version.Kind.WITHHELD) {
        found.add(cache.shorten(newest, held.number()));
        bytes += found.getLast().bytes().length;
      }
    }
    return found;
  }
}
