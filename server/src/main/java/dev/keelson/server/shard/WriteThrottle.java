package dev.keelson.server.shard;

import dev.keelson.server.support.CoreContext;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Slows writers down to what the store can take, by delaying the answers to staged writes.
 *
 * <p>While a checkpoint is being stored, the next one gathers in memory. At twice a checkpoint's
 * size writes are refused, and writers that ran freely until then would stop dead. So that room is
 * handed out over time: most of it evenly over as long as the last checkpoint took, and the rest
 * ever more slowly. A node whose last checkpoint was of the usual size gets a whole checkpoint's
 * room at once, and so delays nothing while its disk keeps up.
 *
 * <p>The room can still run out. Writers wait only for a majority of the replicas, and for no
 * longer than {@link #MAX_DELAY_MICROS}.
 */
final class WriteThrottle {
  /** Writes are refused once this many checkpoints' worth waits to be stored. */
  static final int REFUSING_CHECKPOINTS = 2;

  /** A gateway may give up on a replica soon after this. */
  static final long MAX_DELAY_MICROS = 1_500_000;

  /** A checkpoint this much larger than its usual size shows that writers outran the one before. */
  private static final double OVERSIZE = 1.125;

  /** The room, in checkpoints, that is given at once after such a checkpoint. */
  private static final double SHORT_HEAD_START = 0.25;

  /** The share of the remaining room that is handed out evenly. */
  private static final double EVEN_SHARE = 0.6;

  /** Once this much of the head start is used, the checkpoint stops sparing the disk. */
  private static final double HURRYING_SHARE = 0.85;

  private static final long POLL_MICROS = 2_000;
  private static final long LEAST_CHECKPOINT_MICROS = 500_000;

  /** About how far back {@link #percent} looks. */
  private static final double MEMORY_MICROS = 10_000_000;

  private record Delayed(long sinceMicros, Runnable answer) {}

  private final CoreContext context;
  private final LongSupplier unsavedBytes;
  private final ArrayDeque<Delayed> delayed = new ArrayDeque<>();
  private boolean isStoring;
  private long cutMicros;
  private long lastCheckpointMicros = LEAST_CHECKPOINT_MICROS;
  private double headStart = 1;

  /** When the head start was last seen to suffice. The rest is handed out from then on. */
  private long freeMicros;

  private double throttledShare;
  private long steppedMicros;
  private boolean wasThrottling;

  /** The supplier tells the size of what the next checkpoint would store. */
  WriteThrottle(CoreContext context, LongSupplier unsavedBytes) {
    this.context = context;
    this.unsavedBytes = unsavedBytes;
    steppedMicros = context.now();
  }

  /** A checkpoint is about to take what is unsaved. */
  void onCut() {
    isStoring = true;
    cutMicros = context.now();
    freeMicros = cutMicros;
    headStart = unsavedCheckpoints() > OVERSIZE ? SHORT_HEAD_START : 1;
  }

  void onStored() {
    isStoring = false;
    lastCheckpointMicros = Math.max(LEAST_CHECKPOINT_MICROS, context.now() - cutMicros);
  }

  /** Runs an answer now, or in a later step. Answers keep their order. */
  void pace(Runnable answer) {
    if (delayed.isEmpty() && !isOverdrawn()) {
      answer.run();
    } else {
      delayed.add(new Delayed(context.now(), answer));
      context.wakeBy(context.now() + POLL_MICROS);
    }
  }

  void step() {
    long now = context.now();
    boolean isOverdrawn = isOverdrawn();
    if (isStoring && unsavedCheckpoints() > HURRYING_SHARE * headStart) {
      context.host().hurryCheckpoint();
    }
    while (!delayed.isEmpty()
        && (!isOverdrawn || now - delayed.getFirst().sinceMicros >= MAX_DELAY_MICROS)) {
      delayed.removeFirst().answer.run();
    }
    if (!delayed.isEmpty()) {
      context.wakeBy(now + POLL_MICROS);
    }
    double weight = Math.min(1, (now - steppedMicros) / MEMORY_MICROS);
    throttledShare += weight * ((wasThrottling ? 1 : 0) - throttledShare);
    steppedMicros = now;
    wasThrottling = isOverdrawn;
  }

  /** Whether writes should be staged, since those that ride in the log cannot be delayed here. */
  boolean isActive() {
    return isStoring && (headStart < 1 || unsavedCheckpoints() > 1);
  }

  /** For how much of the last ten seconds or so writers were held back. */
  long percent() {
    return Math.round(100 * throttledShare);
  }

  private boolean isOverdrawn() {
    if (!isStoring || unsavedCheckpoints() <= headStart) {
      freeMicros = context.now();
      return false;
    }
    double elapsed = (double) (context.now() - freeMicros) / lastCheckpointMicros;
    // A line, and then a curve that goes on from it with the same slope.
    double withheld =
        elapsed <= 1
            ? 1 - EVEN_SHARE * elapsed
            : (1 - EVEN_SHARE) / Math.sqrt(1 + 2 * (elapsed - 1) * EVEN_SHARE / (1 - EVEN_SHARE));
    return unsavedCheckpoints()
        > REFUSING_CHECKPOINTS - (REFUSING_CHECKPOINTS - headStart) * withheld;
  }

  private double unsavedCheckpoints() {
    return (double) unsavedBytes.getAsLong() / context.tuning().checkpointBytes();
  }
}
