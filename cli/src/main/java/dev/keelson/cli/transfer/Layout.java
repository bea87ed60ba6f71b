package dev.keelson.cli.transfer;

import dev.keelson.protocol.Ids;
import java.io.IOException;

/**
 * The order in which a graph's objects are created, and where new pages begin.
 *
 * <p>An export keeps the pages that its applications chose. Any other graph is walked breadth first
 * from its roots, and the objects that one object is the first to refer to form a group, which is
 * kept on one page if it fits on one. Breadth first, an assembly claims all of its parts before any
 * link between parts can lead elsewhere.
 */
final class Layout {
  private static final long UNPLACED = -1;

  private final Graph graph;

  /** For each position, its object, complemented if it begins a page. Also the walk's queue. */
  private final DiskLongs order;

  private final DiskLongs positions;
  private long walked;
  private int slotsLeft;

  Layout(Graph graph, Scratch scratch) throws IOException {
    this.graph = graph;
    order = scratch.longs();
    positions = scratch.longs();
    while (positions.size() < graph.size()) {
      positions.add(UNPLACED);
    }
    if (graph.isExport()) {
      graph.inFileOrder().forEach(this::placeAsExported);
    } else {
      graph.roots().values().forEach(this::walkFrom);
      graph.inFileOrder().forEach(this::walkFrom);
    }
  }

  long objectAt(long position) {
    return beginsPage(position) ? ~order.get(position) : order.get(position);
  }

  boolean beginsPage(long position) {
    return order.get(position) < 0;
  }

  long positionOf(long object) {
    return positions.get(object);
  }

  private void placeAsExported(long object) {
    long previous = order.size() - 1;
    if (previous >= 0 && graph.exportedPage(objectAt(previous)) != graph.exportedPage(object)) {
      slotsLeft = 0;
    }
    place(object);
  }

  private void walkFrom(long start) {
    placeGroup(start);
    while (walked < order.size()) {
      placeGroup(graph.targets(objectAt(walked++)));
    }
  }

  private void placeGroup(long... objects) {
    int unplaced = 0;
    for (long object : objects) {
      unplaced += positionOf(object) == UNPLACED ? 1 : 0;
    }
    if (unplaced > slotsLeft) {
      slotsLeft = 0;
    }
    for (long object : objects) {
      if (positionOf(object) == UNPLACED) {
        place(object);
      }
    }
  }

  private void place(long object) {
    positions.set(object, order.size());
    order.add(slotsLeft == 0 ? ~object : object);
    slotsLeft = (slotsLeft == 0 ? Ids.SLOTS : slotsLeft) - 1;
  }
}
