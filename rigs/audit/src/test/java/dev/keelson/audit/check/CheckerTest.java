package dev.keelson.audit.check;

import static dev.keelson.audit.record.Event.LibraryCommit.Stage.ASKED;
import static dev.keelson.audit.record.Event.LibraryCommit.Stage.DONE;
import static dev.keelson.audit.record.Event.LibraryCommit.Stage.REFUSED;
import static dev.keelson.audit.record.Span.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.audit.record.Event;
import dev.keelson.audit.record.Event.CutOff;
import dev.keelson.audit.record.Event.Ended;
import dev.keelson.audit.record.Event.Faulted;
import dev.keelson.audit.record.Event.FetchOverdue;
import dev.keelson.audit.record.Event.Finished;
import dev.keelson.audit.record.Event.Kind;
import dev.keelson.audit.record.Event.LibraryCommit;
import dev.keelson.audit.record.Event.Logged;
import dev.keelson.audit.record.Event.Reindexed;
import dev.keelson.audit.record.Event.Stalled;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Plants a fault in a small record, beside the nearest record that keeps the promises. */
class CheckerTest {
  private static final String PROCESS = "hasty-001";
  private static final String CALL = PROCESS + "-0.1";
  private static final long TIMEOUT = 3 * SECOND;
  private static final String WORK = "Work on the alternative \"deck\"";
  private static final Faulted ONE_NODE_DOWN = new Faulted("kill", true, seconds(0, 20));

  @Test
  void aStallExcusesALateCallOnlyIfItsProcessWasPaused() {
    Ended late = call(Kind.READ, Ended.OK, seconds(1, 9));

    assertThat(broken(late, new Stalled(PROCESS, seconds(3, 9), 0))).isEmpty();
    assertThat(broken(late, new Stalled(PROCESS, seconds(3, 9), 6 * SECOND)))
        .containsExactly(Rule.TIMEOUT_HOLDS);
  }

  @Test
  void aPauseInABodyCountsOnce() {
    Span body = seconds(1, 7);
    Stalled pause = new Stalled(PROCESS, body, 0);

    assertThat(broken(pause, call(Kind.EDIT, Ended.OK, seconds(1, 10), body))).isEmpty();
    assertThat(broken(pause, call(Kind.EDIT, Ended.OK, seconds(1, 15), body)))
        .containsExactly(Rule.TIMEOUT_HOLDS);
  }

  @Test
  void aFetchThatHangsInABodyIsLate() {
    Ended read = call(Kind.READ, Ended.OK, seconds(1, 12), seconds(1, 12));
    FetchOverdue fetch = new FetchOverdue(CALL, seconds(4, 12));

    assertThat(broken(read)).isEmpty();
    assertThat(broken(read, fetch, new Stalled(PROCESS, seconds(2, 12), 0))).isEmpty();
    assertThat(broken(read, fetch)).containsExactly(Rule.TIMEOUT_HOLDS);
  }

  @Test
  void aShortTimeoutDoesNotExcuseAnErrorBesideOneFault() {
    Ended failed = call(Kind.UPDATE, "Unavailable", seconds(1, 4));

    assertThat(broken(ONE_NODE_DOWN, failed, new CutOff("hasty-", seconds(0, 10)))).isEmpty();
    assertThat(broken(ONE_NODE_DOWN, failed, new CutOff("tiny-", seconds(0, 10))))
        .containsExactly(Rule.ONE_FAULT_IS_MASKED);
  }

  @Test
  void aFaultDoesNotExcuseAnAbortSpiral() {
    Faulted outage = new Faulted("outage", false, seconds(0, 20));

    assertThat(broken(outage, conflictAfter(8))).isEmpty();
    assertThat(broken(outage, conflictAfter(9))).containsExactly(Rule.FEW_ATTEMPTS);
  }

  @Test
  void theRerunOfAReadNeedsAnAnswerOfItsOwn() {
    Span rerun = new Span(3 * SECOND, 3 * SECOND + SECOND / 100);
    Ended read = call(Kind.READ, Ended.OK, seconds(1, 4), seconds(1, 2), rerun);

    assertThat(broken(read, new CutOff("hasty-", new Span(rerun.to() + 1, 9 * SECOND)))).isEmpty();
    assertThat(broken(read, new CutOff("hasty-", seconds(3, 9))))
        .containsExactly(Rule.NO_COMMIT_WHILE_CUT_OFF);
  }

  @Test
  void aStepOfAnAlternativeCommitsOnceUnlessItWasRefused() {
    var asked = new LibraryCommit(WORK, ASKED);
    var done = new LibraryCommit(WORK, DONE);
    Logged step = commit(1, "hasty", WORK);

    assertThat(broken(asked, done, step)).isEmpty();
    assertThat(broken(asked, step)).as("in doubt").isEmpty();
    assertThat(broken(asked)).as("in doubt").isEmpty();
    assertThat(broken(asked, done, step, commit(2, "hasty", WORK)))
        .containsExactly(Rule.COMMITTED_ONCE);
    assertThat(broken(asked, new LibraryCommit(WORK, REFUSED), step))
        .containsExactly(Rule.COMMITTED_ONCE);
    assertThat(broken(asked, done)).containsExactly(Rule.ACKNOWLEDGED_IS_LOGGED);
    assertThat(broken(step)).containsExactly(Rule.FAILURE_HAS_NO_EFFECT);
  }

  @Test
  void theAdminsLibraryCommitsOnlyWhileItChangesAnIndex() {
    Reindexed reindexed = new Reindexed(new Span(0, 1));

    assertThat(broken(reindexed, commit(1, "admin", ""))).isEmpty();
    assertThat(broken(reindexed, commit(1, "admin", ""), commit(2, "admin", "")))
        .containsExactly(Rule.FAILURE_HAS_NO_EFFECT);
  }

  private static List<Rule> broken(Event... events) {
    List<Event> record = new ArrayList<>(List.of(events));
    record.add(new Finished(record.stream().filter(Logged.class::isInstance).count(), List.of()));
    Verdict verdict = Checker.check(record);
    return Stream.of(Rule.values()).filter(rule -> verdict.breachesOf(rule) > 0).toList();
  }

  private static Ended call(Kind kind, String outcome, Span time, Span... bodies) {
    long allowed = TIMEOUT + Stream.of(bodies).mapToLong(Span::length).sum();
    return new Ended(CALL, bodies.length, kind, outcome, -1, time, allowed, List.of(bodies), "");
  }

  private static Ended conflictAfter(int runs) {
    Span[] bodies = Stream.generate(() -> seconds(1, 1)).limit(runs).toArray(Span[]::new);
    return call(Kind.UPDATE, "Conflict", seconds(1, 2), bodies);
  }

  private static Logged commit(long number, String author, String message) {
    return new Logged(number, message, author, number, number, List.of(), List.of());
  }

  private static Span seconds(long from, long to) {
    return new Span(from * SECOND, to * SECOND);
  }
}
