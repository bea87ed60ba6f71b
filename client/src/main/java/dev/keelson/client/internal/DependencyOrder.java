package dev.keelson.client.internal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/**
 * Sorts a graph into its strongly connected components, by Gabow's path-based algorithm. It does
 * not recurse, since a chain may be as long as a commit has objects.
 */
final class DependencyOrder {
  private static final int PLACED = Integer.MAX_VALUE;

  private record Visit<T>(int position, Iterator<T> needed) {}

  private DependencyOrder() {}

  /**
   * Groups the nodes that need each other. A group follows all that it needs, and the given order
   * is kept where that allows.
   */
  static <T> List<List<T>> groups(List<T> nodes, Function<T, List<T>> needs) {
    List<List<T>> groups = new ArrayList<>();
    List<T> unplaced = new ArrayList<>();
    Map<T, Integer> positions = new HashMap<>();
    Deque<Integer> groupStarts = new ArrayDeque<>();
    Deque<Visit<T>> path = new ArrayDeque<>(List.of(new Visit<>(-1, nodes.iterator())));
    while (path.peek() instanceof Visit<T> visit) {
      if (visit.needed.hasNext()) {
        T node = visit.needed.next();
        if (positions.putIfAbsent(node, unplaced.size()) instanceof Integer position) {
          while (!groupStarts.isEmpty() && groupStarts.getFirst() > position) {
            groupStarts.pop();
          }
        } else {
          groupStarts.push(unplaced.size());
          path.push(new Visit<>(unplaced.size(), needs.apply(node).iterator()));
          unplaced.add(node);
        }
      } else if (Objects.equals(groupStarts.peek(), path.pop().position)) {
        List<T> group = unplaced.subList(groupStarts.pop(), unplaced.size());
        group.forEach(node -> positions.put(node, PLACED));
        groups.add(List.copyOf(group));
        group.clear();
      }
    }
    return groups;
  }
}
