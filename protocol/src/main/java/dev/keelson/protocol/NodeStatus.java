package dev.keelson.protocol;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One node's view of itself and of the cluster.
 *
 * @param identity the database's, or 0 while the node has not joined one
 * @param leader the sequencer's leader as far as this node knows, or 0
 * @param waiting in plain words, what the node is waiting for; empty once it counts in every group
 * @param counters totals since the node started
 * @param contended the objects with the most recent conflicts and waits at this gateway
 * @param slow the nodes that the cluster is working around, as far as this node knows
 * @param latencies since the node started
 * @param members the nodes of the main site
 * @param mirrors those of the second site
 * @param mirrorShards where the second site keeps each shard
 */
public record NodeStatus(
    int node,
    long identity,
    int leader,
    long term,
    long commitNumber,
    List<String> waiting,
    List<Member> members,
    List<Shard> shards,
    List<Measure> counters,
    List<Measure> gauges,
    List<Contended> contended,
    List<Slow> slow,
    List<Histogram> latencies,
    Standing standing,
    Releases releases,
    @Since(value = FormatVersion.V0_7, droppable = true) List<Member> mirrors,
    @Since(value = FormatVersion.V0_7, droppable = true) List<Shard> mirrorShards) {
  /** With no second site. */
  public NodeStatus(
      int node,
      long identity,
      int leader,
      long term,
      long commitNumber,
      List<String> waiting,
      List<Member> members,
      List<Shard> shards,
      List<Measure> counters,
      List<Measure> gauges,
      List<Contended> contended,
      List<Slow> slow,
      List<Histogram> latencies,
      Standing standing,
      Releases releases) {
    this(
        node,
        identity,
        leader,
        term,
        commitNumber,
        waiting,
        members,
        shards,
        counters,
        gauges,
        contended,
        slow,
        latencies,
        standing,
        releases,
        List.of(),
        List.of());
  }

  /** The nodes of both sites. */
  public List<Member> everyMember() {
    return Stream.concat(members.stream(), mirrors.stream()).toList();
  }

  /** The release that the node runs, such as "0.5.1". */
  public String release() {
    return releases.node();
  }

  /**
   * The releases of the node, of the cluster and of the node's clients.
   *
   * @param clusterVersion the release whose formats the cluster uses
   * @param newestVersion the cluster version that finishing an upgrade to the node's release gives
   * @param oldestClient the oldest release that may connect, or empty if any may
   */
  public record Releases(
      String node,
      String clusterVersion,
      String newestVersion,
      String oldestClient,
      List<Clients> clients) {
    /** Of a node of this build. */
    public static Releases of(
        FormatVersion cluster, ReleaseNumber oldestClient, List<Clients> clients) {
      return new Releases(
          ReleaseNumber.CURRENT.toString(),
          cluster.release(),
          FormatVersion.NEWEST.release(),
          oldestClient.equals(ReleaseNumber.NONE) ? "" : oldestClient.toString(),
          clients);
    }
  }

  /** The clients of one release, with a name for each session. */
  public record Clients(String release, List<String> names) {}

  /**
   * The majorities that cannot count on this node.
   *
   * @param rejoining whether it has restarted, and does not count for the sequencer yet
   * @param shardsBehind those of its replicas that do not count for new writes
   * @param unheard the other nodes that it has not heard for some seconds
   */
  public record Standing(boolean rejoining, List<Integer> shardsBehind, List<Integer> unheard) {
    public static final Standing GOOD = new Standing(false, List.of(), List.of());
  }

  /**
   * A node of the cluster.
   *
   * @param maintenanceMillis what is left of its maintenance, or 0
   */
  public record Member(
      int node,
      String address,
      String zone,
      boolean voter,
      boolean draining,
      long maintenanceMillis) {
    public Member(int node, String address, String zone, boolean voter, boolean draining) {
      this(node, address, zone, voter, draining, 0);
    }
  }

  /**
   * A shard's placement.
   *
   * @param moving a node that it is being copied to or dropped from, or 0
   * @param bytes an estimate of one replica's size
   * @param noGrowth whether it takes only transactions that delete, since a disk is full
   */
  public record Shard(
      int shard, List<Integer> replicas, int moving, long nextPage, long bytes, boolean noGrowth) {
    public Shard(int shard, List<Integer> replicas, int moving, long nextPage, long bytes) {
      this(shard, replicas, moving, nextPage, bytes, false);
    }
  }

  public record Measure(String name, long value) {}

  /**
   * A node that is slower than its peers, silent or stopping.
   *
   * @param reason one word, for metrics
   * @param description in words that follow the node's name
   */
  public record Slow(int node, String reason, String description) {}

  /**
   * How long something has taken.
   *
   * @param counts for each of {@link #BOUNDS_MICROS}, how often it took no longer than that and
   *     longer than the one before; and last, how often it took longer than all
   */
  public record Histogram(String name, List<Long> counts, long sumMicros) {
    public static final List<Long> BOUNDS_MICROS =
        List.of(
            250L,
            500L,
            1_000L,
            2_000L,
            3_000L,
            5_000L,
            7_500L,
            10_000L,
            15_000L,
            25_000L,
            50_000L,
            100_000L,
            250_000L,
            500_000L,
            1_000_000L,
            2_500_000L,
            10_000_000L);
  }

  /**
   * An object that transactions have lately lost on or waited for. The counts halve every 10 s.
   *
   * @param holder the name of the client that has locked the object, or empty
   * @param waits how many reservations have waited for it
   * @param waitMicros for how long, in all
   */
  public record Contended(long id, long conflicts, String holder, long waits, long waitMicros) {
    private static final int LISTED = 10;

    public Contended(long id, long conflicts, String holder) {
      this(id, conflicts, holder, 0, 0);
    }

    /** The few with the most conflicts and waits, the worst first. */
    public static List<Contended> worstOf(Collection<Contended> all) {
      return all.stream()
          .sorted(Comparator.comparingLong(object -> -object.conflicts - object.waits))
          .limit(LISTED)
          .toList();
    }

    public long meanWaitMicros() {
      return waitMicros / Math.max(1, waits);
    }

    /** Adds up two counts of the same object. */
    public Contended plus(Contended other) {
      return new Contended(
          id,
          conflicts + other.conflicts,
          holder.isEmpty() ? other.holder : holder,
          waits + other.waits,
          waitMicros + other.waitMicros);
    }
  }
}
