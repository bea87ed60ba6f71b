package dev.keelson.audit.load;

import dev.keelson.audit.record.Event;
import dev.keelson.audit.record.Event.Attempt;
import dev.keelson.audit.record.Event.BaselinesListed;
import dev.keelson.audit.record.Event.Count;
import dev.keelson.audit.record.Event.Ended;
import dev.keelson.audit.record.Event.Logged;
import dev.keelson.audit.record.Event.LoggedAgain;
import dev.keelson.audit.record.Event.Oldest;
import dev.keelson.audit.record.Event.Resolved;
import dev.keelson.audit.record.Event.TooOld;
import dev.keelson.audit.record.Rule;
import dev.keelson.audit.record.Span;
import dev.keelson.audit.record.Tape;
import dev.keelson.client.Baseline;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.Outcome;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.objects.Keelson;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The admin's part of a run: it loads the objects, follows the log, and reads all back at the end.
 */
public final class Auditor {
  private static final long EPOCH_TO_MONOTONIC =
      System.nanoTime() - System.currentTimeMillis() * 1_000_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Supplier<ClientOptions> options;
  private final Path folder;
  private final Tape tape;
  private final Dataset data;
  private final Thread follower;
  private final Loops indexer;
  private volatile long followUntil = Long.MAX_VALUE;

  public Auditor(Supplier<ClientOptions> options, Path folder, Tape tape) throws IOException {
    this.options = options;
    this.folder = folder;
    this.tape = tape;
    Keelson db = Keelson.connect(options.get());
    data =
        Dataset.create(
            new Connection("admin-load", db, TIMEOUT, new Dataset(Map.of(), List.of(), 0), tape),
            folder);
    indexer = new Loops(tape, 1);
    indexer.repeat(
        8000, new Engineer(new Connection("admin-index", db, TIMEOUT, data, tape))::reindex);
    follower = Thread.ofPlatform().daemon().start(this::follow);
  }

  public Dataset data() {
    return data;
  }

  static long nanosOf(Instant time) {
    return time.toEpochMilli() * 1_000_000 + EPOCH_TO_MONOTONIC;
  }

  static Resolved resolved(String call, Outcome outcome) {
    return new Resolved(
        call,
        switch (outcome) {
          case Outcome.Committed committed -> committed.commitNumber();
          case Outcome.Aborted _ -> -1;
          case Outcome.Unknown _ -> -2;
        });
  }

  private void follow() {
    try (Database db = Database.connect(options.get())) {
      History.Follower log = db.history().follow(0);
      while (log.position() < followUntil) {
        Connection.insist(() -> log.next(Duration.ofMillis(200)))
            .map(Auditor::describe)
            .ifPresent(tape::add);
      }
    }
  }

  private static Logged describe(Commit commit) {
    boolean isDated = commit.isDated();
    return new Logged(
        commit.number(),
        commit.message(),
        commit.author(),
        isDated ? commit.time().toEpochMilli() : -1,
        isDated ? nanosOf(commit.time()) : -1,
        commit.written(),
        commit.deleted());
  }

  public void stopWriting() throws InterruptedException {
    Loops.requestStop();
    indexer.join();
  }

  /**
   * Resolves all doubts, and reads the present, the log, some of the past and every baseline.
   * Returns the last commit.
   */
  public long readBack() throws IOException, InterruptedException {
    try (Keelson db = Keelson.connect(options.get())) {
      Connection admin = new Connection("admin-end", db, TIMEOUT, data, tape);
      Set<Long> everWritten = new TreeSet<>();
      for (Event event : Tape.readAll(folder)) {
        if (event instanceof Ended ended && ended.outcome().equals(Ended.IN_DOUBT)) {
          tape.add(resolved(ended.call(), db.resolve(ended.detail())));
        } else if (event instanceof Attempt attempt) {
          attempt.steps().stream()
              .filter(step -> step.writes() && step.key().startsWith("b"))
              .forEach(step -> everWritten.add(Long.parseLong(step.key().substring(1))));
        }
      }
      tape.require(
          admin.read(
              run -> {
                run.getAll(List.copyOf(everWritten));
                readWidely(run);
              }),
          Rule.RUN_COMPLETES,
          "the last read");
      History history = admin.history();
      long newest = history.newest();
      followUntil = newest;
      tape.require(
          follower.join(Duration.ofMinutes(1)), Rule.RUN_COMPLETES, "the follower is stuck");
      Historian historian = new Historian(admin);
      listBaselines(history)
          .forEach((name, commit) -> historian.readBaseline(name, commit, Auditor::readWidely));
      long asked = System.nanoTime();
      long oldest = history.oldest();
      tape.add(new Oldest(oldest, Span.since(asked)));
      tape.add(new Count("horizon", oldest));
      try {
        history.commitsAfter(oldest).forEach(commit -> tape.add(new LoggedAgain(describe(commit))));
        // One after another, so that the client reads ahead in large batches.
        LongStream.rangeClosed(Math.max(oldest, newest - 2000) + 1, newest)
            .forEach(historian::listChanges);
        ThreadLocalRandom.current()
            .longs(20, Math.max(data.loaded(), oldest), newest + 1)
            .forEach(commit -> historian.read(commit, Auditor::readWidely));
      } catch (SnapshotTooOldException e) {
        tape.add(new TooOld(oldest + 1, history.oldest()));
      }
      return newest;
    }
  }

  public void listBaselines() {
    try (Database db = Database.connect(options.get())) {
      listBaselines(db.history());
    }
  }

  private Map<String, Long> listBaselines(History history) {
    long asked = System.nanoTime();
    Map<String, Long> commits =
        history.baselines().stream().collect(Collectors.toMap(Baseline::name, Baseline::commit));
    tape.add(new BaselinesListed(commits, Span.since(asked)));
    return commits;
  }

  private static void readWidely(Run run) {
    Stream.of(Pool.BIG, Pool.MID, Pool.HOT, Pool.KILO, Pool.SMALL, Pool.SWEPT)
        .map(run.data::all)
        .forEach(run::getAll);
    new Catalogue(run).readAll();
    new Fittings(run).readAll();
  }
}
