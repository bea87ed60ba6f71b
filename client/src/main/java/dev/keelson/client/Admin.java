package dev.keelson.client;

import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.SessionList;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * What operators do to a cluster. All but {@link #status} and {@link #sessions} need the admin
 * role.
 */
public interface Admin extends AutoCloseable {
  /** Makes no connection until one is needed, so it also serves a cluster without a quorum. */
  static Admin connect(ClientOptions options) {
    return AdminClient.connect(options);
  }

  /** An object to restore. */
  record Entry(long id, byte[] value) {}

  /**
   * Asks one node about itself, once. It needs no quorum.
   *
   * @throws UnavailableException at once if nothing listens there, or else after the timeout
   */
  NodeStatus status(String address);

  /**
   * Asks every node for its workstations and contended objects. It needs no quorum. The list names
   * the nodes that did not answer within the timeout.
   *
   * @throws UnavailableException if none of the nodes in the options answers
   */
  SessionList sessions();

  /** Declares one node's disk to be its newest, so that it votes without catching up. */
  void vouch(String address);

  /** Adds a node, or changes its address or zone and ends its draining. */
  void addNode(int node, String address, String zone);

  /**
   * Starts moving everything off a node, alive or dead. It then leaves the cluster. Does nothing if
   * there is no such node, so it may be repeated.
   */
  void drainNode(int node);

  /**
   * Lets a node be away for this long from now, up to 7 days, before its replicas are rebuilt on
   * other nodes. Zero ends that.
   *
   * @throws KeelsonException if some shard or the sequencer would lack a majority without it
   */
  void setMaintenance(int node, Duration time);

  /**
   * Lets the cluster use the formats of the release that its nodes run. Until then a node can go
   * back to the earlier release, and afterwards it cannot. It may be repeated.
   *
   * @throws KeelsonException if a node runs another release than the rest, or does not answer
   */
  void finishUpgrade();

  /**
   * Turns away clients of earlier releases, whose calls then throw {@link AccessDeniedException}.
   *
   * @param release such as "0.6" or "0.6.1", or "0.0" to take any
   * @throws IllegalArgumentException if it is later than this client's, which could not undo it
   */
  void setOldestClient(String release);

  /** Shuts out every certificate with this name, and ends its claims. */
  void revoke(String name);

  /**
   * Frees the objects of the claim with this number. Its holder's commits that use them fail until
   * the holder releases the claim or takes it again.
   *
   * @return the broken claim, or empty if it has ended
   */
  Optional<Claim> breakClaim(long claim);

  /**
   * The snapshots that one client has open.
   *
   * @param client a random number that it chose
   * @param commits how many commits they pin, of which {@code oldest} is the first
   * @param silence how long ago it was last known to run. For a live client that is up to a minute
   */
  record Pins(long client, String name, int commits, long oldest, Duration silence) {}

  /** The clients that have snapshots open, those with the oldest first. At most 10,000. */
  List<Pins> pins();

  /** Ends a client's snapshots. If it still runs, it pins again those that the history reaches. */
  void dropPins(long client);

  /** Opens shards up to this one, and marks its pages below this number as used. */
  void provision(int shard, long nextPage);

  /**
   * Takes consecutive pages that nobody has used, and returns the first one's page id.
   *
   * @param pages at most {@link Limits#ALLOCATION_PAGES}
   */
  long allocate(int pages);

  /**
   * Creates objects under their own ids, in many transactions, provisioning their pages first.
   * Nobody else may create objects meanwhile, except in pages from {@link #allocate}. Roots are not
   * objects: set them afterwards.
   *
   * @param objects in ascending order of id
   * @return how many there were
   * @throws KeelsonException if an id is or was in use. Earlier objects stay.
   */
  long restore(Iterator<Entry> objects);

  @Override
  void close();
}
