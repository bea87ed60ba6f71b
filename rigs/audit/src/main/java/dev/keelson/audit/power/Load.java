package dev.keelson.audit.power;

import dev.keelson.audit.load.Chance;
import dev.keelson.cli.backup.BackupReader;
import dev.keelson.client.Claim;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The writers, a keeper of baselines, and the check of all that was acknowledged to them. */
final class Load {
  /** Which commits there are, beside small and deferred ones. */
  enum Weight {
    LIGHT,
    STAGED,
    BULK
  }

  private static final int BASELINES = 4;

  final Trial trial;
  private final List<Writer> writers = new ArrayList<>();
  private final ReentrantReadWriteLock pause = new ReentrantReadWriteLock(true);
  private final NavigableMap<Long, Writer.Done> record = new ConcurrentSkipListMap<>();
  private final NavigableMap<Long, Writer.Done> baselines = new ConcurrentSkipListMap<>();
  private final Database keeper;
  private volatile boolean ended;

  Load(Trial trial, ClientOptions options, Weight weight) {
    this.trial = trial;
    keeper = Database.connect(options);
    long hot = keeper.update(tx -> tx.createApart(new byte[64]));
    employ(options, 40, 3, 0);
    employ(options, 600, 5, 0);
    employ(options, 40, 5, hot);
    employ(options, 40, 5, hot);
    if (weight == Weight.STAGED) {
      employ(options, 30_000, 15, 0);
      employ(options, 1_200_000, 300, 0);
      repeat(this::keepBaseline, 1500);
    } else if (weight == Weight.BULK) {
      for (int i = 0; i < 3; i++) {
        employ(options, 16 << 20, 50, 0);
      }
    }
  }

  private void employ(ClientOptions options, int size, int restMillis, long hot) {
    writers.add(new Writer(this, options, writers.size(), size, hot));
    repeat(writers.getLast()::work, restMillis);
  }

  private void repeat(Runnable work, int restMillis) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              while (!ended) {
                pause.readLock().lock();
                try {
                  if (!ended) {
                    work.run();
                  }
                } catch (KeelsonException noEffect) {
                  // The next commit and the check find out if it had one.
                } catch (RuntimeException e) {
                  trial.require(ended, e.toString());
                } finally {
                  pause.readLock().unlock();
                }
                Chance.sleep(ThreadLocalRandom.current().nextInt(2 * restMillis));
              }
            });
  }

  void onAcknowledged(Writer.Done done) {
    trial.require(
        record.put(done.number(), done) == null, "two commits have number " + done.number());
    trial.count("commits", 1);
  }

  long lastAcknowledged() {
    return record.lastKey();
  }

  private void keepBaseline() {
    if (baselines.size() > BASELINES) {
      keeper.history().drop("at " + baselines.pollFirstEntry().getKey());
    }
    if (!record.isEmpty()) {
      Writer.Done done = record.lastEntry().getValue();
      keeper.history().keep("at " + done.number(), done.number());
      baselines.put(done.number(), done);
    }
  }

  /** Stops the writers between commits, and compares what a new client reads with the record. */
  void check(ClientOptions options, boolean hasHistoryAndClaims) throws InterruptedException {
    if (!pause.writeLock().tryLock(90, TimeUnit.SECONDS)) {
      throw new IllegalStateException("A writer has been in doubt for 90 s");
    }
    try (Database db = Database.connect(options)) {
      try (Snapshot now = db.snapshot()) {
        writers.forEach(writer -> writer.checkObjects(now));
      }
      for (Writer.Done done : baselines.values()) {
        try (Snapshot then = db.history().asOf("at " + done.number())) {
          trial.require(done.isShownBy(then), "the baseline at " + done.number() + " is wrong");
          trial.count("baselines compared", 1);
        }
      }
      if (hasHistoryAndClaims && !record.isEmpty()) {
        Set<String> claims = db.claims().stream().map(Claim::name).collect(Collectors.toSet());
        writers.forEach(writer -> writer.checkClaims(claims));
        checkPast(db.history());
      }
    } finally {
      pause.writeLock().unlock();
    }
  }

  private void checkPast(History history) {
    trial.require(history.oldest() <= record.firstKey(), "the history has lost its start");
    trial.require(history.newest() >= record.lastKey(), "the history has lost its end");
    List<Writer.Done> newestFirst = List.copyOf(record.descendingMap().values());
    int count = newestFirst.size();
    Stream.of(
            IntStream.range(0, Math.min(10, count)),
            ThreadLocalRandom.current().ints(30, 0, Math.min(1500, count)),
            ThreadLocalRandom.current().ints(30, 0, count))
        .flatMapToInt(ages -> ages)
        .mapToObj(newestFirst::get)
        .forEach(
            done -> {
              try (Snapshot then = history.asOf(done.number())) {
                trial.require(done.isShownBy(then), "asOf(" + done.number() + ") is wrong");
                trial.count("past commits compared", 1);
              }
            });
    long from = newestFirst.get(Math.min(3000, count) - 1).number();
    Set<Long> missing = new TreeSet<>(record.tailMap(from).keySet());
    history
        .commitsAfter(from - 1)
        .forEach(
            commit -> {
              Writer.Done done = record.get(commit.number());
              missing.remove(commit.number());
              trial.require(
                  commit.message().equals(done == null ? "" : done.message()),
                  "the log has " + commit + ", which was not acknowledged");
            });
    trial.require(missing.isEmpty(), "the log lacks " + missing.size() + " commits");
  }

  /**
   * A backup must hold exactly the state after its commit, which must be this one or a later one.
   */
  void checkBackup(Path file, long least) throws IOException {
    long number = BackupReader.verify(file, (_, _) -> {}).header().commitNumber();
    trial.require(
        number >= least,
        "the backup is of commit " + number + ", but " + least + " was acknowledged");
    Map<Long, Writer.Value> wanted = new HashMap<>();
    record
        .values()
        .forEach(
            done -> done.writes().keySet().forEach(id -> wanted.put(id, Writer.Value.DELETED)));
    record.headMap(number, true).values().forEach(done -> wanted.putAll(done.writes()));
    // The baselines come first, and each later stage has only what has changed.
    Map<Long, byte[]> found = new HashMap<>();
    try (var reader = BackupReader.open(file, (_, _) -> {})) {
      reader
          .batches()
          .forEach(
              batch -> {
                batch.items().forEach(item -> found.put(item.id(), item.value()));
                Arrays.stream(batch.deleted()).forEach(found::remove);
              });
    }
    found.forEach(
        (id, bytes) -> {
          if (wanted.remove(id) instanceof Writer.Value value) {
            trial.require(
                value.is(bytes), "the backup of commit " + number + " has a wrong object");
            trial.count("objects compared", 1);
          }
        });
    trial.require(
        wanted.values().stream().allMatch(Writer.Value.DELETED::equals),
        "the backup of commit " + number + " lacks objects");
  }

  void end() throws InterruptedException {
    ended = true;
    if (pause.writeLock().tryLock(40, TimeUnit.SECONDS)) {
      pause.writeLock().unlock();
    }
    writers.forEach(writer -> writer.db.close());
    keeper.close();
  }
}
