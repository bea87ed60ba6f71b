package dev.keelson.cli.transfer;

import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.Client;
import dev.keelson.client.internal.cache.ReservedRoots;
import dev.keelson.client.internal.view.BaseView;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Writes one snapshot, or a selection from it, as the lines that import reads or as CSV. */
public final class Exporter {
  /**
   * What was exported.
   *
   * @param plainObjects those written as bytes, in which import cannot find and change ids
   * @param leftOut the objects that are referred to and exist, but are of another type or area
   * @param omissions a sentence for each thing that an import of the file will not bring back
   */
  public record Result(
      long objects,
      long plainObjects,
      long leftOut,
      int roots,
      long commitNumber,
      List<String> omissions) {}

  private final Database database;
  private final Snapshot snapshot;
  private final Scratch scratch;
  private final Reporter reporter;
  private final SelectedObjects selected;
  private final Set<String> withoutAlternatives;
  private long objects;
  private long plainObjects;
  private long leftOut;

  private Exporter(
      Database database, Snapshot snapshot, Selection selection, Scratch scratch, Reporter reporter)
      throws IOException {
    this.database = database;
    this.snapshot = snapshot;
    this.scratch = scratch;
    this.reporter = reporter;
    withoutAlternatives = selection.withoutAlternatives();
    selected = new SelectedObjects(database, snapshot, selection, scratch, reporter);
  }

  /** Exports all of the present, keeping lists of ids in the scratch folder. */
  public static Result run(
      Database database, OutputStream output, Path scratchFolder, Reporter reporter)
      throws IOException {
    return run(database, Selection.ALL, output, scratchFolder, reporter);
  }

  /** Exports a selection as JSON Lines. */
  public static Result run(
      Database database,
      Selection selection,
      OutputStream output,
      Path scratchFolder,
      Reporter reporter)
      throws IOException {
    try (Scratch scratch = new Scratch(scratchFolder);
        Snapshot snapshot = selection.open(database)) {
      return new Exporter(database, snapshot, selection, scratch, reporter).writeLines(output);
    }
  }

  /** Exports a selection that names a type as CSV. */
  public static Result csv(
      Database database, Selection selection, Writer output, Path scratchFolder, Reporter reporter)
      throws IOException {
    try (Scratch scratch = new Scratch(scratchFolder);
        Snapshot snapshot = selection.open(database)) {
      var selected = new SelectedObjects(database, snapshot, selection, scratch, reporter);
      List<String> omissions = selected.omissions(); // Later ones concern only an import.
      long rows = CsvTable.write(selected, output);
      return new Result(rows, 0, 0, 0, snapshot.commitNumber(), omissions);
    }
  }

  private Result writeLines(OutputStream output) throws IOException {
    IdSet written = new IdSet(scratch);
    IdSet otherTypes = new IdSet(scratch);
    IdSet referenced = new IdSet(scratch);
    Map<String, Long> roots = new LinkedHashMap<>(selected.roots());
    var alternatives = new CarriedAlternatives();
    try (LineWriter writer = new LineWriter(output, referenced::add)) {
      // The header waits for the first object, so that an unknown type writes nothing.
      SelectedObjects.Visitor file =
          (id, bytes) -> {
            if (objects++ == 0) {
              writer.header(snapshot.commitNumber());
            }
            plainObjects += writer.object(id, bytes) ? 0 : 1;
            written.add(id);
          };
      if (selected.isAll()) {
        Long directory = roots.get(ReservedRoots.ALTERNATIVES);
        alternatives.write((Client) database, snapshot, directory, withoutAlternatives, file);
        roots.putAll(alternatives.roots());
      }
      selected.forEach(
          "Exported",
          (id, bytes) -> {
            if (!alternatives.replaces(id)) {
              file.visit(id, bytes);
            }
          },
          otherTypes::add);
      if (objects == 0) {
        writer.header(snapshot.commitNumber());
      }
      for (Map.Entry<String, Long> root : roots.entrySet()) {
        writer.root(root.getKey(), root.getValue());
      }
      writeDeleted(writer, written, otherTypes, referenced);
      writer.end();
    }
    return new Result(
        objects,
        plainObjects,
        leftOut,
        roots.size(),
        snapshot.commitNumber(),
        Stream.of(alternatives.omissions(), selected.omissions(), Omissions.ofRoots(roots))
            .flatMap(List::stream)
            .toList());
  }

  /**
   * Declares each deleted target once, so that import can tell it from a mistyped id. One that was
   * only left out is not declared, or an import would break the references to it without a word.
   */
  private void writeDeleted(LineWriter writer, IdSet written, IdSet otherTypes, IdSet referenced) {
    referenced.forEach(
        id -> {
          if (otherTypes.contains(id)
              || selected.isWithheld(id)
              || !BaseView.mayRead(snapshot, id)) {
            leftOut++;
          } else if (!written.contains(id)) {
            try {
              writer.deleted(id);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
          reporter.report(() -> "Checking references");
        });
  }
}
