package dev.keelson.server.gateway;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.server.gateway.session.Session;
import dev.keelson.server.ledger.KeptHistory;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Period;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PinHold;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Passes on what heartbeats keep alive: leases and pins, to the sequencer. */
final class Heartbeats {
  private static final long RENEW_MICROS = 250_000;
  private static final long GATHER_MICROS = 80_000;
  private static final int MAX_RENEWALS = 64;

  /** A lock's holder sends a heartbeat twice a second. */
  private static final long OVERDUE_MICROS = 750_000;

  private static final long LEASE_MICROS = Limits.LOCK_LEASE_MILLIS * 1000;

  private final AgentContext context;
  private final LedgerView feed;
  private final Forwarder forwarder;
  private final PinRelay pins;
  private final List<PeerMessage.Renew> renewals = new ArrayList<>();
  private final Period gathering = new Period(GATHER_MICROS);

  /** The sessions that renew locks, and when they last did. */
  private final Map<Session, Long> holders = new LinkedHashMap<>();

  /** The leader's last. Each heartbeat is answered with it, and the next one repeats it. */
  private Reply.Stamp stamp = Reply.Stamp.NONE;

  Heartbeats(AgentContext context, LedgerView feed, Forwarder forwarder) {
    this.context = context;
    this.feed = feed;
    this.forwarder = forwarder;
    this.pins = new PinRelay(context, forwarder);
  }

  /**
   * A holder that has fallen silent is sent the stamp unasked. Its heartbeats may be in a queue,
   * and its lease would otherwise have to cover that queue twice.
   */
  void onStamp(Reply.Stamp latest) {
    stamp = latest;
    long now = context.now();
    holders.entrySet().removeIf(one -> one.getKey().closed || now - one.getValue() > LEASE_MICROS);
    for (Session session : List.copyOf(holders.keySet())) {
      if (now - session.heardMicros > OVERDUE_MICROS) {
        session.link.send(new Answer(0, null, latest));
      }
    }
  }

  void onHeartbeat(Session session, long call, Request.Heartbeat heartbeat) {
    if (heartbeat.reservations().length > Limits.HEARTBEAT_ITEMS
        || heartbeat.pins().length > Limits.HEARTBEAT_PINS) {
      session.link.send(
          new Answer(
              call,
              null,
              new Reply.Refused(Reason.LIMIT, "Too many reservations or pinned snapshots")));
      return;
    }
    if (session.open) {
      session.reservations = heartbeat.reservations();
      notePins(session, heartbeat);
    }
    if (heartbeat.lockingClient() != 0) {
      holders.put(session, context.now());
    } else {
      holders.remove(session);
    }
    // Locks need no open session. Opening takes a quorum read, which on long links can outlast
    // them.
    renew(session, heartbeat.lockingClient(), heartbeat.stamp());
    session.link.send(new Answer(call, null, stamp));
  }

  /**
   * Counts part of a large call as a heartbeat for reservations, since the real ones are queued
   * behind it. It shows no stamp, so the client renews its locks on another connection.
   */
  void onProgress(Session session) {
    if (!session.closed && context.now() - session.renewedMicros >= RENEW_MICROS) {
      renew(session, 0, Reply.Stamp.NONE);
    }
  }

  void tick() {
    pins.tick();
    sendRenewalsIfDue();
  }

  /** The client names its pins to the leader itself, so its next heartbeat counts as a change. */
  void onPinning(Session session) {
    session.pinsDigest = 0;
  }

  private void notePins(Session session, Request.Heartbeat heartbeat) {
    if (heartbeat.holder() == 0 || heartbeat.holder() == Request.Pin.BACKUPS) {
      return;
    }
    PinHold hold = PinHold.of(session.name, heartbeat.holder(), heartbeat.turn(), heartbeat.pins());
    long digest =
        Arrays.stream(hold.snapshots()).reduce(1, (sum, pin) -> HashCommon.mix(sum) + pin);
    if (session.pinsDigest != digest
        || !hold.isEmpty()
        || (feed.ledger().history().heldBy(hold.holder()) instanceof KeptHistory.Held logged
            && !logged.hold().isEmpty())) {
      pins.add(hold);
    }
    session.pinsDigest = digest;
  }

  private void renew(Session session, long lockingClient, Reply.Stamp repeated) {
    session.renewedMicros = context.now();
    if (lockingClient != 0 || session.reservations.length > 0) {
      renewals.add(
          new PeerMessage.Renew(session.name, lockingClient, repeated, session.reservations));
      sendRenewalsIfDue();
    }
  }

  /** With a message each, the heartbeats of those who queue would leave no time to serve them. */
  private void sendRenewalsIfDue() {
    if (renewals.isEmpty()) {
      return;
    }
    if (gathering.isDue(context.now()) || renewals.size() == MAX_RENEWALS) {
      forwarder.hint(new PeerMessage.Renewals(List.copyOf(renewals)));
      renewals.clear();
    }
  }
}
