package dev.keelson.server.sequencer;

import dev.keelson.server.limits.RaftLimits;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.Topology.Node;
import dev.keelson.server.wire.Topology.Placement;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses nodes for replicas and voters: apart by zone first, then by preference, then evenly by
 * count, and then mixed within a cell of about six nodes. Mixing lets the leader's or a dead node's
 * workstations go to five others instead of two. Its price is that any two dead nodes of a cell
 * stop some shard, unless they share a zone.
 */
public final class ReplicaLayout {

  private static final int CELL_NODES = 6;

  private final Topology topology;

  /** The nodes that may be given something, if they pass {@link #isAmong} too. */
  private final List<Integer> candidates;

  /** Tested only once a node is needed: in a large cluster, most shards need none. */
  private final IntPredicate isAmong;

  /** The fewest replicas that any candidate has. */
  private final int leastLoad;

  private final IntPredicate isPreferred;

  /** Replicas by node, as they will be once the moves under way are done. */
  private final Map<Integer, Integer> load;

  /** By pair of nodes, the shards that both are replicas of. */
  private final Long2IntOpenHashMap shared;

  private final Map<Integer, String> zones;

  /** By node. Empty in a cluster that is smaller than a cell, where even counts mix enough. */
  private final Map<Integer, Integer> cells;

  /** A copy of a shard to one node, in place of another or, if that is 0, in addition. */
  record Move(int from, int to) {}

  public ReplicaLayout(Topology topology, IntPredicate isUsable) {
    this.topology = topology;
    this.isPreferred = _ -> true;
    this.load = new HashMap<>();
    this.shared = new Long2IntOpenHashMap();
    this.zones = topology.nodes().stream().collect(Collectors.toMap(Node::id, Node::zone));
    this.cells = cellsOf(topology);
    this.isAmong = _ -> true;
    this.candidates =
        topology.nodes().stream()
            .filter(node -> !node.draining() && isUsable.test(node.id()))
            .map(Node::id)
            .toList();
    for (Placement placement : topology.shards()) {
      placement.replicasAnd(placement.joining()).stream()
          .filter(node -> node != placement.leaving())
          .forEach(node -> load.merge(node, 1, Integer::sum));
      for (int node : placement.replicas()) {
        placement.replicas().forEach(other -> shared.addTo(pair(node, other), 1));
      }
    }
    this.leastLoad = candidates.stream().mapToInt(this::loadOf).min().orElse(0);
  }

  private ReplicaLayout(ReplicaLayout all, IntPredicate isUsable, IntPredicate isPreferred) {
    this.isPreferred = isPreferred;
    topology = all.topology;
    candidates = all.candidates;
    isAmong = isUsable.and(all.isAmong);
    leastLoad = all.leastLoad;
    load = all.load;
    shared = all.shared;
    zones = all.zones;
    cells = all.cells;
  }

  /** The same layout, in which only some of the usable nodes may be given something. */
  ReplicaLayout among(IntPredicate isUsable) {
    return new ReplicaLayout(this, isUsable, isPreferred);
  }

  /**
   * The same layout, in which some nodes are chosen before others, however many replicas they have.
   */
  ReplicaLayout preferring(IntPredicate nodes) {
    return new ReplicaLayout(this, _ -> true, nodes);
  }

  /** Two shards a node let replicas be shared out to within a fifth. */
  public static int shardsFor(int nodes) {
    return Math.max(4, 2 * nodes);
  }

  /** The voters for a cluster in which every node is sound. */
  public static int votersFor(Topology topology) {
    return votersFor(topology, _ -> false);
  }

  /**
   * An odd number where possible, and no fewer than any shard has replicas. Five only if so many
   * nodes are sound, and that does not give one zone a majority which it would not have among
   * three.
   */
  static int votersFor(Topology topology, IntPredicate isLost) {
    Collection<Long> zoneSizes =
        topology.nodes().stream()
            .filter(node -> !node.draining() && !isLost.test(node.id()))
            .collect(
                Collectors.groupingBy(
                    node -> node.zone().isEmpty() ? node : node.zone(), Collectors.counting()))
            .values();
    int most = RaftLimits.MAX_VOTERS;
    long spread = zoneSizes.stream().mapToLong(size -> Math.min(size, most / 2)).sum();
    long sound = zoneSizes.stream().mapToLong(size -> size).sum();
    boolean crowdsAZone =
        zoneSizes.size() >= 3 && spread < most && zoneSizes.stream().anyMatch(size -> size > 1);
    int nodes = topology.stayingNodes();
    return Math.min(nodes, Math.max(topology.copies(), sound >= most && !crowdsAZone ? most : 3));
  }

  /**
   * A placement for one more shard, or null if too few nodes are usable. While a cluster grows, it
   * may lack only the copies that all other shards lack too.
   */
  public @Nullable Placement newShard() {
    int most = topology.shards().stream().mapToInt(one -> one.replicas().size()).max().orElse(0);
    int least = Math.clamp(most, topology.fewestCopies(), topology.copies());
    List<Integer> replicas = choose(Math.clamp(usable().count(), least, topology.copies()));
    return replicas == null ? null : new Placement(1, replicas, 0, 0, 0);
  }

  /** That many nodes, or null if too few are usable. */
  public @Nullable List<Integer> choose(int count) {
    List<Integer> chosen = new ArrayList<>();
    while (chosen.size() < count) {
      int next = bestBeside(chosen, chosen);
      if (next == 0) {
        return null;
      }
      chosen.add(next);
    }
    return chosen;
  }

  /** If not, {@link #mend} finds no move, whichever nodes are usable. */
  boolean isUnsafe(Placement placement, IntPredicate isLost) {
    List<Integer> replicas = placement.replicas();
    return replicas.size() < topology.copies()
        || replicas.stream().anyMatch(node -> isMisplaced(node, replicas, isLost));
  }

  /** If not, {@link #balance} finds no move, whichever nodes are usable. */
  boolean isOnACrowdedNode(Placement placement) {
    return placement.replicas().stream().anyMatch(this::isCrowded);
  }

  private boolean isMisplaced(int node, List<Integer> replicas, IntPredicate isLost) {
    return isLost.test(node) || zoneMates(node, replicas) > 1;
  }

  private boolean isCrowded(int node) {
    return loadOf(node) - leastLoad >= 2;
  }

  /** A move that makes the shard safer, or null. */
  @Nullable Move mend(Placement placement, IntPredicate isLost) {
    List<Integer> replicas = placement.replicas();
    if (replicas.size() < topology.copies()) {
      int to = bestBeside(replicas, replicas);
      return to == 0 ? null : new Move(0, to);
    }
    return firstMove(
        replicas,
        from -> isMisplaced(from, replicas, isLost),
        (move, zoneGain) -> isLost.test(move.from) || zoneGain > 0);
  }

  /** A move off a node that lacks room, unless it would crowd a zone; or null. */
  @Nullable Move relieve(Placement placement, int from) {
    return firstMove(placement.replicas(), node -> node == from, (_, zoneGain) -> zoneGain >= 0);
  }

  /** A move that evens out the nodes without crowding a zone, or null. */
  @Nullable Move balance(Placement placement) {
    return firstMove(
        placement.replicas(),
        this::isCrowded,
        (move, zoneGain) -> zoneGain == 0 && loadOf(move.from) - loadOf(move.to) >= 2);
  }

  /** The usable node, other than those excluded, that best joins a group; or 0. */
  int bestBeside(List<Integer> group, List<Integer> excluded) {
    return usable()
        .filter(node -> !excluded.contains(node))
        .min(
            Comparator.<Integer>comparingLong(node -> zoneMates(node, group))
                .thenComparing(node -> !isPreferred.test(node))
                .thenComparingInt(this::loadOf)
                .thenComparingLong(node -> inOtherCells(node, group))
                .thenComparingLong(node -> sharedReplicas(node, group)))
        .orElse(0);
  }

  private Stream<Integer> usable() {
    return candidates.stream().filter(isAmong::test);
  }

  /** The nodes are dealt out zone by zone, so that each cell has some of every zone. */
  private static Map<Integer, Integer> cellsOf(Topology topology) {
    int count = topology.nodes().size() / CELL_NODES;
    Map<Integer, Integer> cells = new HashMap<>();
    if (count > 0) {
      topology.nodes().stream()
          .sorted(Comparator.comparing(Node::zone))
          .forEachOrdered(node -> cells.put(node.id(), cells.size() % count));
    }
    return cells;
  }

  private long inOtherCells(int node, List<Integer> group) {
    return group.stream()
        .filter(other -> !Objects.equals(cells.get(other), cells.get(node)))
        .count();
  }

  /** Summed over the group's members, the shards that each has in common with this node. */
  private long sharedReplicas(int node, List<Integer> group) {
    return cells.isEmpty()
        ? 0
        : group.stream().mapToInt(other -> shared.get(pair(node, other))).sum();
  }

  private static long pair(int node, int other) {
    return (long) node << Integer.SIZE | other;
  }

  private @Nullable Move firstMove(
      List<Integer> replicas, IntPredicate mayLeave, BiPredicate<Move, Long> isWorthIt) {
    for (int from :
        replicas.stream()
            .filter(mayLeave::test)
            .sorted(Comparator.comparingInt(this::loadOf).reversed())
            .toList()) {
      List<Integer> staying = replicas.stream().filter(node -> node != from).toList();
      Move move = new Move(from, bestBeside(staying, replicas));
      if (move.to != 0
          && isWorthIt.test(move, zoneMates(from, staying) - zoneMates(move.to, staying))) {
        return move;
      }
    }
    return null;
  }

  /** Whether a node, in place of one of the group, would spread it better over the zones. */
  boolean spreads(int node, List<Integer> group) {
    return group.stream().anyMatch(member -> zoneMates(member, group) - 1 > zoneMates(node, group));
  }

  long zoneMates(int node, List<Integer> group) {
    String zone = zoneOf(node);
    return zone.isEmpty() ? 0 : group.stream().filter(other -> zoneOf(other).equals(zone)).count();
  }

  private String zoneOf(int node) {
    return zones.getOrDefault(node, "");
  }

  private int loadOf(int node) {
    return load.getOrDefault(node, 0);
  }
}
