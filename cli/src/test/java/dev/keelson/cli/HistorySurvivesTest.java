package dev.keelson.cli;

import static dev.keelson.cli.Clusters.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.console.Progress;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.UndoIncompleteException;
import dev.keelson.objects.Index;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Sum;
import dev.keelson.server.node.WallClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes whose disks are replaced as the manual says, and whose clocks are wrong. */
@Timeout(300)
class HistorySurvivesTest {
  private static final LocalCluster.Spec LIMITED = Clusters.small(3).withDiskLimitBytes(1L << 30);

  @TempDir Path folder;

  @Test
  void theHistorySurvivesAnEmptyDiskInEachNodeOnceStatusSaysHealthy() throws IOException {
    try (LocalCluster cluster = Clusters.started(folder.resolve("cluster"), Clusters.small(3));
        Database db = Database.connect(cluster.clientOptions())) {
      long id = db.update(tx -> tx.create(value(1)));
      for (int number = 2; number <= 100; number++) {
        overwrite(db, number, id);
      }
      replaceEachDisk(cluster);

      assertThat(db.history().oldest()).isZero();
      assertThat(db.history().commitsAfter(0).count()).isEqualTo(100);
      for (int number = 1; number <= 100; number++) {
        try (Snapshot past = db.history().asOf(number)) {
          assertThat(past.get(id)).isEqualTo(value(number));
        }
      }
    }
  }

  @Test
  void aSnapshotOlderThanTheHistorySurvivesThatToo() throws IOException {
    try (LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), LIMITED)) {
      startWithShortHistory(cluster, 2);
      try (Database db = Database.connect(cluster.clientOptions())) {
        long[] ids =
            db.update(tx -> LongStream.range(0, 100).map(_ -> tx.createApart(value(1))).toArray());
        overwrite(db, 2, ids);
        try (Snapshot snapshot = db.snapshot()) {
          for (int round = 3; db.history().oldest() < 20; round++) {
            overwrite(db, round, ids);
          }
          replaceEachDisk(cluster);

          List<Byte> seen = new ArrayList<>();
          snapshot.scan((_, value) -> seen.add(value[0]));
          assertThat(seen).hasSize(ids.length).containsOnly((byte) 2);
        }
      }
    }
  }

  @Test
  void aLargeUndoThatHasStoppedEndsOnceTheHistoryHasDroppedItsCommit() throws IOException {
    LocalCluster.Spec spec = Clusters.small(1).withDiskLimitBytes(4L << 30).withHeapMegabytes(1024);
    try (LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), spec)) {
      startWithShortHistory(cluster, 5);
      try (Keelson typed = Keelson.connect(cluster.clientOptions());
          Database colleague = Database.connect(cluster.clientOptions())) {
        Database db = typed.raw();
        Sum count = typed.update(tx -> tx.createSum());
        long note = db.update(tx -> tx.create(value(1)));
        long[] large =
            LongStream.range(0, 50)
                .map(_ -> db.update(tx -> tx.createApart(new byte[1_400_000])))
                .toArray();
        Index<Long, Note> kept = indexOf(typed, large);
        Index<Long, Note> deleted = indexOf(typed, large);
        long mistake =
            typed.write(
                tx -> {
                  LongStream.of(large).forEach(id -> kept.remove(tx, id));
                  deleted.delete(tx);
                  LongStream.of(large).forEach(tx.raw()::delete);
                  tx.raw().put(note, value(2));
                  tx.raw().setRoot("note", note);
                  count.add(tx, -50);
                });
        try (var _ = colleague.lock(note);
            Database hasty =
                Database.connect(cluster.clientOptions().withTimeout(Duration.ofSeconds(8)))) {
          assertThatThrownBy(() -> hasty.history().undo(mistake))
              .isInstanceOf(UndoIncompleteException.class);
        }
        long parts = db.history().newest();
        long edited =
            LongStream.of(large)
                .filter(id -> db.read(view -> view.get(id) != null))
                .min()
                .orElseThrow();
        overwrite(db, 3, edited);
        typed.write(
            tx -> {
              count.add(tx, 7);
              List.of(kept, deleted).forEach(index -> index.remove(tx, edited));
            });
        long busy = db.update(tx -> tx.createApart(value(1)));
        Random random = new Random(1);
        while (db.history().oldest() <= parts + 2) {
          byte[] noise = new byte[2_000_000];
          random.nextBytes(noise);
          db.write(tx -> tx.overwrite(busy, noise));
        }

        db.history().undo(mistake);

        assertThat(LongStream.of(large)).allMatch(id -> db.read(view -> view.get(id) != null));
        assertThat(db.<byte[]>read(view -> view.get(edited))).isEqualTo(value(3));
        assertThat(db.<byte[]>read(view -> view.get(note))).isEqualTo(value(1));
        assertThat(db.<Map<String, Long>>read(view -> view.roots())).isEmpty();
        assertThat(typed.<Long>read(count::get)).isEqualTo(7);
        for (Index<Long, Note> index : List.of(kept, deleted)) {
          assertThat(typed.<List<Long>>read(v -> index.entries(v).map(Map.Entry::getKey).toList()))
              .hasSize(large.length - 1)
              .doesNotContain(edited);
        }
        assertThat(db.history().baselines()).isEmpty();
        assertThatThrownBy(() -> db.history().undo(mistake))
            .isInstanceOf(SnapshotTooOldException.class);
      }
    }
  }

  record Note() {}

  private static Index<Long, Note> indexOf(Keelson db, long[] ids) {
    return db.update(
        tx -> {
          Index<Long, Note> index = tx.createIndex(Long.class, Note.class);
          LongStream.of(ids).forEach(id -> index.put(tx, id, Ref.of(Note.class, id)));
          return index;
        });
  }

  @Test
  void aBackupStartsAgainIfOnlyADeadNodeMayHaveItsCommit() throws IOException {
    Path file = folder.resolve("backup");
    try (LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), LIMITED)) {
      startWithShortHistory(cluster, 2);
      try (Database db = Database.connect(cluster.clientOptions())) {
        long[] ids =
            db.update(tx -> LongStream.range(0, 600).map(_ -> tx.createApart(value(1))).toArray());
        Meter interrupting =
            (_, _) -> {
              throw new CommandException("interrupted");
            };
        assertThatThrownBy(
                () -> Backup.take(cluster.clientOptions(), file, null, interrupting, _ -> {}))
            .hasMessage("interrupted");
        for (int round = 2; db.history().oldest() < 2; round++) {
          overwrite(db, round, ids);
        }
        cluster.kill(3);

        List<String> notes = new ArrayList<>();
        Backup.take(cluster.clientOptions(), file, null, (_, _) -> {}, notes::add);
        assertThat(notes).last().asString().contains("Starting again");
        assertThat(file).exists();
      }
    }
  }

  @Test
  void aFastClockMisdatesNothingAndTheLogShowsWhichCommitsHaveATime() throws IOException {
    Path clocks = Files.createDirectory(folder.resolve("clocks"));
    List<String> options =
        List.of("-XX:TieredStopAtLevel=1", "-D" + WallClock.PROPERTY + "=" + clocks);
    try (LocalCluster cluster =
            Clusters.started(folder.resolve("cluster"), Clusters.small(3).withJvmOptions(options));
        Database db = Database.connect(cluster.clientOptions())) {
      long id = db.update(tx -> tx.create(value(1)));
      int leader = cluster.awaitReady(PATIENCE, Progress.silent()).leader();
      Files.move(
          Files.writeString(clocks.resolve("new"), "" + Duration.ofMinutes(5).toMillis()),
          clocks.resolve("" + cluster.pid(leader)),
          StandardCopyOption.ATOMIC_MOVE);
      Map<Long, Instant> times = new TreeMap<>();
      for (long number = 2; number <= 10; number++) {
        overwrite(db, (int) number, id);
        Instant time = db.history().commit(number).time();
        assertThat(time).isBefore(Instant.now().plusSeconds(60));
        assertThat(db.history().commitAt(time)).isEqualTo(number);
        times.put(number, time);
      }
      times.forEach((number, time) -> assertThat(db.history().commitAt(time)).isEqualTo(number));

      List<String> lines = log(cluster, "0").succeeds().lines().toList();
      String printed = lines.get(7).split(" +", -1)[1];
      assertThat(log(cluster, printed).succeeds().lines()).isEqualTo(lines.subList(8, 10));
      log(cluster, Instant.now().plus(Duration.ofDays(1)).toString()).failsWith("not come yet");

      // Of two clocks that disagree, nothing tells which is right.
      cluster.kill(leader % 3 + 1);
      long undated;
      do {
        undated = db.write(tx -> tx.overwrite(id, value(0)));
      } while (db.history().commit(undated).isDated());
      assertThat(log(cluster, "" + (undated - 1)).succeeds()).startsWith(undated + "  undated  ");
      log(cluster, Instant.now().toString()).failsWith("too few of the servers' clocks");
      times.forEach((number, time) -> assertThat(db.history().commitAt(time)).isEqualTo(number));
    }
  }

  private static void startWithShortHistory(LocalCluster cluster, int percent) throws IOException {
    for (int node : cluster.nodes()) {
      Path config = cluster.folder().configFile(node);
      String others = Files.readString(config).replaceAll("(?m)^history_disk_percent.*$", "");
      Files.writeString(config, "history_disk_percent = " + percent + "\n" + others);
    }
    cluster.start();
    cluster.awaitReady(PATIENCE);
  }

  private static Run log(LocalCluster cluster, String since) {
    List<String> arguments = new ArrayList<>(List.of("log", "--since=" + since));
    arguments.addAll(Clusters.at(cluster));
    return Run.keelson(arguments.toArray());
  }

  private void replaceEachDisk(LocalCluster cluster) throws IOException {
    for (int node : cluster.nodes()) {
      cluster.kill(node);
      Files.move(cluster.dataFolder(node), folder.resolve("lost-" + node));
      cluster.start(node);
      cluster.awaitReady(PATIENCE);
    }
  }

  private static void overwrite(Database db, int round, long... ids) {
    db.write(tx -> LongStream.of(ids).forEach(id -> tx.overwrite(id, value(round))));
  }

  private static byte[] value(int round) {
    byte[] value = new byte[10_000];
    Arrays.fill(value, (byte) round);
    return value;
  }
}
