package dev.keelson.audit.check;

import dev.keelson.audit.record.Event.Followed;
import dev.keelson.audit.record.Event.WatchEnded;
import dev.keelson.audit.record.Event.Watched;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Step;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks what listeners were told. */
record Watches(Recording recording, Replay replay, Verdict verdict) {
  void check() {
    Model model = replay.model;
    Map<String, Long> lastOfWatch = new HashMap<>();
    Map<String, Long> lastOfKey = new HashMap<>();
    for (Watched told : recording.all(Watched.class)) {
      boolean isInOrder =
          lastOfWatch.getOrDefault(told.watch(), 0L) <= told.version()
              && lastOfKey.getOrDefault(told.watch() + told.key(), 0L) < told.version();
      verdict.require(
          isInOrder && told.value().equals(model.versionsOf(told.key()).get(told.version())),
          Rule.WATCH_IS_EXACT,
          told,
          "after",
          lastOfWatch.get(told.watch()));
      lastOfWatch.put(told.watch(), told.version());
      lastOfKey.put(told.watch() + told.key(), told.version());
    }
    for (WatchEnded watch : recording.all(WatchEnded.class)) {
      for (String key : watch.keys()) {
        long newest = model.versionsOf(key).lastKey();
        verdict.require(
            replay.timeOf(newest).from() < watch.opened()
                || lastOfKey.getOrDefault(watch.watch() + key, 0L) == newest,
            Rule.WATCH_IS_EXACT,
            watch.watch(),
            "missed",
            key,
            newest);
      }
    }
    for (Followed query : recording.all(Followed.class)) {
      Map<String, String> expected =
          Step.partsOf(model.valueAt(query.group(), Model.FOREVER)).stream()
              .collect(Collectors.toMap(key -> key, key -> model.valueAt(key, Model.FOREVER)));
      verdict.require(
          expected.equals(query.values()), Rule.FOLLOWED_QUERY_IS_EXACT, query, expected);
    }
  }
}
