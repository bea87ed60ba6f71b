package dev.keelson.audit.check;

import dev.keelson.audit.record.Event.BaselineDropped;
import dev.keelson.audit.record.Event.BaselineKept;
import dev.keelson.audit.record.Event.BaselinesListed;
import dev.keelson.audit.record.Event.Compared;
import dev.keelson.audit.record.Event.Difference;
import dev.keelson.audit.record.Event.Logged;
import dev.keelson.audit.record.Event.LoggedAgain;
import dev.keelson.audit.record.Event.Newest;
import dev.keelson.audit.record.Event.Oldest;
import dev.keelson.audit.record.Event.Revision;
import dev.keelson.audit.record.Event.RoomShort;
import dev.keelson.audit.record.Event.TooOld;
import dev.keelson.audit.record.Event.Versions;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Step;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** Checks the history's ends, versions, differences and baselines. */
record Past(Recording recording, Replay replay, Verdict verdict) {
  void check() {
    for (LoggedAgain again : recording.all(LoggedAgain.class)) {
      Logged first = replay.log.get(again.commit().number());
      verdict.require(again.commit().equals(first), Rule.LOG_IS_EXACT, again, first);
    }
    for (Newest newest : recording.all(Newest.class)) {
      verdict.require(
          newest.number() >= recording.acknowledgedBefore(newest.asked()),
          Rule.READ_IS_CURRENT,
          newest);
    }
    checkHorizon();
    recording.all(Versions.class).forEach(this::checkVersions);
    recording.all(Compared.class).forEach(this::checkDifferences);
    recording.all(BaselinesListed.class).forEach(this::checkBaselines);
  }

  private void checkHorizon() {
    boolean isRoomShort = !recording.all(RoomShort.class).isEmpty();
    NavigableMap<Long, Long> horizons = new TreeMap<>();
    recording
        .all(Oldest.class)
        .forEach(oldest -> horizons.put(oldest.time().to(), oldest.number()));
    Recording.keepRunningMaximum(horizons);
    for (Oldest oldest : recording.all(Oldest.class)) {
      verdict.require(
          isRoomShort || oldest.number() == 0,
          Rule.HISTORY_LASTS,
          "went with room to spare",
          oldest,
          recording.faultsDuring(oldest.time()));
      verdict.require(
          oldest.number() >= Recording.before(horizons, oldest.time().from()),
          Rule.HISTORY_LASTS,
          "the horizon fell",
          oldest);
    }
    for (TooOld refusal : recording.all(TooOld.class)) {
      verdict.count("too_old", 1);
      // The horizon's own commit can be read, but the log begins after it.
      verdict.require(
          isRoomShort && refusal.commit() <= refusal.oldest(), Rule.HISTORY_LASTS, refusal);
    }
  }

  private void checkVersions(Versions listed) {
    NavigableMap<Long, String> versions = replay.model.versionsOf(listed.key());
    Long expected = null;
    for (Revision revision : listed.revisions()) {
      Long later = versions.higherKey(revision.number());
      boolean isNext =
          expected == null
              ? later == null || later > recording.acknowledgedBefore(listed.asked())
              : expected == revision.number();
      expected = Objects.requireNonNullElse(versions.lowerKey(revision.number()), 0L);
      boolean isDescribed =
          revision.described() == revision.number()
              || (revision.described() < 0 && revision.number() <= listed.oldest());
      verdict.require(
          isNext
              && isDescribed
              && revision.value().equals(versions.get(revision.number()))
              && (!revision.first() || expected == 0),
          Rule.PAST_IS_EXACT,
          revision,
          listed);
    }
    if (listed.whole()) {
      verdict.require(
          !listed.revisions().isEmpty()
              && (listed.revisions().getLast().first()
                  || listed.revisions().getLast().number() <= listed.oldest()),
          Rule.PAST_IS_EXACT,
          "ends early",
          listed);
    }
  }

  /** Of a typed object, the record has only whether it is there. */
  private void checkDifferences(Compared compared) {
    Model model = replay.model;
    Map<Long, Difference> given = new HashMap<>();
    compared
        .differences()
        .forEach(
            difference ->
                verdict.require(
                    given.put(difference.id(), difference) == null,
                    Rule.PAST_IS_EXACT,
                    "twice",
                    difference));
    for (String key : model.writtenBetween(compared.from(), compared.to())) {
      String before = model.valueAt(key, compared.from());
      String after = model.valueAt(key, compared.to());
      if ((key.startsWith("b") || key.startsWith("o")) && !before.equals(after)) {
        Difference difference = given.remove(Long.parseLong(key.substring(1)));
        BiPredicate<String, String> same =
            key.startsWith("b") ? String::equals : (one, other) -> one.isEmpty() == other.isEmpty();
        verdict.require(
            difference != null
                && same.test(before, difference.before())
                && same.test(after, difference.after()),
            Rule.PAST_IS_EXACT,
            key,
            before,
            after,
            difference,
            compared);
      }
    }
    for (long id : given.keySet()) {
      verdict.require(
          model.versionsOf(Step.bytesKey(id)).isEmpty()
              && model.versionsOf(Step.objectKey(id)).isEmpty(),
          Rule.PAST_IS_EXACT,
          "does not differ",
          given.get(id),
          compared);
    }
  }

  private void checkBaselines(BaselinesListed list) {
    Set<String> mayBeGone = new HashSet<>();
    for (BaselineDropped drop : recording.all(BaselineDropped.class)) {
      if (drop.time() < list.time().to()) {
        mayBeGone.add(drop.name());
      }
      if (drop.done() && drop.time() < list.time().from()) {
        verdict.require(
            !list.commits().containsKey(drop.name()), Rule.BASELINE_LASTS, "is back", drop);
      }
    }
    for (BaselineKept kept : recording.all(BaselineKept.class)) {
      Long commit = list.commits().get(kept.name());
      verdict.require(
          commit == null
              ? mayBeGone.contains(kept.name()) || kept.time().to() > list.time().from()
              : commit == kept.commit(),
          Rule.BASELINE_LASTS,
          kept,
          commit);
    }
  }
}
