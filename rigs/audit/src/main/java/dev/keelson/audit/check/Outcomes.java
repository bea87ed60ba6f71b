package dev.keelson.audit.check;

import dev.keelson.audit.record.Event.Attempt;
import dev.keelson.audit.record.Event.CutOff;
import dev.keelson.audit.record.Event.Ended;
import dev.keelson.audit.record.Event.Faulted;
import dev.keelson.audit.record.Event.FetchOverdue;
import dev.keelson.audit.record.Event.Kind;
import dev.keelson.audit.record.Event.Resolved;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Checks how each call ended. */
record Outcomes(Recording recording, Replay replay, Verdict verdict) {
  /** For the work of returning, and for stalls that are too short to be noted. */
  private static final long RETURNING = Span.SECOND / 10;

  /** An edit or a save also computes and syncs its file, which is no wait for the cluster. */
  private static final long SESSION_WORK = Span.SECOND / 2;

  private static final long RESOLVING = Span.SECOND;
  private static final long DEFAULT_TIMEOUT = 30 * Span.SECOND;
  private static final int A_FEW = 8;
  private static final Set<String> NO_ANSWER = Set.of("Unavailable", "Overloaded");
  private static final Set<String> CONSTRAINTS = Set.of("DuplicateKey", "DanglingReference");

  void check() {
    List<CutOff> cuts = recording.all(CutOff.class);
    Map<String, Long> overdueFetches =
        recording.all(FetchOverdue.class).stream()
            .collect(
                Collectors.toMap(
                    FetchOverdue::call,
                    fetch ->
                        fetch.time().length() - recording.pausedNanos(fetch.call(), fetch.time()),
                    Long::sum));
    for (Ended end : recording.all(Ended.class)) {
      verdict.count("calls", 1);
      checkTime(end, overdueFetches.getOrDefault(end.call(), 0L));
      verdict.count(end.kind().name().toLowerCase(Locale.ROOT) + "_" + end.outcome(), 1);
      checkNumber(end);
      checkError(end);
      checkRefusal(end);
      if (end.ok() && needsCluster(end)) {
        for (CutOff cut : cuts) {
          verdict.require(
              !end.call().startsWith(cut.prefix()) || !cut.time().encloses(timeOfAnswer(end)),
              Rule.NO_COMMIT_WHILE_CUT_OFF,
              end);
        }
      }
    }
    for (Resolved resolved : recording.all(Resolved.class)) {
      verdict.count(resolved.number() > 0 ? "doubts_committed" : "doubts_aborted", 1);
      verdict.require(
          resolved.number() == replay.numbers.getOrDefault(resolved.call(), -1L),
          Rule.RESOLVE_IS_RIGHT,
          resolved);
    }
    checkRecovery();
  }

  private static boolean needsCluster(Ended end) {
    return switch (end.kind()) {
      case READ, UPDATE, BEGIN, UNDO, OPEN_SNAPSHOT, DISPLAY, SAVE -> true;
      case SNAPSHOT, AS_OF, BASELINE, OFFLINE, EDIT -> false;
    };
  }

  /** A commit, even that of a read's rerun, needs an answer after its body has ended. */
  private static Span timeOfAnswer(Ended end) {
    boolean followsBody = (end.kind() == Kind.READ || commits(end)) && !end.bodies().isEmpty();
    return followsBody ? new Span(end.bodies().getLast().to(), end.time().to()) : end.time();
  }

  private void checkNumber(Ended end) {
    if (end.ok() && end.kind() == Kind.OPEN_SNAPSHOT) {
      verdict.require(
          end.number() >= recording.acknowledgedBefore(end.time().from()),
          Rule.READ_IS_CURRENT,
          end);
    } else if (end.number() > 0) {
      verdict.require(
          replay.numbers.getOrDefault(end.call(), -1L) == end.number(),
          Rule.ACKNOWLEDGED_IS_LOGGED,
          end,
          replay.log.get(end.number()));
    } else if (end.number() == 0
        && recording.attempts.get(end.lastAttempt()) instanceof Attempt last) {
      List<Step> steps =
          end.kind() == Kind.UNDO ? replay.stepsToUndo(last.at()) : recording.stepsOf(last, false);
      LongPredicate changesNothing =
          commit ->
              replay.model.effectOf(steps, commit).entrySet().stream()
                  .allMatch(
                      write ->
                          replay.model.valueAt(write.getKey(), commit).equals(write.getValue()));
      verdict.require(
          !replay.numbers.containsKey(end.call()) && during(end).anyMatch(changesNothing),
          Rule.ACKNOWLEDGED_IS_LOGGED,
          end,
          last);
    }
  }

  private void checkError(Ended end) {
    List<Faulted> faults = recording.faultsDuring(end.time());
    if (end.kind() == Kind.SNAPSHOT || end.kind() == Kind.AS_OF || end.kind() == Kind.BASELINE) {
      verdict.require(
          end.ok() || NO_ANSWER.contains(end.outcome()),
          end.kind() == Kind.BASELINE ? Rule.BASELINE_LASTS : Rule.SNAPSHOT_LASTS,
          end,
          faults);
    } else {
      verdict.require(isDocumented(end), Rule.DOCUMENTED_ERROR, end, faults);
    }
    if ((end.kind() == Kind.READ || end.kind() == Kind.UPDATE)
        && !ranOutOfContact(end)
        && faults.stream().allMatch(Faulted::masked)) {
      verdict.require(
          !NO_ANSWER.contains(end.outcome())
              && !end.outcome().equals("Conflict")
              && !end.outcome().equals(Ended.IN_DOUBT),
          Rule.ONE_FAULT_IS_MASKED,
          end,
          faults);
    }
    int mostRuns =
        switch (end.kind()) {
          case READ, DISPLAY -> 2;
          case UPDATE, SAVE -> A_FEW;
          default -> 1;
        };
    verdict.require(end.runs() <= mostRuns, Rule.FEW_ATTEMPTS, end, faults);
  }

  /** No client is frozen or cut off for as long as the default timeout. */
  private boolean ranOutOfContact(Ended end) {
    return end.allowedNanos() < DEFAULT_TIMEOUT
        && recording.wasOutOfContact(end.call(), end.time());
  }

  /** What a read waits beyond its fetch's timeout, as for a reservation, is the call's own wait. */
  private void checkTime(Ended end, long overdueFetches) {
    List<Faulted> faults = recording.faultsDuring(end.time());
    long resolving = commits(end) && end.runs() > 0 ? RESOLVING : 0;
    long work = end.kind() == Kind.EDIT || end.kind() == Kind.SAVE ? SESSION_WORK : RETURNING;
    long excess = end.time().length() + overdueFetches - end.allowedNanos() - resolving - work;
    verdict.require(excess <= 0 || excess <= delayByPauses(end), Rule.TIMEOUT_HOLDS, end, faults);
    verdict.count("calls_overdue", excess > 0 ? 1 : 0);
  }

  /**
   * A pause delays a call only while its timeout is not running: before the library has set the
   * deadline, and after that has passed. A call of several steps may be between two at any time.
   * The time in bodies is allowed for already.
   */
  private long delayByPauses(Ended end) {
    Span time = end.time();
    if (end.kind() != Kind.READ && end.kind() != Kind.UPDATE) {
      return recording.pausedNanos(end.call(), time)
          - end.bodies().stream().mapToLong(body -> recording.pausedNanos(end.call(), body)).sum();
    }
    long running = recording.runningFrom(end.call(), time.from());
    long deadline =
        running + end.allowedNanos() - end.bodies().stream().mapToLong(Span::length).sum();
    long inLateBodies = 0;
    for (Span body : end.bodies()) {
      if (body.from() < deadline) {
        deadline += body.length();
      } else {
        inLateBodies += recording.pausedNanos(end.call(), body);
      }
    }
    long overdue = recording.pausedNanos(end.call(), new Span(deadline, time.to()));
    return running - time.from() + overdue - inLateBodies;
  }

  private static boolean commits(Ended end) {
    return end.kind() == Kind.UPDATE
        || end.kind() == Kind.BEGIN
        || end.kind() == Kind.SAVE
        || end.kind() == Kind.UNDO;
  }

  private static boolean isDocumented(Ended end) {
    boolean commits = commits(end);
    return switch (end.outcome()) {
      case Ended.OK, Ended.DELIBERATE, "Unavailable", "Overloaded" -> true;
      case Ended.IN_DOUBT, "Locked" -> commits;
      case "Conflict" -> commits || end.kind() == Kind.EDIT || end.kind() == Kind.DISPLAY;
      case "DuplicateKey", "DanglingReference" ->
          (commits && end.kind() != Kind.UNDO) || end.kind() == Kind.EDIT;
      case "UndoRefused" -> end.kind() == Kind.UNDO;
      default -> false;
    };
  }

  /** A refusal is an answer too: at some time during the call, it must have been right. */
  private void checkRefusal(Ended end) {
    Model model = replay.model;
    if (!(recording.attempts.get(end.lastAttempt()) instanceof Attempt last)) {
      return;
    }
    if (CONSTRAINTS.contains(end.outcome())) {
      List<Step> steps = recording.stepsOf(last, false);
      verdict.require(
          during(end)
              .anyMatch(
                  commit ->
                      model
                          .constraintsBrokenBy(model.effectOf(steps, commit), commit)
                          .contains(end.outcome())),
          Rule.REFUSAL_HAS_CAUSE,
          end,
          replay.window(end.time()),
          steps);
    } else if (end.outcome().equals("UndoRefused")) {
      List<Step> steps = replay.stepsToUndo(last.at());
      verdict.require(
          during(end)
              .anyMatch(
                  commit ->
                      !replay.isUnchanged(last.at(), commit)
                          || !model
                              .constraintsBrokenBy(model.effectOf(steps, commit), commit)
                              .isEmpty()),
          Rule.UNDO_IS_EXACT,
          end,
          steps);
    }
  }

  private LongStream during(Ended end) {
    Span window = replay.window(end.time());
    return LongStream.rangeClosed(window.from(), window.to());
  }

  /** Each workstation that updates all the time does so within a minute of each fault. */
  private void checkRecovery() {
    Map<String, NavigableSet<Long>> successes = new HashMap<>();
    for (Ended end : recording.all(Ended.class)) {
      String desk = end.call().substring(0, end.call().indexOf('-'));
      if (end.ok() && end.kind() == Kind.UPDATE && !desk.equals("admin") && !desk.equals("crowd")) {
        successes.computeIfAbsent(desk, _ -> new TreeSet<>()).add(end.time().to());
      }
    }
    for (Faulted fault : recording.all(Faulted.class)) {
      long over = fault.time().to();
      successes.forEach(
          (desk, times) ->
              verdict.require(
                  !times.subSet(over, over + 60 * Span.SECOND).isEmpty(),
                  Rule.RECOVERS,
                  desk,
                  fault));
    }
  }
}
