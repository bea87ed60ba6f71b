package dev.keelson.server.core;

import dev.keelson.protocol.Ids;
import dev.keelson.server.wire.HomeTable;
import dev.keelson.server.wire.HomeTable.Range;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WriterLoad;
import it.unimi.dsi.fastutil.ints.Int2DoubleLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.function.IntPredicate;

/**
 * Revises the table of homes so that the nodes carry even loads. It first decides each node's share
 * of each shard's writers, and then cuts the shard into ranges of those weights. Neighbours thus
 * share a home. Every change moves workstations, so a table that is nearly even stays as it is.
 */
final class HomePlanner {
  // Gaps between two nodes, as shares of the mean load: one that starts a revision, and its aim.
  private static final double UNEVEN = 0.2;
  private static final double EVEN = 0.03;

  /** A home without a replica sends a third copy of each write, so it must gain this much more. */
  private static final double REMOTE = 0.3;

  /** A gap of this weight is no load, however small the mean. */
  private static final double TRIFLE = 100;

  private static final int MAX_SWEEPS = 16;

  private final SortedSet<Integer> homes;

  /** The homes that may get more. */
  private final List<Integer> takers;

  private final List<Shard> shards = new ArrayList<>();

  /** By node, the sum of its shares. */
  private final Int2DoubleOpenHashMap loads = new Int2DoubleOpenHashMap();

  private final double mean;

  /**
   * The revised table.
   *
   * @param homes the nodes that may be one, at least one of them
   * @param isOpen which of them may get more. The others keep what they have, since they may soon
   *     be open again
   */
  static HomeTable revise(
      HomeTable table,
      Topology topology,
      SortedSet<Integer> homes,
      IntPredicate isOpen,
      List<WriterLoad> writers) {
    return new HomePlanner(table, topology, homes, isOpen, writers).plan();
  }

  private HomePlanner(
      HomeTable table,
      Topology topology,
      SortedSet<Integer> homes,
      IntPredicate isOpen,
      List<WriterLoad> writers) {
    this.homes = homes;
    List<Integer> open = homes.stream().filter(isOpen::test).toList();
    this.takers = open.isEmpty() ? List.copyOf(homes) : open;
    this.mean = writers.stream().mapToDouble(WriterLoad::weight).sum() / homes.size();
    for (Topology.Placement placement : topology.shards()) {
      shards.add(new Shard(placement.replicas(), table.rangesOf(shards.size())));
    }
    for (WriterLoad writer :
        writers.stream().sorted(Comparator.comparingLong(WriterLoad::page)).toList()) {
      int number = Ids.shardOfPage(writer.page());
      if (topology.hasShard(number)) {
        shards.get(number).add(writer, table.homeOf(writer.page()));
      }
    }
  }

  private HomeTable plan() {
    shards.forEach(Shard::houseTheHomeless);
    boolean manyMove = shards.stream().anyMatch(shard -> shard.homeless > TRIFLE);
    if (sweep((manyMove ? EVEN : UNEVEN) * mean + TRIFLE)) {
      int sweeps = 0;
      while (sweeps < MAX_SWEEPS && sweep(EVEN * mean)) {
        sweeps++;
      }
    }
    return new HomeTable(
        shards.stream().map(shard -> new HomeTable.ShardHomes(shard.ranges())).toList());
  }

  /** Returns whether any shard had a gap to close. */
  private boolean sweep(double tolerance) {
    boolean moved = false;
    for (Shard shard : shards) {
      moved |= shard.closeWidestGap(tolerance);
    }
    return moved;
  }

  private final class Shard {
    private final List<Integer> replicas;
    private final List<Range> before;
    private final List<WriterLoad> writers = new ArrayList<>();

    /** By node and in the order of their ranges, the weight that it is home to. All are above 0. */
    private final Int2DoubleLinkedOpenHashMap shares = new Int2DoubleLinkedOpenHashMap();

    private double homeless;
    private boolean isChanged;

    Shard(List<Integer> replicas, List<Range> before) {
      this.replicas = replicas;
      this.before = before;
    }

    void add(WriterLoad writer, int home) {
      writers.add(writer);
      if (homes.contains(home)) {
        give(home, writer.weight());
      } else {
        homeless += writer.weight();
      }
    }

    void houseTheHomeless() {
      if (homeless > 0) {
        give(cheapest(), homeless);
        isChanged = true;
      }
    }

    boolean closeWidestGap(double tolerance) {
      if (shares.isEmpty()) {
        return false;
      }
      int from = Collections.max(shares.keySet(), Comparator.comparingDouble(this::costOn));
      int to = cheapest();
      double gap = costOn(from) - costOn(to);
      if (gap <= tolerance) {
        return false;
      }
      double weight = Math.min(shares.get(from), gap / 2);
      give(from, -weight);
      give(to, weight);
      isChanged = true;
      return true;
    }

    /** A writer belongs to the share in which the middle of its weight lies. */
    List<Range> ranges() {
      if (!isChanged) {
        return before.stream().filter(range -> homes.contains(range.node())).toList();
      }
      List<Range> ranges = new ArrayList<>();
      int next = 0;
      double room = 0;
      for (int node : shares.keySet()) {
        int first = next;
        room += shares.get(node);
        while (next < writers.size() && writers.get(next).weight() <= 2 * room) {
          room -= writers.get(next++).weight();
        }
        if (next > first) {
          ranges.add(new Range(writers.get(first).page(), node));
        }
      }
      return ranges;
    }

    private int cheapest() {
      return Collections.min(takers, Comparator.comparingDouble(this::costOn));
    }

    private double costOn(int node) {
      return loads.get(node) + (replicas.contains(node) ? 0 : REMOTE * mean + 2 * TRIFLE);
    }

    private void give(int node, double weight) {
      loads.addTo(node, weight);
      if (shares.addTo(node, weight) + weight <= 0) {
        shares.remove(node);
      }
    }
  }
}
