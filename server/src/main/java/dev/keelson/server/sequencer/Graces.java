package dev.keelson.server.sequencer;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.server.support.RunningQuantile;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * For how long the changes of each hot object are deferred, so that the updates which have read it
 * with no reservation can commit ahead of them. That <em>grace</em> follows the time from such a
 * read to its commit's arrival here.
 *
 * <p>Only an object whose readers overlap has one. With fewer readers most changes would wait for
 * nobody, and reservations cost less.
 *
 * <p>Nor has an object whose readers are slow. A quick reader waits out the whole grace, and the
 * longer that is, the more of them lose to their neighbours, which makes readers slower still.
 */
final class Graces {
  static final long LONGEST_MICROS = 250_000;

  /**
   * The share of readers that take no longer than the grace. Most of the others commit too, since
   * they lose only to a change that came just after their read.
   */
  private static final double TIMELY_SHARE = 0.9;

  // The mean number of readers under way at which graces begin, and that at which they end.
  private static final double READERS_TO_BEGIN = 3;
  private static final double READERS_TO_END = 1;

  // Graces begin only if they would be this short, and end once they are this long.
  private static final long MICROS_TO_BEGIN = 60_000;
  private static final long MICROS_TO_END = 90_000;

  private static final double GAP_WEIGHT = 1.0 / 32;

  /** An object that has had no reader for this long and two graces is forgotten. */
  private static final long IDLE_MICROS = 100_000;

  private static final int MAX_OBJECTS = 4096;

  private static final class Readers {
    final RunningQuantile micros = new RunningQuantile(TIMELY_SHARE);
    long lastMicros;

    /** The mean time from one reader to the next. */
    double gapMicros;

    boolean hasGrace;

    Readers(long lengthMicros, long now) {
      gapMicros = lengthMicros / 2.0;
      lastMicros = now;
    }

    void add(long lengthMicros, long now) {
      micros.add(lengthMicros);
      gapMicros += GAP_WEIGHT * (now - lastMicros - gapMicros);
      lastMicros = now;
      hasGrace =
          micros.value() >= gapMicros * (hasGrace ? READERS_TO_END : READERS_TO_BEGIN)
              && micros.value() <= (hasGrace ? MICROS_TO_END : MICROS_TO_BEGIN);
    }

    boolean areGone(long now) {
      return now - lastMicros > IDLE_MICROS + 2 * micros.value();
    }
  }

  /** The last to have been read comes last. */
  private final Long2ObjectLinkedOpenHashMap<Readers> byObject =
      new Long2ObjectLinkedOpenHashMap<>();

  /** Learns of an update that takes this long from reading these objects to its decision. */
  void onReader(ObjectSet objects, long lengthMicros, long now) {
    long micros = Math.clamp(lengthMicros, 1000, LONGEST_MICROS);
    objects.forEach(
        id -> {
          Readers readers = byObject.getAndMoveToLast(id);
          if (readers == null || readers.areGone(now)) {
            readers = new Readers(micros, now);
            byObject.put(id, readers);
          }
          readers.add(micros, now);
        });
    while (byObject.size() > MAX_OBJECTS) {
      byObject.removeFirst();
    }
  }

  /** The grace of a change to this object, or 0. */
  long microsFor(long id, long now) {
    return byObject.get(id) instanceof Readers readers && readers.hasGrace && !readers.areGone(now)
        ? readers.micros.value()
        : 0;
  }
}
