package dev.keelson.server.gateway;

import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Principal;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Takes one reservation at the sequencer for all of this gateway's updates that wait to read the
 * same hot objects. The leader's work then grows with the gateways, and not with the readers.
 *
 * <p>A pool takes members until its grant comes. It is released when each of them has sent its
 * commit to the sequencer, given up, or run out of time. Writers wait for the slowest of hundreds
 * of readers, so the time allowed adapts to leave out the slowest few.
 */
final class ReaderPools {
  /** The share of readers that are not waited for. They lose only if a change is waiting. */
  private static final double LATE_SHARE = 0.03;

  /** By how much one late reader lengthens the time allowed. */
  private static final double ADAPTATION = 0.03;

  // The bounds of the time allowed, as a share of the limit that a reader asks for.
  private static final double MIN_ALLOWANCE = 0.2;
  private static final double MAX_ALLOWANCE = 2;

  /**
   * Readers up to this long share a pool. Longer ones do if they are alike within a factor of 2.
   */
  private static final long SHORT_HOLD_MILLIS = 64;

  private static final int MAX_POOLED_PAGES = 64;
  private static final long LEASE_MICROS = Limits.RESERVATION_LEASE_MILLIS * 1000;

  private record Kind(List<Long> pagesAndMasks, int lengthClass) {}

  private final AgentContext context;
  private final Forwarder forwarder;
  private final Principal principal;
  private final Map<Kind, Pool> waiting = new LinkedHashMap<>();
  private final Set<Pool> pools = new LinkedHashSet<>();
  private final Long2ObjectOpenHashMap<Member> members = new Long2ObjectOpenHashMap<>();

  /** The members that have been granted, and some that have left. */
  private final PriorityQueue<Member> running =
      new PriorityQueue<>(Comparator.comparingLong(member -> member.deadlineMicros));

  /** For short readers and for long ones, whose times are made of different things. */
  private final double[] allowances = {1, 1};

  ReaderPools(AgentContext context, Forwarder forwarder) {
    this.context = context;
    this.forwarder = forwarder;
    this.principal = new Principal("node-" + context.node(), Principal.Role.WRITER);
  }

  /** Whether the request only reads a few objects, and so can share a reservation. */
  boolean takes(Request.Reserve request) {
    return request.exclusive().pageCount() == 0
        && request.holdMillis() > 0
        && !request.firm()
        && request.shared().pageCount() <= MAX_POOLED_PAGES
        && members.size() < Forwarder.MAX_IN_FLIGHT
        && !members.containsKey(request.reservation());
  }

  /** Hands on the sequencer's reply, which is {@link Reply.Done} for a grant. */
  void join(Session session, Request.Reserve request, Consumer<Reply> then) {
    Kind kind = kindOf(request);
    Pool pool = waiting.computeIfAbsent(kind, _ -> new Pool(kind, request));
    Member member = new Member(session, request, pool, then);
    members.put(request.reservation(), member);
    pool.members.add(member);
    context.count(Counter.RESERVATIONS_POOLED);
  }

  /** Notes that a commit has been sent to the sequencer, which ends its reservation. */
  void onAsked(Session session, long reservation) {
    if (members.get(reservation) instanceof Member member && member.session.equals(session)) {
      adapt(member.pool, false);
      leave(member);
    }
  }

  /** Ends a reservation of any kind that no commit will end. */
  void release(Session session, long reservation) {
    if (members.get(reservation) instanceof Member member && member.session.equals(session)) {
      leave(member);
    } else if (reservation != 0) {
      forwarder.hint(new PeerMessage.Release(session.name, reservation));
    }
  }

  /** Stops waiting for the members that have run out of time. */
  void step() {
    while (running.peek() instanceof Member first
        && (first.hasLeft || first.deadlineMicros <= context.now())) {
      running.remove();
      if (!first.hasLeft) {
        context.count(Counter.RESERVATIONS_EXPIRED);
        adapt(first.pool, true);
        leave(first);
      }
    }
    if (running.peek() instanceof Member first) {
      context.wakeBy(first.deadlineMicros);
    }
  }

  /** Drops silent members, and renews the pools' leases. Called a few times in a lease. */
  void renew() {
    long since = context.now() - LEASE_MICROS;
    for (Pool pool : List.copyOf(pools)) {
      for (Member member : List.copyOf(pool.members)) {
        if (member.session.closed || member.session.heardMicros < since) {
          context.count(Counter.RESERVATIONS_LAPSED);
          leave(member);
        }
      }
    }
    if (!pools.isEmpty()) {
      long[] ids = pools.stream().mapToLong(pool -> pool.id).toArray();
      forwarder.hint(new PeerMessage.Renew(principal.name(), 0, Reply.Stamp.NONE, ids));
    }
  }

  private static Kind kindOf(Request.Reserve request) {
    ObjectSet objects = request.shared();
    List<Long> pagesAndMasks = new ArrayList<>(2 * objects.pageCount());
    for (int i = 0; i < objects.pageCount(); i++) {
      pagesAndMasks.add(objects.page(i));
      pagesAndMasks.add(objects.mask(i));
    }
    long lengths = bounded(request.holdMillis()) / SHORT_HOLD_MILLIS;
    return new Kind(pagesAndMasks, Long.SIZE - Long.numberOfLeadingZeros(lengths));
  }

  private static long bounded(long millis) {
    return Math.clamp(millis, 0, Limits.RESERVATION_LIFE_MILLIS);
  }

  /** Late and timely readers push in opposite directions, and balance at {@link #LATE_SHARE}. */
  private void adapt(Pool pool, boolean late) {
    double change = ADAPTATION * ((late ? 1 : 0) - LATE_SHARE);
    int index = pool.allowanceIndex();
    allowances[index] = Math.clamp(allowances[index] * (1 + change), MIN_ALLOWANCE, MAX_ALLOWANCE);
  }

  private void leave(Member member) {
    member.hasLeft = true;
    members.remove(member.request.reservation());
    Pool pool = member.pool;
    pool.members.remove(member);
    if (!pool.isAnswered) {
      member.then.accept(new Reply.Refused(Reply.Reason.OVERLOADED, "The reservation has ended"));
    }
    if (pool.members.isEmpty()) {
      waiting.remove(pool.kind, pool);
      pools.remove(pool);
      forwarder.hint(new PeerMessage.Release(principal.name(), pool.id));
    }
  }

  private static final class Member {
    final Session session;
    final Request.Reserve request;
    final Pool pool;
    final Consumer<Reply> then;
    long deadlineMicros;
    boolean hasLeft;

    Member(Session session, Request.Reserve request, Pool pool, Consumer<Reply> then) {
      this.session = session;
      this.request = request;
      this.pool = pool;
      this.then = then;
    }
  }

  private final class Pool {
    final Kind kind;
    final long id = context.uniqueId();
    final Set<Member> members = new LinkedHashSet<>();
    boolean isAnswered;

    /** The sequencer's own limit matters only if this gateway stalls. */
    Pool(Kind kind, Request.Reserve first) {
      this.kind = kind;
      pools.add(this);
      long limitMillis = 3 * (SHORT_HOLD_MILLIS << kind.lengthClass);
      forwarder.forward(
          principal,
          new Request.Reserve(
              id,
              first.shared(),
              ObjectSet.EMPTY,
              first.holdMillis(),
              limitMillis,
              List.of(),
              false),
          members::isEmpty,
          this::onAnswer);
    }

    int allowanceIndex() {
      return Math.min(kind.lengthClass, 1);
    }

    private void onAnswer(Reply reply) {
      isAnswered = true;
      waiting.remove(kind, this);
      double allowance = allowances[allowanceIndex()];
      for (Member member : List.copyOf(members)) {
        member.then.accept(reply);
        if (reply instanceof Reply.Done) {
          member.deadlineMicros =
              context.now() + (long) (1000 * allowance * bounded(member.request.limitMillis()));
          running.add(member);
        } else {
          leave(member);
        }
      }
    }
  }
}
