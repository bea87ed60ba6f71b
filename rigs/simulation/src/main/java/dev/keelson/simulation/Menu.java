package dev.keelson.simulation;

import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * A weighted choice among the constants of an enum. Each run leaves some out altogether and favours
 * others, which finds more than an even mix does.
 */
final class Menu<E extends Enum<E>> {
  private final World world;
  private final List<E> tickets = new ArrayList<>();

  Menu(World world, E[] choices, ToIntFunction<E> weight) {
    this.world = world;
    while (tickets.isEmpty()) {
      for (E choice : choices) {
        int favour = world.pick(List.of(0, 1, 1, 4));
        tickets.addAll(Collections.nCopies(favour * weight.applyAsInt(choice), choice));
      }
    }
  }

  E next() {
    return world.pick(tickets);
  }
}
