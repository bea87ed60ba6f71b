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
import java.util.List;

/** Passes on what heartbeats keep alive: leases and pins, to the sequencer. */
final class Heartbeats {
  private static final long RENEW_MICROS = 250_000;
  private static final long GATHER_MICROS = 80_000;
  private static final int MAX_RENEWALS = 64;

  private final AgentContext context;
  private final LedgerView feed;
  private final Forwarder forwarder;
  private final PinRelay pins;
  private final List<PeerMessage.Renew> renewals = new ArrayList<>();
  private final Period gathering = new Period(GATHER_MICROS);

  /** The leader's last. Each heartbeat is answered with it, and the next one repeats it. */
  private Reply.Stamp stamp = Reply.Stamp.NONE;

  Heartbeats(AgentContext context, LedgerView feed, Forwarder forwarder) {
    this.context = context;
    this.feed = feed;
    this.forwarder = forwarder;
    this.pins = new PinRelay(context, forwarder);
  }

  void onStamp(Reply.Stamp latest) {
    stamp = latest;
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
