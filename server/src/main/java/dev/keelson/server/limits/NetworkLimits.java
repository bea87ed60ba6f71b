package dev.keelson.server.limits;

import java.time.Duration;

/** What a node's connections may tie up, and when they count as dead. */
public final class NetworkLimits {
  /** The ceiling on a node's connections. A small heap or limit on open files lowers it. */
  public static final int MAX_CONNECTIONS = 30_000;

  /** A dial is given up after this long, whatever became of it. Most of that is for a slow DNS. */
  public static final Duration DIAL_PATIENCE = Duration.ofSeconds(30);

  /**
   * TCP breaks a link to a silent node after this long, so that it is dialled afresh instead of
   * backing off.
   */
  public static final int PEER_SILENCE_SECONDS = 2;

  /** The same for a connection with a node on which this one sends nothing. */
  public static final int SPARE_SILENCE_SECONDS = 120;

  /** The same for a client. Its session's lease is shorter, so this only frees the socket. */
  public static final int CLIENT_SILENCE_SECONDS = 30;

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
