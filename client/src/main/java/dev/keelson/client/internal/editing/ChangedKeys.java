package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession;
import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.IndexUse;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.UnsavedObjects;
import dev.keelson.client.internal.index.Entry;
import dev.keelson.client.internal.index.IndexId;
import dev.keelson.protocol.Write;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Keeps a redo from losing a change to an object that comes back under another key.
 *
 * <p>If an edit's new run gives up one key and uses another, the new object may stand for the old
 * one. A later edit that looks for the old one misses it, and its new run has no trace of that. So
 * its two runs are compared.
 */
final class ChangedKeys {
  /** An edit whose new run has made these objects, perhaps in place of others. */
  private record Successors(RecordedEdit creator, Set<Long> ids) {}

  private final Map<Long, Successors> givenUp = new HashMap<>();
  private final EditingSession.References references;
  private final EditLog before;
  private final EditLog after;

  ChangedKeys(EditingSession.References references, EditLog before, EditLog after) {
    this.references = references;
    this.before = before;
    this.after = after;
  }

  /**
   * Is given each edit in turn, with what has taken its place. Throws if it changed or removed an
   * object that is given up, and does not do so to a successor.
   */
  void check(RecordedEdit old, RecordedEdit again) {
    if (!givenUp.isEmpty()) {
      check(old, writtenBy(old), writtenBy(again));
      check(old, removedBy(old, before), removedBy(again, after));
    }
    Set<Long> gained = keyedIds(again);
    Set<Long> lost = keyedIds(old);
    gained.removeAll(lost);
    if (!gained.isEmpty()) {
      lost.removeAll(keyedIds(again));
      lost.forEach(id -> givenUp.put(id, new Successors(old, gained)));
    }
  }

  private void check(RecordedEdit edit, Set<Long> byOldRun, Set<Long> byNewRun) {
    for (long id : byOldRun) {
      if (givenUp.get(id) instanceof Successors next && Collections.disjoint(next.ids, byNewRun)) {
        throw new NoSuchObjectException(
            ("Nothing was redone, and the edits are kept. \"%s\" changes or removes object %d, and"
                    + " \"%s\" now creates one under another key, which may stand for it. Merge the"
                    + " clashes, or discard those edits. Give tx.keyed(key).create a key that a"
                    + " colleague's change leaves as it is.")
                .formatted(edit.label(), id, next.creator.label()));
      }
    }
  }

  private static Set<Long> keyedIds(RecordedEdit edit) {
    return edit.creations.byKey().values().stream()
        .filter(edit.objects.created()::contains)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static Set<Long> writtenBy(RecordedEdit edit) {
    return LongStream.of(edit.written()).boxed().collect(Collectors.toSet());
  }

  /** What it deletes, or takes out of a value, a set, an index or a root that an edit had made. */
  private Set<Long> removedBy(RecordedEdit edit, EditLog log) {
    List<RecordedEdit> all = log.edits();
    List<RecordedEdit> earlier = all.subList(0, all.indexOf(edit));
    Set<Long> removed = new HashSet<>();
    for (Write write : edit.objects.writes()) {
      if (write.kind() == Write.Kind.DELETE) {
        removed.add(write.id());
      } else if (log.objects.after(earlier.size(), write.id())
          instanceof UnsavedObjects.State beneath) {
        Map<Long, Integer> fewer = new HashMap<>();
        references.forEach(beneath.value().clone(), id -> fewer.merge(id, 1, Integer::sum));
        references.forEach(write.value().clone(), id -> fewer.merge(id, -1, Integer::sum));
        fewer.values().removeIf(count -> count <= 0);
        removed.addAll(fewer.keySet());
      }
    }
    edit.indexes.forEach(
        (index, use) ->
            use.changed().keySet().forEach(key -> removed.add(entryAfter(earlier, index, key))));
    return removed;
  }

  /** The id that these edits leave under a key, or {@link Entry#NONE}. */
  private static long entryAfter(List<RecordedEdit> edits, IndexId index, Object key) {
    for (RecordedEdit edit : edits.reversed()) {
      if (edit.indexes.get(index) instanceof IndexUse use
          && use.changed().get(key) instanceof Long id) {
        return id;
      }
    }
    return Entry.NONE;
  }
}
