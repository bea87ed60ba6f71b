package dev.keelson.cli.transfer;

import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.editing.log.NotPortableException;
import dev.keelson.client.internal.editing.log.PortableEdits;
import dev.keelson.client.internal.work.ExportedAlternatives;
import dev.keelson.protocol.Ids;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What an export writes in place of the objects in which a snapshot keeps its alternatives. */
final class CarriedAlternatives {
  private final Map<String, Long> roots = new TreeMap<>();
  private final Set<Long> replaced = new HashSet<>();
  private List<String> omissions = List.of();
  private int laterParts;

  /**
   * Writes them one at a time, and then their directory. It refuses if one cannot be carried whole.
   *
   * @param directoryId null if the database has never had one
   * @param leftOut those of which only the name is written
   */
  void write(
      Client client,
      Snapshot snapshot,
      @Nullable Long directoryId,
      Set<String> leftOut,
      SelectedObjects.Visitor file)
      throws IOException {
    byte[] directory = directoryId == null ? null : snapshot.get(directoryId);
    List<String> names = directory == null ? List.of() : ExportedAlternatives.namesIn(directory);
    for (String name : leftOut) {
      if (!names.contains(name)) {
        throw new CommandException("There is no alternative \"%s\".".formatted(name));
      }
    }
    if (directoryId == null || directory == null) {
      return;
    }
    Set<String> carried = new HashSet<>();
    List<String> refusals = new ArrayList<>();
    for (ExportedAlternatives.Found found : ExportedAlternatives.in(snapshot, directory)) {
      replaced.add(found.head());
      replaced.addAll(found.pieces());
      if (leftOut.contains(found.name())) {
        continue;
      }
      try {
        PortableEdits edits = editsOf(found, client, snapshot);
        new AlternativeLine(found.name(), found.writer(), edits, edits.ids())
            .write(found.head(), this::idOfNextPart, file);
        carried.add(found.name());
        roots.put(AlternativeLine.ROOT + found.head(), found.head());
      } catch (NotPortableException e) {
        refusals.add("In the alternative \"%s\", %s.".formatted(found.name(), e.getMessage()));
      }
    }
    if (!refusals.isEmpty()) {
      throw new CommandException(
          "The export would lose unsaved edits, or the check of what they read. "
              + String.join(" ", refusals)
              + " Save such an alternative first, use a backup, or give --without-alternative NAME.");
    }
    byte[] left = ExportedAlternatives.without(snapshot, directory, carried);
    file.visit(directoryId, left);
    replaced.add(directoryId);
    omissions = Omissions.ofAlternatives(left);
  }

  private static PortableEdits editsOf(
      ExportedAlternatives.Found found, Client client, Snapshot snapshot) {
    ExportedAlternatives.Edits stored =
        found
            .edits(snapshot)
            .orElseThrow(
                () -> new NotPortableException("the edits are damaged, or of a later release"));
    Set<Long> own = Set.of(client.session.callInOrder(() -> client.session.cache().identity()));
    return PortableEdits.of(
        snapshot,
        stored.databases().equals(own),
        stored.all(),
        found.pieces().stream().findFirst().orElse(0L),
        CanonicalValues::of);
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
