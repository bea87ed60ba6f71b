package dev.keelson.cli.transfer;

import dev.keelson.client.internal.table.TableDefinition;
import dev.keelson.client.internal.table.TableDefinition.State;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.client.internal.work.ExportedAlternatives;
import dev.keelson.protocol.Limits;
import java.util.List;
import java.util.Map;

/** Names what a database has and an import of its export will lack, in a sentence for each. */
final class Omissions {
  private Omissions() {}

  static List<String> ofAlternatives(byte[] directory) {
    return ExportedAlternatives.namesIn(directory).stream()
        .map(
            name ->
                "Not carried over: the edits of the alternative \"%s\", which an export has left out. Only its name is kept."
                    .formatted(name))
        .toList();
  }

  static List<String> ofRoots(Map<String, Long> roots) {
    long bytes =
        roots.entrySet().stream().mapToLong(root -> Roots.encode(Map.ofEntries(root)).length).sum();
    return bytes <= Limits.TRANSACTION_BYTES
        ? List.of()
        : List.of(
            "This file cannot be imported: its roots do not fit the one transaction that must set them. To move the database, use a backup.");
  }

  static List<String> ofAreas(Map<String, Long> objectsByArea) {
    return objectsByArea.entrySet().stream()
        .map(
            area ->
                "Left out: objects %s (%,d), which an object of another area refers to. A group may have stored those ids. If they belong in the file, give --follow '%s'."
                    .formatted(
                        area.getKey().isEmpty()
                            ? "outside all areas"
                            : "of the area " + area.getKey(),
                        area.getValue(),
                        area.getKey()))
        .toList();
  }

  static List<String> ofTable(long id, TableDefinition table) {
    return table.indexes().stream()
        .filter(index -> index.state() == State.BUILDING || index.state() == State.SWEEPING)
        .map(
            index ->
                "Not carried over: the %s of Table#%d, which is still being built. Add it again after the import."
                    .formatted(index.spec(), id))
        .toList();
  }
}
