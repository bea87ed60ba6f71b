package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.View;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.cache.PageMasks;
import dev.keelson.client.internal.cache.StoredVersions;
import dev.keelson.client.internal.editing.log.EditLog;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.Seals;
import dev.keelson.client.internal.view.BaseView;
import dev.keelson.protocol.ObjectSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Notices when the id of a file's new object has been saved for another object. That takes a cloned
 * disk, or a copy of a file of an earlier release. Nobody can then tell which of the two the
 * program means by the id, so the session runs none of its code until it is reopened.
 */
final class TakenIds {
  private final SessionState state;

  /** The ids that may have been given out offline. Guarded by this. */
  private final PageMasks watched = new PageMasks();

  private volatile long taken;

  TakenIds(SessionState state) {
    this.state = state;
  }

  synchronized void watch(long id) {
    watched.add(id);
  }

  /** The session has no edits left, so only the ids of discarded ones still matter. */
  synchronized void onSaved() {
    forget(watched.without(state.abandoned));
  }

  /** For objects that are saved, by this file or a copy of it. */
  synchronized void forget(ObjectSet saved) {
    saved.forEach(watched::remove);
  }

  /** Throws if a taken id has been found. */
  void checkNoneFound() {
    if (taken != 0) {
      throw new KeelsonException(
          ("A copy of this session's file has saved another object under the id %d. The edits are"
                  + " kept. Close the session, and open it again online, which gives its objects other"
                  + " ids. Look them up again then. If a \"%s\" clash remains, discard its edit first.")
              .formatted(taken, Clash.TAKEN_ID));
    }
  }

  /** For a display of these edits, none of which has been saved. */
  void checkIn(View view, EditLog log) {
    find(view, watchedIds().filter(log.objects::isCreated).toArray()).ifPresent(id -> taken = id);
    checkNoneFound();
  }

  /** Asks the cluster, also about the objects of discarded edits. The caller holds the lock. */
  void check() {
    checkNoneFound();
    findAmong(idsAtRisk()).ifPresent(id -> taken = id);
    checkNoneFound();
  }

  /** The same for an edit, whose cache is at this number. It asks only if the cache cannot tell. */
  void checkAt(long present) {
    Cache cache = state.log.cache;
    LongPredicate isUnused =
        id -> cache.find(id, present) instanceof Copy copy && copy.number() == 0;
    long[] ids = idsAtRisk();
    if (ids.length > 0
        && !state.shared.session.callInOrder(() -> LongStream.of(ids).allMatch(isUnused))) {
      check();
    }
  }

  void onClashes(List<Clash> clashes) {
    for (Clash clash : clashes) {
      if (clash.type().equals(Clash.TAKEN_ID) && isWatched(clash.id())) {
        taken = clash.id();
      }
    }
  }

  /** One of these ids that the database has used, other than for an edit that a copy has saved. */
  OptionalLong findAmong(long[] ids) {
    if (ids.length == 0) {
      return OptionalLong.empty();
    }
    EditLog log = state.log;
    return state.shared.runner.read(
        log.cache,
        view -> {
          PageMasks saved = new PageMasks();
          Seals.findSaved(view, log);
          log.edits().stream()
              .filter(RecordedEdit::isSavedByCopy)
              .forEach(edit -> saved.addAll(edit.objects.created()));
          return find(view, LongStream.of(ids).filter(id -> !saved.contains(id)).toArray());
        });
  }

  private long[] idsAtRisk() {
    EditLog log = state.log;
    return watchedIds()
        .filter(id -> log.objects.isCreated(id) || state.abandoned.contains(id))
        .toArray();
  }

  private static OptionalLong find(View view, long[] all) {
    long[] ids = LongStream.of(all).filter(id -> BaseView.mayRead(view, id)).toArray();
    if (ids.length > 0) {
      view.prefetch(ids);
    }
    return LongStream.of(ids).filter(id -> StoredVersions.of(view, id) != 0).findFirst();
  }

  private synchronized boolean isWatched(long id) {
    return watched.contains(id);
  }

  private synchronized LongStream watchedIds() {
    return LongStream.of(watched.toSet().toArray());
  }
}
