package dev.keelson.simulation;

import dev.keelson.client.Commit;
import dev.keelson.client.History;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.simulation.oracle.Operation;
import dev.keelson.simulation.oracle.Oracle;
import dev.keelson.simulation.oracle.Run;
import dev.keelson.simulation.world.Violation;
import dev.keelson.simulation.world.World;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads the past through one client. It may be gone, but what is read must be what was. */
final class Historian {
  private final World world;
  private final Workload workload;
  private final Oracle oracle;
  private final Catalogue catalogue;
  private final Seat seat;

  Historian(Workload workload, Seat seat) {
    this.world = workload.world();
    this.workload = workload;
    this.oracle = workload.oracle();
    this.catalogue = workload.catalogue();
    this.seat = seat;
  }

  /** Reads some commit of any age, and leaves it to the oracle. */
  void browse() {
    var _ =
        attempt(
            history -> {
              long number = world.random().nextLong(history.newest() + 1);
              switch (world.random().nextInt(9)) {
                case 0 -> needing(number, () -> scan(history, number));
                case 1 ->
                    needing(
                        number, () -> history.commitsAfter(number).limit(5).forEach(this::note));
                case 2 -> needing(0, () -> readVersions(history, catalogue.any()));
                case 3 -> askForTime(history);
                case 4 -> needing(number, () -> followChanges(history, number));
                case 5 -> needing(number, () -> compare(history, number, history.newest()));
                case 6, 7 ->
                    keepOrDrop(history, world.random().nextBoolean() ? number : history.newest());
                default -> needing(number, () -> readSome(history, number));
              }
            });
  }

  /** Makes reads that may be too old only if the history no longer reaches this commit. */
  private void needing(long number, Runnable reads) {
    try {
      reads.run();
    } catch (SnapshotTooOldException e) {
      workload.calledTooOld().add(number);
      throw e;
    }
  }

  void scan(History history, long number) {
    try (Snapshot past = history.asOf(number)) {
      observe(
          number,
          run -> {
            past.scan(run::read);
            run.sawEverything();
          });
    }
  }

  private void keepOrDrop(History history, long number) {
    if (world.random().nextInt(4) == 0
        && workload.baselines().pollFirstEntry() instanceof Map.Entry<String, Long> dropped) {
      history.drop(dropped.getKey());
    } else {
      String name = Long.toHexString(world.random().nextLong());
      workload.baselines().put(name, history.keep(name, number).commit());
    }
  }

  private void followChanges(History history, long after) {
    history
        .commitsAfter(after)
        .limit(12)
        .map(Commit::number)
        .forEach(
            number -> history.changes(number).forEach(change -> note(change, number - 1, number)));
  }

  /** The earlier commit, with the differences, must be the later one. */
  private void compare(History history, long from, long to) {
    Map<Long, byte[]> objects = new TreeMap<>();
    try (Snapshot past = history.asOf(from)) {
      past.scan(objects::put);
    }
    history
        .between(from, to)
        .forEach(
            change -> {
              note(change, from, to);
              objects.compute(change.id(), (_, _) -> change.after());
            });
    observe(
        to,
        run -> {
          objects.forEach(run::read);
          run.sawEverything();
        });
  }

  private void note(History.Change change, long from, long to) {
    observe(from, run -> run.read(change.id(), change.before()));
    observe(to, run -> run.read(change.id(), change.after()));
  }

  /** About now, so that later commits could still fall before it. */
  private void askForTime(History history) {
    Instant time = workload.clocks().trueTime().plusMillis(world.random().nextInt(-2000, 500));
    commitAt(history, time).ifPresent(number -> workload.timeAnswers().put(time, number));
  }

  /** Empty if the time is said to name no one commit, which takes wrong or silent clocks. */
  OptionalLong commitAt(History history, Instant time) {
    long askedMicros = world.nowMicros();
    try {
      return OptionalLong.of(history.commitAt(time));
    } catch (IllegalArgumentException e) {
      Clocks clocks = workload.clocks();
      boolean isExcused =
          clocks.mayHaveJumped(
                  spell -> !isSettledBefore(spell, time) && !isSettledAfter(spell, time))
              || (e.toString().contains("too few of the servers' clocks")
                  && clocks.mayBeUndated(
                      spell ->
                          e.toString().contains("before the first commit")
                              ? spell.toMicros() >= askedMicros
                              : adjoins(spell, time)));
      if (!isExcused && !oracle.wasRewound()) {
        throw new Violation("time", "most clocks were right, and yet: " + e.getMessage());
      }
      world.trace().count("times refused", 1);
      return OptionalLong.empty();
    }
  }

  /** Whether a commit lies between that time and all that clocks may have shown in the spell. */
  private boolean isSettledBefore(Clocks.Spell spell, Instant time) {
    long micros = Clocks.microsOf(time);
    return oracle.hasCommitBetween(micros + errorMicrosAt(micros), spell.earliestMicros());
  }

  /** Whether that time is long after the spell, and in no outage. */
  private boolean isSettledAfter(Clocks.Spell spell, Instant time) {
    return spell.isLongBefore(Clocks.microsOf(time))
        && !workload.clocks().changedLeader(change -> adjoins(change, time));
  }

  private long errorMicrosAt(long micros) {
    return workload.clocks().errorMillis(spell -> spell.reaches(micros)) * World.MILLIS;
  }

  /** Whether no commit lies between the spell and that time, which it may thus leave unsure. */
  private boolean adjoins(Clocks.Spell spell, Instant time) {
    long micros = Clocks.microsOf(time);
    return !oracle.hasCommitBetween(spell.toMicros(), micros - errorMicrosAt(micros))
        && !isSettledBefore(spell, time);
  }

  private void readSome(History history, long number) {
    try (Snapshot past = history.asOf(number)) {
      for (long id : catalogue.some(6)) {
        observe(number, run -> run.read(id, past.get(id)));
        observe(number, run -> run.readVersion(id, past.version(id)));
      }
    }
  }

  private void readVersions(History history, long id) {
    List<History.Revision> versions = history.versions(id).limit(6).toList();
    for (int i = 0; i < versions.size(); i++) {
      History.Revision version = versions.get(i);
      observe(version.number(), run -> run.read(id, version.value()));
      if (i > 0) {
        observe(versions.get(i - 1).number() - 1, run -> run.readVersion(id, version.number()));
      }
      if (version.first()) {
        observe(version.number() - 1, run -> run.readVersion(id, 0));
      }
    }
  }

  private void note(Commit commit) {
    observe(
        commit.number(),
        run -> {
          commit.written().forEach(id -> run.readVersion(id, commit.number()));
          commit.deleted().forEach(id -> run.read(id, null));
        });
  }

  private void observe(long number, Consumer<Run> reads) {
    Operation operation = oracle.begin(Operation.Kind.OFFLINE, seat.workstation());
    Run run = operation.newRun();
    run.claim(number);
    reads.accept(run);
    operation.returned(0);
  }

  /** Returns the library's complaint, unless it is that the past is gone. */
  Optional<KeelsonException> attempt(Consumer<History> reads) {
    try {
      reads.accept(seat.database().history());
      world.trace().count("past read", 1);
    } catch (SnapshotTooOldException e) {
      world.trace().count("past too old", 1);
    } catch (KeelsonException e) {
      return Optional.of(e);
    } catch (IllegalArgumentException e) {
      if (!oracle.wasRewound()) {
        throw e;
      }
    }
    return Optional.empty();
  }
}
