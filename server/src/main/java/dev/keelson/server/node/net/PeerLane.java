package dev.keelson.server.node.net;

import dev.keelson.protocol.Output;
import dev.keelson.server.limits.NetworkLimits;
import dev.keelson.server.wire.PeerMessage;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The small messages, or the bulk ones, between this node and another.
 *
 * <p>Each node dials for itself, at the latest when it has something to send, since only the answer
 * at the other's address tells which process that node is. What is sent meanwhile waits for that
 * one attempt. Of the two connections, both nodes then send on the same, so that TCP's
 * acknowledgements ride on messages. Should they choose differently, that only costs packets.
 *
 * <p>Invariant: the two connections end together, and a node never changes its choice while they
 * last. So messages on both show that the other node has given one up, and none is let follow a
 * later one.
 */
final class PeerLane {
  /** Starts an attempt, which should end in {@link #onDialed} or {@link #onFailed}. */
  interface Dialer {
    void dial(PeerLane lane, long attempt);
  }

  private static final long REDIAL_NANOS = 100_000_000;

  /** The same when no message waits. */
  private static final long IDLE_REDIAL_NANOS = 1_000_000_000;

  final int node;
  final boolean bulk;
  final Traffic traffic;
  final PeerInbox inbox;

  private final int self;
  private final Dialer dialer;
  private final Predicate<PeerMessage> isForLogic;

  /** Frames in the newest version, for the connection that is being made. */
  private final Output waiting = new Output();

  private @Nullable PeerConnection dialed;
  private @Nullable PeerConnection accepted;

  /** The one of them that this node sends on. Null exactly when {@link #dialed} is. */
  private volatile @Nullable PeerConnection route;

  /** The one of them that the other node sends on, once it has. */
  private @Nullable PeerConnection source;

  /**
   * Whether a {@link #source} ended during the last dial. What comes on that dial may then have
   * been sent before messages that were heard already.
   */
  private boolean isDialOvertaken;

  private boolean dialing;
  private long lastAttempt;
  private int failures;
  private long lastDialNanos = System.nanoTime() - IDLE_REDIAL_NANOS;
  private long silentTicks;
  private long openings;

  PeerLane(
      int self,
      int node,
      boolean bulk,
      Traffic traffic,
      PeerInbox inbox,
      Dialer dialer,
      Predicate<PeerMessage> isForLogic) {
    this.isForLogic = isForLogic;
    this.self = self;
    this.node = node;
    this.bulk = bulk;
    this.traffic = traffic;
    this.inbox = inbox;
    this.dialer = dialer;
  }

  long backlogBytes() {
    return route instanceof PeerConnection open ? open.backlogBytes() : waiting.size();
  }

  /** Returns false if the message was dropped because the other node is too far behind. */
  boolean send(PeerMessage message) {
    if (backlogBytes()
        >= (bulk ? NetworkLimits.PEER_BULK_BACKLOG_BYTES : NetworkLimits.PEER_BACKLOG_BYTES)) {
      return false;
    }
    if (route instanceof PeerConnection open) {
      open.send(message);
    } else {
      PeerMessage.CODEC.writeFrame(message, waiting);
      dialAfter(REDIAL_NANOS);
    }
    return true;
  }

  /**
   * Moves the dialing on by its state alone, so that no lost callback can stop it.
   *
   * @param isKeptOpen whether to dial though nothing waits to be sent
   */
  void tick(boolean isKeptOpen) {
    if (dialing && System.nanoTime() - lastDialNanos > NetworkLimits.DIAL_PATIENCE.toNanos()) {
      onFailed();
    }
    if (waiting.size() > 0) {
      dialAfter(REDIAL_NANOS);
    } else if (isKeptOpen && !isOpen()) {
      dialAfter(IDLE_REDIAL_NANOS);
    }
  }

  boolean isOpen() {
    return route != null;
  }

  /** How often it has been opened. */
  long openings() {
    return openings;
  }

  /** Bytes have come from the other node, or it has said that this node's are arriving. */
  void onHeard() {
    silentTicks = 0;
  }

  long countSilence() {
    return ++silentTicks;
  }

  long silentTicks() {
    return silentTicks;
  }

  /** Whether that attempt has neither ended nor been given up. */
  boolean awaits(long attempt) {
    return dialing && attempt == lastAttempt;
  }

  /** If both nodes dial at once, they take the connection of the lower-numbered one. */
  void onDialed(PeerConnection link) {
    PeerConnection chosen =
        accepted != null && (accepted.receivedBytes() > 0 || node < self) ? accepted : link;
    dialed = link;
    route = chosen;
    openings++;
    onHeard();
    chosen.sendNewest(waiting);
    endAttempt();
    chosen.flush(); // The other node may be about to choose.
  }

  /** Takes the other node's connection in place of its last, from which nothing more is heard. */
  void onAccepted(PeerConnection link) {
    if (accepted != null) {
      accepted.end();
    }
    accepted = link;
    onHeard();
  }

  void onMessage(PeerConnection link, PeerMessage message, int length) {
    source = source == null ? link : source;
    if (link.equals(source) && !(isDialOvertaken && link.equals(dialed))) {
      onHeard();
      if (isForLogic.test(message)) {
        inbox.onMessage(node, message, length);
      }
    } else {
      link.end();
    }
  }

  void onEnded(PeerConnection link) {
    if (link.equals(dialed) || link.equals(accepted)) {
      PeerConnection other = link.equals(dialed) ? accepted : dialed;
      dialed = null;
      accepted = null;
      route = null;
      isDialOvertaken = dialing && (isDialOvertaken || source != null);
      source = null;
      if (other != null) {
        other.end();
      }
      inbox.onLinkDown(node);
    }
  }

  Optional<Connection> route() {
    return Optional.ofNullable(route);
  }

  int failures() {
    return failures;
  }

  void onFailed() {
    failures++;
    isDialOvertaken = false;
    if (waiting.size() > 0) {
      inbox.onLinkDown(node);
    }
    endAttempt();
  }

  /** Has the next message dial again. */
  void hangUp() {
    if (dialed != null) {
      dialed.end();
    }
  }

  /** Like {@link #hangUp}, and logs why. */
  void drop(String why) {
    if (route instanceof PeerConnection open) {
      open.drop(why);
    }
  }

  /** Like {@link #hangUp}, also if only the other node has dialed. */
  void end() {
    if (accepted != null) {
      accepted.end();
    }
    hangUp();
  }

  @Override
  public String toString() {
    return "connection for %s messages with node %s".formatted(bulk ? "large" : "small", node);
  }

  /** Ends the connections with every other process that has passed for the node. */
  void keepOnly(long run) {
    if (dialed != null && dialed.run != run) {
      dialed.end();
    } else if (accepted != null && accepted.run != run) {
      accepted.end();
    }
  }

  private void dialAfter(long pauseNanos) {
    if (!dialing && System.nanoTime() - lastDialNanos >= pauseNanos) {
      dialing = true;
      lastDialNanos = System.nanoTime();
      dialer.dial(this, ++lastAttempt);
    }
  }

  private void endAttempt() {
    dialing = false;
    waiting.clear();
  }
}
