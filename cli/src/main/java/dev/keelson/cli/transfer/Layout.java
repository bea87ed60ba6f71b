package dev.keelson.cli.transfer;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;

/**
 * Puts a graph's objects on pages, and the pages into batches of one transaction each.
 *
 * <p>An export keeps the pages that its applications chose. Any other graph is walked breadth first
 * from its roots, and the objects that one object is the first to refer to form a group, which is
 * kept on one page if it fits on one. Breadth first, an assembly claims all of its parts before any
 * link between parts can lead elsewhere.
 */
final class Layout {
  static final int BATCH_PAGES = 1024;
  private static final int BATCH_OBJECTS = 8192;
  private static final int BATCH_BYTES = 2 << 20;
  private static final int BATCH_SLOTS = BATCH_PAGES * Ids.SLOTS;
  private static final long UNPLACED = -1;

  private final Graph graph;
  private final Reporter reporter;

  /** The object at each position. Also the walk's queue. */
  private final DiskLongs order;

  /** For each object, its batch times {@link #BATCH_SLOTS}, plus its slot among that one's. */
  private final DiskLongs places;

  private final DiskLongs sets;

  // For each batch that is closed: the position after it, and its size.
  private final LongList ends = new LongArrayList();
  private final IntList pageCounts = new IntArrayList();
  private final IntList byteCounts = new IntArrayList();

  private long fingerprint;
  private long walked;
  private long deleted;
  private int pages;
  private int batchBytes;
  private int pageBytes;
  private int slotsLeft;

  Layout(Graph graph, Scratch scratch, Reporter reporter) throws IOException {
    this.graph = graph;
    this.reporter = reporter;
    order = scratch.longs();
    places = scratch.longs();
    sets = scratch.longs();
    while (places.size() < graph.size()) {
      places.add(UNPLACED);
    }
    if (!graph.isExport()) {
      graph.roots().values().forEach(this::walkFrom);
    }
    for (long object = 0; order.size() < graph.size(); object++) {
      if (graph.isExport()) {
        slotsLeft = graph.beginsPage(object) ? 0 : slotsLeft;
        place(object);
      } else {
        walkFrom(object);
      }
    }
    if (pages > 0) {
      closeBatch();
    }
  }

  /** Tells whether another release, which may lay a file out otherwise, began an import. */
  String fingerprint() {
    return Long.toHexString(fingerprint);
  }

  int batches() {
    return ends.size();
  }

  /** The position of a batch's first object, or for {@link #batches} the count of objects. */
  long startOf(int batch) {
    return batch == 0 ? 0 : ends.getLong(batch - 1);
  }

  int pagesOf(int batch) {
    return pageCounts.getInt(batch);
  }

  int bytesOf(int batch) {
    return byteCounts.getInt(batch);
  }

  long objectAt(long position) {
    return order.get(position);
  }

  /** An object's id, given the first page of each batch. */
  long idOf(long object, LongList firstPages) {
    long place = places.get(object);
    return Ids.of(firstPages.getLong((int) (place / BATCH_SLOTS)), 0) + place % BATCH_SLOTS;
  }

  /** The top nodes of the sets of references. */
  DiskLongs sets() {
    return sets;
  }

  /** A deleted object takes a slot too, so that references to it hold an id that none will have. */
  long liveObjects() {
    return graph.size() - deleted;
  }

  private void walkFrom(long start) {
    placeGroup(start);
    while (walked < order.size() && order.size() < graph.size()) {
      placeGroup(graph.targets(order.get(walked++)));
    }
  }

  private void placeGroup(long... objects) {
    int unplaced = 0;
    for (long object : objects) {
      unplaced += places.get(object) == UNPLACED ? 1 : 0;
    }
    if (unplaced > slotsLeft) {
      slotsLeft = 0;
    }
    for (int i = 0; unplaced > 0 && i < objects.length; i++) {
      if (places.get(objects[i]) == UNPLACED) {
        place(objects[i]);
      }
    }
  }

  private void place(long object) {
    int length = graph.length(object);
    int shipped = length > Limits.SMALL_OBJECT_BYTES ? 0 : length;
    // Rather than part a page's objects, a batch runs over.
    if (slotsLeft == 0
        || batchBytes >= 4 * BATCH_BYTES
        || (!graph.isExport() && pageBytes + shipped > Limits.PAGE_FILL_BYTES)) {
      openPage();
    }
    long place = (long) batches() * BATCH_SLOTS + (long) pages * Ids.SLOTS - slotsLeft--;
    places.set(object, place);
    fingerprint += HashCommon.murmurHash3(HashCommon.murmurHash3(place) + object);
    order.add(object);
    pageBytes += shipped;
    batchBytes += length;
    switch (graph.kind(object)) {
      case SET -> sets.add(object);
      case DELETED -> deleted++;
      case ORDINARY, TABLE, MEMBER -> {}
    }
  }

  private void openPage() {
    long objects = order.size() - startOf(batches());
    if (pages == BATCH_PAGES || objects >= BATCH_OBJECTS || batchBytes >= BATCH_BYTES) {
      closeBatch();
    }
    pages++;
    pageBytes = 0;
    slotsLeft = Ids.SLOTS;
  }

  private void closeBatch() {
    ends.add(order.size());
    pageCounts.add(pages);
    byteCounts.add(batchBytes);
    pages = 0;
    batchBytes = 0;
    reporter.report(() -> "Placed %,d of %,d objects".formatted(order.size(), graph.size()));
  }
}
