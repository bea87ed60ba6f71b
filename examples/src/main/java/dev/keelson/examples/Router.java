package dev.keelson.examples;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Finds ways through free space. It knows nothing of the database. */
final class Router {
  private Router() {}

  /** The cells of a shortest way, both ends included, or none if every way is blocked. */
  static List<Cell> shortest(Cell from, Cell to, Predicate<Cell> isFree) {
    if (!isFree.test(from) || !isFree.test(to)) {
      return List.of();
    }
    // Searching from the far end leaves each cell pointing the way there.
    Map<Cell, Cell> next = new HashMap<>(Map.of(to, to));
    Deque<Cell> frontier = new ArrayDeque<>(List.of(to));
    while (!frontier.isEmpty() && !next.containsKey(from)) {
      Cell cell = frontier.remove();
      for (Cell neighbour : cell.neighbours()) {
        if (isFree.test(neighbour) && next.putIfAbsent(neighbour, cell) == null) {
          frontier.add(neighbour);
        }
      }
    }
    if (!next.containsKey(from)) {
      return List.of();
    }
    List<Cell> route = new ArrayList<>(List.of(from));
    while (!route.getLast().equals(to)) {
      route.add(Objects.requireNonNull(next.get(route.getLast())));
    }
    return route;
  }
}
