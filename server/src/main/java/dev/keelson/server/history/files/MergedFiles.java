package dev.keelson.server.history.files;

import dev.keelson.server.host.ObjectVisitor;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/** Reads several history files as one. */
public final class MergedFiles {
  private MergedFiles() {}

  /** Visits each version once, in the files' order, from an object's newest up to a number. */
  public static void scan(List<HistoryFile> files, long id, long number, ObjectVisitor visitor) {
    scan(files, id, number, Long.MAX_VALUE, visitor);
  }

  /** The same, up to but not including an id. */
  public static void scan(
      List<HistoryFile> files, long id, long number, long toId, ObjectVisitor visitor) {
    merge(files, id, number, toId, cursor -> cursor.visit(visitor));
  }

  /** Visits each version with an empty value, and reads no value that stands apart. */
  public static void list(List<HistoryFile> files, ObjectVisitor visitor) {
    byte[] empty = {};
    merge(
        files,
        0,
        Long.MAX_VALUE,
        Long.MAX_VALUE,
        cursor -> visitor.visit(cursor.id(), cursor.number(), empty, 0, 0));
  }

  private static void merge(
      List<HistoryFile> files, long id, long number, long toId, Predicate<HistoryCursor> visitor) {
    PriorityQueue<HistoryCursor> cursors =
        new PriorityQueue<>((a, b) -> HistoryFile.compare(a.id(), a.number(), b.id(), b.number()));
    for (HistoryFile file : files) {
      HistoryCursor cursor = new HistoryCursor(file);
      if (cursor.seek(id, number)) {
        cursors.add(cursor);
      }
    }
    long lastId = -1;
    long lastNumber = 0;
    while (cursors.poll() instanceof HistoryCursor cursor && cursor.id() < toId) {
      if ((cursor.id() != lastId || cursor.number() != lastNumber) && !visitor.test(cursor)) {
        return;
      }
      lastId = cursor.id();
      lastNumber = cursor.number();
      if (cursor.next()) {
        cursors.add(cursor);
      }
    }
  }
}
