package dev.keelson.client.internal.editing;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.View;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.QueryResult;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.index.Entries;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.table.TableKey;
import dev.keelson.client.internal.table.TableQuery;
import dev.keelson.client.internal.table.TableReader;
import dev.keelson.client.internal.view.OverlayView;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells which of an edit's reads served only queries whose {@link QueryResult} still holds. Each is
 * run again at most once, and only if something that it read has changed.
 */
final class UnchangedQueries {
  private final View now;
  private final OverlayView.Overlay unsaved;
  private final List<QueryResult> results;
  private final IdentityHashMap<QueryResult, Boolean> verdicts = new IdentityHashMap<>();

  UnchangedQueries(RecordedEdit edit, EditLog.Prefix earlier, View now) {
    this.now = now;
    unsaved = earlier.overlay();
    results = edit.indexes.values().stream().flatMap(use -> use.results().stream()).toList();
  }

  boolean explain(long member) {
    return explain(result -> result.candidates().contains(member));
  }

  boolean explain(QueryResult.Scan scan) {
    return explain(result -> result.scans().contains(scan));
  }

  private boolean explain(Predicate<QueryResult> hasRead) {
    List<QueryResult> readers = results.stream().filter(hasRead).toList();
    return !readers.isEmpty()
        && readers.stream().allMatch(result -> verdicts.computeIfAbsent(result, this::holds));
  }

  private boolean holds(QueryResult result) {
    TableQuery query = result.query();
    long digest = 0;
    try {
      Entries.Scan present = query.run(TableReader.of(now));
      while (present.next() instanceof Entry entry
          && !(result.last() instanceof TableKey last && query.comesAfter(entry, last))) {
        boolean wasUncommitted =
            result.ownMembers().contains(entry.id())
                || (result.seesEdits() && unsaved.find(entry.id()) != null);
        digest += wasUncommitted ? 0 : query.digest(entry);
      }
    } catch (NoSuchObjectException dropped) {
      return false;
    }
    return digest == result.digest();
  }
}
