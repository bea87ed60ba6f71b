package dev.keelson.audit.check;

import dev.keelson.audit.record.Event.Attempt;
import dev.keelson.audit.record.Event.Ended;
import dev.keelson.audit.record.Event.Kind;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the states of the model that each attempt can have seen, and checks that one of them was
 * allowed.
 */
record Reads(Recording recording, Replay replay, Verdict verdict) {
  void check() {
    recording.all(Attempt.class).stream()
        .filter(attempt -> attempt.kind() != Kind.UNDO)
        .forEach(this::check);
  }

  private void check(Attempt attempt) {
    Long number = replay.numbers.get(attempt.call());
    boolean isCommitted = number != null && attempt.equals(replay.makers.get(number));
    List<Span> places = List.of(new Span(0, Model.FOREVER));
    Overlay own = new Overlay(replay.model);
    for (Step step : recording.stepsOf(attempt, isCommitted)) {
      if (step.writes()) {
        own.add(step);
        continue;
      }
      countRead(step);
      if (!verdict.require(own.agreesWith(step), Rule.SEES_OWN_WRITES, step, attempt)) {
        return;
      }
      List<Span> spans = own.spansOf(step);
      if (!verdict.require(
          !spans.isEmpty(), Rule.VALUE_WAS_COMMITTED, attempt.id(), step, attempt)) {
        return;
      }
      List<Span> common = intersect(places, spans);
      if (!verdict.require(
          !common.isEmpty(),
          Rule.VIEW_IS_ONE_STATE,
          attempt.id(),
          places.getLast(),
          step,
          spans.getLast(),
          attempt)) {
        return;
      }
      places = common;
    }
    Ended end = recording.ends.get(attempt.call());
    if (attempt.at() >= 0) {
      require(places, Span.at(attempt.at()), Rule.PAST_IS_EXACT, attempt);
    } else if (number != null && isCommitted) {
      require(places, Span.at(number - 1), Rule.COMMIT_READ_CURRENT, attempt);
    } else if (end != null
        && end.runs() == attempt.run()
        && attempt.kind() != Kind.EDIT
        && (end.ok() || end.outcome().equals(Ended.DELIBERATE))) {
      // An edit may have run offline. An update takes its place after its body.
      boolean isValidated =
          end.ok() && (attempt.kind() == Kind.UPDATE || attempt.kind() == Kind.BEGIN);
      long from = isValidated ? attempt.time().to() : attempt.time().from();
      require(
          places, replay.window(new Span(from, end.time().to())), Rule.READ_IS_CURRENT, attempt);
    }
  }

  private void countRead(Step step) {
    if (step.op() == Step.Op.QUERY) {
      verdict.count("queries_by_" + step.key().substring(0, step.key().indexOf('=')), 1);
    } else if (step.key().equals(Step.SUM)) {
      verdict.count("sums_read", 1);
    }
  }

  private void require(List<Span> places, Span allowed, Rule rule, Attempt attempt) {
    verdict.require(
        places.stream().anyMatch(allowed::meets),
        rule,
        "allowed",
        allowed,
        "saw",
        places.getLast(),
        attempt);
  }

  private static List<Span> intersect(List<Span> some, List<Span> others) {
    List<Span> common = new ArrayList<>();
    for (Span one : some) {
      for (Span other : others) {
        if (one.meets(other)) {
          common.add(new Span(Math.max(one.from(), other.from()), Math.min(one.to(), other.to())));
        }
      }
    }
    return common;
  }
}
