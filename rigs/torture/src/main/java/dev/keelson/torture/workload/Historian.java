package dev.keelson.torture.workload;

import static dev.keelson.torture.workload.Expectations.require;

import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UnavailableException;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Span;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Follows the log, reads commits of any age, lists versions, and undoes its own. What it learns of
 * the past goes to the checker. So does each read that is too old.
 */
final class Historian {
  private static final long PAUSE_MILLIS = 200;
  private static final int FOLLOWED_COMMITS = 2000;
  private static final int LISTED_VERSIONS = 40;

  private final Recorder recorder;
  private final Past past;
  private final long started;
  private final Database database;
  private final Dataset data;
  private final RandomGenerator random;
  private long position = -1;

  Historian(Recorder recorder, Dataset data, long birth, RandomGenerator random) {
    this.recorder = recorder;
    this.database = recorder.database;
    this.data = data;
    this.past = new Past(recorder, data, birth);
    this.started = recorder.history.now();
    this.random = random;
  }

  void round() throws InterruptedException {
    Thread.sleep(PAUSE_MILLIS);
    History history = database.history();
    position = position < 0 ? history.newest() : position;
    long needed = position;
    try {
      follow(history);
      past.findCommitAt(recorder.history.now());
      undo(history);
    } catch (SnapshotTooOldException e) {
      noteTooOld(needed);
      return;
    }
    askAboutOldCommits(history);
  }

  private void askAboutOldCommits(History history) {
    long called = recorder.history.now();
    long needed = 0;
    try {
      listVersions(history, data.hot()[random.nextInt(data.hot().length)]);
      long number = random.nextLong(past.birth, position + 1);
      needed = number - 1;
      past.readCommit(number);
      needed = 0;
      past.findCommitAt(random.nextLong(started, recorder.history.now()));
      past.askAgain(random);
    } catch (SnapshotTooOldException e) {
      noteTooOld(needed);
    } catch (UnavailableException e) {
      Span span = new Span(called, recorder.history.now());
      recorder.history.add(new Event.PastUnavailable(span, e.toString()));
    }
  }

  private void noteTooOld(long needed) {
    recorder.history.add(new Event.TooOld(needed));
    position = -1;
  }

  private void follow(History history) {
    History.Follower follower = history.follow(position);
    for (int i = 0;
        i < FOLLOWED_COMMITS && follower.next(Duration.ZERO).orElse(null) instanceof Commit commit;
        i++) {
      require(commit.number() == ++position, "The log skips or repeats at " + commit);
      if (i == 0) {
        past.note(commit);
      }
    }
  }

  /**
   * Each version is of a commit that wrote the object, and none is skipped before a sampled one.
   */
  private void listVersions(History history, long key) {
    List<History.Revision> versions = history.versions(key).limit(LISTED_VERSIONS).toList();
    for (History.Revision version : versions) {
      require(
          version.commit().stream()
              .allMatch(
                  commit -> commit.number() == version.number() && commit.written().contains(key)),
          key + " was not written by commit " + version.number());
    }
    if (versions.size() > 1) {
      int sampled = random.nextInt(1, versions.size());
      History.Revision earlier = versions.get(sampled);
      try (Snapshot then = history.asOf(versions.get(sampled - 1).number() - 1)) {
        require(
            then.version(key) == earlier.number() && Arrays.equals(then.get(key), earlier.value()),
            key + " has another version after " + earlier.number());
      }
    }
  }

  /** On an object that nobody else knows of. */
  private void undo(History history) {
    byte[] value = Value.first(random.nextLong(), 100).bytes();
    String message = "Delete " + random.nextLong();
    long id = database.update(tx -> tx.create(value));
    long deletion =
        database.write(
            tx -> {
              tx.delete(id);
              tx.setMessage(message);
            });
    require(history.commit(deletion).message().equals(message), "A message is lost: " + message);
    long undone = history.undo(deletion);
    require(Arrays.equals(database.read(view -> view.get(id)), value), "Undo lost " + id);
    history.undo(undone);
    require(database.read(view -> view.get(id) == null), "Undo did not delete " + id);
  }
}
