package dev.keelson.server.gateway;

import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Reply.Reason;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.LedgerView;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PinHold;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Passes on what heartbeats keep alive: leases to the sequencer, and pins to every node. */
final class Heartbeats {
  private static final long RENEW_MICROS = 250_000;
  private static final int NO_RELAY = -1;

  /** A renewal may be this late, and a dead holder's lock still ends within 10 s. */
  private static final long PAUSE_MICROS = 2_000_000;

  /** Holds are passed on once a second, or once they list this many pins. */
  private static final int MAX_GATHERED_PINS = 1 << 14;

  private final AgentContext context;
  private final LedgerView feed;
  private final Sessions sessions;
  private final Forwarder forwarder;
  private final List<PinHold> gathered = new ArrayList<>();
  private int gatheredPins;
  private int relayTurn;
  private long awakeMicros;

  /** Until then, a new connection may be one that was made during a pause. */
  private long doubtfulUntilMicros = Long.MIN_VALUE;

  /** The sessions that have been through a pause, until what waited in their sockets is read. */
  private Set<Session> doubted = Set.of();

  Heartbeats(AgentContext context, LedgerView feed, Sessions sessions, Forwarder forwarder) {
    this.sessions = sessions;
    this.awakeMicros = context.now();
    this.context = context;
    this.feed = feed;
    this.forwarder = forwarder;
  }

  /**
   * Must be called before each call is read, and at each tick. What lay in the sockets during a
   * pause may be from a client that has died since, so lock holders must connect again. A cluster's
   * only node keeps them, since the log's clock has stood too.
   */
  void noticePause() {
    long now = context.now();
    if (now - awakeMicros > PAUSE_MICROS && !feed.members().equals(List.of(context.node()))) {
      sessions.closeAll(session -> session.lockingClient != 0, Counter.SESSIONS_DROPPED);
      doubtfulUntilMicros = now + PAUSE_MICROS;
      doubted = Set.copyOf(sessions.all());
    } else if (now > doubtfulUntilMicros) {
      doubted = Set.of();
    }
    awakeMicros = now;
  }

  /** Does the same for a client that began to lock during the pause, as its calls now show. */
  void beforeCall(Session session, Request request) {
    noticePause();
    if (doubted.contains(session)
        && !session.closed
        && (request instanceof Request.Lock
            || (request instanceof Request.Heartbeat beat && beat.lockingClient() != 0))) {
      context.count(Counter.SESSIONS_DROPPED);
      sessions.close(session);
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
      session.lockingClient = heartbeat.lockingClient();
      session.reservations = heartbeat.reservations();
      renewLeases(session);
      notePins(session, heartbeat);
    } else if (heartbeat.lockingClient() != 0 && context.now() > doubtfulUntilMicros) {
      // Opening takes a round trip to a majority, which on long links can outlast the lease.
      forwarder.hint(new PeerMessage.Renew(session.name, heartbeat.lockingClient(), new long[0]));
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
    if (!session.closed && context.now() - session.renewedMicros >= RENEW_MICROS) {
      renewLeases(session);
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

  private void renewLeases(Session session) {
    session.renewedMicros = context.now();
    if (session.lockingClient != 0 || session.reservations.length > 0) {
      forwarder.hint(
          new PeerMessage.Renew(session.name, session.lockingClient, session.reservations));
    }
  }

  private void tellNodes(List<PinHold> holds, int relayIndex) {
    List<Integer> nodes = feed.members();
    for (int i = 0; i < nodes.size(); i++) {
      context.send(nodes.get(i), new PeerMessage.Pins(holds, i == relayIndex));
    }
  }
}
