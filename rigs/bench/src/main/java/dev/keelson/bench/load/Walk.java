package dev.keelson.bench.load;

import dev.keelson.bench.ship.Graph;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one transaction on a linked ship is going to do, the same in every attempt. It holds no ids,
 * and the store never sees it. Reusable.
 */
final class Walk {
  /** The link of a visit that follows none. */
  static final int NO_LINK = -1;

  private static final int TABLE_SIZE = 4096;

  /**
   * A visit reads an assembly's head and some parts, or a deck plan.
   *
   * @param mask picks the parts: bit {@code slot % 64} stands for a slot
   * @param link which neighbour of which earlier visit leads here, as {@link Walk#link} gives it
   */
  record Visit(int assembly, long mask, int link) {}

  final List<Visit> visits = new ArrayList<>();

  /** The indexes of the visits whose parts may be written. */
  final List<Integer> writable = new ArrayList<>();

  /** The indexes of the visits of which every part that is read is also written. */
  final List<Integer> edited = new ArrayList<>();

  Kind kind = Kind.READ;
  long computeNanos;
  int writes;
  boolean addsOrDeletes;

  /** Whether the heads of the {@link #edited} visits are written too. */
  boolean editsHeads;

  /** Seeds the choice of what to write, which depends on the parts that are found. */
  long seed;

  @Nullable ModelCache model;

  /** The last visit for each assembly's low bits. Entries are verified, so it needs no clearing. */
  private final int[] table = new int[TABLE_SIZE];

  static int link(int visit, int direction) {
    return visit * Graph.NEIGHBOURS + direction;
  }

  void begin(Kind kind) {
    this.kind = kind;
    visits.clear();
    writable.clear();
    edited.clear();
    editsHeads = false;
    computeNanos = 0;
    writes = 0;
    addsOrDeletes = false;
    model = null;
  }

  boolean updates() {
    return writes > 0 || !edited.isEmpty();
  }

  /** Adds a visit and returns its index. */
  int visit(int assembly, long mask, int link) {
    table[assembly & (TABLE_SIZE - 1)] = visits.size();
    visits.add(new Visit(assembly, mask, link));
    return visits.size() - 1;
  }

  /** The last visit to an assembly, or -1. About one visit in a hundred is hidden by another. */
  int visitOf(int assembly) {
    int visit = table[assembly & (TABLE_SIZE - 1)];
    return visit < visits.size() && visits.get(visit).assembly() == assembly ? visit : -1;
  }
}
