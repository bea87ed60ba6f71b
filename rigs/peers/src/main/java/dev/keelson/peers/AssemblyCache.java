package dev.keelson.peers;

import dev.keelson.bench.ship.Ship;
import java.util.LinkedHashMap;

/** One workstation's assemblies, of which the least recently used goes first. */
final class AssemblyCache {
  private final LinkedHashMap<Integer, Assembly> assemblies = new LinkedHashMap<>(256, 0.75f, true);
  private final Ship ship;
  private long freeBytes;

  AssemblyCache(Ship ship, long bytes) {
    this.ship = ship;
    freeBytes = bytes;
  }

  synchronized Assembly[] get(int[] numbers) {
    var found = new Assembly[numbers.length];
    for (int i = 0; i < numbers.length; i++) {
      Assembly cached = assemblies.get(numbers[i]);
      found[i] = cached != null ? cached : Assembly.absent(numbers[i]);
    }
    return found;
  }

  /** Keeps a committed version, unless a newer one is there. */
  synchronized void put(Assembly assembly) {
    Assembly before = assemblies.get(assembly.number());
    if (before == null || before.version() < assembly.version()) {
      assemblies.put(assembly.number(), assembly);
    }
    freeBytes -= before == null ? bytes(assembly.number()) : 0;
    while (freeBytes < 0) {
      freeBytes += bytes(assemblies.pollFirstEntry().getKey());
    }
  }

  private long bytes(int number) {
    return (long) ship.objectsIn(number) * ship.objectBytesIn(number);
  }
}
