package dev.keelson.examples;

import dev.keelson.objects.Index;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.ObjectView;
import dev.keelson.objects.Ref;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A row of compartments, and its pipes by number.
 *
 * <p>Nothing here locks. Routing reads the compartments that it searches and writes those that it
 * uses, so of two engineers who want the same space, one commits and the other routes again.
 */
record Zone(List<Ref<Compartment>> compartments, Index<String, Pipe> pipes) {
  static Ref<Zone> create(ObjectTransaction tx, int compartments) {
    List<Ref<Compartment>> row =
        Stream.generate(() -> tx.createApart(new Compartment(Set.of())))
            .limit(compartments)
            .toList();
    return tx.create(new Zone(row, tx.createIndex(String.class, Pipe.class)));
  }

  /** The length in cells. */
  int length() {
    return compartments.size() * Compartment.SIDE;
  }

  /** Lays a pipe, under an unused number, along a shortest free way. False if there is none. */
  boolean lay(ObjectTransaction tx, String number, Cell from, Cell to) {
    List<Cell> route = Router.shortest(from, to, freeSpace(tx));
    if (route.isEmpty()) {
      return false;
    }
    Ref<Pipe> pipe = tx.keyed(number).create(new Pipe(number, route), compartmentAt(from));
    compartmentsOn(route).forEach(compartment -> tx.modify(compartment, c -> c.with(pipe)));
    pipes.put(tx, number, pipe);
    return true;
  }

  /** Takes a pipe out, and frees its space. */
  void remove(ObjectTransaction tx, String number) {
    Ref<Pipe> pipe = pipes.remove(tx, number).orElseThrow();
    compartmentsOn(tx.get(pipe).route())
        .forEach(compartment -> tx.modify(compartment, c -> c.without(pipe)));
    tx.delete(pipe);
  }

  /** The pipes' numbers, in order. */
  List<String> numbers(ObjectView view) {
    return pipes.entries(view).map(Map.Entry::getKey).toList();
  }

  /** Reads the whole zone, and describes each place that two pipes occupy. */
  List<String> clashes(ObjectView view) {
    List<String> clashes = new ArrayList<>();
    Map<Cell, String> occupants = new HashMap<>();
    for (Pipe pipe : view.getAll(pipes.entries(view).map(Map.Entry::getValue).toList())) {
      for (Cell cell : pipe.route()) {
        String other = occupants.put(cell, pipe.number());
        if (other != null) {
          clashes.add(other + " and " + pipe.number() + " both occupy " + cell);
        }
      }
    }
    return clashes;
  }

  /** Tells whether a cell is free, reading a compartment only when the search first enters it. */
  private Predicate<Cell> freeSpace(ObjectView view) {
    Set<Ref<Compartment>> entered = new HashSet<>();
    Set<Cell> taken = new HashSet<>();
    return cell -> {
      if (!contains(cell)) {
        return false;
      }
      Ref<Compartment> compartment = compartmentAt(cell);
      if (entered.add(compartment)) {
        view.getAll(view.get(compartment).pipes()).forEach(pipe -> taken.addAll(pipe.route()));
      }
      return !taken.contains(cell);
    };
  }

  private boolean contains(Cell cell) {
    return Math.min(cell.x(), Math.min(cell.y(), cell.z())) >= 0
        && cell.x() < length()
        && Math.max(cell.y(), cell.z()) < Compartment.SIDE;
  }

  private Ref<Compartment> compartmentAt(Cell cell) {
    return compartments.get(cell.x() / Compartment.SIDE);
  }

  private Stream<Ref<Compartment>> compartmentsOn(List<Cell> route) {
    return route.stream().map(this::compartmentAt).distinct();
  }
}
