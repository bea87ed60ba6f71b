package dev.keelson.server.limits;

/**
 * What the sequencer keeps, and how long it waits. The ledger is in every node's memory and in
 * every snapshot of the log, so each of its tables has a bound.
 */
public final class SequencerLimits {
  /**
   * Commits are refused while this much is proposed and not yet applied, since the log cannot keep
   * up.
   */
  public static final long MAX_BACKLOG_BYTES = 16 << 20;

  /** A batch is proposed at once when it names more objects and pages than this. */
  public static final int BATCH_IDS = 100_000;

  /** The same for the size of its writes and messages. */
  public static final long BATCH_BYTES = 1 << 20;

  /**
   * Past this much that is not committed yet, writes are staged and do not ride in the log. It only
   * bounds memory. The gateways keep the log's queue short, by {@link
   * GatewayLimits#WRITE_QUEUE_MICROS}.
   */
  public static final long LOGGED_WRITES_BACKLOG_BYTES = 12 << 20;

  /** Past this much in commits that wait for reservations, further ones wait staged. */
  public static final long MAX_WAITING_UNSTAGED_BYTES = 4 << 20;

  /**
   * The client incarnations that are remembered. A forgotten one's commits resolve as unknown (I7).
   * All nodes must agree on it.
   */
  public static final int MAX_CLIENTS = 50_000;

  /** The same for their lanes, each of which holds one outcome. All nodes must agree on it. */
  public static final int MAX_LANES = 1 << 21;

  /**
   * A client that holds locks is never forgotten, so its lanes have a bound of their own. Past it,
   * such a client is refused a further lane, and another client its first lock. Groups have as much
   * again.
   */
  public static final int MAX_HOLDERS_LANES = 1 << 22;

  /** One user's or group's clients leave room for others. */
  public static final int MAX_HOLDERS_LANES_PER_NAME = MAX_HOLDERS_LANES / 2;

  /** The lanes that each such client counts for at least, and so can always use. */
  public static final int LANES_OF_ANY_HOLDER = 32;

  /** The epochs that are remembered one by one. All nodes must agree on it. */
  public static final int MAX_EPOCHS = 10_000;

  /**
   * The leaders' terms that are remembered before those epochs. A cache or a session's file from an
   * earlier one cannot be trusted (I10). All nodes must agree on it.
   */
  public static final int MAX_OLD_TERMS = 100_000;

  /**
   * The times whose first look-up is remembered. A forgotten one is looked up anew, which gives the
   * same commit unless most clocks were wrong. All nodes must agree on it.
   */
  public static final int MAX_ASKED_TIMES = 20_000;

  /**
   * Reservations that are held or waiting. They are in the leader's memory only. More are refused.
   */
  public static final int MAX_RESERVATIONS = 1 << 14;

  /** The pages that those reservations cover. */
  public static final int MAX_RESERVED_PAGES = 1 << 20;

  /** Distant and long updates are refused beyond this share of either, so others never are. */
  public static final double SLOW_RESERVATIONS_SHARE = 0.75;

  /** The commits that wait for their numbers. The ledger holds them. Further ones wait unlogged. */
  public static final int MAX_DEFERRED_COMMITS = 256;

  /** The same for the size of their writes. */
  public static final long MAX_DEFERRED_BYTES = 8 << 20;

  /** The deferred values that one grant carries. If there are more, they are numbered instead. */
  public static final long MAX_SHOWN_BYTES = 256 << 10;

  /**
   * How long clients have to reconnect after a fail-over, if nobody needs what they have locked.
   */
  public static final long LOCK_GRACE_MILLIS = 120_000;

  /** The pages that all locks cover. The ledger has an entry for each. */
  public static final int MAX_LOCKED_PAGES = 1_500_000;

  /** One user's clients leave room for other users. */
  public static final int MAX_LOCKED_PAGES_PER_NAME = 1_200_000;

  /** All groups have as much room again, and no one group makes the others small holders. */
  public static final int MAX_LOCKED_PAGES_PER_GROUP = 500_000;

  /**
   * Past this many locked pages in all, only small holders get more, so they are never shut out.
   */
  public static final int LOCKED_PAGES_FOR_LARGE_HOLDERS = 1_000_000;

  /** A client that locks no more objects than this is a small holder. */
  public static final int SMALL_HOLDER_OBJECTS = 1_000;

  /** Claims outlive their clients, so they would pile up without a bound. */
  public static final int MAX_CLAIMS = 100_000;

  /** One user may take a tenth of them. */
  public static final int MAX_CLAIMS_PER_NAME = 10_000;

  /** The pages that all claims cover. The ledger has an entry for each. */
  public static final int MAX_CLAIMED_PAGES = 1_000_000;

  /** Room for one claim of the most objects, each on a page of its own. */
  public static final int MAX_CLAIMED_PAGES_PER_NAME = 100_000;

  /** A node that has missed several reports in a row is not counted on when replicas are placed. */
  public static final long FRESH_REPORT_MICROS = 1_500_000;

  /**
   * The copy of a shard to a node that is silent this long is given up. It leaves time for a
   * restart.
   */
  public static final long ABANDON_MOVE_MICROS = 30_000_000;

  /** The words that name a restore's backup, with the addresses of its cluster. */
  public static final int MAX_SOURCE_CHARS = 1 << 16;

  private SequencerLimits() {}
}
