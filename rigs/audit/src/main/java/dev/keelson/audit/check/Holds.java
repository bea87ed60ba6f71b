package dev.keelson.audit.check;

import dev.keelson.audit.record.Event.Attempt;
import dev.keelson.audit.record.Event.Held;
import dev.keelson.audit.record.Event.LockAfterLease;
import dev.keelson.audit.record.Event.LockLapsed;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks locks and claims. */
record Holds(Recording recording, Replay replay, Verdict verdict) {
  /** How long a holder may take to notice that its lock has lapsed. */
  private static final long NOTICE = 10 * Span.SECOND;

  void check() {
    for (LockAfterLease lock : recording.all(LockAfterLease.class)) {
      verdict.require(lock.holder().isEmpty(), Rule.SILENT_LOCK_ENDS, lock);
    }
    for (LockLapsed lapse : recording.all(LockLapsed.class)) {
      Span lately = Span.at(lapse.time()).widened(NOTICE, 0);
      verdict.require(
          recording.wasOutOfContact(lapse.holder(), lately),
          Rule.LOCK_LASTS,
          lapse,
          recording.faultsDuring(lately));
    }
    Map<String, Held> longest = new HashMap<>();
    recording
        .all(Held.class)
        .forEach(
            held ->
                longest.merge(
                    held.key() + " " + held.time().from(),
                    held,
                    (one, other) -> one.time().to() > other.time().to() ? one : other));
    longest.values().stream()
        .collect(Collectors.groupingBy(Held::key))
        .values()
        .forEach(this::checkObject);
  }

  private void checkObject(List<Held> holds) {
    for (Held held : holds) {
      verdict.require(
          holds.stream()
              .allMatch(
                  other ->
                      other.holder().equals(held.holder()) || !other.time().meets(held.time())),
          Rule.HOLDER_IS_ALONE,
          "two holders",
          held);
      for (long commit : replay.model.versionsOf(held.key()).keySet()) {
        if (held.time().encloses(replay.timeOf(commit))
            && replay.makers.get(commit) instanceof Attempt maker) {
          verdict.require(
              maker.call().startsWith(held.holder()), Rule.HOLDER_IS_ALONE, held, maker);
        }
      }
    }
  }
}
