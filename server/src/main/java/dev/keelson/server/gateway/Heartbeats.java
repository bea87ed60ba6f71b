package dev.keelson.server.gateway;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.wire.PeerMessage;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Passes on what heartbeats keep alive: leases to the sequencer, and pins to every node. */
final class Heartbeats {
  private static final long RENEW_MICROS = 250_000;
  private static final int NO_RELAY = -1;

  private static final long LEASE_MICROS = Limits.SESSION_LEASE_MILLIS * 1000;

  /**
   * A workstation that fell silent. It may only be asleep, and counts as dead when a node would.
   */
  private record Sleeper(String name, long[] pins, long untilMicros) {}

  private final AgentContext context;
  private final LedgerView feed;
  private final Sessions sessions;
  private final Forwarder forwarder;
  private final LongOpenHashSet announcedPins = new LongOpenHashSet();

  /** The sessions that have pins, and when they last said so. */
  private final Map<Session, Long> pinning = new LinkedHashMap<>();

  private final ArrayDeque<Sleeper> sleepers = new ArrayDeque<>();
  private int relayTurn;

  Heartbeats(AgentContext context, LedgerView feed, Sessions sessions, Forwarder forwarder) {
    this.context = context;
    this.feed = feed;
    this.sessions = sessions;
    this.forwarder = forwarder;
  }

  void onHeartbeat(Session session, long call, Request.Heartbeat heartbeat) {
    if (Math.max(heartbeat.reservations().length, heartbeat.pins().length)
        > Limits.HEARTBEAT_ITEMS) {
      session.link.send(
          new Answer(
              call,
              null,
              new Reply.Refused(Reason.LIMIT, "Too many reservations or pinned snapshots")));
      return;
    }
    if (session.open) {
      session.lockingClient = heartbeat.lockingClient();
      session.reservations = heartbeat.reservations();
      renewLeases(session);
      session.pins = heartbeat.pins();
      announce(session.pins);
      notePins(session);
    }
    session.link.send(new Answer(call, null, Reply.DONE));
  }

  /**
   * Notes a lock request's client, so that its lease is renewed even if its first heartbeat is
   * late.
   */
  void onForwarded(Session session, Request.Sequenced request) {
    if (request instanceof Request.Lock lock) {
      session.lockingClient = lock.client();
    }
  }

  /** Counts part of a large call as a heartbeat, since the real ones are queued behind it. */
  void onProgress(Session session) {
    if (context.now() - session.renewedMicros >= RENEW_MICROS) {
      renewLeases(session);
    }
  }

  /** Called once a second. One node relays the pins, and another the next time. */
  void renewPins() {
    announcedPins.clear();
    // Every session's first pin, then every session's second, so that none crowds out the others.
    List<long[]> lists = new ArrayList<>();
    sessions.all().forEach(session -> lists.add(session.pins));
    findSleepers();
    sleepers.forEach(sleeper -> lists.add(sleeper.pins));
    for (int rank = 0; !lists.isEmpty() && announcedPins.size() < GatewayLimits.MAX_PINS; rank++) {
      int at = rank;
      lists.removeIf(pins -> pins.length == at);
      lists.forEach(pins -> announcedPins.add(pins[at]));
    }
    tellNodes(announcedPins.toLongArray(), relayTurn++ % Math.max(1, feed.members().size()));
  }

  private void notePins(Session session) {
    if (session.pins.length == 0) {
      pinning.remove(session);
    } else if (pinning.put(session, context.now()) == null) {
      sleepers.removeIf(
          sleeper ->
              sleeper.name.equals(session.name) && Arrays.equals(sleeper.pins, session.pins));
    }
  }

  /** A workstation that closes or dies is heard from until just before its session ends. */
  private void findSleepers() {
    long now = context.now();
    pinning.forEach(
        (session, heardMicros) -> {
          if (session.closed && now - heardMicros >= LEASE_MICROS / 2) {
            sleepers.add(
                new Sleeper(
                    session.name, session.pins, heardMicros + context.tuning().deadNodeMicros()));
          }
        });
    pinning.keySet().removeIf(session -> session.closed);
    while (!sleepers.isEmpty()
        && (sleepers.getFirst().untilMicros < now || sleepers.size() > GatewayLimits.MAX_PINS)) {
      sleepers.removeFirst();
    }
  }

  private void renewLeases(Session session) {
    session.renewedMicros = context.now();
    if (session.lockingClient != 0 || session.reservations.length > 0) {
      forwarder.hint(
          new PeerMessage.Renew(session.name, session.lockingClient, session.reservations));
    }
  }

  /** Tells every node of the pins that it has not heard of in this second. */
  private void announce(long[] pins) {
    if (pins.length > 0) {
      tellNodes(
          Arrays.stream(pins)
              .filter(
                  pin -> announcedPins.size() < GatewayLimits.MAX_PINS && announcedPins.add(pin))
              .toArray(),
          NO_RELAY);
    }
  }

  private void tellNodes(long[] pins, int relayIndex) {
    List<Integer> nodes = pins.length == 0 ? List.of() : feed.members();
    for (int i = 0; i < nodes.size(); i++) {
      context.send(nodes.get(i), new PeerMessage.Pins(pins, i == relayIndex));
    }
  }
}
