package dev.keelson.bench.load;

import dev.keelson.bench.ship.Footprint;
import dev.keelson.bench.ship.Ship;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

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

  private IntUnaryOperator indexInRange = _ -> -1;
  private int rangeSize;

  /** The function gives an assembly's index in the range, or any other number if it is outside. */
  void begin(Kind kind, IntUnaryOperator indexInRange, int rangeSize) {
    this.kind = kind;
    this.indexInRange = indexInRange;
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
      visitOf[indexInRange.applyAsInt(assembly)] = reads.visits();
    }
    reads.add(assembly, mask);
  }

  boolean isInRange(int assembly) {
    int index = indexInRange.applyAsInt(assembly);
    return index >= 0 && index < rangeSize;
  }

  boolean hasVisited(int assembly) {
    return visitOf[indexInRange.applyAsInt(assembly)] >= 0;
  }

  /** Where an object is read, or -1 if it is not, or lies outside the range. */
  int position(long object) {
    int index = indexInRange.applyAsInt(Ship.assemblyOf(object));
    return index >= 0 && index < rangeSize && visitOf[index] >= 0
        ? reads.position(visitOf[index], Ship.slotOf(object))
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
