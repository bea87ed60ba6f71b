package dev.keelson.cli.transfer;

import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.editing.log.PortableEdits;
import dev.keelson.client.internal.work.ExportedAlternatives;
import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What an export writes in place of the objects in which a snapshot keeps its alternatives. */
final class CarriedAlternatives {
  private final Map<String, Long> roots = new TreeMap<>();
  private final Set<Long> replaced = new HashSet<>();
  private List<String> omissions = List.of();
  private int laterParts;

  /** Writes them one at a time, and then their directory. */
  void write(Client client, Snapshot snapshot, long directoryId, SelectedObjects.Visitor file)
      throws IOException {
    byte[] directory = snapshot.get(directoryId);
    if (directory == null) {
      return;
    }
    Set<String> carried = new HashSet<>();
    Set<Long> own = Set.of(client.session.callInOrder(() -> client.session.cache().identity()));
    for (ExportedAlternatives.Found found : ExportedAlternatives.in(snapshot, directory)) {
      long unusedId = found.pieces().stream().findFirst().orElse(0L);
      PortableEdits edits =
          found
              .edits(snapshot)
              .flatMap(
                  stored ->
                      PortableEdits.of(
                          snapshot,
                          stored.databases().equals(own) ? client.history() : null,
                          stored.all(),
                          unusedId,
                          CanonicalValues::of))
              .orElse(null);
      if (edits != null) {
        new AlternativeLine(found.name(), found.writer(), edits, edits.ids())
            .write(found.head(), this::idOfNextPart, file);
        carried.add(found.name());
        roots.put(AlternativeLine.ROOT + found.head(), found.head());
        replaced.add(found.head());
        replaced.addAll(found.pieces());
      }
    }
    byte[] left = ExportedAlternatives.without(snapshot, directory, carried);
    file.visit(directoryId, left);
    replaced.add(directoryId);
    omissions = Omissions.ofAlternatives(left);
  }

  /** On page 0 of some shard, where no database has objects. */
  private long idOfNextPart() {
    int number = laterParts++;
    return Ids.of(Ids.pageOf(1 + number / Ids.SLOTS, 0), number % Ids.SLOTS);
  }

  Map<String, Long> roots() {
    return roots;
  }

  boolean replaces(long id) {
    return replaced.contains(id);
  }

  List<String> omissions() {
    return omissions;
  }
}
