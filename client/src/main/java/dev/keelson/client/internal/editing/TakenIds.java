package dev.keelson.client.internal.editing;

import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.editing.log.IndexUse;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Renumbering;
import dev.keelson.client.internal.txn.Footprint;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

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
          || writesAny(edit, id -> ids.contains(id) && !created.contains(id))
          || edit.indexes.values().stream().anyMatch(this::foundAny)
          || mentions(edit.evidence.bases(), ids::contains)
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
          && (present.version(id) > versions[i + 1]
              ? orderOf(Math.max(edit.objects.snapshot(), versions[i + 1])) != Order.BEFORE
              : present.get(id) instanceof byte[] value
                  && Renumbering.refersTo(value, ids::contains))) {
        return true;
      }
    }
    return false;
  }

  private boolean foundAny(IndexUse use) {
    return use.looked().values().stream().anyMatch(ids::contains)
        || use.scanned().stream()
            .flatMapToLong(
                read -> IntStream.range(0, read.found().size()).mapToLong(read.found()::id))
            .anyMatch(ids::contains);
  }

  private static boolean writesAny(RecordedEdit edit, LongPredicate wanted) {
    return mentions(edit.objects.writes(), wanted)
        || edit.added.keySet().stream().anyMatch(wanted::test)
        || edit.indexes.entrySet().stream()
            .anyMatch(
                use ->
                    wanted.test(use.getKey().root())
                        || use.getValue().changed().values().stream().anyMatch(wanted::test));
  }

  private static boolean mentions(List<Write> values, LongPredicate wanted) {
    return values.stream()
        .anyMatch(each -> wanted.test(each.id()) || Renumbering.refersTo(each.value(), wanted));
  }
}
