package dev.keelson.server.shard;

import dev.keelson.protocol.Limits;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The snapshots that clients are still reading, each under a lease that their gateways renew. */
final class Pins {
  private static final long LEASE_MICROS = Limits.SESSION_LEASE_MILLIS * 1000;

  /** A pin that has not been heard of for this long is probably of a snapshot that was closed. */
  private static final long RENEWED_MICROS = 3_500_000;

  private final CoreContext context;
  private final LedgerView feed;

  /** By snapshot, when its pin expires. */
  private final TreeMap<Long, Long> expiries = new TreeMap<>();

  /** By snapshot, when this node first heard of its pin. */
  private final Map<Long, Long> starts = new HashMap<>();

  private final Set<Long> lasting = new TreeSet<>();

  Pins(CoreContext context, LedgerView feed) {
    this.context = context;
    this.feed = feed;
  }

  int size() {
    return expiries.size();
  }

  void renew(PeerMessage.Pins wanted) {
    for (long snapshot : wanted.snapshots()) {
      expiries.put(snapshot, context.now() + LEASE_MICROS);
      if (context.now() - starts.computeIfAbsent(snapshot, _ -> context.now()) > RENEWED_MICROS) {
        lasting.add(snapshot);
      }
    }
    if (wanted.relay()) {
      PeerMessage.Pins relayed = new PeerMessage.Pins(wanted.snapshots(), false);
      feed.members().forEach(node -> context.send(node, relayed));
    }
  }

  /**
   * Tells a peer that is about to copy a shard or its history, and may not have heard from the
   * gateways yet. It does not pass them on, so two nodes cannot keep a pin alive between them.
   */
  void tell(int peer) {
    long[] renewed =
        expiries.entrySet().stream()
            .filter(pin -> pin.getValue() > unrenewedExpiry())
            .mapToLong(Map.Entry::getKey)
            .toArray();
    if (renewed.length > 0) {
      context.send(peer, new PeerMessage.KnownPins(renewed));
    }
  }

  void onTold(PeerMessage.KnownPins known) {
    for (long snapshot : known.snapshots()) {
      expiries.merge(snapshot, unrenewedExpiry(), Math::max);
      starts.putIfAbsent(snapshot, context.now());
    }
  }

  boolean holds(long snapshot) {
    return expiries.getOrDefault(snapshot, Long.MIN_VALUE) > unrenewedExpiry()
        || hasLasted(snapshot);
  }

  /** The lowest pin at or above a number, or {@link Long#MAX_VALUE}. */
  long named(long from) {
    return Objects.requireNonNullElse(expiries.ceilingKey(from), Long.MAX_VALUE);
  }

  boolean hasLasted(long snapshot) {
    return lasting.contains(snapshot);
  }

  long heldMicros(long snapshot) {
    return hasLasted(snapshot) ? RENEWED_MICROS : 0;
  }

  boolean wasHeldAbout(long snapshot, long micros) {
    return starts.getOrDefault(snapshot, Long.MAX_VALUE) <= micros + RENEWED_MICROS;
  }

  void expire() {
    expiries.values().removeIf(expiry -> expiry < context.now());
    starts.keySet().retainAll(expiries.keySet());
    lasting.retainAll(expiries.keySet());
  }

  /** A pin that expires no later than this is no longer being renewed. */
  private long unrenewedExpiry() {
    return context.now() + LEASE_MICROS - RENEWED_MICROS;
  }
}
