package dev.keelson.audit.check;

import dev.keelson.audit.record.Event;
import dev.keelson.audit.record.Event.Breach;
import dev.keelson.audit.record.Event.Count;
import dev.keelson.audit.record.Event.Faulted;
import dev.keelson.audit.record.Event.Finished;
import dev.keelson.audit.record.Event.Upheld;
import dev.keelson.audit.record.Rule;
import java.util.List;

/** Holds a record against all the rules. */
public final class Checker {
  private Checker() {}

  public static Verdict check(List<Event> events) {
    Verdict verdict = new Verdict();
    Recording recording = new Recording(events);
    Replay replay = new Replay(recording, verdict);
    new Reads(recording, replay, verdict).check();
    new Outcomes(recording, replay, verdict).check();
    new LibraryCommits(recording, replay, verdict).check();
    new Holds(recording, replay, verdict).check();
    new Watches(recording, replay, verdict).check();
    new Past(recording, replay, verdict).check();
    new Times(recording, replay, verdict).check();
    recording
        .all(Breach.class)
        .forEach(breach -> verdict.require(false, breach.rule(), breach.detail()));
    recording.all(Upheld.class).forEach(upheld -> verdict.require(true, upheld.rule()));
    recording.all(Count.class).forEach(count -> verdict.count(count.name(), count.value()));
    new SessionFiles(recording, replay, verdict).check();
    verdict.count("faults", recording.all(Faulted.class).size());

    List<Finished> ends = recording.all(Finished.class);
    if (verdict.require(!ends.isEmpty(), Rule.RUN_COMPLETES, "the record has no end")) {
      verdict.require(
          replay.log.size() == ends.getFirst().newest(),
          Rule.LOG_IS_EXACT,
          "its length",
          replay.log.size(),
          ends.getFirst().newest());
      for (String counter : ends.getFirst().mustReach()) {
        verdict.require(verdict.counters.getOrDefault(counter, 0L) > 0, Rule.RUN_REACHES, counter);
      }
    }
    return verdict;
  }
}
