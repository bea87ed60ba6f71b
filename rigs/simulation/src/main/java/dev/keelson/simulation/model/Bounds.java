package dev.keelson.simulation.model;

/**
 * How far the search goes.
 *
 * @param campaigns those after the founding one
 * @param entries those appended besides the markers that open terms
 * @param restarts of one replica or of the whole group
 */
public record Bounds(int replicas, int campaigns, int entries, int restarts) {
  public Bounds {
    if (replicas < 1 || campaigns < 0 || entries < 0 || restarts < 0) {
      throw new IllegalArgumentException("Bounds must not be negative, and need a replica");
    }
    if (campaigns + entries >= Log.CAPACITY) {
      throw new IllegalArgumentException("Campaigns and entries must total under " + Log.CAPACITY);
    }
  }

  int majority() {
    return replicas / 2 + 1;
  }
}
