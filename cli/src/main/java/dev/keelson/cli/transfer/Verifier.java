package dev.keelson.cli.transfer;

import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.format.Membership;
import dev.keelson.client.internal.table.TableCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Checks the tables of one snapshot, but for those of unfinished imports and copies. */
public final class Verifier {
  private Verifier() {}

  /** Tells of each fault. */
  public static TableCheck.Totals run(
      Database database, Path scratchFolder, Reporter reporter, Consumer<String> faults)
      throws IOException {
    UnfinishedRestore.refuse(database);
    try (Scratch scratch = new Scratch(scratchFolder);
        Snapshot snapshot = database.snapshot()) {
      var objects = new SelectedObjects(database, snapshot, Selection.ALL, scratch, reporter);
      AtomicLong read = new AtomicLong();
      IdSet strays = new IdSet(scratch);
      AtomicLong strayCount = new AtomicLong();
      TableCheck.Totals totals =
          TableCheck.run(
              snapshot,
              visitor ->
                  objects.forEachStored(
                      (id, bytes) -> {
                        visitor.visit(id, bytes);
                        if (TableLines.hasStrayMark(bytes) && strays.add(id)) {
                          strayCount.incrementAndGet();
                          faults.accept(
                              "Object %d has the field \"%s\", but is in no table. Import its file again, or an export of this database"
                                  .formatted(id, Membership.FIELD));
                        }
                        read.incrementAndGet();
                        reporter.report(() -> "Read %,d objects".formatted(read.get()));
                      }),
              faults);
      return new TableCheck.Totals(
          totals.tables(), totals.members(), totals.entries(), totals.faults() + strayCount.get());
    }
  }
}
