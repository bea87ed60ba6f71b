package dev.keelson.bench.load;

/** What a process counts. Counts of different processes add up. */
public enum Count {
  /** The engineers' transactions acknowledged while measuring. */
  COMMITTED,
  /** Those of them that came from behind the long link. */
  FAR_COMMITTED,
  /** What crossed that link, in both directions. */
  FAR_LINK_BYTES,
  /** What those workstations received from their site node. */
  FAR_SITE_BYTES,
  /** Changes of the deck plan acknowledged while measuring. */
  HOT_WRITES,
  /** This and the next count those that were acknowledged during an overload. */
  OVERLOAD_COMMITTED,
  OVERLOAD_HOT_WRITES,
  /** Changes of assemblies under review, or of the common zone, acknowledged while measuring. */
  REVIEWS,
  /** Those of the engineers' transactions that raised a counter. */
  COUNTER_RAISES,
  /** The engineers' updates that read the deck plan. */
  PLAN_READERS,
  /** Their reruns in which nothing else had changed. */
  PLAN_LOSSES,
  STARVED,
  REFUSED,
  IN_DOUBT,
  /** Arrivals that were still queued when their step was cut off. */
  UNSERVED,
  /** The engineers' transactions that got a lane while measuring. */
  LANE_TURNS,
  /** How long they kept it. */
  LANE_MICROS,
  /** This and the next are the same for the deck plan's changes. */
  HOT_LANE_TURNS,
  HOT_LANE_MICROS,
  /** Those that were given more work while measuring than their lanes could do in as long. */
  WORKSTATIONS_BEHIND,
  HOT_WRITERS_BEHIND,
  CLIENT_CPU_MICROS,
  HITS,
  MISSES,
  REQUESTS,
  BYTES_SENT,
  BYTES_RECEIVED,
  /** Reads of the deck plan from a store that has no counter of them itself. */
  PLAN_FETCHES,
  /** This and the next four count only the engineers' workstations. */
  FETCH_WAITS,
  BYTES_SHIPPED,
  BYTES_READ,
  BYTES_UNCACHED,
  /** See {@link Holdings}. */
  BYTES_NEEDED,
  /** What the full caches hold as a step ends. */
  FULL_CACHE_BYTES,
  NOTIFICATIONS,
  FROZEN_WORKSTATIONS,
  /** Transactions frozen in the middle of a rerun, which is when they hold a reservation. */
  FROZEN_HOLDERS
}
