package dev.keelson.server.gateway.session;

import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Request;
import dev.keelson.server.gateway.values.SharedChange;
import dev.keelson.server.host.ClientLink;
import org.jspecify.annotations.Nullable;

/**
 * One workstation's connection: connected, then open, then closed. Only {@link Sessions} moves it
 * along and sends on it.
 */
public final class Session {
  static final SharedChange[] NO_CHANGES = {};

  /** Never used again while the node runs. */
  public final int number;

  public final ClientLink link;
  public final String name;
  public boolean open;
  public boolean closed;

  /** The kind of database that its client asked for. */
  public Request.Open.Wanted wanted = Request.Open.Wanted.LIVE;

  /** Whether it is an admin's tool, which is served during a restore. */
  public boolean operator;

  /** The last incarnation that was found to belong to its name, or 0. */
  public long ownClient;

  public long heardMicros;

  /** When it last asked for more than to be kept alive. */
  public long activeMicros = Long.MIN_VALUE;

  public int callsInFlight;

  /** Its last call that a caller waits for, or 0 once that is answered. */
  public long awaitedCall;

  public final RecentCalls recentCalls = new RecentCalls();
  public final TurnTimes turns = new TurnTimes();
  public final AreaRoots roots;

  ReadCredits.@Nullable Account readCredit;

  /** Its number in {@link Interest}, and what its entries there weigh. */
  int seat;

  int interestWeight;

  /** Whether its backlog may have changes to objects that it has stopped tracking since. */
  boolean hasForgotten;

  /** Its place in the news of {@code Trends}. */
  public long trendsHeard;

  /** Its own list of the changes that it has yet to be told of, and the size of their values. */
  SharedChange[] pending = NO_CHANGES;

  int pendingCount;
  int pendingBytes;

  /** How many of the {@link Backlogs}' shared changes it has been through. */
  int sharedHeard;

  /** Bit {@code shard % 64} is set if it has lately had to ask for a changed value there. */
  long missedShards;

  ObjectSet watched = ObjectSet.EMPTY;

  /** Whether its watched objects did not fit, so that it is pushed all of its changes instead. */
  boolean watchesAll;

  /** Whether it is a site node's. See {@link SiteFeeds}. */
  public boolean isSite;

  boolean pushDue;
  long nextPushMicros = Long.MIN_VALUE;

  // What its heartbeats keep alive, and when the sequencer was last told so.
  public long pinsDigest;
  public long[] reservations = {};
  public long renewedMicros;

  Session(int number, ClientLink link, long now) {
    this.number = number;
    this.link = link;
    this.roots = new AreaRoots(link.principal());
    this.name = link.principal().name();
    this.heardMicros = now;
    this.renewedMicros = now;
  }

  boolean watches(long id) {
    return watchesAll || (watched.pageCount() > 0 && watched.contains(id));
  }

  public void onMissedIn(int shard) {
    missedShards |= 1L << (shard % Long.SIZE);
  }

  boolean hasMissedIn(int shard) {
    return (missedShards & 1L << (shard % Long.SIZE)) != 0;
  }
}
