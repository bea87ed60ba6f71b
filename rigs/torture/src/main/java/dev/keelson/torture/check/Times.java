package dev.keelson.torture.check;

import dev.keelson.torture.history.Clock;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Span;
import dev.keelson.torture.history.Event.TimeFound;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;

/**
 * Checks the times of commits, and the commits that times lead to. Whatever the clocks do, a time
 * keeps its answer and a later time has no earlier one. While most nodes' clocks are right, times
 * must also be true, which only a run that shares their machine can tell. One node that is lost or
 * has a wrong clock excuses no undated commit, nor does any number of full disks.
 */
final class Times {
  private static final long TOLERANCE_MICROS = 1_000_000;
  private static final long SETTLING_MICROS = 30_000_000;

  /** An undated stretch reaches to the dated commits around it, which may be this far away. */
  private static final long UNDATED_MICROS = 5_000_000;

  /** The kinds of fault that part most nodes from one another by themselves. */
  private static final Set<String> OUTAGES = Set.of("kill-all", "split");

  private final Findings findings;
  private final NavigableMap<Long, Run> commits;
  private final List<Event.ClocksWrong> wrongClocks;
  private final List<Event.Fault> faults;

  private Times(History history, Findings findings) {
    this.findings = findings;
    this.commits = history.byNumber();
    this.wrongClocks = history.events(Event.ClocksWrong.class);
    this.faults = history.events(Event.Fault.class);
  }

  static void check(History history, Findings findings) {
    Times check = new Times(history, findings);
    List<TimeFound> answers = history.events(TimeFound.class);
    check.checkOrder(answers);
    if (!history.events(Event.Supervised.class).isEmpty()) {
      history.events(Event.Logged.class).forEach(check::checkStamp);
      answers.forEach(check::checkAnswer);
      history.events(Event.TimeRefused.class).forEach(check::checkRefusal);
    }
  }

  private void checkOrder(List<TimeFound> answers) {
    List<TimeFound> sorted =
        answers.stream().sorted(Comparator.comparingLong(TimeFound::millis)).toList();
    for (int i = 1; i < sorted.size(); i++) {
      TimeFound earlier = sorted.get(i - 1);
      TimeFound later = sorted.get(i);
      if (later.commit() < earlier.commit()
          || (later.millis() == earlier.millis() && later.commit() != earlier.commit())) {
        findings.add(Anomaly.WRONG_TIME, () -> describe(earlier) + ", but " + describe(later));
      }
    }
  }

  private void checkStamp(Event.Logged logged) {
    if (logged.millis() == Event.Logged.UNDATED) {
      if (commits.get(logged.commit()) instanceof Run run && !mayBeUndated(run.span())) {
        findings.add(Anomaly.WRONG_TIME, () -> run + " is undated");
      }
      return;
    }
    Span stamp = around(logged.millis());
    if (commits.get(logged.commit()) instanceof Run run
        && run.acknowledged()
        && areClocksRight(run.span())
        && !stamp.overlaps(run.span())) {
      findings.add(
          Anomaly.WRONG_TIME,
          () -> run + " has a time " + (logged.millis() - run.to / 1000) + " ms after its end");
    }
  }

  /** The commit named must have begun by that time, and the next one not have ended. */
  private void checkAnswer(TimeFound found) {
    Span time = around(found.millis());
    Map.Entry<Long, Run> last = commits.floorEntry(found.commit());
    Map.Entry<Long, Run> next = commits.higherEntry(found.commit());
    boolean tooLate = last != null && last.getValue().from > time.to();
    boolean tooEarly = next != null && next.getValue().to < time.from();
    if ((tooLate || tooEarly) && areClocksRight(time)) {
      findings.add(
          Anomaly.WRONG_TIME, () -> describe(found) + ", between " + last + " and " + next);
    }
  }

  private void checkRefusal(Event.TimeRefused refused) {
    if (around(refused.millis()).to() < refused.span().from()
        && !(refused.detail().contains("too few of the servers' clocks")
            && mayBeUndated(around(refused.millis())))
        && wrongClocks.stream().noneMatch(wrong -> explains(wrong, refused))) {
      findings.add(Anomaly.WRONG_TIME, refused::toString);
    }
  }

  /**
   * Wrong clocks spoil all that is asked meanwhile, the times that they skipped or showed, those of
   * later outages, and for half a minute the times since they were set. They spoil nothing that was
   * asked before.
   */
  private boolean explains(Event.ClocksWrong wrong, Event.TimeRefused refused) {
    Span spell = wrong.span().narrowed(-TOLERANCE_MICROS);
    if (refused.span().to() < spell.from()) {
      return false;
    }
    Span shown = new Span(spell.from() + wrong.aheadMicros(), spell.to() + wrong.aheadMicros());
    Span time = around(refused.millis());
    return refused.span().overlaps(spell)
        || time.overlaps(spell)
        || time.overlaps(shown)
        || (time.from() > spell.from()
            && (refused.span().from() < spell.to() + SETTLING_MICROS
                || faults.stream().anyMatch(fault -> fault.span().overlaps(time))));
  }

  private boolean mayBeUndated(Span span) {
    Span widened = span.narrowed(-UNDATED_MICROS);
    return !areClocksRight(widened)
        || faults.stream()
            .anyMatch(fault -> fault.span().overlaps(widened) && maySilenceMostClocks(fault));
  }

  private boolean maySilenceMostClocks(Event.Fault fault) {
    return !fault.tolerated()
        && (OUTAGES.contains(fault.kind())
            || faults.stream()
                    .filter(one -> one.span().overlaps(fault.span()) && maySilenceAClock(one))
                    .count()
                > 1);
  }

  private static boolean maySilenceAClock(Event.Fault fault) {
    return fault.client().isEmpty() && !fault.kind().equals("full-disk");
  }

  private boolean areClocksRight(Span span) {
    Span widened = span.narrowed(-TOLERANCE_MICROS);
    return wrongClocks.stream().noneMatch(wrong -> wrong.span().overlaps(widened));
  }

  private static Span around(long millis) {
    return new Span(millis * 1000 - TOLERANCE_MICROS, millis * 1000 + TOLERANCE_MICROS);
  }

  private static String describe(TimeFound found) {
    return Clock.format(found.millis() * 1000) + " led to commit " + found.commit();
  }
}
