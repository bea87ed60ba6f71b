package dev.keelson.cli.transfer;

import dev.keelson.client.Transaction;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.txn.AreaChoice;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.txn.WriteGuard;
import dev.keelson.client.internal.txn.Writer;
import dev.keelson.client.internal.work.ExportedAlternatives;
import dev.keelson.client.internal.work.Step;
import dev.keelson.client.internal.work.StoredAlternative;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Write;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * A file's alternatives. Their edits are stored piece by piece while the imported objects are still
 * out of everyone's reach, so the import's last transaction only has to name them. Nothing of them
 * is stored among those objects, which may be in an area.
 */
final class ImportedAlternatives {
  private record Stored(String name, String writer, int edits, long[] chunks) {}

  private final Client client;
  private final Graph graph;
  private final LongUnaryOperator ids;
  private final ImportJournal journal;
  private final List<Stored> stored = new ArrayList<>();
  private final List<String> renamed = new ArrayList<>();

  /**
   * @param ids gives the database's id of an object of the graph
   */
  ImportedAlternatives(Client client, Graph graph, LongUnaryOperator ids, ImportJournal journal) {
    this.client = client;
    this.graph = graph;
    this.ids = ids;
    this.journal = journal;
  }

  /** Whether a root of the file leads to an alternative, or to their directory. */
  static boolean isTheirs(String root) {
    return root.equals(ReservedRoots.ALTERNATIVES) || root.startsWith(AlternativeLine.ROOT);
  }

  /** The objects of the graph that hold them. */
  LongSet objects() {
    LongSet objects = new LongOpenHashSet();
    graph
        .roots()
        .forEach(
            (root, object) -> {
              if (isTheirs(root)) {
                objects.addAll(
                    root.startsWith(AlternativeLine.ROOT) ? partsFrom(object) : List.of(object));
              }
            });
    return objects;
  }

  /**
   * Stores their edits, in place of any that an interrupted run has stored.
   *
   * @param batches how many of the journal's runs of pages hold the graph
   */
  void store(int batches, Reporter reporter) {
    PageRuns listed = client.read(journal::pages);
    for (int i = batches; i < listed.size(); i++) {
      delete(Ids.of(listed.firsts().getLong(i), WriteGuard.SLOT_OF_LARGE_VALUES));
    }
    graph
        .roots()
        .forEach(
            (root, object) -> {
              if (root.startsWith(AlternativeLine.ROOT)) {
                stored.add(storeOne(object, reporter));
              }
            });
  }

  private Stored storeOne(long first, Reporter reporter) {
    List<Long> parts = partsFrom(first);
    var line =
        AlternativeLine.decode(
            parts.stream().map(part -> graph.bytes(part, ids)).toList(), graph.line(first));
    List<Step.Edit> edits =
        client.read(view -> line.edits().renumbered(view, line.references(), CanonicalValues::of));
    long[] chunks =
        StoredAlternative.chunksOf(ExportedAlternatives.encode(edits))
            .peek(_ -> reporter.report(() -> "Storing the edits of alternatives"))
            .mapToLong(
                chunk ->
                    journal.createListed(
                        tx -> client.alternativesIn((Tx) tx).createAlone((Tx) tx, chunk)))
            .toArray();
    return new Stored(line.name(), line.writer(), edits.size(), chunks);
  }

  /** The objects of the graph that hold one alternative, in order. */
  private List<Long> partsFrom(long first) {
    Map<Long, Long> targetsById = new HashMap<>();
    LongStream.of(graph.targets(first))
        .forEach(target -> targetsById.put(ids.applyAsLong(target), target));
    List<Long> parts = new ArrayList<>(List.of(first));
    for (long id : AlternativeLine.laterParts(graph.bytes(first, ids), graph.line(first))) {
      parts.add(Objects.requireNonNull(targetsById.get(id)));
    }
    return parts;
  }

  /** It may be gone already. */
  private void delete(long id) {
    journal.change(tx -> Writer.load(tx, List.of(new Write(id, Write.Kind.DELETE, new byte[0]))));
  }

  void addIn(Transaction tx) {
    renamed.clear();
    // The file's directory has only names, so it must not displace the database's own.
    Long directory = graph.roots().get(ReservedRoots.ALTERNATIVES);
    if (directory != null && tx.root(ReservedRoots.ALTERNATIVES).isEmpty()) {
      tx.setRoot(
          ReservedRoots.ALTERNATIVES,
          tx.createApart(graph.bytes(directory, ids), AreaChoice.OUTSIDE));
    }
    for (Stored each : stored) {
      String name =
          client
              .alternativesIn((Tx) tx)
              .addImported((Tx) tx, each.name, each.writer, each.edits, each.chunks);
      if (!name.equals(each.name)) {
        renamed.add(
            "The alternative \"%s\" exists, so the file's is called \"%s\"."
                .formatted(each.name, name));
      }
    }
  }

  /** A sentence for each that has been added under another name. */
  List<String> renamed() {
    return renamed;
  }
}
