package dev.keelson.protocol;

import java.util.List;

/**
 * One node's view of itself and of the cluster.
 *
 * @param identity the database's, or 0 while the node has not joined one
 * @param leader the sequencer's leader as far as this node knows, or 0
 * @param waiting in plain words, what the node is waiting for; empty once it counts in every group
 * @param counters totals since the node started
 * @param contended the objects with the most recent conflicts at this gateway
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
    List<Contended> contended) {

  public record Member(int node, String address, String zone, boolean voter, boolean draining) {}

  /**
   * A shard's placement.
   *
   * @param moving a node that it is being copied to or dropped from, or 0
   * @param bytes an estimate of one replica's size
   */
  public record Shard(int shard, List<Integer> replicas, int moving, long nextPage, long bytes) {}

  public record Measure(String name, long value) {}

  /** The holder is the name of the client that has locked the object, or empty. */
  public record Contended(long id, long conflicts, String holder) {}
}
