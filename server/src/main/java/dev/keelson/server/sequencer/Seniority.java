package dev.keelson.server.sequencer;

import dev.keelson.server.limits.SequencerLimits;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * Lets the retry of an update keep its place in a long queue. A client numbers the reservations of
 * one update consecutively, and each counts as having arrived when the one before it did.
 */
final class Seniority {
  /** A shorter wait costs little to repeat, and most waits are shorter. */
  private static final long LONG_WAIT_MICROS = 1_000_000;

  private record Place(String owner, long arrival, long askedMicros, int timesPassed) {}

  private final Long2ObjectLinkedOpenHashMap<Place> byNextId = new Long2ObjectLinkedOpenHashMap<>();

  void onEnded(Reservation ended, long now) {
    long waitedMicros = (ended.grant == 0 ? now : ended.grantedMicros) - ended.askedMicros;
    if (ended.id != 0 && waitedMicros > LONG_WAIT_MICROS) {
      byNextId.put(
          ended.id + 1,
          new Place(ended.owner, ended.arrival, ended.askedMicros, ended.timesPassed));
      if (byNextId.size() > SequencerLimits.MAX_RESERVATIONS) {
        byNextId.removeFirst();
      }
    }
  }

  /** Backdates a new request if it is a retry. It must not be in the index yet. */
  void restore(Reservation request) {
    if (byNextId.remove(request.id) instanceof Place place && place.owner.equals(request.owner)) {
      request.arrival = place.arrival;
      request.askedMicros = place.askedMicros;
      request.timesPassed = place.timesPassed;
    }
  }
}
