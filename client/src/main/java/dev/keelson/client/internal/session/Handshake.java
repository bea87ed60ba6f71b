package dev.keelson.client.internal.session;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Request.Open.Wanted;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a gateway for a session, and judges whether the database that answers is one that the client
 * may use (I10). The client's lock guards it.
 */
final class Handshake {
  final IdentityCheck identities;
  private final Dialer dialer;
  private final ConnectionGuard guard;
  private final CallQueue calls;
  private final Supplier<Cache> cache;
  private final List<IdentityProbe> probes = new ArrayList<>();
  private boolean operator;
  private Wanted wanted;

  Handshake(
      ClientOptions options,
      Dialer dialer,
      ConnectionGuard guard,
      CallQueue calls,
      Supplier<Cache> cache) {
    this.identities = new IdentityCheck(options.addresses());
    this.dialer = dialer;
    this.guard = guard;
    this.calls = calls;
    this.cache = cache;
    this.wanted = options.rehearsal() ? Wanted.REHEARSAL : Wanted.LIVE;
  }

  void openAsOperator() {
    operator = true;
  }

  void acceptEitherKind() {
    wanted = Wanted.EITHER;
  }

  /** The request for a session that goes on from where the cache stands. */
  Request opening() {
    Cache history = cache.get();
    return opening(history.identity(), history.epoch(), history.through());
  }

  Request opening(long identity, long epoch, long number) {
    return new Request.Open(identity, epoch, number, operator, wanted);
  }

  /** Sends the first calls of a connection to this address. */
  void begin(String address) {
    if (identities.wantsIdentities()) {
      calls.post(
          new Request.Admin.Status(),
          reply -> {
            if (reply instanceof Reply.Status answer) {
              identities.onIdentified(address, answer.status().identity());
            }
          });
    }
    calls.post(opening(), null);
    calls.flushLater();
  }

  boolean isOwn(Reply.Welcome welcome) {
    return welcome.identity() == cache.get().identity();
  }

  /** Why the client may not take this session, or null if it may. */
  @Nullable String objection(String address, Reply.Welcome welcome, long through) {
    List<String> bothSites = new ArrayList<>(welcome.gateways());
    bothSites.addAll(welcome.mirrors());
    return identities.objection(
        cache.get().identity(), address, welcome.identity(), bothSites, through);
  }

  /**
   * After an objection, asks the untried addresses which database they hold, if that could settle
   * it. Tells whether it has begun to.
   *
   * @param onProbed is run whenever one of them has answered or failed
   */
  boolean startProbes(Runnable onProbed) {
    if (!probes.isEmpty() || !identities.wantsIdentities()) {
      return false;
    }
    identities
        .untried()
        .forEach(at -> probes.add(new IdentityProbe(dialer, guard, identities, at, onProbed)));
    return !probes.isEmpty();
  }

  void closeProbes() {
    probes.forEach(IdentityProbe::close);
    probes.clear();
  }
}
