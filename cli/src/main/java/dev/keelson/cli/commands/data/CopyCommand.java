package dev.keelson.cli.commands.data;

import static dev.keelson.cli.console.Printable.printable;

import dev.keelson.cli.commands.ConnectionOptions;
import dev.keelson.cli.commands.ObjectNames;
import dev.keelson.cli.commands.Subcommand;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.table.Copier;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Rights;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Puts an existing ship into an area, by a copy. */
@Command(
    name = "copy",
    description = "Copy a ship into an area, with new ids and under a new root.",
    footer =
        """

        The original stays as it is, and keeps the history. Changes that are made to it once the
        copy has begun do not reach the copy, so stop work on the ship first.
        It follows the references of typed objects. To find references into the ship, it reads all
        that the other roots lead to. If it is interrupted, run it again.""")
public final class CopyCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "AREA", description = "As `area list` shows it.")
  private String area;

  @Parameters(index = "1", paramLabel = "ROOT", description = "The ship's root.")
  private String root;

  @Parameters(index = "2", paramLabel = "NEW_ROOT", description = "The copy's.")
  private String newRoot;

  @Option(
      names = "--share",
      paramLabel = "ROOT|ID",
      description =
          "An object, or a table with its members, that is referred to and not copied. One in another area stands for all of that area. If it is a copy, references to its original lead to it.")
  private List<String> shared = new ArrayList<>();

  @Option(
      names = "--leave-references",
      description =
          "Copy even if other roots lead into it. They keep leading to the original, until they are copied with --share NEW_ROOT.")
  private boolean leavesReferences;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() {
    try (AdminClient admin = AdminClient.connect(connection.clientOptions().withArea(area))) {
      Rights rights = admin.describe().scope().rights();
      if (rights.areas().named(area).isEmpty()) {
        throw new CommandException("There is no area " + area + ". See `keelson area create`.");
      }
      long start;
      Copier.Shared kept;
      try (Snapshot view = admin.database().snapshot()) {
        start = view.root(root).orElseThrow(() -> new CommandException("There is no root " + root));
        kept = findShared(view, rights, start);
        checkNothingIsStranded(view, kept);
      }
      Copier.discard(admin.database(), newRoot);
      Copier.copy(admin.database(), start, newRoot, kept, leavesReferences);
    }
    out().println(printable("Copied %s to %s, in the area %s.".formatted(root, newRoot, area)));
    out()
        .println("The copy has new ids, and the original keeps the history. Work on the copy now.");
    return 0;
  }

  private Copier.Shared findShared(Snapshot view, Rights rights, long start) {
    List<Long> ids = new ArrayList<>();
    for (String name : shared) {
      long id = ObjectNames.idOf(view, name);
      ids.add(id);
      if (rights.areaOf(Ids.shard(id)).isEmpty()) {
        err().println(printable(name + " is in no area, so no group can read it."));
      }
    }
    return Copier.Shared.catalogues(view, ids, start);
  }

  private void checkNothingIsStranded(Snapshot view, Copier.Shared kept) {
    Optional<Copier.Reference> found =
        leavesReferences ? Optional.empty() : Copier.findReferenceInto(view, root, kept, area);
    if (found.isPresent()) {
      throw new CommandException(
          ("Nothing was copied. The root %s leads to object %d, which would be copied, and would"
                  + " go on leading to the original. If that is a catalogue's, give --share."
                  + " If you are copying a catalogue, give --leave-references, and then --share the"
                  + " copy for each ship. Otherwise remove the reference, or give --leave-references.")
              .formatted(found.get().root(), found.get().object()));
    }
  }
}
