package dev.keelson.bench.load;

import dev.keelson.bench.ship.Ship;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * What a workstation would hold if it kept just the objects that it has read, without overhead, and
 * dropped the least recently used assembly first. It tells which reads needed shipping, in the same
 * way for every store. Every object counts with the mean size, and changes are ignored.
 */
final class ModelCache {
  private final LinkedHashMap<Integer, Long> masks = new LinkedHashMap<>(256, 0.75f, true);
  private final Ship ship;
  private long freeObjects;

  ModelCache(Ship ship, long bytes) {
    this.ship = ship;
    freeObjects = bytes / ship.objectBytes();
  }

  /** Takes in what a transaction has read, and returns the bytes that were not held. */
  synchronized long read(List<Walk.Visit> visits) {
    long objects = 0;
    for (Walk.Visit visit : visits) {
      if (ship.isLinked(visit.assembly())) {
        objects += read(visit.assembly(), visit.mask());
      }
    }
    return objects * ship.objectBytes();
  }

  /** Takes in a head and some of its parts, and returns how many were not held. */
  synchronized int read(int assembly, long mask) {
    long held = masks.getOrDefault(assembly, 0L);
    long lacking = (mask | 1) & ~held;
    if (lacking != 0) {
      masks.put(assembly, held | lacking);
      freeObjects -= Long.bitCount(lacking);
      while (freeObjects < 0) {
        freeObjects += Long.bitCount(masks.pollFirstEntry().getValue());
      }
    }
    return Long.bitCount(lacking);
  }
}
