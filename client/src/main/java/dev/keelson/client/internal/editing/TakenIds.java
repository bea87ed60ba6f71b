package dev.keelson.client.internal.editing;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.EntryRead;
import dev.keelson.client.internal.editing.log.IndexUse;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.editing.log.UnsavedObjects;
import dev.keelson.client.internal.txn.Footprint;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Ids that name both a new object of the edits and one that a copy of the file has saved. They can
 * be changed only if the edits mean their own objects by them throughout.
 */
final class TakenIds {
  private TakenIds() {}

  /**
   * Refuses a new edit that uses the copy's object under an id which the program may still hold for
   * one of its own, unless the edit has come by the id in what it read.
   */
  static void checkNotHeld(SessionState state, RecordedEdit edit, LongPredicate isTaken) {
    Set<Long> used = new TreeSet<>();
    LongStream.concat(LongStream.of(edit.reads.toArray()), idsWrittenBy(edit))
        .filter(state.givenUp::contains)
        .forEach(used::add);
    used.removeIf(id -> !isTaken.test(id));
    if (!used.isEmpty()) {
      idsFoundBy(edit).forEach(used::remove);
      valuesReadBy(state, edit).flatMapToLong(Renumbering::referencesIn).forEach(used::remove);
    }
    if (!used.isEmpty()) {
      throw new NoSuchObjectException(
          ("Object %d is no longer the one that this session created: a copy of its file has saved"
                  + " another under that id. Look the object up within the edit, or reopen the session.")
              .formatted(used.iterator().next()));
    }
  }

  /** For an edit that has just run, so that the cache has them. */
  private static Stream<byte[]> valuesReadBy(SessionState state, RecordedEdit edit) {
    EditLog log = state.log;
    return LongStream.concat(
            LongStream.of(edit.reads.toArray()),
            LongStream.of(edit.objects.readUnsaved().toArray()))
        .mapToObj(
            id ->
                log.objects.latest(id) instanceof UnsavedObjects.State unsaved
                    ? Optional.of(unsaved.value())
                    : state.shared.session.callInOrder(
                        () ->
                            Optional.ofNullable(log.cache.find(id, edit.objects.snapshot()))
                                .flatMap(copy -> Optional.ofNullable(copy.value()))))
        .flatMap(Optional::stream);
  }

  /**
   * True unless all displays, and all edits that mention the ids, are certain to precede the copy's
   * save. What an edit read does not tell, since it may have taken a reference from a display.
   */
  static boolean mayMeanTheCopys(SessionState state, ObjectSet ids) {
    PageMasks created = new PageMasks();
    // Displays are not dated, and an offline edit's snapshot may be older than an earlier
    // display's.
    long seen = Math.max(state.shownVersions.newest(), state.shownEntries.newest());
    long seenAtLastMention = 0;
    for (RecordedEdit edit : state.log.edits()) {
      Footprint objects = edit.objects;
      created.addAll(objects.created());
      seen = Math.max(seen, Math.max(objects.snapshot(), objects.newestRead()));
      if (idsFoundBy(edit).anyMatch(ids::contains)
          || idsWrittenBy(edit).anyMatch(id -> ids.contains(id) && !created.contains(id))) {
        return true;
      } else if (objects.created().intersects(ids)
          || objects.readUnsaved().intersects(ids)
          || idsWrittenBy(edit).anyMatch(ids::contains)) {
        seenAtLastMention = seen;
      }
    }
    return mayBeUsedAt(state, ids, Math.min(seenAtLastMention, state.readIndex()));
  }

  private static boolean mayBeUsedAt(SessionState state, ObjectSet ids, long commit) {
    try (Snapshot then = state.history.asOf(commit)) {
      then.prefetch(ids.toArray());
      return LongStream.of(ids.toArray()).anyMatch(id -> StoredVersions.of(then, id) != 0);
    } catch (SnapshotTooOldException expired) {
      return true;
    }
  }

  /** Those in the committed entries that it read, and in the committed values that it replaced. */
  private static LongStream idsFoundBy(RecordedEdit edit) {
    LongStream.Builder found = LongStream.builder();
    edit.evidence.bases().forEach(base -> Renumbering.referencesIn(base.value()).forEach(found));
    for (IndexUse use : edit.indexes.values()) {
      use.looked().values().forEach(found::add);
      for (EntryRead read : use.scanned()) {
        IntStream.range(0, read.found().size()).mapToLong(read.found()::id).forEach(found);
      }
    }
    return found.build();
  }

  /** What it changes, and what its values and entries refer to. */
  private static LongStream idsWrittenBy(RecordedEdit edit) {
    LongStream.Builder written = LongStream.builder();
    for (Write write : edit.objects.writes()) {
      written.add(write.id());
      Renumbering.referencesIn(write.value()).forEach(written);
    }
    edit.added.keySet().forEach(written::add);
    edit.indexes.forEach(
        (index, use) -> {
          written.add(index.root());
          use.changed().values().forEach(written::add);
        });
    return written.build();
  }
}
