package dev.keelson.client.internal.session;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.MalformedException;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TakeOver;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a connection's answers in the order in which they arrive (I5): each one's changes to the
 * cache, then its reply to the call, and then its news to the participants. Only this class moves
 * or replaces the cache in a session.
 *
 * <p>The client's lock guards it. The cache, and when it moved, may be read without.
 */
final class AnswerApplier {
  private final Platform platform;
  private final CallQueue calls;
  private final Failover failover;
  private final Heartbeats heartbeats;
  private final LockKeepAlive lockKeepAlive;
  private final IdentityCheck identities;
  private final Liveness liveness;
  private final Leases leases;
  private final RoundTrips roundTrips;
  private final UsageMeter usage;
  private final Counters counters;
  private final List<Session.Participant> participants;
  final LossNotices losses;
  private volatile Cache cache;
  private volatile long movedAtNanos;

  /** As of the last session's start. */
  List<TakeOver> takeOvers = List.of();

  AnswerApplier(
      Platform platform,
      CallQueue calls,
      Failover failover,
      Heartbeats heartbeats,
      LockKeepAlive lockKeepAlive,
      IdentityCheck identities,
      Liveness liveness,
      Leases leases,
      RoundTrips roundTrips,
      UsageMeter usage,
      Counters counters,
      List<Session.Participant> participants,
      Cache cache) {
    this.platform = platform;
    this.calls = calls;
    this.failover = failover;
    this.heartbeats = heartbeats;
    this.lockKeepAlive = lockKeepAlive;
    this.identities = identities;
    this.liveness = liveness;
    this.leases = leases;
    this.roundTrips = roundTrips;
    this.usage = usage;
    this.counters = counters;
    this.participants = participants;
    this.cache = cache;
    losses = new LossNotices(platform);
  }

  Cache cache() {
    return cache;
  }

  long movedAtNanos() {
    return movedAtNanos;
  }

  /** Returns the call that was answered, for the caller to wake once it has left the lock. */
  @Nullable Exchange apply(Connection from, Answer answer) {
    Reply reply = answer.reply();
    Answer.Changes changes = answer.changes();
    long now = platform.nanoTime();
    // It stays in flight until all is done, so that it is lost if anything here throws.
    Exchange exchange = calls.inFlight(answer.id());
    boolean isGateways = exchange == null || !exchange.isAtSite;
    // A push shows only that the gateway can speak, not that it hears.
    if (answer.id() != 0 && isGateways) {
      calls.onHeard(now);
      liveness.onReply(reply);
    }
    if (exchange != null && exchange.request instanceof Request.Open) {
      calls.complete(answer.id());
      open(from, reply, changes);
      return null;
    }
    if (exchange != null && isGateways) {
      roundTrips.onAnswer(exchange.sentNanos, now, exchange.request instanceof Request.Heartbeat);
      liveness.onRoundTrip(now - exchange.sentNanos);
      calls.onDistance(roundTrips.shortestNanos());
    } else if (exchange != null && exchange.request instanceof Request.Fetch) {
      roundTrips.onFetchAtSite(now - exchange.sentNanos);
    }
    if (reply instanceof Reply.Stamp stamp) {
      leases.onStamp(stamp, exchange == null ? now : exchange.sentNanos, now);
    } else if (reply instanceof Reply.Revoked notice) {
      identities.onRevoked(from.address, notice);
    } else if (reply instanceof Reply.Scope scope) {
      cache.setRights(scope.rights());
    } else if (reply instanceof Reply.Sites listed && failover.usesSites()) {
      failover.onSitesListed(listed);
    } else if (from.open && isGateways && Liveness.showsQuorum(reply)) {
      lockKeepAlive.onQuorum();
    }
    if (changes != null && from.open) {
      cache.advance(changes);
      movedAtNanos = now;
    }
    if (exchange != null) {
      if (isGateways) {
        calls.onAnswered(answer.id(), exchange.request, reply, now);
      }
      usage.onAnswered(exchange, reply, now);
      if (exchange.onReply != null) {
        exchange.onReply.accept(reply);
      }
      exchange.reply = reply;
    }
    cache.store.trim();
    for (Session.Participant participant : participants) {
      participant.onNews(answer);
      participant.onAnswer();
    }
    calls.complete(answer.id());
    calls.sendQueued();
    failover.afterAnswer(from, reply);
    return exchange;
  }

  /** Bytes of a large answer have come. */
  void onProgress() {
    long now = platform.nanoTime();
    calls.onProgress(now);
    liveness.onProgress();
    leases.onProgress(now);
  }

  private void open(Connection from, Reply reply, Answer.@Nullable Changes changes) {
    if (reply instanceof Reply.Refused refused) {
      failover.onRefused(from, refused);
      return;
    }
    if (!(reply instanceof Reply.Welcome welcome) || changes == null) {
      throw new MalformedException("a session was opened with " + reply);
    }
    if (!failover.accept(from, welcome, changes.through(), cache.identity() == 0)) {
      return;
    }
    // Pages, locks and registrations can be lost without any commit.
    boolean missedTakeOver = counters.sessions() > 0 && !takeOvers.equals(welcome.takeOvers());
    takeOvers = welcome.takeOvers();
    boolean isOwn = welcome.identity() == cache.identity();
    boolean hasLostCommits =
        isOwn && losses.check(cache.picture.lastOwnCommit(), welcome.takeOvers());

    if (cache.identity() != 0
        && (missedTakeOver || hasLostCommits || !(isOwn && welcome.trusted()))) {
      cache =
          cache.replace(!isOwn ? 0 : welcome.trusted() ? cache.through() : welcome.sharedThrough());
    }
    cache.setRights(welcome.scope().rights());
    if (cache.identity() == 0) {
      cache.moveTo(welcome.identity(), changes.epoch(), changes.through());
    }
    cache.advance(changes);
    failover.onOpened(from, welcome);
    movedAtNanos = platform.nanoTime();
    counters.onSession();
    participants.forEach(Session.Participant::onOpened);
    if (counters.sessions() > 1) {
      heartbeats.send();
      lockKeepAlive.onQuorum();
    }
    calls.sendQueued();
  }
}
