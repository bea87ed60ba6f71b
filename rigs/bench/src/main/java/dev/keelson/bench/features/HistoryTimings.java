package dev.keelson.bench.features;

import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.Restore;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Loads objects of 400 bytes, changes them all twice and one of them often, and restarts the nodes,
 * so that the past is on disk. Then it reads the past, undoes, backs up and restores.
 */
final class HistoryTimings {
  private static final int VALUE_BYTES = 400;
  private static final int BATCH = 20_000;
  private static final int SMALL_COMMITS = 2000;
  private static final int SAMPLES = 200;
  private static final Meter SILENT = (_, _) -> {};

  private final Trial trial;
  private final Database db;
  private final History history;
  private final long[] ids;

  private HistoryTimings(Trial trial, Database db) {
    this.trial = trial;
    this.db = db;
    history = db.history();
    ids = new long[trial.size()];
  }

  static void run(Trial trial, LocalCluster cluster) throws IOException {
    try (Database db = Database.connect(trial.options())) {
      new HistoryTimings(trial, db).run(cluster);
    }
  }

  private void run(LocalCluster cluster) throws IOException {
    writeAll(0);
    writeAll(1);
    long middle = history.newest();
    Instant then = Instant.now();
    for (int i = 0; i < SMALL_COMMITS; i++) {
      int round = 3 + i;
      db.write(tx -> tx.put(ids[0], value(round)));
    }
    writeAll(2);
    cluster.stop();
    cluster.start();
    cluster.awaitReady(Duration.ofMinutes(1));
    readThePast(middle, then);

    Path full = trial.folder().resolve("full");
    Path changes = trial.folder().resolve("changes");
    backUp("back up, objects", ids.length, full, null);
    long small = db.write(tx -> tx.delete(ids[0]));
    trial.time("undo a commit of one object", 1, () -> history.undo(small));
    int many = Math.min(ids.length, 100_000);
    long large = db.write(tx -> Arrays.stream(ids, 0, many).forEach(tx::delete));
    trial.time("undo a deletion of many, objects", many, () -> history.undo(large));
    backUp("back up the changes, objects", many, changes, full);
    cluster.stop();
    restore(List.of(full, changes), ids.length + many);
  }

  private void readThePast(long middle, Instant then) {
    long newest = history.newest();
    trial.timeWarm(
        "find the commit of a time", 1, () -> Trial.check(history.commitAt(then), middle));
    trial.timeWarm(
        "read the whole log, commits",
        newest,
        () -> Trial.check(history.commitsAfter(0).count(), newest));
    trial.time(
        "list an object's versions",
        SMALL_COMMITS + 3,
        () -> Trial.check(history.versions(ids[0]).count(), SMALL_COMMITS + 3));
    SplittableRandom random = new SplittableRandom(1);
    trial.timeWarm(
        "open the past and read one object",
        SAMPLES,
        () -> {
          for (int i = 0; i < SAMPLES; i++) {
            try (Snapshot past = history.asOf(middle)) {
              Trial.check(roundOf(past.get(ids[random.nextInt(ids.length)])), 1);
            }
          }
        });
    trial.time(
        "scan the past, objects",
        ids.length,
        () -> {
          long[] sum = {0};
          try (Snapshot past = history.asOf(middle)) {
            past.scan((_, value) -> sum[0] += roundOf(value));
          }
          Trial.check(sum[0], ids.length);
        });
  }

  private void backUp(String what, long objects, Path file, @Nullable Path base) {
    trial.time(
        what,
        objects,
        () -> {
          try {
            Trial.check(
                Backup.take(trial.options(), file, base, SILENT, _ -> {}).end().objects(), objects);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void restore(List<Path> files, long objects) {
    try (LocalCluster target =
        LocalCluster.create(trial.folder().resolve("target"), LocalCluster.Spec.of(3))) {
      target.start();
      target.awaitReady(Duration.ofMinutes(1));
      trial.time(
          "check and restore both, objects",
          objects,
          () -> {
            try {
              Restore.of(files, SILENT).into(target.clientOptions(), SILENT);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
      try (Database restored = Database.connect(target.clientOptions().withRehearsal(true));
          Snapshot all = restored.snapshot()) {
        LongStream.Builder rounds = LongStream.builder();
        all.scan((_, value) -> rounds.add(roundOf(value)));
        Trial.check(rounds.build().sum(), 2L * ids.length);
      }
    }
  }

  /** Round 0 creates them. */
  private void writeAll(int round) {
    byte[] value = value(round);
    for (int start = 0; start < ids.length; start += BATCH) {
      int from = start;
      int to = Math.min(ids.length, start + BATCH);
      db.write(
          tx -> {
            if (round == 0) {
              IntStream.range(from, to).forEach(i -> ids[i] = tx.create(value));
            } else {
              tx.prefetch(Arrays.copyOfRange(ids, from, to));
              IntStream.range(from, to).forEach(i -> tx.put(ids[i], value));
            }
          });
    }
  }

  private static byte[] value(int round) {
    return ByteBuffer.allocate(VALUE_BYTES).putInt(round).array();
  }

  private static int roundOf(byte @Nullable [] value) {
    return value == null ? -1 : ByteBuffer.wrap(value).getInt();
  }
}
