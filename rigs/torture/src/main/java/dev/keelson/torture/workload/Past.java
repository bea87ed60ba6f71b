package dev.keelson.torture.workload;

import dev.keelson.client.Commit;
import dev.keelson.client.History;
import dev.keelson.client.Snapshot;
import dev.keelson.torture.history.Event;
import dev.keelson.torture.history.Event.Span;
import dev.keelson.torture.history.HistoryFile;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Puts questions to the database's history, and records the answers for the checker. */
final class Past {
  private final Recorder recorder;
  private final HistoryFile record;
  private final History history;
  private final Dataset data;
  private final Set<Long> known;
  private final List<Long> answered = new ArrayList<>();

  /** The commit that created the dataset. */
  final long birth;

  Past(Recorder recorder, Dataset data, long birth) {
    this.recorder = recorder;
    this.record = recorder.history;
    this.history = recorder.database.history();
    this.data = data;
    this.birth = birth;
    this.known = Arrays.stream(data.all()).boxed().collect(Collectors.toSet());
  }

  /** Reads the hot lists, which lie on every shard, and those that the commit wrote. */
  private void read(long number, long[] written) {
    try (Snapshot past = history.asOf(number)) {
      long[] keys =
          LongStream.concat(
                  Arrays.stream(written).filter(known::contains), Arrays.stream(data.hot()))
              .toArray();
      // Only the first read may find that the history does not reach so far. A hint need not read.
      var _ = past.getMany(keys);
      recorder.observe(
          attempt -> {
            record.add(new Event.ReadAsOf(attempt.id, number));
            attempt.readMany(past, keys);
          });
    }
  }

  void readAll(long number) {
    read(number, data.all());
  }

  /** Looks a commit up in the log, and reads the database as it left it. */
  void readCommit(long number) {
    read(number, note(history.commit(number)));
  }

  /** Returns the objects that it wrote or deleted. */
  long[] note(Commit commit) {
    long[] keys =
        Stream.concat(commit.written().stream(), commit.deleted().stream())
            .mapToLong(id -> id)
            .sorted()
            .toArray();
    long millis = commit.isDated() ? commit.time().toEpochMilli() : Event.Logged.UNDATED;
    record.add(new Event.Logged(commit.number(), millis, keys));
    return keys;
  }

  /** Asks for the last commit by a time on the record's clock. */
  void findCommitAt(long micros) {
    long millis = micros / 1000;
    long asked = record.now();
    try {
      record.add(new Event.TimeFound(millis, history.commitAt(Instant.ofEpochMilli(millis))));
      answered.add(millis);
    } catch (IllegalArgumentException e) {
      record.add(new Event.TimeRefused(millis, new Span(asked, record.now()), e.toString()));
    }
  }

  /** Asks for a time that was answered before, which therefore must not be refused. */
  void askAgain(RandomGenerator random) {
    if (!answered.isEmpty()) {
      long millis = answered.get(random.nextInt(answered.size()));
      record.add(new Event.TimeFound(millis, history.commitAt(Instant.ofEpochMilli(millis))));
    }
  }
}
