package dev.keelson.bench.features;

import dev.keelson.bench.store.Parallel;
import dev.keelson.client.Database;
import dev.keelson.client.History;
import dev.keelson.client.History.Change;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Makes commits like {@code peak-b}'s, and follows them as another system's feed would. */
final class FollowTimings {
  private static final int WRITERS = 200;
  private static final int CONNECTIONS = 10;
  private static final int HOME_OBJECTS = 6400;
  private static final int WRITES = 6;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private FollowTimings() {}

  static void run(Trial trial) {
    try (Database db = Database.connect(trial.options())) {
      long[][] homes = new long[WRITERS][];
      Parallel.run(WRITERS, 4, writer -> homes[writer] = createHome(db));
      long from = db.history().newest();
      trial.time("write, commits", trial.size(), () -> write(trial, homes, 0));
      Map<Long, Long> marks = new HashMap<>();
      for (String round : new String[] {"follow with changes, commits", "again"}) {
        marks.clear();
        trial.time(round, trial.size(), () -> follow(db.history(), from, trial.size(), marks));
      }
      long present = db.history().newest();
      var live =
          CompletableFuture.runAsync(
              () -> follow(db.history(), present, trial.size(), marks),
              Thread.ofPlatform().daemon()::start);
      trial.time("write beside a follower, commits", trial.size(), () -> write(trial, homes, 1));
      long start = System.nanoTime();
      live.join();
      trial.note("the follower ended %.3f s later".formatted((System.nanoTime() - start) / 1e9));
    }
  }

  private static long[] createHome(Database db) {
    byte[] zeros = new byte[RandomObjects.BYTES];
    return db.update(tx -> LongStream.range(0, HOME_OBJECTS).map(_ -> tx.create(zeros)).toArray());
  }

  private static void write(Trial trial, long[][] homes, int round) {
    Parallel.run(CONNECTIONS, CONNECTIONS, connection -> write(trial, homes, round, connection));
  }

  private static void write(Trial trial, long[][] homes, int round, int connection) {
    int writers = WRITERS / CONNECTIONS;
    try (Database db = Database.connect(trial.options())) {
      Parallel.run(
          writers,
          writers,
          own -> {
            int writer = connection * writers + own;
            var random = new SplittableRandom((long) round * WRITERS + writer);
            for (int commit = writer; commit < trial.size(); commit += WRITERS) {
              int[] places = random.ints(0, HOME_OBJECTS).distinct().limit(WRITES).toArray();
              db.write(
                  tx -> {
                    for (int place : places) {
                      byte[] value = new byte[RandomObjects.BYTES];
                      random.nextBytes(value);
                      tx.put(homes[writer][place], value);
                    }
                  });
            }
          });
    }
  }

  /** Each change must begin with what the one before it left. */
  private static void follow(History history, long from, int commits, Map<Long, Long> marks) {
    History.Follower follower = history.follow(from);
    long changes = 0;
    for (int i = 0; i < commits; i++) {
      for (Change change : history.changes(follower.next(PATIENCE).orElseThrow().number())) {
        Long last = marks.put(change.id(), markOf(change.after()));
        Trial.check(markOf(change.before()), last == null ? 0 : last);
        changes++;
      }
    }
    Trial.check(changes, (long) WRITES * commits);
  }

  private static long markOf(byte @Nullable [] value) {
    return value == null ? -1 : ByteBuffer.wrap(value).getLong();
  }
}
