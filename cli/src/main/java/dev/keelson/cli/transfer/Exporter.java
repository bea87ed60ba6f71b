package dev.keelson.cli.transfer;

import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;

/** Writes everything in one snapshot, reachable or not, as a file that import reads. */
public final class Exporter {
  /**
   * What was exported.
   *
   * @param plainObjects those written as bytes, in which import cannot find and change ids
   */
  public record Result(long objects, long plainObjects, int roots, long commitNumber) {}

  private final Snapshot snapshot;
  private final Reporter reporter;
  private long plainObjects;

  private Exporter(Snapshot snapshot, Reporter reporter) {
    this.snapshot = snapshot;
    this.reporter = reporter;
  }

  /** Exports the present, keeping lists of ids in the scratch folder. */
  public static Result run(
      Database database, OutputStream output, Path scratchFolder, Reporter reporter)
      throws IOException {
    try (Scratch scratch = new Scratch(scratchFolder);
        Snapshot snapshot = database.snapshot()) {
      return new Exporter(snapshot, reporter).write(output, scratch);
    }
  }

  private Result write(OutputStream output, Scratch scratch) throws IOException {
    DiskLongs live = scratch.longs();
    DiskLongs referenced = scratch.longs();
    Map<String, Long> roots = snapshot.roots();
    try (LineWriter writer = new LineWriter(output, referenced::add)) {
      writer.header(snapshot.commitNumber());
      writeObjects(writer, live);
      for (Map.Entry<String, Long> root : roots.entrySet()) {
        writer.root(root.getKey(), root.getValue());
      }
      writeDeleted(writer, live, referenced, new Names(scratch));
      writer.end();
    }
    return new Result(live.size(), plainObjects, roots.size(), snapshot.commitNumber());
  }

  private void writeObjects(LineWriter writer, DiskLongs live) {
    snapshot.scan(
        (id, bytes) -> {
          try {
            plainObjects += writer.object(id, bytes) ? 0 : 1;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          live.add(id);
          reporter.report(() -> "Exported %,d objects".formatted(live.size()));
        });
  }

  /** Declares each missing target once, so that import can tell it from a mistyped id. */
  private void writeDeleted(LineWriter writer, DiskLongs live, DiskLongs referenced, Names written)
      throws IOException {
    for (long i = 0; i < referenced.size(); i++) {
      long id = referenced.get(i);
      long known = written.count();
      if (!live.sortedContains(id) && written.number(Long.toString(id)) == known) {
        writer.deleted(id);
      }
      reporter.report(() -> "Checking references");
    }
  }
}
