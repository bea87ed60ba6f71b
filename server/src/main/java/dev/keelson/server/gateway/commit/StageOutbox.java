package dev.keelson.server.gateway.commit;

import dev.keelson.protocol.Output;
import dev.keelson.server.limits.GatewayLimits;
import dev.keelson.server.support.AgentContext;
import dev.keelson.server.support.Counter;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.Staged;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The small staged writes for one node: the batch that is being gathered, and the bytes that it has
 * not answered. A majority can outrun the slowest replica, so without a bound that replica's link
 * would fill with writes that have long been decided, and its heartbeats and repairs would wait
 * behind them.
 */
final class StageOutbox {
  private static final long SILENT_MICROS = 300_000;
  private static final long LOST_MICROS = 3_000_000;
  private static final long BEHIND_MICROS = 4 * GatewayLimits.WRITE_QUEUE_MICROS;
  private static final int PROMPT_BATCHES = 6;

  /** A batch of this size leaves at once. */
  private static final long BATCH_BYTES = 32 << 10;

  private final AgentContext context;
  private final int node;

  /** By call, the batches that have been sent and the one that is being gathered. */
  private final WritesUnderWay unanswered = new WritesUnderWay();

  private long progressMicros;
  private long storedInARow;

  private PeerMessage.@Nullable Stage batch;

  /** Each of its parts' place in {@link #round}. */
  private final Output places = new Output();

  /** The round that the leader waits to hear of, if any part has a place. */
  private @Nullable StageRound round;

  private long batchBytes;

  /** What follows the batch in its packet. An unstage must not overtake its writes. */
  private final List<PeerMessage> following = new ArrayList<>();

  StageOutbox(AgentContext context, int node) {
    this.context = context;
    this.node = node;
  }

  /** Whether it may be sent more, rather than be passed over. */
  boolean isWithinWindow() {
    return unanswered.bytes() < GatewayLimits.STAGE_WINDOW_BYTES;
  }

  /** Whether more would only queue for its link or its disk. */
  boolean isFull(long now) {
    return !isWithinWindow() || unanswered.isFull(now);
  }

  /** Whether its queue has grown far past the intended length, as when a majority outruns it. */
  boolean isBehind(long now) {
    return unanswered.isFull(now) && unanswered.delayMicros(now) > BEHIND_MICROS;
  }

  /** Whether it is so slow to answer that nobody should wait for it. */
  boolean isSilent(long now) {
    long bytes = unanswered.bytes();
    return bytes > 0 && now > progressMicros + SILENT_MICROS + Staged.transferMicros(bytes);
  }

  /** The round is null unless the leader waits for this part, which is then its newest. */
  void add(long identity, Staged staged, long weight, @Nullable StageRound round, long now) {
    if (unanswered.bytes() == 0) {
      progressMicros = now;
    }
    if (batch == null) {
      batch = new PeerMessage.Stage(identity, context.uniqueId(), new ArrayList<>(), 0);
    }
    batch.parts().add(staged);
    places.writeByte(round == null ? PeerMessage.Stage.NO_PLACE : round.lastPlace());
    this.round = round == null ? this.round : round;
    batchBytes += weight;
    unanswered.add(batch.call(), batchBytes, now);
    if (batchBytes >= BATCH_BYTES) {
      flush();
    }
  }

  void add(PeerMessage message) {
    following.add(message);
  }

  void addFirst(PeerMessage message) {
    following.addFirst(message);
  }

  void flush() {
    if (batch != null) {
      context.count(Counter.STAGE_BATCHES);
      context.send(
          node,
          round == null
              ? batch
              : new PeerMessage.Stage(
                  batch.identity(),
                  batch.call(),
                  batch.parts(),
                  round.leader,
                  round.id,
                  places.toArray()));
      round = null;
      places.clear();
      batch = null;
      batchBytes = 0;
    }
    following.forEach(message -> context.send(node, message));
    following.clear();
  }

  void onAnswered(long call, boolean isDurable, long now) {
    if (unanswered.end(call, isDurable, now)) {
      progressMicros = now;
      storedInARow = isDurable ? storedInARow + 1 : 0;
    }
  }

  /** Whether it has stored the last few batches, and is not late with any. */
  boolean isPrompt(long now) {
    return storedInARow >= PROMPT_BATCHES && !isSilent(now);
  }

  /** Gives up on answers that should have come long ago, so that the node is tried again. */
  void forgetLost(long now) {
    if (isSilent(now - LOST_MICROS)) {
      clear();
    }
  }

  void clear() {
    unanswered.clear();
    storedInARow = 0;
  }
}
