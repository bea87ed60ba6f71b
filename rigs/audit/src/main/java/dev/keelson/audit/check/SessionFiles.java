package dev.keelson.audit.check;

import dev.keelson.audit.record.Event;
import dev.keelson.audit.record.Event.Attempt;
import dev.keelson.audit.record.Event.Discard;
import dev.keelson.audit.record.Event.Ended;
import dev.keelson.audit.record.Event.FileListed;
import dev.keelson.audit.record.Event.Kind;
import dev.keelson.audit.record.Rule;
import java.util.HashSet;
import java.util.Set;

/**
 * Follows each designer through its lives: its file has every edit that returned and is neither
 * saved nor discarded, and no other.
 */
record SessionFiles(Recording recording, Replay replay, Verdict verdict) {
  void check() {
    recording.all(FileListed.class).stream().map(FileListed::desk).distinct().forEach(this::check);
  }

  private void check(String desk) {
    String prefix = desk + "-";
    Set<String> certain = new HashSet<>();
    // Those that were being made or discarded when the process died.
    Set<String> possible = new HashSet<>();
    Attempt saving = null;
    for (Event event : recording.events) {
      if (event instanceof Attempt attempt && attempt.call().startsWith(prefix)) {
        if (attempt.kind() == Kind.EDIT) {
          possible.add(attempt.call());
        } else if (attempt.kind() == Kind.SAVE) {
          saving = attempt;
          if (replay.numbers.containsKey(attempt.call())) {
            certain.removeIf(label -> attempt.edits().contains(label + ".1"));
          }
        }
      } else if (event instanceof Ended end && end.call().startsWith(prefix)) {
        saving = null;
        if (possible.remove(end.call()) && end.ok()) {
          certain.add(end.call());
        }
      } else if (event instanceof Discard discard && discard.desk().equals(desk)) {
        if (discard.done()) {
          certain.addAll(possible);
          possible.clear();
        } else {
          possible.addAll(discard.labels());
        }
        discard.labels().forEach(certain::remove);
      } else if (event instanceof FileListed list && list.desk().equals(desk)) {
        possible.addAll(certain);
        verdict.require(
            list.labels().containsAll(certain) && possible.containsAll(list.labels()),
            Rule.FILE_KEEPS_EDITS,
            list,
            "must have",
            certain,
            "may have",
            possible);
        if (saving != null) {
          verdict.count(
              replay.numbers.containsKey(saving.call())
                  ? "died_in_a_save_that_committed"
                  : "died_in_a_save_that_did_not",
              1);
          saving = null;
        }
        verdict.count("reopened_with_edits", list.reopened() && !list.labels().isEmpty() ? 1 : 0);
        possible.clear();
        certain.clear();
        certain.addAll(list.labels());
      }
    }
  }
}
