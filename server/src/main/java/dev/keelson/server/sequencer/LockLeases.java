package dev.keelson.server.sequencer;

import static dev.keelson.protocol.Limits.LOCK_LEASE_MILLIS;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.Ledger;
import dev.keelson.server.ledger.Locks;
import dev.keelson.server.limits.SequencerLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.PeerMessage;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/**
 * Renews locks. The leader hands out stamps of the log's clock, clients repeat the last that they
 * were given, and a lease runs from that. So a message that was held up, anywhere and for however
 * long, lengthens no lease. No two clocks are compared.
 *
 * <p>A new leader or a lost node makes many clients reconnect at once, so each begins a grace
 * period. See {@link Locks}.
 */
final class LockLeases {
  private static final long PERIOD_MICROS = 250_000;

  /** A new lock needs this much of its lease left, to last until the next heartbeat counts. */
  private static final long LEAST_LEFT_MILLIS = 1_000;

  private final AgentContext context;
  private final SpeculativeState speculative;
  private final Ledger ledger;
  private final long sequencer;

  /** The log's time when this term began. */
  private final long startMillis;

  /**
   * By client, a time at which it was alive, {@code <= ledger.timeMillis()}. It may have no lock
   * yet, since heartbeats can overtake a large request. An entry goes a lease after its time.
   */
  private final Long2LongOpenHashMap aliveMillis = new Long2LongOpenHashMap();

  private final Period renewing = new Period(PERIOD_MICROS);
  private long stampedMillis = Long.MIN_VALUE;

  /** A dead node's link fails again and again, and a grace period costs a pass over all holders. */
  private final Period gracing = new Period(1_000_000);

  private boolean owesGrace = true;

  LockLeases(AgentContext context, SpeculativeState speculative) {
    this.context = context;
    this.speculative = speculative;
    this.ledger = speculative.ledger();
    this.sequencer = ledger.epoch();
    this.startMillis = ledger.timeMillis();
  }

  void onHeartbeat(long client, Reply.Stamp stamp) {
    // An earlier leader's clock may have run on in entries that were never committed.
    long latest = stamp.sequencer() == sequencer ? ledger.timeMillis() : startMillis;
    aliveMillis.mergeLong(client, Math.clamp(stamp.logMillis(), 0, latest), Math::max);
  }

  /** Logs a lock that nothing forbids, unless its client may be dead by now. */
  Reply grant(Request.Lock request) {
    long client = request.client();
    onHeartbeat(client, request.stamp());
    long fromMillis =
        Math.max(aliveMillis.get(client), ledger.locks().leaseFromMillis(client).orElse(0));
    if (fromMillis + LOCK_LEASE_MILLIS < ledger.timeMillis() + LEAST_LEFT_MILLIS) {
      return new Reply.Refused(
          Reply.Reason.LOCK_LOST, "The request for that lock took as long as its lease");
    }
    speculative.log(new Command.Lock(client, request.lock(), request.objects()));
    speculative.log(new Command.Lease(new long[] {client}, new long[] {fromMillis}));
    return Reply.DONE;
  }

  /**
   * Says that a lock is held only while it keeps others out. The holder of a lapsed one backs off
   * and asks again, until its heartbeats have restored the lock or somebody else has ended it.
   */
  Reply confirm(long client, long lock) {
    if (!ledger.locks().stands(client, lock)) {
      return new Reply.Refused(Reply.Reason.LOCK_LOST, "That lock has ended");
    }
    return ledger.locks().haveLapsed(client)
        ? new Reply.Refused(Reply.Reason.OVERLOADED, "That lock has lapsed, and is not yet renewed")
        : Reply.DONE;
  }

  void onLinkDown() {
    owesGrace = true;
  }

  void tick() {
    if (owesGrace && gracing.isDue(context.now())) {
      owesGrace = false;
      if (!ledger.locks().isEmpty()) {
        speculative.log(
            new Command.LockGrace(ledger.timeMillis() + SequencerLimits.LOCK_GRACE_MILLIS));
      }
    }
    if (renewing.isDue(context.now())) {
      renew();
    }
    if (ledger.timeMillis() >= stampedMillis + PERIOD_MICROS / 1000) {
      stampedMillis = ledger.timeMillis();
      PeerMessage stamp = new PeerMessage.LeaseStamp(new Reply.Stamp(sequencer, stampedMillis));
      ledger.topology().nodes().forEach(node -> context.send(node.id(), stamp));
    }
  }

  private void renew() {
    aliveMillis.values().removeIf(millis -> millis + LOCK_LEASE_MILLIS < ledger.timeMillis());
    long[] clients = aliveMillis.keySet().longStream().filter(this::hasLaterStamp).toArray();
    if (clients.length > 0) {
      speculative.log(
          new Command.Lease(clients, Arrays.stream(clients).map(aliveMillis::get).toArray()));
    }
  }

  private boolean hasLaterStamp(long client) {
    return aliveMillis.get(client) > ledger.locks().leaseFromMillis(client).orElse(Long.MAX_VALUE);
  }
}
