package dev.keelson.server.wire;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Which nodes there are and where each shard lives. A shard's number is its place in the list.
 *
 * @param replication as stored: the copies that the database was founded with, negated if the
 *     operator asked for that many. Read it through {@link #copies} and {@link #fewestCopies}.
 * @param mirrorNodes the second site. They are not among {@code nodes}, so whatever counts or
 *     chooses nodes keeps to the main site
 * @param mirrorShards where the second site keeps each shard. Empty if it has no nodes
 */
public record Topology(
    List<Node> nodes,
    List<Placement> shards,
    int replication,
    @Since(FormatVersion.V0_7) List<Node> mirrorNodes,
    @Since(FormatVersion.V0_7) List<Placement> mirrorShards) {
  /** With no second site. */
  public Topology(List<Node> nodes, List<Placement> shards, int replication) {
    this(nodes, shards, replication, List.of(), List.of());
  }

  /** The fewest copies with which a shard goes on after the loss of one. */
  public static final int USUAL_COPIES = 3;

  /**
   * A node, numbered from 1. An empty zone is a zone of its own.
   *
   * @param maintenanceUntilMillis until this time on the log's clock, silence does not make it dead
   */
  public record Node(
      int id,
      String address,
      String zone,
      boolean draining,
      @Since(FormatVersion.V0_5) long maintenanceUntilMillis) {
    public Node(int id, String address, String zone, boolean draining) {
      this(id, address, zone, draining, 0);
    }

    public Node at(String newAddress, String newZone) {
      return new Node(id, newAddress, newZone, draining, maintenanceUntilMillis);
    }

    /** Draining ends any maintenance. */
    public Node withDraining(boolean drains) {
      return new Node(id, address, zone, drains, drains ? 0 : maintenanceUntilMillis);
    }

    public Node withMaintenanceUntil(long millis) {
      return new Node(id, address, zone, draining, millis);
    }

    public long maintenanceLeftAt(long millis) {
      return Math.max(0, maintenanceUntilMillis - millis);
    }
  }

  /**
   * Where a shard lives. In a move the joining node copies the shard and then takes the place of
   * the leaving one, which keeps its copy until the new replicas have checkpointed.
   *
   * @param version rises with each change or restart of a replica; a commit staged under another is
   *     refused
   * @param replicas the nodes whose majority makes a write durable
   * @param joining a node that is copying the shard and does not count yet, or 0
   * @param leaving the replica that is being or has been replaced, or 0
   * @param changedAt the commit number at which the replicas last changed
   * @param donors former replicas whose move has ended, but which may have history or pins that the
   *     replicas lack. Like a leaver, each keeps its copy and does not count
   */
  public record Placement(
      int version,
      List<Integer> replicas,
      int joining,
      int leaving,
      long changedAt,
      @Since(FormatVersion.V0_6) List<Integer> donors) {
    /** For a new shard. */
    public Placement(
        int version, List<Integer> replicas, int joining, int leaving, long changedAt) {
      this(version, replicas, joining, leaving, changedAt, List.of());
    }

    /** With this move under way, or with none if both are 0. */
    public Placement withMove(int to, int from) {
      return new Placement(version, replicas, to, from, changedAt, donors);
    }

    public Placement withDonors(List<Integer> nodes) {
      return new Placement(version, replicas, joining, leaving, changedAt, nodes);
    }

    /** The nodes that keep a copy which no longer counts: the donors, and a replaced leaver. */
    public List<Integer> formerReplicas() {
      return leaving == 0 || replicas.contains(leaving)
          ? donors
          : Stream.concat(Stream.of(leaving), donors.stream()).toList();
    }

    public int majority() {
      return replicas.size() / 2 + 1;
    }

    /** Whether that node keeps a copy, counted or not. */
    public boolean isOn(int node) {
      return replicas.contains(node) || joining == node || leaving == node || donors.contains(node);
    }

    /** The replicas, and one more node if it is not 0. */
    public List<Integer> replicasAnd(int node) {
      return node == 0 ? replicas : Stream.concat(replicas.stream(), Stream.of(node)).toList();
    }
  }

  /** How many replicas a shard should have. Unless fixed, that follows the nodes up to three. */
  public int copies() {
    return replication < 0 || replication >= USUAL_COPIES
        ? fewestCopies()
        : Math.clamp(stayingNodes(), replication, USUAL_COPIES);
  }

  /** No node is drained if that would leave fewer nodes than this. */
  public int fewestCopies() {
    return Math.abs(replication);
  }

  /** This topology, with no more copies however many nodes are added. */
  public Topology withFixedCopies() {
    return new Topology(nodes, shards, -fewestCopies(), mirrorNodes, mirrorShards);
  }

  /** How many nodes are not being drained. */
  public int stayingNodes() {
    return (int) nodes.stream().filter(node -> !node.draining).count();
  }

  public Optional<Node> node(int id) {
    for (Node node : nodes) {
      if (node.id == id) {
        return Optional.of(node);
      }
    }
    return Optional.empty();
  }

  /** Whether a majority of the replicas of each of these shards pass the test. */
  public boolean hasMajorities(int[] ofShards, IntPredicate test) {
    for (int shard : ofShards) {
      Placement placement = shards.get(shard);
      if (placement.replicas().stream().filter(test::test).count() < placement.majority()) {
        return false;
      }
    }
    return true;
  }

  public boolean hasShard(int shard) {
    return shard >= 0 && shard < shards.size();
  }

  /** Whether the node keeps a copy of the shard, at either site. */
  public boolean places(int shard, int node) {
    return hasShard(shard)
        && (shards.get(shard).isOn(node)
            || (shard < mirrorShards.size() && mirrorShards.get(shard).isOn(node)));
  }

  /** This topology with a shard placed anew, or opened if it is the next. */
  public Topology with(int shard, Placement placement) {
    List<Placement> changed = new ArrayList<>(shards);
    if (shard == shards.size()) {
      changed.add(placement);
    } else {
      changed.set(shard, placement);
    }
    return new Topology(nodes, changed, replication, mirrorNodes, mirrorShards);
  }

  /** This topology, in which nothing that was staged so far on that node's shards can commit. */
  public Topology withNewVersionsOn(int node) {
    List<Placement> changed = new ArrayList<>(shards);
    changed.replaceAll(
        old ->
            old.replicas.contains(node)
                ? new Placement(
                    old.version + 1,
                    old.replicas,
                    old.joining,
                    old.leaving,
                    old.changedAt,
                    old.donors)
                : old);
    return new Topology(nodes, changed, replication, mirrorNodes, mirrorShards);
  }

  /** This topology with a node changed, or added to the main site. */
  public Topology with(Node node) {
    if (isMirror(node.id)) {
      return withMirrors(mirrors().with(node));
    }
    List<Node> changed = new ArrayList<>(without(node.id).nodes);
    changed.add(node);
    changed.sort(Comparator.comparingInt(Node::id));
    return new Topology(changed, shards, replication, mirrorNodes, mirrorShards);
  }

  public Topology without(int node) {
    return isMirror(node)
        ? withMirrors(mirrors().without(node))
        : new Topology(
            nodes.stream().filter(other -> other.id != node).toList(),
            shards,
            replication,
            mirrorNodes,
            mirrorShards);
  }

  public boolean hasMirrors() {
    return !mirrorNodes.isEmpty();
  }

  public boolean isMirror(int node) {
    for (int i = 0; i < mirrorNodes.size(); i++) {
      if (mirrorNodes.get(i).id == node) {
        return true;
      }
    }
    return false;
  }

  /** The nodes of both sites. */
  public List<Node> everyNode() {
    return hasMirrors() ? Stream.concat(nodes.stream(), mirrorNodes.stream()).toList() : nodes;
  }

  /** A node of either site. */
  public Optional<Node> member(int id) {
    return everyNode().stream().filter(node -> node.id == id).findFirst();
  }

  /** The second site by itself. It keeps as many copies as the main one, if it has the nodes. */
  public Topology mirrors() {
    long staying = mirrorNodes.stream().filter(node -> !node.draining).count();
    return new Topology(mirrorNodes, mirrorShards, -Math.clamp(staying, 1, Math.max(1, copies())));
  }

  public Topology withMirrors(Topology site) {
    return new Topology(
        nodes, shards, replication, site.nodes, site.nodes.isEmpty() ? List.of() : site.shards);
  }

  /**
   * The topology in which this node's site is the one that {@link #nodes()} and {@code shards}
   * show.
   */
  public Topology siteOf(int node) {
    return isMirror(node) ? mirrors() : this;
  }

  /** The sites in each other's roles. Nothing that was staged so far can commit. */
  public Topology swapped(long commitNumber) {
    List<Placement> promoted = new ArrayList<>();
    for (Placement mirror : mirrorShards) {
      int version = Math.max(mirror.version, shards.get(promoted.size()).version) + 1;
      promoted.add(
          new Placement(
              version,
              mirror.replicas,
              mirror.joining,
              mirror.leaving,
              commitNumber,
              mirror.donors));
    }
    return new Topology(mirrorNodes, promoted, replication, nodes, shards);
  }
}
