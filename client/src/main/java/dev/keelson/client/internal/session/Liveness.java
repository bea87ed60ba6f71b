package dev.keelson.client.internal.session;

import dev.keelson.protocol.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether a gateway is worth staying with. It is not if it is <i>silent</i>, sending nothing
 * while an answer is due, or <i>stalled</i>, unable to show that it reaches the sequencer.
 *
 * <p>The silence that it puts up with follows the longest that has lately ended in an answer, so a
 * dead gateway is left within half a second where answers are prompt.
 *
 * <p>It counts ticks, not time, so a pause of the client's own is not held against the gateway.
 * Each gateway that it gives up doubles its patience until answers have come promptly for a while,
 * so that a slow cluster is not made slower by clients that keep moving. A cluster's only node gets
 * the most patience from the start: leaving it would only send it the same calls again.
 */
public final class Liveness {
  public static final long TICK_NANOS = 125_000_000;

  private static final int PING_TICKS = 1;
  private static final int LEAST_SILENT_TICKS = 3;
  private static final int SILENT_TICKS = 6;
  private static final int CONNECTING_TICKS = 8;

  /**
   * For the gateway after one that died in silence. Whatever struck that one may have struck it.
   */
  private static final int SECOND_CHOICE_TICKS = 4;

  private static final int SILENCE_REMEMBERED_TICKS = 240;
  private static final int PROBE_TICKS = 4;
  private static final int STALLED_TICKS = 12;
  private static final int IDLE_PROBE_TICKS = 16;
  private static final int FORGIVEN_TICKS = 6;
  private static final int MAX_PATIENCE = 6;

  private boolean heard;
  private boolean wasDue;
  private boolean connecting;
  private boolean onlyNode;
  private boolean diedInSilence;
  private int connectingTicks = CONNECTING_TICKS;
  private int longestSilence;
  private int ticksSinceLongest;
  private boolean turnedAway;
  private int silentTicks;
  private int stalledTicks;
  private int ticksSinceQuorum;
  private int promptTicks;
  private int patience = 1;

  void onConnecting() {
    silentTicks = 0;
    stalledTicks = 0;
    turnedAway = false;
    connecting = true;
    onlyNode = false;
    connectingTicks =
        diedInSilence ? SECOND_CHOICE_TICKS : Math.max(CONNECTING_TICKS, SILENT_TICKS * patience);
    diedInSilence = false;
    heard = false;
    wasDue = true;
  }

  /** Bytes of a large message moved. Calls behind it cannot be answered yet. */
  void onProgress() {
    heard = true;
    stalledTicks = 0;
  }

  void onReply(Reply reply) {
    if (!connecting && silentTicks >= longestSilence) {
      longestSilence = silentTicks;
      ticksSinceLongest = 0;
    }
    connecting = false;
    heard = true;
    onlyNode |= reply instanceof Reply.Welcome welcome && welcome.gateways().size() == 1;
    Reply.Reason refusal = reply instanceof Reply.Refused refused ? refused.reason() : null;
    if (refusal == Reply.Reason.UNAVAILABLE) {
      turnedAway = true;
    } else if (refusal == Reply.Reason.OVERLOADED
        || reply instanceof Reply.Synced
        || reply instanceof Reply.Committed
        || reply instanceof Reply.Welcome) {
      stalledTicks = 0;
      ticksSinceQuorum = 0;
    }
  }

  /**
   * Returns why the gateway should be left, or null.
   *
   * @param answerDue whether any call is unanswered
   * @param workDue whether one of them is not a heartbeat
   */
  @Nullable String tick(boolean answerDue, boolean workDue) {
    silentTicks = answerDue && wasDue && !heard ? silentTicks + 1 : 0;
    wasDue = answerDue;
    if (++ticksSinceLongest > SILENCE_REMEMBERED_TICKS) {
      longestSilence = 0;
    }
    stalledTicks = workDue || turnedAway ? stalledTicks + 1 : 0;
    heard = false;
    turnedAway = false;
    ticksSinceQuorum++;
    promptTicks = silentTicks <= PING_TICKS && stalledTicks < PROBE_TICKS ? promptTicks + 1 : 0;
    if (promptTicks > FORGIVEN_TICKS * (patience - 1)) {
      patience = 1;
    }
    int usual = Math.min(LEAST_SILENT_TICKS + Math.max(0, longestSilence - 1) * 3, SILENT_TICKS);
    int factor = onlyNode ? MAX_PATIENCE : patience;
    int limit = connecting ? connectingTicks : factor == 1 ? usual : SILENT_TICKS * factor;
    diedInSilence = silentTicks >= limit && limit == LEAST_SILENT_TICKS;
    String failure =
        silentTicks >= limit
            ? "it fell silent"
            : stalledTicks > STALLED_TICKS * factor ? "it cannot reach a quorum" : null;
    if (failure != null) {
      patience = Math.min(patience * 2, MAX_PATIENCE);
    }
    return failure;
  }

  /** Whether a heartbeat should find out if the gateway is still there. */
  boolean wantsPing() {
    return silentTicks == PING_TICKS;
  }

  /**
   * Whether a sync should find out if the gateway reaches the sequencer.
   *
   * @param relying whether the client relies on that even while it asks for nothing
   */
  boolean wantsProbe(boolean relying) {
    return stalledTicks >= PROBE_TICKS || (relying && ticksSinceQuorum >= IDLE_PROBE_TICKS);
  }
}
