package dev.keelson.torture.check;

import dev.keelson.torture.check.History.Recorded;
import dev.keelson.torture.history.Clock;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.ClaimStep;
import dev.keelson.torture.history.Event.Claimed;
import dev.keelson.torture.history.Event.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a claim excludes from its grant until somebody sets out to end it, whatever fails
 * meanwhile, that it then stays ended, and that a broken one stops its holder.
 */
final class Claims {
  /** A claim with the span in which it must stand, and the one in which it must be broken. */
  private record Life(Claimed claim, Span standing, Span broken) {}

  private final History history;
  private final Findings findings;

  /** By step and claim, when it was first recorded. */
  private final Map<ClaimStep, Map<Long, Long>> steps = new HashMap<>();

  private final Map<Long, List<Life>> byKey = new HashMap<>();

  /** The name that the cluster knows each client by. Several may share one certificate. */
  private final Map<String, String> names = new HashMap<>();

  private Claims(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  static void check(History history, Findings findings) {
    Claims check = new Claims(history, findings);
    for (Event.ClaimEnding ending : history.events(Event.ClaimEnding.class)) {
      check
          .steps
          .computeIfAbsent(ending.step(), _ -> new HashMap<>())
          .merge(ending.claim(), ending.at(), Math::min);
    }
    history.recorded(Claimed.class).forEach(check::add);
    history.events(Event.ClaimSeen.class).forEach(check::checkAnswer);
    history.recorded(Event.Held.class).forEach(check::checkLock);
    history.runs.stream().filter(Run::acknowledged).forEach(check::checkCommit);
  }

  private void add(Recorded<Claimed> recorded) {
    Claimed claim = recorded.event();
    names.put(recorded.client(), claim.holder());
    long end = Math.min(claim.span().to(), time(ClaimStep.RELEASING, claim.claim()));
    long breaking = time(ClaimStep.BREAKING, claim.claim());
    long broken = Math.min(end, time(ClaimStep.BROKEN, claim.claim()));
    Life life =
        new Life(
            claim,
            new Span(claim.span().from(), Math.min(end, breaking)).narrowed(history.skewMicros),
            new Span(broken, end).narrowed(history.skewMicros));
    for (long key : claim.keys()) {
      for (Life other : on(key)) {
        if (overlap(life.standing, other.standing)) {
          findings.add(
              Anomaly.CLAIM_IGNORED, () -> describe(life) + " overlaps " + describe(other));
        }
      }
      byKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(life);
    }
  }

  private void checkAnswer(Event.ClaimSeen seen) {
    for (Life life : on(seen.key())) {
      if (life.standing.contains(seen.span()) && life.claim.claim() != seen.claim()) {
        findings.add(Anomaly.CLAIM_LOST, () -> seen + " during " + describe(life));
      }
    }
    long ended =
        Math.min(time(ClaimStep.RELEASED, seen.claim()), time(ClaimStep.BROKEN, seen.claim()));
    if (ended < seen.span().from() - history.skewMicros) {
      findings.add(Anomaly.CLAIM_OUTLIVED, () -> seen + ", which ended at " + Clock.format(ended));
    }
  }

  private void checkLock(Recorded<Event.Held> held) {
    for (long key : held.event().keys()) {
      for (Life life : on(key)) {
        if (overlap(life.standing, held.event().span()) && isAnothers(life, held.client())) {
          findings.add(
              Anomaly.CLAIM_IGNORED,
              () -> held.client() + " locked " + key + " during " + describe(life));
        }
      }
    }
  }

  private void checkCommit(Run run) {
    String client = run.source.client();
    for (Version write : run.writes) {
      for (Life life : on(write.key)) {
        if (life.standing.contains(run.span()) && isAnothers(life, client)) {
          findings.add(
              Anomaly.CLAIM_IGNORED,
              () -> run + " wrote " + write.key + " during " + describe(life));
        } else if (life.broken.contains(run.span())
            && life.claim.holder().equals(names.get(client))) {
          findings.add(
              Anomaly.CLAIM_OUTLIVED, () -> run + " relied on the broken " + describe(life));
        }
      }
    }
  }

  private boolean isAnothers(Life life, String client) {
    return names.get(client) instanceof String name && !name.equals(life.claim.holder());
  }

  private List<Life> on(long key) {
    return byKey.getOrDefault(key, List.of());
  }

  private long time(ClaimStep step, long claim) {
    return steps.getOrDefault(step, Map.of()).getOrDefault(claim, Long.MAX_VALUE);
  }

  private static boolean overlap(Span one, Span other) {
    return Math.max(one.from(), other.from()) < Math.min(one.to(), other.to());
  }

  private static String describe(Life life) {
    return "claim %s of %s (%s)".formatted(life.claim.claim(), life.claim.holder(), life.standing);
  }
}
