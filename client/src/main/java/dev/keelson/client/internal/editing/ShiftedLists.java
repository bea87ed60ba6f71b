package dev.keelson.client.internal.editing;

import dev.keelson.client.EditingSession.Clash;
import dev.keelson.client.EditingSession.Edit;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.index.StoredForms;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for one redo, the objects in which an element of a list has moved since an edit read them.
 * A body that loops over such a list makes its n-th object from another element than before.
 */
final class ShiftedLists {
  private final Map<Edit, Set<Long>> sources = new HashMap<>();
  private final Set<Long> wanted = new HashSet<>();
  private final Set<Long> shifted = new HashSet<>();

  /** Looks at what colleagues have changed. A value that is no longer known counts as shifted. */
  ShiftedLists(SessionState state, List<Clash> clashes, long present) {
    for (RecordedEdit edit : state.log.edits()) {
      Set<Long> ids = edit.creations.sources().ids().boxed().collect(Collectors.toSet());
      sources.put(edit, ids);
      wanted.addAll(ids);
    }
    try (Past past = new Past(state.history)) {
      for (Clash clash : clashes) {
        long id = clash.id();
        if (clash.edit() instanceof RecordedEdit edit
            && sources.getOrDefault(edit, Set.of()).contains(id)) {
          try {
            if (clash.versionRead() < 0) { // It was read before a restore.
              shifted.add(id);
            } else {
              compare(id, past.asOf(edit.objects.snapshot()).get(id), past.asOf(present).get(id));
            }
          } catch (SnapshotTooOldException expired) {
            shifted.add(id);
          }
        }
      }
    }
  }

  void onRedone(RecordedEdit before, RecordedEdit after) {
    Arrays.stream(after.written())
        .filter(wanted::contains)
        .forEach(id -> compare(id, before.value(id), after.value(id)));
  }

  boolean contains(long id) {
    return shifted.contains(id);
  }

  private void compare(long id, byte @Nullable [] before, byte @Nullable [] after) {
    if (before != null
        && after != null
        && !Arrays.equals(before, after)
        && StoredForms.installed().hasMovedElement(before, after)) {
      shifted.add(id);
    }
  }
}
