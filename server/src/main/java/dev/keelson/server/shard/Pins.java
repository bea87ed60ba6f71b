package dev.keelson.server.shard;

import dev.keelson.protocol.Limits;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.CoreContext;
import dev.keelson.server.wire.PeerMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The snapshots that clients are still reading, each under a lease that their gateways renew. */
final class Pins {
  private static final long LEASE_MICROS = Limits.SESSION_LEASE_MILLIS * 1000;

  /** A pin that has not been heard of for this long is probably of a snapshot that was closed. */
  private static final long RENEWED_MICROS = 3_500_000;

  private final CoreContext context;
  private final LedgerView feed;

  /** By snapshot, when its pin expires. */
  private final Map<Long, Long> expiries = new TreeMap<>();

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

  /**
   * Those that have been held for some seconds, and so are worth a copy of a shard. A steady run of
   * short reads of old commits would otherwise keep a node copying, and the cluster degraded.
   */
  Set<Long> lasting() {
    return lasting;
  }

  /** Those that were held by about this time, and have neither lasted nor expired yet. */
  Stream<Long> undecidedSince(long micros) {
    return starts.entrySet().stream()
        .filter(pin -> pin.getValue() <= micros + RENEWED_MICROS && !lasting.contains(pin.getKey()))
        .map(Map.Entry::getKey);
  }

  void expire() {
    expiries.values().removeIf(expiry -> expiry < context.now());
    starts.keySet().retainAll(expiries.keySet());
    lasting.retainAll(expiries.keySet());
  }

  /** Those still being renewed come first, and of them the oldest, which has the most to lose. */
  List<Long> byPriority() {
    long renewedExpiry = unrenewedExpiry();
    return expiries.entrySet().stream()
        .sorted(Comparator.comparing(pin -> pin.getValue() < renewedExpiry))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A pin that expires no later than this is no longer being renewed. */
  private long unrenewedExpiry() {
    return context.now() + LEASE_MICROS - RENEWED_MICROS;
  }
}
