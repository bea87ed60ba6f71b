package dev.keelson.objects;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Pairs the positions of an old list with those of a new one, in rounds of weakening evidence. */
final class Pairing {
  private static final int UNPAIRED = -1;

  private final boolean[] claimed;
  private final int[] partners;

  Pairing(int oldSize, int newSize) {
    claimed = new boolean[oldSize];
    partners = new int[newSize];
    Arrays.fill(partners, UNPAIRED);
  }

  /** Pairs, in order, the positions still free that have equal keys. */
  void pair(IntFunction<Optional<?>> oldKey, IntFunction<Optional<?>> newKey) {
    Map<Object, Deque<Integer>> free = new HashMap<>();
    for (int from = 0; from < claimed.length; from++) {
      Optional<?> key = claimed[from] ? Optional.empty() : oldKey.apply(from);
      if (key.isPresent()) {
        free.computeIfAbsent(key.get(), _ -> new ArrayDeque<>(1)).add(from);
      }
    }
    for (int to = 0; to < partners.length; to++) {
      Optional<?> key = partners[to] == UNPAIRED ? newKey.apply(to) : Optional.empty();
      Deque<Integer> candidates = key.isPresent() ? free.get(key.get()) : null;
      if (candidates != null && !candidates.isEmpty()) {
        partners[to] = candidates.remove();
        claimed[partners[to]] = true;
      }
    }
  }

  /** Takes the free old positions that pass the test out of later rounds, and hands them over. */
  void claim(IntPredicate test, IntConsumer action) {
    for (int from = 0; from < claimed.length; from++) {
      if (!claimed[from] && test.test(from)) {
        claimed[from] = true;
        action.accept(from);
      }
    }
  }

  /** Visits each pair as its old and its new position. */
  void forEach(BiConsumer<Integer, Integer> action) {
    for (int to = 0; to < partners.length; to++) {
      if (partners[to] != UNPAIRED) {
        action.accept(partners[to], to);
      }
    }
  }
}
