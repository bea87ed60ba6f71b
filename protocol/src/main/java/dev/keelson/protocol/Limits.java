package dev.keelson.protocol;

import java.util.List;

/** The limits and leases that clients and servers agree on. */
public final class Limits {

  public static final int OBJECT_BYTES = 16 << 20;
  public static final int TRANSACTION_BYTES = 64 << 20;
  public static final int TRANSACTION_WRITES = 100_000;
  public static final int TRANSACTION_READS = 2_000_000;

  /** Room for the largest commit with the most scattered read set. */
  public static final int FRAME_BYTES = 96 << 20;

  /** Larger objects ship only when they are asked for alone. */
  public static final int SMALL_OBJECT_BYTES = 8 << 10;

  /** A page takes no more new objects once it holds this much. */
  public static final int PAGE_FILL_BYTES = 64 << 10;

  public static final int FETCH_PAGES = 256;

  /** Once a reply holds this much in values, the rest are withheld. */
  public static final int FETCH_BYTES = 8 << 20;

  public static final int ALLOCATION_PAGES = 4096;
  public static final int LOCKED_OBJECTS = 100_000;
  public static final int CLAIMED_OBJECTS = 100_000;
  public static final int CLAIM_DAYS = 90;
  public static final int MAINTENANCE_DAYS = 7;
  public static final int WATCHED_OBJECTS = 100_000;
  public static final int NAME_CHARS = 256;
  public static final int MESSAGE_CHARS = 1000;

  /** The messages of an editing session's edits together, with a line break after each. */
  public static final int SESSION_MESSAGE_CHARS = 30_000;

  /** A commit's message is longest for a save, which has its edits' messages and its own. */
  public static final int COMMIT_MESSAGE_CHARS = SESSION_MESSAGE_CHARS + MESSAGE_CHARS;

  /** A save names at most this many of its edits in the log, each in so many characters. */
  public static final int EDIT_NAMES = 20;

  public static final int EDIT_NAME_CHARS = 100;

  /** How far a restore may move the commit numbers on. */
  public static final long HIGHEST_SKIPPED_COMMIT = 1L << 52;

  /**
   * A shard whose next page is below this number leaps to a random start at its next allocation. It
   * is empty, or from the first release, which counted up from 2.
   */
  public static final long LOWEST_START_PAGE = 1L << 27;

  /** Every such start is below this number. */
  public static final long HIGHEST_START_PAGE = 1L << 33;

  /**
   * More commits than a database can plausibly have made since its backup. A restore skips them.
   */
  public static final long COMMITS_SINCE_BACKUP = 1_000_000_000;

  /** A restore leaps past this many take-overs that neither its backup nor a folder tells of. */
  public static final int TAKE_OVERS_SINCE_BACKUP = 16;

  /** More pages than a shard can plausibly have handed out since a backup or a restore. */
  public static final long PAGES_SINCE_BACKUP = 1L << 26;

  /** The most commits in one answer about the log. */
  public static final int LOG_COMMITS = 4096;

  /** How many versions one call may ask for by id and number. */
  public static final int VERSIONS_AT_ONCE = 1 << 16;

  /** How many named baselines a database may have. */
  public static final int BASELINES = 4096;

  /** The most commits that one client has in flight or in doubt. */
  public static final int LANES = 1024;

  /** The most calls that one session has unanswered. */
  public static final int CALLS_IN_FLIGHT = 4096;

  /** The most pins and the most reservations that one heartbeat keeps alive. */
  public static final int HEARTBEAT_ITEMS = 1024;

  /** A heartbeat that lists this many snapshots pins every commit after the last of them too. */
  public static final int HEARTBEAT_PINS = 50_000;

  public static final long SESSION_LEASE_MILLIS = 10_000;

  /**
   * From the last stamp that a lock's holder repeated. It leaves room for a sequencer fail-over
   * within the promised 10 seconds. Stored logs are replayed with it.
   */
  public static final long LOCK_LEASE_MILLIS = 7_000;

  public static final long RESERVATION_LEASE_MILLIS = 1_000;
  public static final long RESERVATION_LIFE_MILLIS = 10_000;

  /** Above this size a message is bulk: it waits for credit, and keeps out of the way of others. */
  public static final int BULK_BYTES = 128 << 10;

  private Limits() {}

  public static boolean isBulk(long bytes) {
    return bytes > BULK_BYTES;
  }

  public static long commitBytes(ObjectSet reads, List<Write> writes) {
    long valueBytes = 0;
    for (Write write : writes) {
      valueBytes += write.value().length;
    }
    return commitBytes(valueBytes, writes.size(), reads.pageCount());
  }

  /** No less than the memory that a gateway needs for a commit. */
  public static long commitBytes(long valueBytes, int writes, int pagesRead) {
    return valueBytes + 128L * writes + (long) ObjectSet.PAGE_HEAP_BYTES * pagesRead + 1024;
  }
}
