package dev.keelson.server.gateway;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PinHold;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Passes on what heartbeats keep alive: leases to the sequencer, and pins to every node. */
final class Heartbeats {
  private static final long RENEW_MICROS = 250_000;
  private static final int NO_RELAY = -1;

  /** Holds are passed on once a second, or once they list this many pins. */
  private static final int MAX_GATHERED_PINS = 1 << 14;

  private final AgentContext context;
  private final LedgerView feed;
  private final Forwarder forwarder;
  private final List<PinHold> gathered = new ArrayList<>();
  private int gatheredPins;
  private int relayTurn;

  /** The leader's last. Each heartbeat is answered with it, and the next one repeats it. */
  private Reply.Stamp stamp = Reply.Stamp.NONE;

  Heartbeats(AgentContext context, LedgerView feed, Forwarder forwarder) {
    this.context = context;
    this.feed = feed;
    this.forwarder = forwarder;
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

  /** Called once a second. One node relays the pins, and another the next time. */
  void renewPins() {
    if (!gathered.isEmpty()) {
      relayTurn = (relayTurn + 1) % Math.max(1, feed.members().size());
      tellNodes(List.copyOf(gathered), relayTurn);
      gathered.clear();
      gatheredPins = 0;
    }
  }

  /** The nodes hear of a change at once. */
  private void notePins(Session session, Request.Heartbeat heartbeat) {
    if (heartbeat.holder() == 0) {
      return;
    }
    long[] pins = Arrays.stream(heartbeat.pins()).sorted().distinct().toArray();
    long digest = Arrays.stream(pins).reduce(1, (sum, pin) -> HashCommon.mix(sum) + pin);
    boolean changed = session.pinsDigest != digest;
    session.pinsDigest = digest;
    PinHold hold =
        new PinHold(
            heartbeat.holder(), heartbeat.turn(), pins, pins.length == Limits.HEARTBEAT_PINS, 0);
    if (changed) {
      tellNodes(List.of(hold), NO_RELAY);
    }
    if (changed || !hold.isEmpty()) {
      gathered.add(hold);
      gatheredPins += 1 + pins.length;
      if (gatheredPins > MAX_GATHERED_PINS) {
        renewPins();
      }
    }
  }

  private void renew(Session session, long lockingClient, Reply.Stamp repeated) {
    session.renewedMicros = context.now();
    if (lockingClient != 0 || session.reservations.length > 0) {
      forwarder.hint(
          new PeerMessage.Renew(session.name, lockingClient, repeated, session.reservations));
    }
  }

  private void tellNodes(List<PinHold> holds, int relayIndex) {
    List<Integer> nodes = feed.members();
    for (int i = 0; i < nodes.size(); i++) {
      context.send(nodes.get(i), new PeerMessage.Pins(holds, i == relayIndex));
    }
  }
}
