package dev.keelson.cli.transfer;

import dev.keelson.client.Transaction;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.txn.Tx;
import dev.keelson.client.internal.work.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * A file's alternatives, made ready while the imported objects are still out of everyone's reach.
 */
final class ImportedAlternatives {
  private record Ready(long lineId, String name, String writer, List<Step.Edit> edits) {}

  private final Client client;
  private final List<Ready> ready = new ArrayList<>();
  private final List<String> renamed = new ArrayList<>();

  /**
   * @param ids gives the database's id of an object of the graph
   */
  ImportedAlternatives(Client client, Graph graph, LongUnaryOperator ids) {
    this.client = client;
    graph
        .roots()
        .forEach(
            (root, object) -> {
              if (root.startsWith(AlternativeLine.ROOT)) {
                var line = AlternativeLine.decode(graph.bytes(object, ids), graph.line(object));
                ready.add(
                    new Ready(
                        ids.applyAsLong(object),
                        line.name(),
                        line.writer(),
                        client.read(view -> line.edits().renumbered(view, line.references()))));
              }
            });
  }

  void addIn(Transaction tx) {
    renamed.clear();
    for (Ready each : ready) {
      tx.delete(each.lineId);
      String name =
          client.alternativesIn((Tx) tx).addImported((Tx) tx, each.name, each.writer, each.edits);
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
