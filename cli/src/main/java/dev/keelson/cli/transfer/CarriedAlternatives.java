package dev.keelson.cli.transfer;

import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.editing.log.PortableEdits;
import dev.keelson.client.internal.work.ExportedAlternatives;
import dev.keelson.protocol.Limits;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What an export writes in place of the objects in which a snapshot keeps its alternatives. */
final class CarriedAlternatives {
  /** An import stores them all in the transaction that sets its roots. */
  private static final long MOST_BYTES = Limits.TRANSACTION_BYTES / 4 * 3;

  private final Map<String, Long> roots = new TreeMap<>();
  private final Map<Long, byte[]> replacements = new HashMap<>();
  private final Set<Long> pieces = new HashSet<>();
  private final List<String> omissions;

  CarriedAlternatives(Snapshot snapshot, long directoryId) {
    byte[] directory = directoryId == 0 ? null : snapshot.get(directoryId);
    if (directory == null) {
      omissions = List.of();
      return;
    }
    Set<String> carried = new HashSet<>();
    long bytes = 0;
    for (ExportedAlternatives.Found found : ExportedAlternatives.in(snapshot, directory)) {
      long unusedId = found.pieces().stream().findFirst().orElse(0L);
      byte[] line =
          found
              .edits(snapshot)
              .flatMap(edits -> PortableEdits.of(snapshot, edits, unusedId))
              .flatMap(
                  edits ->
                      new AlternativeLine(found.name(), found.writer(), edits, edits.ids())
                          .encode())
              .orElse(null);
      if (line != null && bytes + line.length <= MOST_BYTES) {
        bytes += line.length;
        carried.add(found.name());
        roots.put(AlternativeLine.ROOT + found.head(), found.head());
        replacements.put(found.head(), line);
        pieces.addAll(found.pieces());
      }
    }
    byte[] left = ExportedAlternatives.without(snapshot, directory, carried);
    replacements.put(directoryId, left);
    omissions = Omissions.ofAlternatives(left);
  }

  Map<String, Long> roots() {
    return roots;
  }

  boolean leavesOut(long id) {
    return pieces.contains(id);
  }

  byte[] asExported(long id, byte[] stored) {
    return replacements.getOrDefault(id, stored);
  }

  List<String> omissions() {
    return omissions;
  }
}
