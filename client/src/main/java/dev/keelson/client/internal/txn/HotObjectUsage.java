package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Version;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What one client's updates have lately done with hot objects. From that it predicts, when a body
 * first reads one, what the body should reserve and for how long. A wrong prediction costs a wait
 * or an attempt.
 */
final class HotObjectUsage {
  private static final int MAX_OBJECTS = 64;
  private static final long GUESSED_COMMIT_NANOS = 10_000_000;

  /** An object whose changes cost two attempts within this time counts as hot for a while. */
  private static final long QUICK_LOSS_NANOS = 500_000_000;

  private static final long HOT_NANOS = 5_000_000_000L;

  /** It only costs an object's writers a round trip, so one loss is remembered for long. */
  private static final long RACED_NANOS = 60_000_000_000L;

  /** After a body has strayed from deferred values, so many updates do without them. */
  private static final int UPDATES_AFTER_STRAYING = 32;

  /** The hot objects that a body is expected to read, and the time from there to its commit. */
  record Prediction(ObjectSet reads, long holdNanos) {}

  /** Several threads may lose to one change, which is no sign of heat. */
  private record Loss(OptionalLong number, long nanos) {}

  /** The attempts that read one particular hot object before any other. */
  private static final class Usage {
    final Durations bodies = new Durations();
    ObjectSet reads = ObjectSet.EMPTY;
    boolean writes;
  }

  private final LinkedHashMap<Long, Usage> usages = new LinkedHashMap<>();
  private final LinkedHashMap<Long, Loss> losses = new LinkedHashMap<>();
  private final LinkedHashMap<Long, Long> hotSinceNanos = new LinkedHashMap<>();
  private final LinkedHashMap<Long, Long> racedNanos = new LinkedHashMap<>();
  private final Durations commits = new Durations();
  private final Durations hotCommits = new Durations();
  private volatile ObjectSet oftenLost = ObjectSet.EMPTY;
  private volatile ObjectSet raced = ObjectSet.EMPTY;
  private long lastBodyNanos;
  private int updatesUntilDeferring;

  /**
   * The objects that have proved hot by costing attempts. The cache calls an object hot only if it
   * changes about as often as the client runs transactions, which a busy client outpaces.
   */
  ObjectSet oftenLost() {
    return oftenLost;
  }

  /**
   * The objects that an attempt has lately written and lost on. To write one counts as writing a
   * hot object, which a client that seldom runs a transaction could not tell from its cache.
   */
  ObjectSet raced() {
    return raced;
  }

  /** What a body that is about to read this object will do, or null if it will write a hot one. */
  synchronized @Nullable Prediction predict(long id) {
    Usage usage = usages.get(id);
    if (usage == null) {
      boolean writes =
          raced.contains(id) || (!usages.isEmpty() && usages.lastEntry().getValue().writes);
      return writes ? null : new Prediction(ObjectSet.of(id), lastBodyNanos + commitNanos(false));
    }
    return usage.writes
        ? null
        : new Prediction(usage.reads, usage.bodies.medianOr(0) + commitNanos(false));
  }

  /** How long a commit usually takes to be answered. One that writes a hot object waits longer. */
  synchronized long commitNanos(boolean writesHotObject) {
    return (writesHotObject ? hotCommits : commits).medianOr(GUESSED_COMMIT_NANOS);
  }

  /** Learns from a body that has returned, this long after it read its first hot object. */
  synchronized void onBody(Tx tx, long sinceHotReadNanos) {
    lastBodyNanos = tx.computeNanos();
    if (hotSinceNanos.values().removeIf(since -> tx.endedNanos() - since > HOT_NANOS)) {
      oftenLost = idsOf(hotSinceNanos);
    }
    if (racedNanos.firstEntry() instanceof Map.Entry<Long, Long> oldest
        && tx.endedNanos() - oldest.getValue() > RACED_NANOS) {
      racedNanos.pollFirstEntry();
      raced = idsOf(racedNanos);
    }
    long first = tx.firstHotRead();
    if (first == 0) {
      return;
    }
    Usage usage = Objects.requireNonNullElseGet(usages.get(first), Usage::new);
    keep(usages, first, usage);
    usage.bodies.add(sinceHotReadNanos);
    usage.reads = tx.hotReads.size() <= MAX_OBJECTS ? tx.hotReads.toSet() : ObjectSet.of(first);
    usage.writes = tx.writesHotObject();
  }

  synchronized void onCommitted(boolean writesHotObject, long nanos) {
    (writesHotObject ? hotCommits : commits).add(nanos);
    updatesUntilDeferring -= writesHotObject && updatesUntilDeferring > 0 ? 1 : 0;
  }

  /** Whether writers' attempts have lately kept to what they reserved. */
  synchronized boolean suitsDeferral() {
    return updatesUntilDeferring == 0;
  }

  synchronized void onStrayed() {
    updatesUntilDeferring = UPDATES_AFTER_STRAYING;
  }

  synchronized void onLost(List<Version> conflicts, PageMasks written, long nowNanos) {
    for (Version newer : conflicts.subList(0, Math.min(conflicts.size(), MAX_OBJECTS))) {
      noteLoss(newer.id(), new Loss(OptionalLong.of(newer.number()), nowNanos), written);
    }
  }

  synchronized void onLostToDeferred(PageMasks objects, PageMasks written, long nowNanos) {
    objects.toSet().forEach(id -> noteLoss(id, new Loss(OptionalLong.empty(), nowNanos), written));
  }

  private void noteLoss(long id, Loss loss, PageMasks written) {
    Loss before = losses.get(id);
    keep(losses, id, loss);
    if (before != null
        && (loss.number.isEmpty() || !loss.number.equals(before.number))
        && loss.nanos - before.nanos < QUICK_LOSS_NANOS) {
      keep(hotSinceNanos, id, loss.nanos);
      oftenLost = idsOf(hotSinceNanos);
    }
    if (written.contains(id)) {
      keep(racedNanos, id, loss.nanos);
      raced = idsOf(racedNanos);
    }
  }

  private static ObjectSet idsOf(Map<Long, Long> objects) {
    return ObjectSet.of(objects.keySet().stream().mapToLong(id -> id).toArray());
  }

  private static <V> void keep(SequencedMap<Long, V> recent, long id, V value) {
    recent.putLast(id, value);
    if (recent.size() > MAX_OBJECTS) {
      recent.pollFirstEntry();
    }
  }
}
