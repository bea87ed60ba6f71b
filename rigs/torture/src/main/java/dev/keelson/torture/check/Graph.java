package dev.keelson.torture.check;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A directed graph of many millions of numbered nodes, which finds its cycles. */
final class Graph {
  private static final int NONE = -1;

  /** For each node its newest edge; for each edge its target and the node's edge before it. */
  private final IntArrayList firstEdge = new IntArrayList();

  private final IntArrayList target = new IntArrayList();
  private final IntArrayList nextEdge = new IntArrayList();

  /** Adds nodes, and returns the number of the first. */
  int addNodes(int count) {
    int first = firstEdge.size();
    for (int i = 0; i < count; i++) {
      firstEdge.add(NONE);
    }
    return first;
  }

  void addEdge(int from, int to) {
    if (from != to) {
      nextEdge.add(firstEdge.set(from, target.size()));
      target.add(to);
    }
  }

  /** One short cycle from each strongly connected component, by Tarjan's algorithm. */
  List<int[]> cycles() {
    int nodes = firstEdge.size();
    int[] order = new int[nodes];
    int[] low = new int[nodes];
    int[] edge = firstEdge.toIntArray();
    BitSet settled = new BitSet(nodes);
    IntArrayList path = new IntArrayList();
    IntArrayList open = new IntArrayList();
    List<int[]> cycles = new ArrayList<>();
    int visited = 0;
    for (int root = 0; root < nodes; root++) {
      if (order[root] == 0) {
        path.push(root);
      }
      while (!path.isEmpty()) {
        int node = path.topInt();
        if (order[node] == 0) {
          order[node] = ++visited;
          low[node] = visited;
          open.push(node);
        }
        if (edge[node] != NONE) {
          int next = target.getInt(edge[node]);
          if (order[next] == 0) {
            path.push(next);
            continue;
          }
          if (!settled.get(next)) {
            low[node] = Math.min(low[node], low[next]);
          }
          edge[node] = nextEdge.getInt(edge[node]);
          continue;
        }
        path.popInt();
        if (low[node] == order[node]) {
          int start = open.lastIndexOf(node);
          if (start < open.size() - 1) {
            cycles.add(shortCycle(new IntOpenHashSet(open.subList(start, open.size()))));
          }
          while (open.size() > start) {
            settled.set(open.popInt());
          }
        }
      }
    }
    return cycles;
  }

  /** The shortest cycle through any node of the first cycle that is found. */
  private int[] shortCycle(IntOpenHashSet component) {
    int[] first = cycleThrough(component.iterator().nextInt(), component);
    return Arrays.stream(first)
        .sorted()
        .limit(8)
        .mapToObj(node -> cycleThrough(node, component))
        .min(Comparator.comparingInt(cycle -> cycle.length))
        .orElseThrow();
  }

  private int[] cycleThrough(int start, IntOpenHashSet component) {
    Map<Integer, Integer> reachedFrom = new HashMap<>();
    Deque<Integer> queue = new ArrayDeque<>(List.of(start));
    while (!reachedFrom.containsKey(start)) {
      int node = queue.remove();
      for (int edge = firstEdge.getInt(node); edge != NONE; edge = nextEdge.getInt(edge)) {
        int next = target.getInt(edge);
        if (component.contains(next) && reachedFrom.putIfAbsent(next, node) == null) {
          queue.add(next);
        }
      }
    }
    Deque<Integer> cycle = new ArrayDeque<>();
    int node = start;
    do {
      node = Objects.requireNonNull(reachedFrom.get(node));
      cycle.addFirst(node);
    } while (node != start);
    return cycle.stream().mapToInt(Integer::intValue).toArray();
  }
}
