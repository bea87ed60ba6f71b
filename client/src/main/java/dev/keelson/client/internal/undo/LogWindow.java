package dev.keelson.client.internal.undo;

import dev.keelson.client.internal.undo.PastNodes.At;
import dev.keelson.client.internal.view.CommitLogReader;
import dev.keelson.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The ids that a stretch of the log wrote. They tell which versions a walk back will need. */
final class LogWindow {
  private static final int MOST_IDS = 1 << 18;

  private final CommitLogReader log;
  private final long start;
  private final NavigableMap<Long, long[]> written = new TreeMap<>();
  private long ids;

  /**
   * @param start only the commits after this one matter
   */
  LogWindow(CommitLogReader log, long start) {
    this.log = log;
    this.start = start;
  }

  boolean covers(long commit) {
    return !written.isEmpty() && written.firstKey() <= commit && commit <= written.lastKey();
  }

  /** Reads about a call's worth of commits, up to this one. */
  void moveTo(long newest) {
    written.clear();
    ids = 0;
    log.forEachRecord(
        Math.max(start, newest - Limits.LOG_COMMITS),
        newest,
        (commit, record) -> {
          written.put(commit, record.written());
          for (ids += record.written().length; ids > MOST_IDS && written.size() > 1; ) {
            ids -= written.pollFirstEntry().getValue().length;
          }
        });
  }

  /** Objects as of just before each of their writes, newest first. */
  List<At> beforeWrites(Predicate<At> isWanted, int most) {
    List<At> found = new ArrayList<>();
    for (Map.Entry<Long, long[]> commit : written.reversed().entrySet()) {
      for (long id : commit.getValue()) {
        At before = new At(id, commit.getKey() - 1);
        if (found.size() == most) {
          return found;
        } else if (isWanted.test(before)) {
          found.add(before);
        }
      }
    }
    return found;
  }
}
