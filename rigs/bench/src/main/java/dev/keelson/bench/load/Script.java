package dev.keelson.bench.load;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Ship;
import java.util.Arrays;

/** What one transaction is going to do, the same in every attempt. Reusable. */
final class Script {
  private static final int MAX_WRITES = 50;

  final Footprint reads = new Footprint();

  /** The objects to write, which are distinct and among those read, and where they are read. */
  final long[] writes = new long[MAX_WRITES];

  final int[] writePositions = new int[MAX_WRITES];
  int writeCount;
  Kind kind = Kind.READ;
  long computeNanos;

  /** For a range of assemblies, the last visit to each, or -1. Witnesses are looked up here. */
  private int[] visitOf = new int[0];

  private int rangeStart;
  private int rangeSize;

  void begin(Kind kind, int rangeStart, int rangeSize) {
    this.kind = kind;
    this.rangeStart = rangeStart;
    this.rangeSize = rangeSize;
    if (visitOf.length < rangeSize) {
      visitOf = new int[rangeSize];
    }
    Arrays.fill(visitOf, 0, rangeSize, -1);
    reads.clear();
    writeCount = 0;
    computeNanos = 0;
  }

  void visit(int assembly, long mask) {
    if (isInRange(assembly)) {
      visitOf[assembly - rangeStart] = reads.visits();
    }
    reads.add(assembly, mask);
  }

  boolean isInRange(int assembly) {
    return assembly >= rangeStart && assembly < rangeStart + rangeSize;
  }

  boolean hasVisited(int assembly) {
    return visitOf[assembly - rangeStart] >= 0;
  }

  /** Where an object is read, or -1 if it is not, or lies outside the range. */
  int position(long object) {
    int assembly = Ship.assemblyOf(object);
    return isInRange(assembly) && hasVisited(assembly)
        ? reads.position(visitOf[assembly - rangeStart], Ship.slotOf(object))
        : -1;
  }

  /** Adds a write of the object that is read at this position, unless there is one. */
  void write(int position) {
    long object = reads.objectAt(position);
    for (int i = 0; i < writeCount; i++) {
      if (writes[i] == object) {
        return;
      }
    }
    writes[writeCount] = object;
    writePositions[writeCount++] = position;
  }
}
