package dev.keelson.client.internal.session;

import dev.keelson.protocol.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether a gateway is worth staying with. It is not if it is <i>silent</i>, sending nothing
 * while an answer is due, or <i>stalled</i>, unable to show that it reaches the sequencer.
 *
 * <p>The silence that it puts up with follows the longest that has lately ended in an answer, so a
 * dead gateway is left after 0.3 to 0.425 s where answers are prompt. That is if another gateway
 * has answered meanwhile. Otherwise the trouble may be the network's, and it waits twice as long,
 * or 4.5 s if no call is waiting or answers have been slow.
 *
 * <p>Where answers queue, every limit is a multiple of their delay. Fixed limits would make clients
 * ping, probe and reconnect just when the nodes have no time for it. It takes two slow answers in a
 * row to show a queue, since an outage ends in one too, and one quick round trip to end it. The
 * queue may be this gateway's alone, so it delays the search for another only once such a search
 * has come to nothing.
 *
 * <p>It counts ticks, not time, so a pause of the client's own is not held against the gateway.
 * Each gateway that it gives up doubles its patience until answers have come promptly for a while,
 * so that a slow cluster is not made slower by clients that keep moving. A cluster's only node gets
 * the most patience from the start: leaving it would only send it the same calls again.
 */
public final class Liveness {
  public static final long TICK_NANOS = 125_000_000;

  static final String FELL_SILENT = "it fell silent";

  /** A tick counts as silent if an answer has been due for this long. */
  private static final long QUIET_NANOS = 50_000_000;

  private static final int PING_TICKS = 1;
  private static final int LEAST_SILENT_TICKS = 3;
  private static final int SILENT_TICKS = 6;
  private static final int CONNECTING_TICKS = 8;

  /**
   * How long a client keeps its place at a node that has taken its connection, unless another
   * answers. Starting again would cost a handshake, and end at the back of such a queue.
   */
  private static final int QUEUED_TICKS = 64;

  private static final int SILENCE_REMEMBERED_TICKS = 40;
  private static final int PROBE_TICKS = 4;
  private static final int STALLED_TICKS = 12;
  private static final int IDLE_PROBE_TICKS = 16;
  private static final int FORGIVEN_TICKS = 6;
  private static final int MAX_PATIENCE = 6;
  private static final int OUTAGE_PATIENCE = 3;

  /** An answer that takes this long has queued. Few networks' round trips are as long. */
  static final int SLOW_TICKS = 4;

  /** A call that is answered within this time shows that there is no queue. */
  private static final long QUICK_NANOS = 3 * TICK_NANOS;

  private static final int MAX_QUEUE_TICKS = 40;

  /** A call passes a node's queue up to this often before it is answered. */
  private static final int PASSES = 3;

  /** How long slow answers have lately taken. Each tick with a prompt one halves it. */
  private int slowTicks;

  /** The same, of those that followed another slow answer. It is at most {@link #slowTicks}. */
  private int queueTicks;

  private boolean lastAnswerWasSlow;

  /** Whether a search has found no prompter gateway, since this queue began. */
  private boolean areOthersSlow;

  private boolean heard;
  private boolean heardInLastTick;
  private boolean connecting;

  private boolean onlyNode;
  private int longestSilence;
  private int ticksSinceLongest;
  private boolean turnedAway;
  private int silentTicks;
  private int stalledTicks;
  private int ticksSinceQuorum;
  private int promptTicks;
  private int patience = 1;

  /** The part of that which open sessions have earned. The rest comes of trying to connect. */
  private int sessionPatience = 1;

  void onConnecting() {
    if (isWorthLeaving() || isStalled()) {
      patience = Math.min(patience * 2, MAX_PATIENCE);
      sessionPatience = connecting ? sessionPatience : patience;
    }
    silentTicks = 0;
    stalledTicks = 0;
    turnedAway = false;
    connecting = true;

    onlyNode = false;
    heard = false;
  }

  /**
   * Every node has been tried in vain. The first that answers may wait for the others to start, and
   * leaving it would only cost another cold node a handshake.
   */
  void onOutage() {
    patience = Math.max(patience, OUTAGE_PATIENCE);
    promptTicks = 0;
  }

  /** Bytes of a large message moved. Calls behind it cannot be answered yet. */
  void onProgress() {
    heard = true;
    stalledTicks = 0;
  }

  /** Some node has answered after this long, which may have been an outage of the network. */
  void onSilenceEnded(int ticks) {
    if (ticks >= SLOW_TICKS) {
      slowTicks = Math.clamp(ticks, slowTicks, MAX_QUEUE_TICKS);
    }
  }

  /** Another node has answered after this long, and its answer before was slow. */
  void onAnsweredAfter(int ticks) {
    areOthersSlow |= ticks >= SLOW_TICKS;
    noteQueue(ticks);
  }

  /** The gateway has answered a call this long after it was sent. */
  void onRoundTrip(long nanos) {
    if (nanos < QUICK_NANOS) {
      queueTicks = 0;
      lastAnswerWasSlow = false;
      areOthersSlow = false;
    }
  }

  private void noteQueue(int ticks) {
    onSilenceEnded(ticks);
    if (ticks >= SLOW_TICKS) {
      queueTicks = Math.clamp(ticks, queueTicks, MAX_QUEUE_TICKS);
    }
  }

  void onReply(Reply reply) {
    if (!heard) {
      noteDelay();
    }
    if (connecting) {
      silentTicks = 0; // The time to connect is no silence of the gateway's.
    } else if (silentTicks >= longestSilence) {
      longestSilence = silentTicks;
      ticksSinceLongest = 0;
    }
    if (reply instanceof Reply.Welcome) {
      // Nodes that could not be reached say little about how fast this one answers.
      patience = Math.min(patience, Math.max(sessionPatience, OUTAGE_PATIENCE));
    }
    connecting = false;
    heard = true;
    onlyNode |= reply instanceof Reply.Welcome welcome && welcome.gateways().size() == 1;
    if (reply instanceof Reply.Refused refused && refused.reason() == Reply.Reason.UNAVAILABLE) {
      turnedAway = true;
    } else if (showsQuorum(reply)) {
      stalledTicks = 0;
      ticksSinceQuorum = 0;
    }
  }

  private void noteDelay() {
    areOthersSlow = (areOthersSlow && queueTicks > 0) || isSuspect();
    slowTicks /= 2;
    queueTicks /= 2;
    if (lastAnswerWasSlow) {
      noteQueue(silentTicks);
    } else {
      onSilenceEnded(silentTicks);
    }
    lastAnswerWasSlow = silentTicks >= SLOW_TICKS;
  }

  /** Whether a gateway that gives this reply reaches the sequencer. */
  static boolean showsQuorum(Reply reply) {
    return (reply instanceof Reply.Refused refused && refused.reason() == Reply.Reason.OVERLOADED)
        || reply instanceof Reply.Synced
        || reply instanceof Reply.Committed
        || reply instanceof Reply.Welcome;
  }

  /**
   * Returns why the gateway should be left, or null.
   *
   * @param quietNanos for how long the gateway has sent nothing while an answer was due
   * @param workDue whether a call other than a heartbeat is unanswered
   * @param keepsPlace whether a silent gateway is worth a long wait, unless another answers
   */
  @Nullable String tick(long quietNanos, boolean workDue, boolean keepsPlace) {
    silentTicks = quietNanos < QUIET_NANOS ? 0 : heard ? 1 : silentTicks + 1;
    if (++ticksSinceLongest > SILENCE_REMEMBERED_TICKS) {
      longestSilence = 0;
    }
    stalledTicks = workDue || turnedAway ? stalledTicks + 1 : 0;
    heardInLastTick = heard;
    heard = false;
    turnedAway = false;
    ticksSinceQuorum++;
    promptTicks = silentTicks <= PING_TICKS && stalledTicks < PROBE_TICKS ? promptTicks + 1 : 0;
    if (promptTicks > FORGIVEN_TICKS * (patience - 1)) {
      patience = 1;
      sessionPatience = 1;
    }

    // With no other node to turn to, leaving only helps a call that waits on a dead network.
    int openTicks = SILENT_TICKS * (workDue && slowTicks == 0 ? 1 : MAX_PATIENCE);
    int limit = Math.max(silenceLimit(), PASSES * slowTicks);
    limit = Math.max(limit, connecting ? CONNECTING_TICKS : openTicks);
    if (keepsPlace && silentTicks >= SLOW_TICKS) {
      stalledTicks = 0; // A node that answers nothing at all says nothing of its quorum.
    }
    if (silentTicks >= (keepsPlace ? Math.max(limit, QUEUED_TICKS) : limit)) {
      return FELL_SILENT;
    }
    return isStalled() ? "it cannot reach a quorum" : null;
  }

  /** Whether the connection is new, and was silent for the whole of the last tick. */
  boolean isConnectingInSilence() {
    return connecting && !heard && silentTicks > 0 && !heardInLastTick;
  }

  /** Whether an answer has been due for 0.75 s, however long the client will stay. */
  boolean isSilent() {
    return !heard && silentTicks >= SILENT_TICKS;
  }

  /** Whether it is time to connect to another gateway, in case this one stays silent. */
  boolean isSuspect() {
    return !heard && silentTicks >= silenceLimit() - 1;
  }

  /** Whether the gateway should be left if another one answers. */
  boolean isWorthLeaving() {
    return !heard && silentTicks >= silenceLimit();
  }

  /** Whether a heartbeat should find out if the gateway is still there. */
  boolean wantsPing() {
    return silentTicks == PING_TICKS + assumedQueueTicks() / 2; // The whole would sustain itself.
  }

  /**
   * Whether a sync should find out if the gateway reaches the sequencer.
   *
   * @param relying whether the client relies on that even while it asks for nothing
   */
  boolean wantsProbe(boolean relying) {
    return stalledTicks >= PROBE_TICKS + PASSES * slowTicks
        || (relying && ticksSinceQuorum >= IDLE_PROBE_TICKS);
  }

  private boolean isStalled() {
    return stalledTicks > STALLED_TICKS * factor() + 2 * PASSES * slowTicks;
  }

  private int silenceLimit() {
    int usual =
        factor() > 1
            ? SILENT_TICKS * factor()
            : Math.min(LEAST_SILENT_TICKS + Math.max(0, longestSilence - 1) * 2, SILENT_TICKS);
    int queue = areOthersSlow ? assumedQueueTicks() : Math.min(slowTicks, SLOW_TICKS);
    return Math.max(usual, PASSES * (connecting ? slowTicks : queue));
  }

  /** A single slow answer counts as the shortest queue, however long it took. */
  private int assumedQueueTicks() {
    return Math.max(queueTicks, Math.min(slowTicks, SLOW_TICKS));
  }

  private int factor() {
    return onlyNode ? MAX_PATIENCE : patience;
  }
}
