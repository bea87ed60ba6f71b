package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.index.Node;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The versions of objects, and the entries, that the user has agreed to redo edits on. */
final class Accepted {
  private record Listed(long index, Object key, long id) {}

  private final Map<Long, Long> versions = new HashMap<>();
  private final Set<Listed> entries =
      new TreeSet<>(
          Comparator.comparingLong(Listed::index)
              .thenComparing(Listed::key, Node::compare)
              .thenComparingLong(Listed::id));

  Accepted(List<Clash> clashes) {
    for (Clash clash : clashes) {
      clash
          .entry()
          .ifPresentOrElse(
              entry -> entries.add(new Listed(clash.id(), entry.key(), entry.currentId())),
              () -> versions.merge(clash.id(), clash.currentVersion(), Math::max));
    }
  }

  /** Adds what one of the log's edits replaces, if that has been accepted before. */
  void add(RecordedEdit edit, EditLog log) {
    long[] read = edit.objects.versions();
    for (int i = 0; i < read.length; i += 2) {
      if (RecordedEdit.indexOf(edit.objects.writes(), read[i]) >= 0
          && !log.objects.isUnasked(read[i])) {
        versions.merge(read[i], read[i + 1], Math::max);
      }
    }
    edit.indexes.forEach(
        (index, use) ->
            use.changed()
                .keySet()
                .forEach(key -> entries.add(new Listed(index.root(), key, use.replaced(key)))));
  }

  /** The newest version of the object that is accepted, or 0. */
  long versionOf(long id) {
    return versions.getOrDefault(id, 0L);
  }

  boolean has(long index, Object key, long id) {
    return entries.contains(new Listed(index, key, id));
  }
}
