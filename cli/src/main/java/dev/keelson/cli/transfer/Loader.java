package dev.keelson.cli.transfer;

import dev.keelson.client.Transaction;
import dev.keelson.objects.Document;
import dev.keelson.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * Stores a graph in many transactions, so that nothing of it is reachable until the last.
 *
 * <p>An id is known only once its object is created. So an object that refers to a later batch is
 * first created as blank bytes, and filled in by a second pass. Roots are set last, all at once.
 */
final class Loader {
  private static final int BATCH_OBJECTS = 8192;
  private static final int BATCH_BYTES = 4 << 20;
  private static final int BATCH_NODES = 2048;

  private final Graph graph;
  private final ImportJournal journal;
  private final Layout layout;
  private final Reporter reporter;

  /** The id at each position, as of the latest attempt to create it; 0 if there was none. */
  private final DiskLongs ids;

  /** The positions that the second pass must fill in or delete. */
  private final DiskLongs unfinished;

  /** The top nodes of the sets of references. */
  private final Set<Long> sets = new LinkedHashSet<>();

  Loader(Graph graph, ImportJournal journal, Scratch scratch, Reporter reporter)
      throws IOException {
    this.graph = graph;
    this.journal = journal;
    this.reporter = reporter;
    layout = new Layout(graph, scratch);
    ids = scratch.longs();
    unfinished = scratch.longs();
  }

  void storeObjects() {
    inBatches(graph.size(), LongUnaryOperator.identity(), "Stored", this::create);
    inBatches(unfinished.size(), unfinished::get, "Linked", this::finish);
    sortSets();
  }

  private void sortSets() {
    Map<Long, byte[]> batch = new LinkedHashMap<>();
    Runnable flush =
        () -> {
          journal.change(
              tx -> {
                tx.prefetch(batch.keySet().stream().mapToLong(id -> id).toArray());
                batch.forEach(tx::overwrite);
              });
          batch.clear();
        };
    SetSorter sorter =
        new SetSorter(
            graph,
            this::idOf,
            (id, node) -> {
              batch.put(id, node);
              if (batch.size() == BATCH_NODES) {
                flush.run();
              }
            });
    sets.forEach(sorter::sort);
    if (!batch.isEmpty()) {
      flush.run();
    }
  }

  /** The id that an object of the graph has been given. */
  long idOf(long object) {
    return ids.get(layout.positionOf(object));
  }

  private interface Batch {
    void run(long from, long to);
  }

  private void inBatches(long count, LongUnaryOperator positions, String verb, Batch batch) {
    long from = 0;
    while (from < count) {
      long to = from;
      long bytes = 0;
      for (; to < count; to++) {
        long position = positions.applyAsLong(to);
        // Rather than part a page's objects, a batch runs a little over.
        long slack = layout.beginsPage(position) ? 1 : 2;
        if (to - from >= slack * BATCH_OBJECTS || bytes >= slack * BATCH_BYTES) {
          break;
        }
        bytes += graph.length(layout.objectAt(position));
      }
      batch.run(from, to);
      long done = to;
      reporter.report(() -> "%s %,d of %,d objects".formatted(verb, done, count));
      from = to;
    }
  }

  private void create(long from, long to) {
    while (ids.size() < to) {
      ids.add(0);
    }
    List<Long> later = new ArrayList<>();
    journal.create(
        tx -> {
          later.clear();
          later.addAll(create(tx, from, to));
          return LongStream.range(from, to).map(ids::get);
        });
    later.forEach(unfinished::add);
  }

  /** Creates the objects at these positions, and returns the positions left unfinished. */
  private List<Long> create(Transaction tx, long from, long to) {
    List<Long> fillNow = new ArrayList<>();
    List<Long> later = new ArrayList<>();
    for (long position = from; position < to; position++) {
      long object = layout.objectAt(position);
      long needed = -1;
      for (long target : graph.targets(object)) {
        needed = Math.max(needed, layout.positionOf(target));
      }
      byte[] bytes = needed < position ? linked(object) : new byte[graph.length(object)];
      boolean apart = position == from || layout.beginsPage(position);
      ids.set(position, apart ? tx.createApart(bytes) : tx.create(bytes, ids.get(position - 1)));
      if (needed >= to || graph.kind(object) == Graph.Kind.DELETED) {
        later.add(position);
      } else if (needed >= position) {
        fillNow.add(position);
      }
    }
    fillNow.forEach(position -> tx.put(ids.get(position), linked(layout.objectAt(position))));
    return later;
  }

  private void finish(long from, long to) {
    long[] positions = LongStream.range(from, to).map(unfinished::get).toArray();
    journal.change(
        tx -> {
          tx.prefetch(LongStream.of(positions).map(ids::get).toArray());
          for (long position : positions) {
            long object = layout.objectAt(position);
            if (graph.kind(object) == Graph.Kind.DELETED) {
              // References to it now hold an id that no object will ever have.
              tx.delete(ids.get(position));
            } else {
              tx.overwrite(ids.get(position), linked(object));
            }
          }
        });
  }

  /** The object's bytes with the database's ids in its references. */
  private byte[] linked(long object) {
    byte[] bytes = graph.bytes(object);
    if (graph.targets(object).length > 0) {
      Document document = Document.decode(bytes);
      if (SetSorter.isRoot(object, document)) {
        sets.add(object);
      }
      bytes = document.encode(this::idOf);
    }
    if (bytes.length > Limits.OBJECT_BYTES) {
      throw LineReader.tooLarge(graph.line(object));
    }
    return bytes;
  }
}
