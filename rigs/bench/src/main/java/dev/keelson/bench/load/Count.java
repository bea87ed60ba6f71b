package dev.keelson.bench.load;

/** What a process counts. Counts of different processes add up. */
public enum Count {
  /** The engineers' transactions acknowledged while measuring. */
  COMMITTED,
  /** Changes of the deck plan acknowledged while measuring. */
  HOT_WRITES,
  STARVED,
  REFUSED,
  IN_DOUBT,
  /** Arrivals that were still queued when their step was cut off. */
  UNSERVED,
  CLIENT_CPU_MICROS,
  HITS,
  MISSES,
  REQUESTS,
  BYTES_SENT,
  BYTES_RECEIVED,
  /** Reads of the deck plan from a store that has no counter of them itself. */
  PLAN_FETCHES,
  NOTIFICATIONS,
  FROZEN_WORKSTATIONS,
  /** Transactions frozen in the middle of a rerun, which is when they hold a reservation. */
  FROZEN_HOLDERS
}
