package dev.keelson.server.limits;

import java.time.Duration;

/** What a node's connections may tie up, and when they count as dead. */
public final class NetworkLimits {
  /** The ceiling on a node's connections. A small heap or limit on open files lowers it. */
  public static final int MAX_CONNECTIONS = 30_000;

  /** A dial is given up after this long, whatever became of it. Most of that is for a slow DNS. */
  public static final Duration DIAL_PATIENCE = Duration.ofSeconds(30);

  /** A lane from another node is pinged once it is quiet for longer than between two greetings. */
  public static final Duration PEER_PING_AFTER = Duration.ofMillis(1250);

  /** After this much silence on a lane, a new connection probes whether the node is there. */
  public static final Duration PEER_PROBE_AFTER = Duration.ofSeconds(2);

  /** Once the node has answered that probe, it has this long to be heard on the lane. */
  public static final Duration PEER_PROBE_GRACE = Duration.ofSeconds(2);

  /** How often a path that may drop full-sized packets is tried. A try can cost its connection. */
  public static final Duration PEER_BURST_EVERY = Duration.ofSeconds(10);

  /**
   * Messages to a node are dropped while this much is unsent, so a stuck peer cannot fill the heap.
   * Below it, a message of any size is taken.
   */
  public static final long PEER_BACKLOG_BYTES = 32 << 20;

  /** They are also dropped while this many wait for the thread that encodes them. */
  public static final long PEER_UNENCODED_MESSAGES = 1 << 18;

  /** Like {@link #PEER_BACKLOG_BYTES} for the bulk lane, with room for the largest commit. */
  public static final long PEER_BULK_BACKLOG_BYTES = 96 << 20;

  /**
   * A client with more than this in unsent answers is dropped. It is room for several of the
   * largest.
   */
  public static final long CLIENT_BACKLOG_BYTES = 96 << 20;

  /** The longest that an orderly stop waits for other nodes and workstations to take over. */
  public static final long HANDOVER_NANOS = 4_000_000_000L;

  private NetworkLimits() {}
}
