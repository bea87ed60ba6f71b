package dev.keelson.client.internal.txn;

import dev.keelson.client.internal.session.RoundTrips;
import dev.keelson.protocol.ObjectSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one client's updates have lately done with hot objects. From that it predicts, when a body
 * first reads one, what the body should reserve and for how long. A wrong prediction costs a wait
 * or an attempt.
 */
final class HotObjectUsage {
  private static final int MAX_OBJECTS = 64;
  private static final long GUESSED_COMMIT_NANOS = 10_000_000;

  /** After a body has strayed from deferred values, so many updates do without them. */
  private static final int UPDATES_AFTER_STRAYING = 32;

  /** A change is expected to be like the last ones once so many in a row were alike. */
  private static final int LIKE_CHANGES = 3;

  private static final double OFTEN = 0.25;
  private static final double WEIGHT = 1.0 / 8;

  /** The hot objects that a body is expected to read, and the time from there to its commit. */
  record Prediction(ObjectSet reads, long holdNanos) {}

  /** The attempts that read one particular hot object before any other. */
  private static final class Usage {
    final Durations bodies = new Durations();
    ObjectSet reads = ObjectSet.EMPTY;
    boolean writes;

    /** What the last update to commit had reserved, if it was a quick change. */
    Reservation.@Nullable Terms change;

    int likeChanges;
  }

  private final LinkedHashMap<Long, Usage> usages = new LinkedHashMap<>();

  private final RoundTrips roundTrips;
  private final Durations commits = new Durations();
  private final Durations hotCommits = new Durations();

  private volatile long lastBodyNanos;

  /** The share of recent bodies that waited for objects other than hot ones. */
  private double fetchingShare;

  private volatile long updateNanos = GUESSED_COMMIT_NANOS;
  private int updatesUntilDeferring;

  HotObjectUsage(RoundTrips roundTrips) {
    this.roundTrips = roundTrips;
  }

  /** How long an update has lately taken, from its start to its answer. */
  long updateNanos() {
    return Math.max(updateNanos, roundTrips.shortestNanos());
  }

  /** What a body that is about to read this object will do, or null if it will write a hot one. */
  synchronized @Nullable Prediction predict(long id) {
    Usage usage = usages.get(id);
    if (usage == null) {
      boolean writes = !usages.isEmpty() && usages.lastEntry().getValue().writes;
      return writes ? null : new Prediction(ObjectSet.of(id), lastBodyNanos + commitNanos(false));
    }
    return usage.writes
        ? null
        : new Prediction(usage.reads, usage.bodies.medianOr(0) + commitNanos(false));
  }

  /** What a body that is about to read this object will need to change it, if that is known. */
  synchronized Reservation.@Nullable Terms predictChange(long id) {
    return usages.get(id) instanceof Usage usage
            && usage.writes
            && usage.likeChanges >= LIKE_CHANGES
            && suitsDeferral()
        ? usage.change
        : null;
  }

  synchronized boolean bodiesOftenFetch() {
    return fetchingShare > OFTEN;
  }

  /** Learns from an update's first run. */
  synchronized void onFirstRun(Tx tx) {
    fetchingShare += WEIGHT * ((tx.hasFetched() ? 1 : 0) - fetchingShare);
  }

  boolean hasLongBodies() {
    return lastBodyNanos > Bodies.LONG_NANOS;
  }

  /** How long a commit usually takes to be answered. One that writes a hot object waits longer. */
  synchronized long commitNanos(boolean writesHotObject) {
    long roundTrip = roundTrips.shortestNanos();
    Durations lately = writesHotObject ? hotCommits : commits;
    // Far away, many commits wait a long round trip for a holder. One with a reservation does not.
    long usual = roundTrips.isDistant() ? lately.shortestOr(-1) : lately.medianOr(-1);
    return usual >= roundTrip ? usual : roundTrip + GUESSED_COMMIT_NANOS;
  }

  /** Learns from a body that has returned, this long after it read its first hot object. */
  synchronized void onBody(Tx tx, long sinceHotReadNanos) {
    lastBodyNanos = tx.computeNanos();
    updateNanos = lastBodyNanos + commitNanos(false);
    long first = tx.firstHotRead();
    if (first == 0) {
      return;
    }
    Usage usage = Objects.requireNonNullElseGet(usages.get(first), Usage::new);
    usages.putLast(first, usage);
    if (usages.size() > MAX_OBJECTS) {
      usages.pollFirstEntry();
    }
    usage.bodies.add(sinceHotReadNanos);
    usage.reads = tx.hotReads.size() <= MAX_OBJECTS ? tx.hotReads.toSet() : ObjectSet.of(first);
    usage.writes = tx.writesHotObject();
  }

  /** Learns from a commit that took this long, and from what its update last needed reserved. */
  synchronized void onCommitted(Tx tx, Reservation.@Nullable Terms needs, long nanos) {
    boolean writesHotObject = tx.writesHotObject();
    if (usages.get(tx.firstHotRead()) instanceof Usage usage) {
      Reservation.Terms change = needs != null && needs.areQuickChange() ? needs : null;
      boolean isAlike = change != null && usage.change != null && usage.change.include(change);
      usage.likeChanges = isAlike ? Math.min(usage.likeChanges + 1, LIKE_CHANGES) : 1;
      usage.change = change;
    }
    (writesHotObject ? hotCommits : commits).add(nanos);
    updatesUntilDeferring -= writesHotObject && updatesUntilDeferring > 0 ? 1 : 0;
  }

  /** Whether attempts on deferred values have lately been able to commit on them. */
  synchronized boolean suitsDeferral() {
    return updatesUntilDeferring == 0;
  }

  synchronized void onStrayed() {
    updatesUntilDeferring = UPDATES_AFTER_STRAYING;
  }
}
