package dev.keelson.client.internal.editing;

import dev.keelson.client.NoSuchObjectException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.EntryRead;
import dev.keelson.client.internal.editing.log.IndexUse;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.editing.log.UnsavedObjects;
import dev.keelson.client.internal.txn.Footprint;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.util.HashMap;
import java.util.Map;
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
  /** Where an edit's snapshot lies, relative to the first commit that used one of the ids. */
  private enum Order {
    BEFORE,
    AFTER,
    UNKNOWN
  }

  private final SessionState state;
  private final ObjectSet ids;
  private final Map<Long, Order> orders = new HashMap<>();

  TakenIds(SessionState state, ObjectSet ids) {
    this.state = state;
    this.ids = ids;
  }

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

  boolean mayMeanTheCopys() {
    PageMasks created = new PageMasks();
    long firstSnapshot = Long.MAX_VALUE;
    for (RecordedEdit edit : state.log.edits()) {
      Footprint objects = edit.objects;
      boolean creates = objects.created().intersects(ids);
      boolean uses = objects.readUnsaved().intersects(ids);
      if (creates) {
        created.addAll(objects.created());
        firstSnapshot = Math.min(firstSnapshot, objects.snapshot());
      }
      if ((uses && mayFollowSave(objects.snapshot(), firstSnapshot))
          || idsWrittenBy(edit).anyMatch(id -> ids.contains(id) && !created.contains(id))
          || idsFoundBy(edit).anyMatch(ids::contains)
          || ((creates || uses)
              && state.shared.runner.read(state.log.cache, view -> mayHaveReadAny(edit, view)))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Without the history, an edit that knew no more than the creating one is judged by its reads.
   */
  private boolean mayFollowSave(long snapshot, long snapshotOfCreation) {
    return switch (orderOf(snapshot)) {
      case BEFORE -> false;
      case AFTER -> true;
      case UNKNOWN -> snapshot > snapshotOfCreation;
    };
  }

  private Order orderOf(long snapshot) {
    return orders.computeIfAbsent(
        snapshot,
        commit -> {
          try (Snapshot then = state.history.asOf(commit)) {
            then.prefetch(ids.toArray());
            return LongStream.of(ids.toArray()).allMatch(id -> then.version(id) == 0)
                ? Order.BEFORE
                : Order.AFTER;
          } catch (SnapshotTooOldException expired) {
            return Order.UNKNOWN;
          }
        });
  }

  /**
   * Searches the committed values that an edit read. One that is gone counts if it may have any.
   */
  private boolean mayHaveReadAny(RecordedEdit edit, View present) {
    present.prefetch(edit.reads.toArray());
    long[] versions = edit.objects.versions();
    for (int i = 0; i < versions.length; i += 2) {
      long id = versions[i];
      if (versions[i + 1] != 0
          && BaseView.isObject(id)
          && id != edit.evidence.seal()
          && !edit.objects.created().contains(id)
          && RecordedEdit.indexOf(edit.evidence.bases(), id) < 0
          && (StoredVersions.of(present, id) > versions[i + 1]
              ? orderOf(Math.max(edit.objects.snapshot(), versions[i + 1])) != Order.BEFORE
              : present.get(id) instanceof byte[] value
                  && Renumbering.referencesIn(value).anyMatch(ids::contains))) {
        return true;
      }
    }
    return false;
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
