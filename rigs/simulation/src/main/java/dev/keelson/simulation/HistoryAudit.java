package dev.keelson.simulation;

import static dev.keelson.simulation.world.Cluster.PATIENCE_MICROS;
import static dev.keelson.simulation.world.World.MILLIS;

import dev.keelson.client.Baseline;
import dev.keelson.client.Commit;
import dev.keelson.client.History;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.simulation.oracle.Oracle;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.World;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Holds the history of a cluster at rest against the oracle's record: how far back it goes, its
 * commits, its store snapshots and its times. The oracle must be up to date.
 */
final class HistoryAudit {
  /** A time that was ahead is repeated for no longer than this. */
  private static final long SETTLING_MILLIS = 2000;

  private final World world;
  private final Workload workload;
  private final Oracle oracle;
  private final Clocks clocks;
  private final Seat seat;
  private final Historian historian;

  HistoryAudit(Workload workload, Seat seat) {
    this.world = workload.world();
    this.workload = workload;
    this.oracle = workload.oracle();
    this.clocks = workload.clocks();
    this.seat = seat;
    this.historian = new Historian(workload, seat);
  }

  /** All from {@code oldest()} on can be read, and only age or a full share has taken the rest. */
  Optional<KeelsonException> checkPast() {
    return historian.attempt(
        history -> {
          long oldest = history.oldest();
          if (!mayHaveGone(oldest)) {
            throw new Violation("history", "all before commit " + oldest + " is lost");
          }
          if (!oracle.wasRewound()
              && workload.calledTooOld().ceiling(oldest) instanceof Long kept) {
            throw new Violation("history", kept + " was too old, and now it begins at " + oldest);
          }
          try {
            readFrom(history, oldest);
          } catch (SnapshotTooOldException e) {
            long later = history.oldest();
            if (later <= oldest || !mayHaveGone(later)) {
              throw new Violation("history", "it begins at " + oldest + ", and yet: " + e);
            }
          }
          world.trace().count(oldest == 0 ? "whole histories checked" : "cut histories checked", 1);
        });
  }

  /** A baseline is as durable as a commit. No full disk or lost history excuses its loss. */
  Optional<KeelsonException> checkBaseline(String name, long commit) {
    return oracle.wasRewound()
        ? Optional.empty()
        : historian.attempt(
            history -> {
              if (history.baseline(name).map(Baseline::commit).orElse(-1L) != commit) {
                throw new Violation(
                    "history", "the baseline of commit " + commit + " is not listed");
              }
              try {
                historian.scan(history, commit);
              } catch (SnapshotTooOldException e) {
                throw new Violation("history", "the baseline of commit " + commit + " is lost");
              }
              world
                  .trace()
                  .count(
                      commit < history.oldest()
                          ? "baselines checked before the horizon"
                          : "baselines checked",
                      1);
            });
  }

  private boolean mayHaveGone(long before) {
    return workload.historyDue().mayHaveGone(before);
  }

  /** A time that led to a commit during the faults is that commit's, and still leads to it. */
  Optional<KeelsonException> checkAnswerStands(Instant time, long number) {
    return historian.attempt(
        history -> {
          checkTruth(time, number);
          String now;
          try {
            now = Long.toString(history.commitAt(time));
          } catch (SnapshotTooOldException e) {
            now = number <= history.oldest() ? Long.toString(number) : e.toString();
          } catch (IllegalArgumentException e) {
            now = e.toString();
          }
          if (!now.equals(Long.toString(number))) {
            throw new Violation("time", time + " led to commit " + number + ", and now to " + now);
          }
        });
  }

  /** That commit had been sent by then, and the next one had not been answered. */
  private void checkTruth(Instant time, long number) {
    long micros = Clocks.microsOf(time);
    Clocks.Margin margin = clocks.margin(spell -> spell.reaches(micros)).plus(1);
    if (!oracle.wasRewound()
        && ((number > 0 && !oracle.wasSentBy(number, micros + margin.behindMillis() * MILLIS))
            || (number < oracle.history().last()
                && oracle.wasAnsweredBy(number + 1, micros - margin.aheadMillis() * MILLIS)))) {
      throw new Violation("time", time + " led to commit " + number + ", which was not the last");
    }
  }

  /** With the clocks right again, a time since the last commit soon leads to it. */
  Optional<KeelsonException> checkPresent() {
    return historian.attempt(
        history -> {
          seat.workstation()
              .sleep(Math.min(clocks.errorMillis(_ -> true), SETTLING_MILLIS) * MILLIS);
          long start = world.nowMicros();
          while (!leadsToLastCommit(history)) {
            if (world.nowMicros() - start > PATIENCE_MICROS / 2) {
              throw new Violation("time", "the present is refused, though all clocks are right");
            }
          }
          world.trace().count("present times checked", 1);
        });
  }

  private boolean leadsToLastCommit(History history) {
    seat.workstation().sleep(2 * Clocks.SKEW_MILLIS * MILLIS);
    Instant time = clocks.trueTime();
    OptionalLong number = historian.commitAt(history, time);
    long last = oracle.history().last();
    if (number.orElse(last) != last) {
      throw new Violation("time", time + " leads to commit " + number.getAsLong() + " of " + last);
    }
    return number.isPresent();
  }

  private void readFrom(History history, long oldest) {
    long last = oracle.history().last();
    historian.scan(history, oldest);
    for (int i = 0; i < 3; i++) {
      historian.scan(history, world.random().nextLong(oldest, last + 1));
    }
    long[] next = {oldest + 1};
    history.commitsAfter(oldest).forEach(commit -> check(commit, next[0]++));
    if (next[0] != last + 1) {
      throw new Violation("history", "the log ends before commit " + next[0] + " of " + last);
    }
    if (oldest < last) {
      checkOwnTime(history, history.commit(world.random().nextLong(oldest, last) + 1));
    }
  }

  private void check(Commit commit, long number) {
    Set<Long> listed = new TreeSet<>(commit.written());
    listed.addAll(commit.deleted());
    if (commit.number() != number
        || !listed.equals(oracle.objectsOf(number))
        || !commit.edits().equals(oracle.editsOf(number))
        || !commit.message().equals(oracle.messageOf(number))) {
      throw new Violation(
          "history", commit + " is given for " + number + ", of " + oracle.objectsOf(number));
    }
    Predicate<Clocks.Spell> meanwhile =
        spell ->
            oracle.wasSentBy(number, spell.toMicros())
                && !oracle.wasAnsweredBy(number, spell.fromMicros());
    if (commit.isDated()) {
      long micros = (commit.time().toEpochMilli() - Cluster.START_MILLIS) * MILLIS;
      Clocks.Margin margin = clocks.margin(meanwhile);
      if (!oracle.mayHaveCommittedBetween(
          number,
          micros - margin.aheadMillis() * MILLIS,
          micros + margin.behindMillis() * MILLIS)) {
        throw new Violation("time", commit + " was made at another time, by most clocks");
      }
    } else if (clocks.mayBeUndated(meanwhile)) {
      world.trace().count("undated commits", 1);
    } else {
      throw new Violation("time", commit + " is undated, though most clocks were heard to agree");
    }
    world.trace().count("commits checked in the log", 1);
  }

  /** A commit's own time leads to the last commit that has that time. */
  private void checkOwnTime(History history, Commit commit) {
    if (!commit.isDated()) {
      return;
    }
    Instant time = commit.time();
    long last =
        history
            .commitsAfter(commit.number())
            .filter(Commit::isDated)
            .takeWhile(next -> time.equals(next.time()))
            .mapToLong(Commit::number)
            .reduce(commit.number(), Math::max);
    long number = historian.commitAt(history, time).orElse(last);
    if (number != last) {
      throw new Violation("time", "the time of " + commit + " leads to commit " + number);
    }
  }
}
