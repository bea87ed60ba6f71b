package dev.keelson.cli.transfer;

import dev.keelson.cli.console.CommandException;
import dev.keelson.client.ConstraintException;
import dev.keelson.client.Database;
import dev.keelson.client.View;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.table.IndexBuilder;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.txn.Writer;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Write;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Stores a graph in many transactions at a time. All its pages are allocated first, so every id is
 * known before any object is written, and a batch can be written in any order and more than once.
 */
final class Loader {
  /** A batch spends most of its time waiting for credit, disks and the sequencer. */
  private static final int BATCHES_PER_CONNECTION = 4;

  /** These go to one shard, so that objects which are close in the graph mostly share one. */
  private static final int BATCHES_PER_ALLOCATION = Limits.ALLOCATION_PAGES / Layout.BATCH_PAGES;

  private static final int ALLOCATIONS_AT_ONCE = 8;

  /** Progress is saved about this many times, and at least once in {@link #MAX_UNSAVED} batches. */
  private static final int SAVES = 20;

  private static final int MAX_UNSAVED = 256;
  private static final int SET_NODES_PER_BATCH = 2048;

  /** An id as the library's messages give it: "Pipe#64" or "object 64". */
  private static final Pattern NAMED_ID = Pattern.compile("(?:#|(?<=[Oo]bject) )(\\d{1,18})\\b");

  private final Graph graph;
  private final Layout layout;
  private final LongList firstPages;
  private final ImportJournal journal;
  private final Reporter reporter;

  /** One object of each batch that is stored and not yet in the journal, or 0 if it has none. */
  private final LongList unsaved = new LongArrayList();

  private int stored;
  private LongSet leftOut = LongSet.of();

  Loader(Graph graph, Layout layout, PageRuns pages, ImportJournal journal, Reporter reporter) {
    this.graph = graph;
    this.layout = layout;
    this.firstPages = pages.firsts();
    this.journal = journal;
    this.reporter = reporter;
  }

  /** Takes pages for all batches. Pages that stay empty cost nothing. */
  static PageRuns allocate(Database database, Layout layout, Reporter reporter) {
    PageRuns pages = new PageRuns();
    try (Pipeline<PageRuns> calls =
        new Pipeline<>(ALLOCATIONS_AT_ONCE, ALLOCATIONS_AT_ONCE, pages::addAll)) {
      for (int batch = 0; batch < layout.batches(); batch += BATCHES_PER_ALLOCATION) {
        int from = batch;
        calls.submit(() -> allocateFrom(from, (Client) database, layout));
        reporter.report(() -> "Reserved ids for %,d objects".formatted(layout.startOf(from)));
      }
      calls.drain();
    }
    return pages;
  }

  private static PageRuns allocateFrom(int from, Client client, Layout layout) {
    int to = Math.min(layout.batches(), from + BATCHES_PER_ALLOCATION);
    long page =
        client.allocate(
            IntStream.range(from, to).map(layout::pagesOf).sum(),
            IntStream.range(from, to).mapToLong(layout::bytesOf).sum());
    PageRuns pages = new PageRuns();
    for (int batch = from; batch < to; page += layout.pagesOf(batch++)) {
      pages.add(page, layout.pagesOf(batch));
    }
    return pages;
  }

  /** These objects of the graph are not stored. */
  void leaveOut(LongSet objects) {
    leftOut = objects;
  }

  private boolean isToBeStored(long object) {
    return graph.kind(object) != Graph.Kind.DELETED && !leftOut.contains(object);
  }

  /** Stores the batches from this one on. */
  void storeFrom(int first, List<Database> connections) {
    stored = first;
    int threads = Pipeline.affordable(BATCHES_PER_CONNECTION * connections.size());
    BlockingQueue<Database> idle = new ArrayBlockingQueue<>(threads);
    IntStream.range(0, threads).forEach(i -> idle.add(connections.get(i % connections.size())));
    try (Pipeline<Long> batches = new Pipeline<>(threads, MAX_UNSAVED + threads, this::onStored)) {
      for (int next = first; next < layout.batches(); next++) {
        int batch = next;
        batches.submit(
            () -> {
              Database connection = idle.remove();
              try {
                return store(batch, connection);
              } finally {
                idle.add(connection);
              }
            });
      }
      batches.drain();
    }
    sortSets();
    try {
      buildIndexes(connections.getFirst());
    } catch (ConstraintException | IllegalArgumentException e) {
      var error = new CommandException(withLines(String.valueOf(e.getMessage())));
      error.initCause(e);
      throw error;
    }
  }

  /** Replaces the new ids in a message, which the file's author has never seen, by their lines. */
  private String withLines(String message) {
    return NAMED_ID
        .matcher(message)
        .replaceAll(
            match -> {
              long id = Long.parseLong(match.group(1));
              return LongStream.range(0, graph.size())
                  .filter(object -> idOf(object) == id)
                  .mapToObj(object -> " on line " + graph.line(object))
                  .findFirst()
                  .orElse("$0");
            });
  }

  /**
   * Whether a root leads to these ids, or the first object exists. Neither is so after a discard.
   */
  boolean isStoredIn(View view) {
    return graph.roots().entrySet().stream()
            .anyMatch(root -> view.root(root.getKey()).orElse(0) == idOf(root.getValue()))
        || LongStream.range(0, graph.size())
            .filter(this::isToBeStored)
            .limit(1)
            .anyMatch(object -> view.get(idOf(object)) != null);
  }

  private void buildIndexes(Database database) {
    IndexBuilder.complete(
        database,
        LongStream.range(0, graph.size())
            .map(layout::objectAt)
            .filter(object -> graph.kind(object).isOfATable())
            .peek(_ -> reporter.report(() -> "Building the indexes of tables"))
            .map(this::idOf)
            .iterator(),
        journal::checkToken);
  }

  /** The id that an object of the graph has been given. */
  long idOf(long object) {
    return layout.idOf(object, firstPages);
  }

  /** Returns the id of an object that it wrote, or 0 if the batch has only deleted ones. */
  private long store(int batch, Database connection) {
    List<Write> writes = new ArrayList<>();
    for (long at = layout.startOf(batch); at < layout.startOf(batch + 1); at++) {
      long object = layout.objectAt(at);
      if (isToBeStored(object)) {
        writes.add(new Write(idOf(object), Write.Kind.BLIND, graph.bytes(object, this::idOf)));
      }
    }
    connection.write(
        tx -> {
          journal.checkToken(tx);
          Tx.markAsLoadStep(tx);
          Writer.load(tx, writes);
        });
    return writes.isEmpty() ? 0 : writes.getFirst().id();
  }

  private void onStored(long sample) {
    stored++;
    unsaved.add(sample);
    if (unsaved.size() >= Math.min(layout.batches() / SAVES, MAX_UNSAVED)
        || stored == layout.batches()) {
      journal.noteStored(stored, unsaved.longStream().filter(id -> id != 0).toArray());
      unsaved.clear();
    }
    reporter.report(
        () -> "Stored %,d of %,d objects".formatted(layout.startOf(stored), graph.size()));
  }

  private void sortSets() {
    List<Write> batch = new ArrayList<>();
    Runnable flush =
        () -> {
          journal.change(tx -> Writer.load(tx, batch));
          batch.clear();
          reporter.report(() -> "Sorting sets");
        };
    SetSorter sorter =
        new SetSorter(
            graph,
            this::idOf,
            (id, node) -> {
              batch.add(new Write(id, Write.Kind.BLIND, node));
              if (batch.size() == SET_NODES_PER_BATCH) {
                flush.run();
              }
            });
    for (long i = 0; i < layout.sets().size(); i++) {
      sorter.sort(layout.sets().get(i));
    }
    if (!batch.isEmpty()) {
      flush.run();
    }
  }
}
