package dev.keelson.cli.tables;

import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.View;
import dev.keelson.objects.Document;
import dev.keelson.objects.Documents;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Finds the rows that a user has applied and then typed back. They equal the query's values, and so
 * look untouched. The commits' messages only ever lead to a refusal here.
 */
public final class EarlierUpdates {
  private static final int FETCHED_TOGETHER = 5000;

  private final Database db;
  private final Sheet sheet;
  private final String author;

  EarlierUpdates(Database db, Sheet sheet, String author) {
    this.db = db;
    this.sheet = sheet;
    this.author = author;
  }

  public static String messageFor(Sheet sheet, Path file) {
    return "Update from %.200s%s".formatted(file.getFileName(), endOfMessage(sheet));
  }

  /** Names those of these rows that differ from what this author has stored from this sheet. */
  List<String> refusalsOf(List<Sheet.Line> untouched) {
    List<String> refusals = new ArrayList<>();
    try (Snapshot now = db.snapshot()) {
      for (var lines :
          untouched.stream().gather(Gatherers.windowFixed(FETCHED_TOGETHER)).toList()) {
        now.prefetch(lines.stream().mapToLong(Sheet.Line::id).toArray());
        for (Sheet.Line line : lines) {
          Optional<Commit> earlier = differs(line, now) ? updateOf(line) : Optional.empty();
          if (earlier.isPresent()) {
            refusals.add(
                "Row %d: object %d has changed since the query, by your update in commit %d, and the row has the old values. Undo that commit, or query again."
                    .formatted(line.number(), line.id(), earlier.get().number()));
          }
        }
      }
    }
    return refusals;
  }

  private boolean differs(Sheet.Line line, View now) {
    byte[] stored = now.get(line.id());
    if (stored == null || now.version(line.id()) <= line.commit() || !Document.isDocument(stored)) {
      return false;
    }
    var fields = Documents.read(stored).fields();
    return IntStream.range(0, sheet.columns().size())
        .filter(i -> !sheet.columns().get(i).isOfAnotherObject(fields))
        .anyMatch(i -> !sheet.cell(line, i).shows(sheet.columns().get(i).ownValueIn(fields)));
  }

  private Optional<Commit> updateOf(Sheet.Line line) {
    String end = endOfMessage(sheet);
    return db.history()
        .versions(line.id())
        .takeWhile(version -> version.number() > line.commit())
        .flatMap(version -> version.commit().stream())
        .filter(commit -> commit.author().equals(author) && commit.message().endsWith(end))
        .findFirst();
  }

  private static String endOfMessage(Sheet sheet) {
    return ", queried at commit "
        + (sheet.lines().isEmpty() ? 0 : sheet.lines().getFirst().commit());
  }
}
