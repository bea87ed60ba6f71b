package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.KeyIndex;
import dev.keelson.objects.ObjectHistory.Difference;
import dev.keelson.objects.Ref;
import dev.keelson.testkit.TestDatabase;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log, the past, undo, and the backups that build on an earlier one. */
class HistoryCommandsTest {
  record Valve() {}

  record Pipe(int bore) {}

  @TempDir Path folder;
  @AutoClose final TestDatabase source = TestDatabase.start();
  final Database database = source.connect(source.options().withName("ann"));
  final String cluster = at(source);

  @Test
  void aDiffListsATablesMembersAndNotItsIndexNodes() {
    Keelson db = Keelson.of(database);
    var pipes =
        db.update(tx -> tx.createTable(Pipe.class, KeyIndex.of(Pipe.class, "bore", Integer.class)));
    long empty = db.history().newest();
    Ref<Pipe> pipe = db.update(tx -> pipes.create(tx, new Pipe(80)));
    assertThat(keelson("diff", empty, cluster).succeeds().lines())
        .containsExactly("added " + pipe.id() + " Pipe");
  }

  @Test
  void baselinesAreKeptReadComparedExportedAndDropped() throws IOException {
    Keelson db = Keelson.of(database);
    Ref<Pipe> pipe = db.update(tx -> tx.create(new Pipe(80)));
    Ref<Valve> valve = db.update(tx -> tx.create(new Valve()));
    assertThat(keelson("baseline", "keep", "3d", cluster).succeeds()).contains("Commit 2");
    db.write(
        tx -> {
          tx.put(pipe, new Pipe(100));
          tx.delete(valve);
        });
    db.history().keep("as built\u001b[2J");

    keelson("baseline", "keep", "3d", cluster).failsWith("already names commit 2");
    keelson("baseline", "keep", " ", cluster).failsWith("needs a name");
    assertThat(keelson("baseline", "list", cluster).succeeds())
        .containsSubsequence("3d", "ann", "as built")
        .doesNotContain("\u001b");
    assertThat(keelson("baseline", "list", "--json", cluster).succeeds())
        .startsWith("{\"name\":\"3d\",\"commit\":2,");
    assertThat(keelson("get", pipe.id(), "--at", "baseline:3d", cluster).succeeds())
        .contains("\": 80");
    keelson("get", pipe.id(), "--at", "baseline:4d", cluster).failsWith("no baseline");
    assertThat(keelson("diff", "baseline:3d", cluster).succeeds().lines())
        .containsExactlyInAnyOrder(
            "changed " + pipe.id() + " Pipe", "removed " + valve.id() + " Valve");
    assertThat(keelson("diff", 3, "baseline:3d", "--values", cluster).succeeds())
        .contains("added " + valve.id())
        .containsSubsequence("- {", ":100", "+ {", ":80");
    assertThat(db.history().between("3d", "as built\u001b[2J", Pipe.class))
        .containsExactly(
            new Difference<>(pipe, Optional.of(new Pipe(80)), Optional.of(new Pipe(100))));
    Path export = folder.resolve("3d.jsonl");
    keelson("export", export, "--at", "baseline:3d", cluster).succeeds();
    assertThat(Files.readString(export)).contains(":80", "Valve").doesNotContain(":100}");
    assertThat(keelson("backup", folder.resolve("backup"), cluster).succeeds())
        .contains("With 2 baselines.");

    keelson("baseline", "drop", "3d", cluster).succeeds();
    keelson("baseline", "drop", "3d", cluster).failsWith("no baseline");
    assertThat(keelson("status", cluster).out())
        .contains("to the state at commit 0. Baselines: 1.");
  }

  @Test
  void openSnapshotsAreListedByClient() {
    try (var _ = database.history().asOf(0)) {
      String row = keelson("pins", cluster).succeeds().lines().toList().getLast();
      assertThat(row).endsWith("ann");
      assertThat(keelson("pins", "--drop", row.substring(0, 16), cluster).succeeds())
          .contains("Ended");
      keelson("pins", "--drop", "ann", cluster).failsWith("no snapshots open");
    }
  }

  @Test
  void aMistakeIsFoundLookedAtAndUndone() throws InterruptedException {
    Keelson db = Keelson.of(database);
    Ref<Pipe> pipe = db.update(tx -> tx.create(new Pipe(80)));
    Thread.sleep(5);
    Instant then = Instant.now();
    Thread.sleep(5);
    db.write(tx -> tx.put(pipe, new Pipe(100)));
    db.write(
        tx -> {
          tx.delete(pipe);
          tx.setMessage("Tidy\n9  up\u001b[2J");
        });

    assertThat(keelson("log", cluster).succeeds().lines())
        .hasSize(3)
        .last()
        .asString()
        .matches("3  \\S+Z  ann  deleted " + pipe.id() + "  \"Tidy 9  up \\[2J\"");
    assertThat(keelson("log", pipe.id(), cluster).succeeds())
        .containsSubsequence("created", "changed", "deleted");
    assertThat(keelson("log", "--json", "--since", then, "-n", 1, cluster).succeeds())
        .startsWith("{\"commit\":3,")
        .contains("\"deleted\":[" + pipe.id() + "]", "Tidy\\n9");
    assertThat(keelson("get", pipe.id(), "--at", 2, cluster).succeeds()).contains("100");
    assertThat(keelson("get", pipe.id(), "--at", then, cluster).succeeds()).contains("\": 80");
    keelson("get", pipe.id(), "--at", "9d", cluster).failsWith("does not reach back");
    assertThat(keelson("log", "--since", "2020-02-29", cluster).succeeds().lines()).hasSize(3);
    keelson("log", "--since", "2021-02-29", cluster).failsWith("a commit number");
    assertThat(db.history().changes(3, Pipe.class))
        .containsExactly(new Difference<>(pipe, Optional.of(new Pipe(100)), Optional.empty()));
    assertThat(db.history().changes(3, Valve.class)).isEmpty();
    keelson("get", pipe.id(), "--at", 4, cluster).failsWith("no commit 4");
    keelson("get", pipe.id(), "--at", "yesterday", cluster).failsWith("a commit number");

    keelson("undo", 2, cluster).failsWith("object " + pipe.id());
    assertThat(keelson("undo", 3, cluster).succeeds()).contains("Commit 4 undid commit 3");
    assertThat(db.history().versions(pipe).map(version -> version.value().map(Pipe::bore)))
        .map(bore -> bore.orElse(0))
        .containsExactly(100, 0, 100, 80);
  }

  @Test
  void incrementalBackupsRestoreWhatWasThereAtTheLast() {
    Path full = folder.resolve("full");
    Path first = folder.resolve("first");
    Path second = folder.resolve("second");
    long[] ids = load(300, 100);
    long early = database.write(tx -> tx.delete(ids[0]));
    keelson("backup", full, cluster).succeeds();
    database.write(tx -> tx.put(ids[1], new byte[] {1}));
    long deletion = database.write(tx -> tx.delete(ids[2]));
    database.write(tx -> tx.delete(ids[3]));
    assertThat(keelson("backup", first, "--since", full, cluster).succeeds())
        .contains(" 3 changes");
    database.history().undo(deletion);
    database.history().undo(early);
    database.write(tx -> tx.setRoot("new", tx.createApart(new byte[5])));
    keelson("backup", second, "--since", first, cluster).succeeds();

    try (TestDatabase target = TestDatabase.start()) {
      keelson("backup", folder.resolve("x"), "--since", full, at(target))
          .failsWith("this database");
      keelson("restore", first, at(target)).failsWith("builds on");
      keelson("restore", full, second, at(target)).failsWith("does not build on");
      Map<Long, ByteBuffer> original = everything(database);
      source.stopNode(1);
      keelson("restore", "--promote", GONE, full, first, second, at(target)).succeeds();
      Database restored = target.connect();
      assertThat(everything(restored)).isEqualTo(original);
      assertThat(restored.<Map<String, Long>>read(view -> view.roots())).containsOnlyKeys("new");

      // The commits that loaded it show states that never were.
      target.stopNode(1);
      target.startNode(1);
      long last = restored.history().newest();
      assertThat(restored.history().oldest()).isEqualTo(last);
      assertThat(restored.history().commitAt(Instant.now())).isEqualTo(last);
      assertThat(keelson("log", at(target)).succeeds()).isEmpty();
      keelson("get", ids[1], "--at", last, at(target)).succeeds();
      keelson("get", ids[1], "--at", last - 1, at(target)).failsWith("no longer reaches");
      keelson("log", "--since", "9d", at(target)).failsWith("begins after commit " + last);
      keelson("undo", last, at(target)).failsWith("no longer reaches");
      keelson("log", "--until", 2, at(target)).failsWith("no longer reaches");
      keelson("log", ids[1], "--until", 2, at(target)).failsWith("no longer reaches");
    }
  }

  @Test
  void anInterruptedBackupIsFinishedAtItsOwnCommit() throws IOException {
    Path file = folder.resolve("backup");
    long[] ids = load(60, 100_000);
    Map<Long, ByteBuffer> before = everything(database);
    assertThatThrownBy(
            () ->
                Backup.take(
                    source.options(),
                    file,
                    null,
                    (objects, _) -> {
                      throw new CommandException("interrupted");
                    },
                    _ -> {}))
        .hasMessage("interrupted");
    Files.write(folder.resolve("backup.partial"), new byte[99], StandardOpenOption.APPEND);
    database.write(tx -> LongStream.of(ids).forEach(tx::delete));
    source.stopNode(1);
    source.startNode(1);

    Run resumed = keelson("backup", file, cluster);
    resumed.succeeds();
    assertThat(resumed.err()).contains("Resuming");
    assertThat(folder.toFile().list()).containsExactly("backup");
    try (TestDatabase target = TestDatabase.start()) {
      source.stopNode(1);
      keelson("restore", "--promote", GONE, file, at(target)).succeeds();
      assertThat(everything(target.connect())).isEqualTo(before);
    }
  }

  @Test
  void aStrangersFileIsNotTakenForAPartialBackup() throws IOException {
    Path other = Files.writeString(folder.resolve("backup.partial"), "precious");
    keelson("backup", folder.resolve("backup"), cluster).failsWith("in the way");
    assertThat(other).hasContent("precious");
  }

  private long[] load(int count, int bytes) {
    Random random = new Random(1);
    byte[] value = new byte[bytes];
    return database.update(
        tx ->
            LongStream.range(0, count)
                .map(
                    _ -> {
                      random.nextBytes(value);
                      return tx.createApart(value);
                    })
                .toArray());
  }

  private static String at(TestDatabase database) {
    return "--cluster=" + database.addresses().getFirst();
  }

  private static Map<Long, ByteBuffer> everything(Database database) {
    Map<Long, ByteBuffer> objects = new TreeMap<>();
    try (Snapshot snapshot = database.snapshot()) {
      snapshot.scan((id, value) -> objects.put(id, ByteBuffer.wrap(value)));
    }
    return objects;
  }
}
