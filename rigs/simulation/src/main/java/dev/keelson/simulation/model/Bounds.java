package dev.keelson.simulation.model;

import java.util.List;

/**
 * How far the search goes.
 *
 * @param campaigns those after the founding one
 * @param entries those appended besides the markers that open terms and the changes of voters
 * @param restarts of one replica or of the whole group
 * @param voters the sets of replicas that vote, as masks: at first, and after each change
 */
public record Bounds(int replicas, int campaigns, int entries, int restarts, List<Integer> voters) {
  public Bounds {
    if (replicas < 1 || campaigns < 0 || entries < 0 || restarts < 0) {
      throw new IllegalArgumentException("Bounds must not be negative, and need a replica");
    }
    if (campaigns + entries + voters.size() > Log.CAPACITY) {
      throw new IllegalArgumentException(
          "Campaigns, entries and changes must total under " + Log.CAPACITY);
    }
    for (int change = 1; change < voters.size(); change++) {
      if (Integer.bitCount(voters.get(change) ^ voters.get(change - 1)) != 1) {
        throw new IllegalArgumentException("A change adds or removes one voter");
      }
    }
  }

  /** Every replica votes, throughout. */
  public Bounds(int replicas, int campaigns, int entries, int restarts) {
    this(replicas, campaigns, entries, restarts, List.of((1 << replicas) - 1));
  }

  boolean votes(int node, int changes) {
    return ((voters.get(changes) >> node) & 1) != 0;
  }

  int size(int changes) {
    return Integer.bitCount(voters.get(changes));
  }

  int majority(int changes) {
    return size(changes) / 2 + 1;
  }

  /** The sets of voters that a replica is in, as a mask. */
  int role(int node) {
    int role = 0;
    for (int changes = 0; changes < voters.size(); changes++) {
      role |= votes(node, changes) ? 1 << changes : 0;
    }
    return role;
  }
}
