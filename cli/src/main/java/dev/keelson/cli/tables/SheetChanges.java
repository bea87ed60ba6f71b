package dev.keelson.cli.tables;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.View;
import dev.keelson.client.internal.Client;
import dev.keelson.objects.Document;
import dev.keelson.objects.Documents;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.protocol.TakeOver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** What a user has changed in a sheet, found by comparing it with the values that it was given. */
public final class SheetChanges {
  private static final int FETCHED_TOGETHER = 5000;

  /** One cell's change. */
  public record Change(int row, long id, String column, JsonNode from, JsonNode to) {}

  /** A row with edited cells, and its object as the sheet was given it. */
  private record Edited(Sheet.Line line, byte[] stored, Document value, List<Integer> columns) {}

  private record Field(String type, List<String> variants, int column) {}

  private final Sheet sheet;
  private final List<Edited> edited = new ArrayList<>();
  private final List<Sheet.Line> untouched = new ArrayList<>();

  private final Map<Field, FieldSamples> samples = new HashMap<>();
  private final Map<String, SequencedSet<JsonNode>> untried = new LinkedHashMap<>();
  private final List<Change> changes = new ArrayList<>();
  private final List<String> refusals = new ArrayList<>();

  /** The author is the name under which this client commits. */
  public SheetChanges(Keelson db, Sheet sheet, String author) {
    this.sheet = sheet;
    long newest = db.history().newest();
    sheet.lines().stream()
        .collect(Collectors.groupingBy(Sheet.Line::commit))
        .forEach(
            (commit, lines) -> {
              if (commit > newest) {
                throw new CommandException("The file was written from another database.");
              }
              try (Snapshot then = snapshotFor(db, commit)) {
                lines.stream()
                    .gather(Gatherers.windowFixed(FETCHED_TOGETHER))
                    .forEach(some -> compare(some, then));
              }
            });
    edited.sort(Comparator.comparingInt(row -> row.line.number()));
    edited.forEach(this::applyCells);
    if (refusals.isEmpty()) {
      refusals.addAll(new EarlierUpdates(db.raw(), sheet, author).refusalsOf(untouched));
    }
  }

  public List<Change> changes() {
    return changes;
  }

  /**
   * By column, the new values that its class may not accept, and that no object of the type in the
   * file shows it to: texts, whole numbers beyond a byte, and fractions beyond a float.
   */
  public Map<String, SequencedSet<JsonNode>> untriedValues() {
    return untried;
  }

  /** Why rows cannot be stored. If there is any, nothing may be. */
  public List<String> refusals() {
    return refusals;
  }

  /** Writes the rows, or else nothing. Returns why those that have changed meanwhile cannot be. */
  public List<String> writeIn(ObjectTransaction tx) {
    tx.raw().prefetch(edited.stream().mapToLong(row -> row.line.id()).toArray());
    List<String> stale =
        edited.stream()
            .filter(row -> !Arrays.equals(tx.raw().get(row.line.id()), row.stored))
            .map(row -> staleRow(row.line))
            .toList();
    if (stale.isEmpty() && refusals.isEmpty()) {
      for (Edited row : edited) {
        ObjectNode asRead = Documents.read(row.stored).fields();
        Documents.put(tx, Documents.ref(row.line.id()), asRead, row.value);
      }
    }
    return stale;
  }

  /** Without the history, the present serves for the objects that have not changed since. */
  private static Snapshot snapshotFor(Keelson db, long commit) {
    try {
      return db.raw().history().asOf(commit);
    } catch (SnapshotTooOldException e) {
      refuseIfOfAnotherHistory((Client) db.raw(), commit);
      return db.raw().snapshot();
    }
  }

  /** An object's version may then be old, and still not be the one that the sheet was given. */
  private static void refuseIfOfAnotherHistory(Client db, long commit) {
    if (commit < db.restoredAt()) {
      throw new CommandException(
          "The file was written at commit %d, before the database was restored. Query again."
              .formatted(commit));
    } else if (TakeOver.thatLost(commit, db.session.takeOvers()) != null) {
      throw new CommandException(
          "The file was written at commit %d, which a take-over has lost. Query again."
              .formatted(commit));
    }
  }

  private void compare(List<Sheet.Line> lines, View then) {
    then.prefetch(lines.stream().mapToLong(Sheet.Line::id).toArray());
    for (Sheet.Line line : lines) {
      byte[] stored = then.get(line.id());
      if (stored != null
          && Document.isDocument(stored)
          && then.version(line.id()) <= line.commit()) {
        compare(line, stored, then);
      } else {
        refusals.add(
            then.commitNumber() == line.commit()
                ? staleRow(line)
                : "Row %d: object %d has changed since commit %d, which the history no longer has. Delete the row, or query again."
                    .formatted(line.number(), line.id(), line.commit()));
      }
    }
  }

  private void compare(Sheet.Line line, byte[] stored, View then) {
    Document value = Documents.read(stored);
    List<Integer> changed = new ArrayList<>();
    for (int i = 0; i < sheet.columns().size(); i++) {
      JsonNode given = sheet.columns().get(i).valueIn(line.id(), value.fields(), then);
      samples.computeIfAbsent(fieldOf(value, i), _ -> new FieldSamples()).add(given);
      if (!sheet.cell(line, i).shows(given)) {
        changed.add(i);
      }
    }
    if (!changed.isEmpty()) {
      edited.add(new Edited(line, stored, value, changed));
    } else {
      untouched.add(line);
    }
  }

  private void applyCells(Edited row) {
    for (int i : row.columns) {
      Column column = sheet.columns().get(i);
      try {
        JsonNode from = column.ownValueIn(row.value.fields());
        if (column.isOfAnotherObject(row.value.fields())) {
          throw new Cell.MisfitException("the column is another object's");
        } else if (column.namesAVariantIn(row.value.fields())) {
          throw new Cell.MisfitException("it names a record's type, and another has other fields");
        }
        sheet.checkThatItIsWhole(row.line, i);
        FieldSamples field = Objects.requireNonNull(samples.get(fieldOf(row.value, i)));
        JsonNode to = field.valueOf(sheet.cell(row.line, i), from);
        if (!column.set(row.value.fields(), to)) {
          throw new Cell.MisfitException("the object lacks the record that would hold it");
        }
        changes.add(new Change(row.line.number(), row.line.id(), column.name(), from, to));
        if (field.isUntried(to)) {
          untried.computeIfAbsent(column.name(), _ -> new LinkedHashSet<>()).add(to);
        }
      } catch (Cell.MisfitException e) {
        refusals.add(
            "Row %d, %s: \"%.80s\" cannot be stored, since %s."
                .formatted(
                    row.line.number(), column.name(), row.line.cells().get(i), e.getMessage()));
      }
    }
  }

  private Field fieldOf(Document value, int column) {
    return new Field(value.type(), sheet.columns().get(column).variantsIn(value.fields()), column);
  }

  private static String staleRow(Sheet.Line line) {
    return "Row %d: object %d has changed since the file was written. Delete the row, or query again."
        .formatted(line.number(), line.id());
  }
}
