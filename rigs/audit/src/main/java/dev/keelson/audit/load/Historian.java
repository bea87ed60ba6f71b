package dev.keelson.audit.load;

import dev.keelson.audit.record.Event.BaselineDropped;
import dev.keelson.audit.record.Event.BaselineKept;
import dev.keelson.audit.record.Event.Breach;
import dev.keelson.audit.record.Event.Compared;
import dev.keelson.audit.record.Event.Difference;
import dev.keelson.audit.record.Event.Kind;
import dev.keelson.audit.record.Event.Newest;
import dev.keelson.audit.record.Event.Oldest;
import dev.keelson.audit.record.Event.Revision;
import dev.keelson.audit.record.Event.TimeAsked;
import dev.keelson.audit.record.Event.TooOld;
import dev.keelson.audit.record.Event.Versions;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Step;
import dev.keelson.audit.record.Tape;
import dev.keelson.client.Commit;
import dev.keelson.client.History;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.objects.ObjectSnapshot;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Asks about the past, and keeps baselines. For one thread. */
final class Historian {
  private static final int BASELINES = 3;

  private final Connection connection;
  private final History history;
  private final Tape tape;
  private final List<Instant> timesAsked = new ArrayList<>();
  private final List<BaselineKept> baselines = new ArrayList<>();

  Historian(Connection connection) {
    this.connection = connection;
    history = connection.history();
    tape = connection.tape();
  }

  void ask() {
    long commit = anyCommit();
    try {
      switch (Chance.below(9)) {
        case 0 -> listVersions();
        case 1 -> listChanges(commit);
        case 2 -> askForTime(history.commit(commit));
        case 3 -> {
          long asked = System.nanoTime();
          commit = history.oldest();
          tape.add(new Oldest(commit, Span.since(asked)));
          history.asOf(commit).close();
          history.commit(commit + 1);
        }
        case 4 -> {
          long later = Math.min(commit + Chance.below(30), history.newest());
          compared(later, commit, history.between(later, commit));
        }
        default -> read(commit, Run::browse);
      }
    } catch (SnapshotTooOldException e) {
      tape.add(new TooOld(commit, Connection.insist(history::oldest)));
    }
  }

  void read(long commit, Consumer<Run> body) {
    try (ObjectSnapshot view = connection.db().history().asOf(commit)) {
      Call call = connection.call(Kind.AS_OF).at(commit);
      call.make(() -> call.run(view, body));
    }
  }

  void listChanges(long commit) {
    compared(commit - 1, commit, history.changes(commit).stream());
  }

  private long anyCommit() {
    long asked = System.nanoTime();
    long newest = history.newest();
    tape.add(new Newest(newest, asked));
    return Math.max(
        connection.data().loaded(),
        newest - Chance.below(Chance.among(3, 300, 5000, (int) newest)));
  }

  private void listVersions() {
    long id =
        Recent.CREATED
            .any()
            .filter(_ -> Chance.oneIn(3))
            .orElse(connection.data().anyShared(ThreadLocalRandom.current()));
    int most = 1 + Chance.below(60);
    long asked = System.nanoTime();
    List<Revision> revisions =
        history
            .versions(id)
            .limit(most)
            .map(
                version ->
                    new Revision(
                        version.number(),
                        Bytes.digest(version.value()),
                        version.first(),
                        version.commit().map(Commit::number).orElse(-1L)))
            .toList();
    tape.add(
        new Versions(
            Step.bytesKey(id), asked, revisions.size() < most, history.oldest(), revisions));
  }

  private void compared(long from, long to, Stream<History.Change> changes) {
    tape.add(
        new Compared(
            from,
            to,
            changes
                .map(
                    change ->
                        new Difference(
                            change.id(),
                            Bytes.digest(change.before()),
                            Bytes.digest(change.after())))
                .toList()));
  }

  private void askForTime(Commit commit) {
    Instant time =
        Instant.ofEpochMilli(
            System.currentTimeMillis() - Chance.below(Chance.among(10, 3000, 20_000)));
    if (Chance.oneIn(2) && !timesAsked.isEmpty()) {
      time = timesAsked.get(Chance.below(timesAsked.size()));
    } else if (Chance.oneIn(3) && commit.isDated()) {
      time = commit.time();
    }
    timesAsked.add(time);
    long answer = -1;
    String refusal = "";
    try {
      answer = history.commitAt(time);
    } catch (IllegalArgumentException | SnapshotTooOldException e) {
      refusal = e.toString();
    }
    tape.add(
        new TimeAsked(
            time.toEpochMilli(), Auditor.nanosOf(time), answer, refusal, history.oldest()));
  }

  /**
   * Keeps a baseline, reads and compares those that it has, and drops one. The first stays for
   * good.
   */
  void useBaselines() {
    keepBaseline();
    for (BaselineKept baseline : baselines) {
      readBaseline(baseline.name(), baseline.commit(), Run::browse);
    }
    if (baselines.size() > BASELINES) {
      BaselineKept going = baselines.remove(1 + Chance.below(BASELINES));
      BaselineKept other = baselines.get(Chance.below(BASELINES));
      if (Chance.oneIn(3)) {
        compared(other.commit(), going.commit(), history.between(other.name(), going.name()));
        tape.count("baselines_compared");
      }
      tape.add(new BaselineDropped(going.name(), false, System.nanoTime()));
      Connection.insist(() -> history.drop(going.name()));
      tape.add(new BaselineDropped(going.name(), true, System.nanoTime()));
    }
  }

  private void keepBaseline() {
    long commit = anyCommit();
    long asked = System.nanoTime();
    String name = connection.name() + " " + asked;
    try {
      Connection.insist(() -> history.keep(name, commit));
      baselines.add(new BaselineKept(name, commit, Span.since(asked)));
      tape.add(baselines.getLast());
    } catch (SnapshotTooOldException e) {
      tape.add(new TooOld(commit, Connection.insist(history::oldest)));
    }
  }

  void readBaseline(String name, long commit, Consumer<Run> body) {
    boolean isPastHorizon = commit < history.oldest();
    try (ObjectSnapshot view = connection.db().history().asOf(name)) {
      Call call = connection.call(Kind.BASELINE).at(commit);
      if (call.make(() -> call.run(view, body)) && isPastHorizon) {
        tape.count("baselines_read_past_horizon");
      }
    } catch (SnapshotTooOldException | IllegalArgumentException e) {
      tape.add(new Breach(Rule.BASELINE_LASTS, name + ": " + e));
    }
  }
}
