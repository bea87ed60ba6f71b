package dev.keelson.cli.transfer;

import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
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
    try (Scratch scratch = new Scratch(scratchFolder);
        Snapshot snapshot = database.snapshot()) {
      var objects = new SelectedObjects(database, snapshot, Selection.ALL, scratch, reporter);
      AtomicLong read = new AtomicLong();
      return TableCheck.run(
          snapshot,
          visitor ->
              objects.forEachStored(
                  (id, bytes) -> {
                    visitor.visit(id, bytes);
                    read.incrementAndGet();
                    reporter.report(() -> "Read %,d objects".formatted(read.get()));
                  }),
          faults);
    }
  }
}
