package dev.keelson.client.internal.editing;

import dev.keelson.client.internal.editing.log.RecordedEdit;
import java.util.HashSet;
import java.util.Set;

/** The edits that a discard or a redo has taken out so far, going through the log in order. */
final class Withdrawn {
  private final Set<Long> serials = new HashSet<>();
  private final Set<Long> sums = new HashSet<>();

  void add(RecordedEdit edit) {
    serials.add(edit.serial);
    sums.addAll(edit.added.keySet());
  }

  /** Whether a later edit rests on one of them. */
  boolean support(RecordedEdit later) {
    return later.objects.restsOn().stream().anyMatch(serials::contains)
        || later.sumsRead.stream().anyMatch(sums::contains);
  }
}
