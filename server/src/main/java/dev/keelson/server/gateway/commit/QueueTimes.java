package dev.keelson.server.gateway.commit;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/** How long one session's updates have waited for their reservations, until they commit. */
final class QueueTimes {
  /** A client runs no more updates at once. Those that never commit are forgotten in turn. */
  private static final int MOST_UPDATES = 64;

  private final Long2LongLinkedOpenHashMap microsByReservation = new Long2LongLinkedOpenHashMap(0);

  /** An update's reservations have consecutive ids, so its earlier waits count too. */
  void onGranted(long reservation, long waitedMicros) {
    microsByReservation.put(reservation, waitedMicros + take(reservation - 1));
    if (microsByReservation.size() > MOST_UPDATES) {
      microsByReservation.removeFirstLong();
    }
  }

  /** The waits of the update that commits under this reservation, or given 0 under none. */
  long take(long reservation) {
    return reservation == 0 ? 0 : microsByReservation.remove(reservation);
  }
}
