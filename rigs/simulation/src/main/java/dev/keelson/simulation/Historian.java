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
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads the past through one client. It may be gone, but what is read must be what was. */
final class Historian {
  private final World world;
  private final Oracle oracle;
  private final Catalogue catalogue;
  private final Seat seat;

  Historian(Workload workload, Seat seat) {
    this.world = workload.world();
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
              switch (world.random().nextInt(4)) {
                case 0 -> scan(history, number);
                case 1 -> history.commitsAfter(number).limit(5).forEach(this::note);
                case 2 -> readVersions(history, catalogue.any());
                default -> readSome(history, number);
              }
            });
  }

  /**
   * Reads a few whole store snapshots, and all of the log that is kept. The oracle must be up to
   * date.
   */
  Optional<KeelsonException> audit() {
    for (int i = 0; i < 4; i++) {
      long number = world.random().nextLong(oracle.history().last() + 1);
      if (attempt(history -> scan(history, number)).orElse(null) instanceof KeelsonException e) {
        return Optional.of(e);
      }
    }
    return attempt(
        history -> {
          long[] next = {history.oldest() + 1};
          history.commitsAfter(next[0] - 1).forEach(commit -> check(commit, next[0]++));
        });
  }

  private void check(Commit commit, long number) {
    Set<Long> listed = new TreeSet<>(commit.written());
    listed.addAll(commit.deleted());
    Set<Long> changed =
        oracle.history().ids(0, Long.MAX_VALUE).stream()
            .filter(id -> oracle.history().at(id, number).number() == number)
            .collect(Collectors.toSet());
    if (commit.number() != number
        || !listed.equals(changed)
        || !commit.message().equals(oracle.messageOf(number))) {
      throw new Violation("history", commit + " is given for " + number + ", of " + changed);
    }
    world.trace().count("commits checked in the log", 1);
  }

  private void scan(History history, long number) {
    try (Snapshot past = history.asOf(number)) {
      observe(
          number,
          run -> {
            past.scan(run::read);
            run.sawEverything();
          });
    }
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

  private Optional<KeelsonException> attempt(Consumer<History> reads) {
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
