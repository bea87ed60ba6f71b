package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.StoredEdits;
import dev.keelson.client.internal.work.Step;
import dev.keelson.client.internal.work.StepStore;
import dev.keelson.protocol.ObjectSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes a session's changes to a store, and all of it anew once the store is mostly garbage. */
final class StoredSteps {
  private static final long GARBAGE_BYTES = 1 << 20;

  /** The part of a {@link Step} that is about the edits. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Change(
      boolean isWhole,
      boolean clears,
      long[] dropped,
      List<RecordedEdit> edits,
      ObjectSet abandoned) {
    static final Change NONE = adding(List.of());
    static final Change CLEARING = new Change(false, true, new long[0], List.of(), ObjectSet.EMPTY);

    static Change adding(List<RecordedEdit> edits) {
      return new Change(false, false, new long[0], edits, ObjectSet.EMPTY);
    }

    Step toStep(
        List<Step.Position> basis,
        long origin,
        long sparePage,
        long spareEnd,
        Step.@Nullable Saving saving,
        Step.Shown shown) {
      List<Step.Edit> stored = edits.stream().map(StoredEdits::store).toList();
      return new Step(
          basis, origin, clears, dropped, stored, abandoned, sparePage, spareEnd, saving, shown);
    }
  }

  private final SessionState state;
  private final StepStore store;
  private final Function<Change, Step> toStep;
  private long rewrittenBytes;

  StoredSteps(SessionState state, StepStore store, Function<Change, Step> toStep) {
    this.state = state;
    this.store = store;
    this.toStep = toStep;
  }

  /** Stores a change that the session has already. */
  void write(Change change) {
    write(change, state.log, state.abandoned);
  }

  /** Stores what the display has shown, as a rule without waiting for the disk. */
  void writeShown() {
    if (!rewriteIfDue(false, state.log, state.abandoned)) {
      store.appendUnsynced(toStep.apply(Change.NONE), state.log.soFar().size());
    }
  }

  /** Stores the difference between the session's log and this one. */
  @SuppressWarnings("ReferenceEquality") // A revised edit equals the one that it replaces.
  void replace(EditLog next, PageMasks abandoned) {
    Map<Long, RecordedEdit> before = new LinkedHashMap<>();
    state.log.edits().forEach(edit -> before.put(edit.serial, edit));
    List<RecordedEdit> changed = new ArrayList<>();
    for (RecordedEdit edit : next.edits()) {
      if (edit != before.remove(edit.serial)) {
        changed.add(edit);
      }
    }
    long[] dropped = before.keySet().stream().mapToLong(serial -> serial).toArray();
    write(
        new Change(false, false, dropped, changed, abandoned.without(state.abandoned)),
        next,
        abandoned);
  }

  void rewrite() {
    rewrite(state.log, state.abandoned);
  }

  /** One step that holds all of a session. */
  Step whole(EditLog log, PageMasks abandoned) {
    return toStep.apply(new Change(true, true, new long[0], log.edits(), abandoned.toSet()));
  }

  private void write(Change change, EditLog after, PageMasks abandoned) {
    if (!rewriteIfDue(change.clears, after, abandoned)) {
      store.append(toStep.apply(change), after.soFar().size());
      if (store.isUncertain()) {
        rewrite(after, abandoned);
      }
    }
  }

  private boolean rewriteIfDue(boolean clears, EditLog after, PageMasks abandoned) {
    if (store.isUncertain()) {
      rewrite(after, abandoned);
      return true;
    }
    // What is stored takes less room than on the heap, but for long keys.
    long liveBytes = state.heapBytes() - state.log.heapBytes() + after.heapBytes();
    if (store.bytes() > GARBAGE_BYTES + 2 * Math.max(liveBytes, clears ? 0 : rewrittenBytes)) {
      rewrittenBytes = store.bytes(); // If it fails, as on a slow link, edits go on without it.
      rewrite(after, abandoned);
      return true;
    }
    return false;
  }

  private void rewrite(EditLog log, PageMasks abandoned) {
    store.rewrite(whole(log, abandoned));
    rewrittenBytes = store.bytes();
  }
}
