package dev.keelson.client.internal.editing;

import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.cache.Cache;
import dev.keelson.client.internal.cache.Copy;
import dev.keelson.client.internal.draft.Footprint;
import dev.keelson.client.internal.editing.log.Evidences;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.editing.log.ShownVersions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives {@link ShownVersions} the digests of shown values. After a restore or a take-over, only
 * they tell that an object is as the session showed it.
 */
final class ShownValues {
  private final SessionState state;

  ShownValues(SessionState state) {
    this.state = state;
  }

  /** Follows a display or a save, while its values are still cached. Needs no lock. */
  void digestNew() {
    for (List<ShownVersions.Sight> sights = state.shownVersions.takeUndigested();
        !sights.isEmpty();
        sights = state.shownVersions.takeUndigested()) {
      List<ShownVersions.Sight> taken = sights;
      Cache cache = state.log.cache;
      List<@Nullable Copy> copies = new ArrayList<>();
      state.shared.session.runInOrder(
          () -> taken.forEach(sight -> copies.add(cache.find(sight.id(), sight.version()))));
      for (int i = 0; i < taken.size(); i++) {
        state.shownVersions.onDigest(taken.get(i), digestOf(copies.get(i), taken.get(i).version()));
      }
    }
  }

  /**
   * Compares what an edit has read with what was shown in an earlier history.
   *
   * @param past has the values that the edit replaces without reading them. Null offline
   */
  void compare(Footprint objects, Cache cache, @Nullable Past past) {
    long[] versions = objects.versions();
    for (int i = 0; i < versions.length; i += 2) {
      long id = versions[i];
      long version = versions[i + 1];
      if (version > objects.snapshot()
          || !(state.shownVersions.toCompare(id, version) instanceof ShownVersions.Sight sight)) {
        continue;
      }
      Copy copy =
          state.shared.session.<@Nullable Copy>callInOrder(
              () -> cache.find(id, objects.snapshot()));
      long digest = digestOf(copy, version);
      if (digest == Evidences.UNKNOWN
          && past != null
          && RecordedEdit.indexOf(objects.writes(), id) >= 0) {
        digest = fetchDigest(past, id, objects.snapshot());
      }
      if (digest != Evidences.UNKNOWN) {
        state.shownVersions.onDigest(sight, digest);
      }
    }
  }

  private long fetchDigest(Past past, long id, long commit) {
    try {
      return state.presence.onlineOrElse(
          () -> Evidences.digest(past.asOf(commit).get(id)), () -> Evidences.UNKNOWN);
    } catch (SnapshotTooOldException gone) {
      return Evidences.UNKNOWN;
    }
  }

  private static long digestOf(@Nullable Copy copy, long version) {
    return copy == null || copy.isWithheld() || copy.number() != version
        ? Evidences.UNKNOWN
        : Evidences.digest(copy.value());
  }
}
