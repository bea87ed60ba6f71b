package dev.keelson.audit.check;

import dev.keelson.audit.record.Event.Faulted;
import dev.keelson.audit.record.Event.Logged;
import dev.keelson.audit.record.Event.TimeAsked;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Checks the times of commits. No run sets more than one clock wrong. */
record Times(Recording recording, Replay replay, Verdict verdict) {
  void check() {
    NavigableMap<Long, Long> lastByMillis = new TreeMap<>();
    NavigableSet<Long> undated = new TreeSet<>();
    for (Logged commit : replay.log.values()) {
      Span time = replay.timeOf(commit.number()).widened(Span.SECOND, Span.SECOND);
      if (commit.millis() < 0) {
        undated.add(commit.number());
        List<Faulted> faults = recording.faultsDuring(time);
        verdict.require(
            !faults.stream().allMatch(Faulted::masked),
            Rule.TIME_IS_RIGHT,
            "undated with most nodes up",
            commit,
            faults);
      } else {
        lastByMillis.put(commit.millis(), commit.number());
        verdict.require(time.meets(Span.at(commit.nanos())), Rule.TIME_IS_RIGHT, time, commit);
      }
    }
    Map<Long, Long> answers = new HashMap<>();
    for (TimeAsked asked : recording.all(TimeAsked.class)) {
      long expected = Recording.before(lastByMillis, asked.millis() + 1);
      if (asked.refusal().isEmpty()) {
        verdict.require(
            asked.commit() == expected
                && answers.computeIfAbsent(asked.millis(), _ -> asked.commit()) == asked.commit(),
            Rule.TIME_IS_RIGHT,
            asked,
            expected);
      } else if (asked.refusal().contains("SnapshotTooOld")) {
        verdict.require(expected <= asked.oldest(), Rule.HISTORY_LASTS, asked, expected);
      } else {
        verdict.require(
            undated.contains(expected + 1)
                || undated.contains(Recording.before(lastByMillis, asked.millis()) + 1),
            Rule.TIME_IS_RIGHT,
            asked,
            expected);
      }
    }
  }
}
