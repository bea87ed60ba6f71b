package dev.keelson.client.internal.session;

import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.platform.Platform;
import dev.keelson.protocol.Request;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Sends the calls that keep a session alive and test it: heartbeats, which renew the {@link Leases}
 * and carry the readers' pins, and probes, which show that the gateway reaches the sequencer. The
 * client's lock guards it.
 */
final class Heartbeats {
  private final Platform platform;
  private final CallQueue calls;
  private final Leases leases;
  private final Liveness liveness;
  private final RoundTrips roundTrips;
  private final UsageMeter usage;
  private final Supplier<Cache> cache;
  private boolean probing;
  private long probeNanos;

  Heartbeats(
      Platform platform,
      CallQueue calls,
      Leases leases,
      Liveness liveness,
      RoundTrips roundTrips,
      UsageMeter usage,
      Supplier<Cache> cache) {
    this.platform = platform;
    this.calls = calls;
    this.leases = leases;
    this.liveness = liveness;
    this.roundTrips = roundTrips;
    this.usage = usage;
    this.cache = cache;
  }

  /** A heartbeat with the readers' pins. The caller must send it, or its pins. */
  Request.Heartbeat next() {
    return leases.heartbeat(cache.get().views.pins(platform.nanoTime()), platform::randomLong);
  }

  void send() {
    calls.post(next().with(usage.last()), null);
  }

  /**
   * Sends what is due at this tick.
   *
   * @param wantsPing whether somebody else wants a round trip measured
   * @param isRelying whether the client needs the sequencer even while nothing is asked
   */
  void tick(Connection current, boolean wantsPing, BooleanSupplier isRelying) {
    boolean hasUsage = usage.tick(platform.nanoTime()) && current.open;
    long[] pins = cache.get().views.pins(platform.nanoTime());
    boolean isDue = leases.tick(pins) || hasUsage || liveness.wantsPing() || wantsPing;
    // While one ping waits in a silent node's queue, another would only lengthen that.
    boolean isNeedless =
        liveness.isSilent() && calls.heartbeatWaitNanos() > 0 && leases.holdsNothing(pins);
    if (!isNeedless && (isDue || roundTrips.takePing())) {
      send();
    }
    if (current.open && !probing && liveness.wantsProbe(isRelying.getAsBoolean())) {
      probe(current);
    }
  }

  /** The calls in flight are lost. */
  void onLost() {
    probing = false;
  }

  /** How long a probe has lately taken. */
  long probeNanos() {
    return probeNanos;
  }

  private void probe(Connection current) {
    probing = true;
    long sentNanos = platform.nanoTime();
    Exchange probe = new Exchange(Request.Sync.PLAIN, null, reply -> onProbed(sentNanos), null);
    probe.isProbe = true;
    calls.send(probe);
    if (current.hasSite() && cache.get().picture.isKept()) {
      calls.post(Request.Sync.PLAIN, null); // Only the site node's answers bring changes.
    }
  }

  private void onProbed(long sentNanos) {
    probing = false;
    probeNanos = Math.max(platform.nanoTime() - sentNanos, probeNanos / 2);
  }
}
