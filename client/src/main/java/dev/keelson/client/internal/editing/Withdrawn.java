package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.editing.log.RecordedEdit;
import dev.keelson.client.internal.index.Changes;
import dev.keelson.client.internal.index.Entry;
import java.util.HashSet;
import java.util.Set;

/** The edits that a discard or a redo has taken out so far, going through the log in order. */
final class Withdrawn {
  private final Set<Long> serials = new HashSet<>();
  private final Set<Long> sums = new HashSet<>();
  private final Changes removed = new Changes();

  void add(RecordedEdit edit) {
    serials.add(edit.serial);
    sums.addAll(edit.added.keySet());
    edit.indexes.forEach(
        (index, use) ->
            use.changed()
                .forEach(
                    (key, id) -> {
                      if (id == Entry.NONE) {
                        removed.of(index).put(key, id);
                      }
                    }));
  }

  /** Whether a later edit rests on one of them. */
  boolean support(RecordedEdit later) {
    return later.objects.restsOn().stream().anyMatch(serials::contains)
        || later.sumsRead.keySet().stream().anyMatch(sums::contains)
        || later.indexes.entrySet().stream()
            .anyMatch(use -> use.getValue().hasReadAnyOf(removed.of(use.getKey())));
  }
}
