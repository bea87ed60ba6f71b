package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.platform.Platform;
import dev.keelson.client.internal.session.Session;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The objects that the gateway has lately called hot. One matters to a transaction only if it is
 * likely to change between two of this client's reads, or while an update runs.
 */
final class Heat implements Session.Participant {
  private static final int MAX_OBJECTS = 256;

  /** A client that has heard nothing for half of this asks before it begins, and so hears again. */
  private static final long LIFE_NANOS = 2_000_000_000;

  /** Past this many expected changes, a read index first is cheaper than reading twice. */
  private static final double READ_CHANGES = 0.2;

  /** The same for a reservation, which costs a quick update about half of what a loss does. */
  private static final double QUICK_UPDATE_CHANGES = 0.4;

  /** The same where a loss is dear, as for a long body, or the remedy cheap, as a split is. */
  private static final double WARY_UPDATE_CHANGES = 0.05;

  /** This often is hot however quick the updates are, since a race would not survive a stall. */
  private static final double ALWAYS_HOT_PER_SECOND = 15;

  /** Far away, asking first costs as much as losing, and a reservation several times that. */
  private static final double DISTANT_CHANGES = 1;

  /** What a hot object may add to the answers of reads that do not need it. */
  private static final int SMALL_CHANGE_BYTES = 2 << 10;

  private static final double GAP_WEIGHT = 1.0 / 8;

  private record Heard(long id, int changesPerSecond, long nanos) {}

  private final Platform platform;

  /** Under the client's lock. The last to be heard of comes last. */
  private final SequencedMap<Long, Heard> byId = new LinkedHashMap<>();

  private volatile Heard[] heard = {};

  // Threads share these without a lock, since they are only a guess.
  private double gapNanos = LIFE_NANOS / 20.0;
  private long beganNanos;
  private boolean areChangesSmall = true;

  Heat(Platform platform) {
    this.platform = platform;
    beganNanos = platform.nanoTime();
  }

  @Override
  public void onNews(Answer answer) {
    if (answer.reply() instanceof Reply.Synced synced && !synced.wanted().isEmpty()) {
      areChangesSmall = synced.wanted().getFirst().bytes().length <= SMALL_CHANGE_BYTES;
    }
    if (answer.changes() instanceof Answer.Changes changes && !changes.hot().isEmpty()) {
      long now = platform.nanoTime();
      for (Answer.Hot hot : changes.hot()) {
        byId.putLast(hot.id(), new Heard(hot.id(), hot.changesPerSecond(), now));
      }
      while (byId.size() > MAX_OBJECTS || now - byId.firstEntry().getValue().nanos > LIFE_NANOS) {
        byId.pollFirstEntry();
      }
      heard = byId.values().toArray(Heard[]::new);
    }
  }

  @Override
  public boolean isRelying() {
    return false;
  }

  /** Whether the last hot object that came with a read index took few bytes. */
  boolean areChangesSmall() {
    return areChangesSmall;
  }

  /** Those that may well change during an update that takes this long. */
  ObjectSet forUpdate(long nanos, boolean distant, boolean wary) {
    double changes = wary ? WARY_UPDATE_CHANGES : QUICK_UPDATE_CHANGES;
    return fasterThan(
        distant
            ? DISTANT_CHANGES * 1e9 / nanos
            : Math.min(changes * 1e9 / nanos, ALWAYS_HOT_PER_SECOND),
        platform.nanoTime());
  }

  /** Notes that a read begins, and returns those that may well have changed since the last. */
  ObjectSet forRead() {
    long now = platform.nanoTime();
    gapNanos += GAP_WEIGHT * (Math.min(now - beganNanos, LIFE_NANOS / 10) - gapNanos);
    beganNanos = now;
    return fasterThan(READ_CHANGES * 1e9 / gapNanos, now);
  }

  private ObjectSet fasterThan(double changesPerSecond, long now) {
    Heard[] all = heard;
    long[] ids = new long[all.length];
    int count = 0;
    for (Heard one : all) {
      if (now - one.nanos <= LIFE_NANOS && one.changesPerSecond >= changesPerSecond) {
        ids[count++] = one.id;
      }
    }
    return count == 0 ? ObjectSet.EMPTY : ObjectSet.of(Arrays.copyOf(ids, count));
  }
}
