package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Clusters.at;
import static dev.keelson.cli.Clusters.small;
import static dev.keelson.cli.Impatience.assertThrownWithin;
import static dev.keelson.cli.Run.keelson;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.backup.BackupWriter;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.Restore;
import dev.keelson.cli.backup.Section;
import dev.keelson.cli.console.CommandException;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Admin;
import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.client.Snapshot;
import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.view.Roots;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus.Measure;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Backups, restores and salvage, against real processes. */
@Timeout(300)
class RecoveryTest {
  @TempDir Path scratch;

  @Test
  void aBackupUnderLoadRestoresIntoAnotherSizeAndOldCachesDiscardThemselves() {
    Path file = scratch.resolve("backup");
    Path cacheFile = scratch.resolve("cache");
    long before;
    long after;
    long counter;
    try (LocalCluster old = Clusters.started(scratch.resolve("old"), small(3))) {
      try (Bank bank = new Bank(old.clientOptions())) {
        before = bank.goOn();
        keelson("backup", file, at(old)).succeeds();
        after = bank.acknowledged() + 1;
        bank.goOn();
      }
      try (Database survivor = Database.connect(old.clientOptions().withCacheFile(cacheFile))) {
        assertThat(survivor.read(Bank::audit)).isGreaterThan(after);
        counter = survivor.read(view -> view.commitNumber());
      }
      keelson("backup", file, at(old)).failsWith("already exists");
      keelson("restore", file, at(old)).failsWith("not empty");
    }
    assertThat(keelson("backup", "verify", file).succeeds()).contains("65 objects", "65 roots");

    try (LocalCluster fresh = Clusters.started(scratch.resolve("fresh"), small(1))) {
      keelson("restore", "--promote", GONE, file, at(fresh)).succeeds();
      try (Database database = Database.connect(fresh.clientOptions())) {
        // Commit numbers overtake those that the old cache knows, with its objects untouched.
        for (long number = 0; number <= counter; ) {
          number = database.write(tx -> tx.create(new byte[0]));
        }
      }
      try (Database survivor = Database.connect(fresh.clientOptions().withCacheFile(cacheFile))) {
        assertThat(survivor.read(Bank::audit)).isBetween(before, after);
      }
    }
  }

  @Test
  void anInterruptedRestoreShowsNothingAndIsFinishedByTheNext() throws Exception {
    Path file = scratch.resolve("backup");
    Map<Long, ByteBuffer> objects;
    Map<String, Long> roots;
    long deleted;
    try (LocalCluster old = Clusters.started(scratch.resolve("old"), small(1));
        Database database = Database.connect(old.clientOptions())) {
      Random random = new Random(2);
      for (int i = 0; i < 40; i++) {
        byte[] value = new byte[1 << 20];
        random.nextBytes(value);
        database.write(tx -> tx.setRoot("newest", tx.createApart(value)));
      }
      deleted = database.update(tx -> tx.createApart(new byte[0]));
      database.write(tx -> tx.setRoot("dangling", deleted));
      database.write(tx -> tx.delete(deleted));
      keelson("backup", file, at(old)).succeeds();
      objects = everything(database);
      roots = database.read(View::roots);
    }

    try (LocalCluster fresh = Clusters.started(scratch.resolve("fresh"), small(1));
        Database database = Database.connect(fresh.clientOptions());
        Database early = Database.connect(fresh.clientOptions());
        AdminClient operator = AdminClient.connect(fresh.clientOptions()).ofEitherKind()) {
      Restore restore = Restore.of(List.of(file), (_, _) -> {});
      assertThatThrownBy(
              () ->
                  restore.into(
                      fresh.clientOptions(),
                      (count, _) -> {
                        if (count == objects.size()) {
                          throw new CommandException("interrupted");
                        }
                      }))
          .hasMessage("interrupted");
      assertThrownWithin(Duration.ofSeconds(2), () -> early.read(View::roots))
          .isInstanceOf(UnavailableException.class);
      assertThat(keelson("status", at(fresh)).succeeds()).contains("serves nobody");
      assertThat(everything(operator.database()).keySet())
          .filteredOn(objects::containsKey)
          .hasSizeBetween(1, objects.size() - 1);
      assertThat(everything(operator.database()).keySet())
          .as("the restore's own mark and token")
          .filteredOn(id -> !objects.containsKey(id))
          .hasSizeBetween(1, 2);
      assertThat(operator.database().read(View::roots)).containsOnlyKeys(Restore.UNFINISHED);
      keelson("promote", GONE, at(fresh)).failsWith("unfinished");
      keelson("backup", "--rehearsal", scratch.resolve("partial"), at(fresh))
          .failsWith("partly restored");
      for (String command :
          List.of("export", "check", "diff 1", "get " + objects.keySet().iterator().next())) {
        keelson(List.of(command.split(" ")), "--rehearsal", at(fresh)).failsWith("partly restored");
      }
      keelson("get", Restore.UNFINISHED, "--rehearsal", at(fresh)).succeeds();

      keelson("restore", "--promote", GONE, file, at(fresh)).succeeds();
      assertThat(everything(database)).isEqualTo(objects);
      assertThat(database.read(View::roots)).isEqualTo(roots);

      // As if it had been killed just after its last commit.
      operator.beginRestore(database.read(View::commitNumber), operator.describe().source());
      keelson("restore", "--promote", GONE, file, at(fresh)).succeeds();
      for (int i = 0; i < 200; i++) {
        assertThat(database.<Long>update(tx -> tx.createApart(new byte[0]))).isNotEqualTo(deleted);
      }
      keelson("restore", file, at(fresh)).failsWith("not empty");
    }
  }

  @Test
  void oneDiskOfThreeIsSalvaged() {
    Path file = scratch.resolve("salvaged");
    long transfers;
    try (LocalCluster old = Clusters.started(scratch.resolve("old"), small(3))) {
      try (Bank bank = new Bank(old.clientOptions())) {
        transfers = bank.goOn();
        bank.goOn();
      }
      keelson("salvage", "--out", file, old.dataFolder(3)).failsWith("in use");
      old.close();
      keelson("salvage", "--out", file, scratch).failsWith("not a Keelson data folder");
      keelson("salvage", "--out", file, old.dataFolder(3)).succeeds();
    }
    try (LocalCluster fresh = Clusters.started(scratch.resolve("fresh"), small(1))) {
      keelson("restore", "--promote", GONE, file, at(fresh)).succeeds();
      try (Database database = Database.connect(fresh.clientOptions())) {
        assertThat(database.read(Bank::audit)).isGreaterThanOrEqualTo(transfers);
      }
    }
  }

  @Test
  void aDamagedLastCopyGivesAllThatIsSoundAndStaysAsItIs() throws Exception {
    Path data;
    byte[] doomed = "an object in the store".getBytes(ISO_8859_1);
    byte[] unlogged = "a commit in the log".getBytes(ISO_8859_1);
    long lost;
    Map<Long, ByteBuffer> sound;
    try (LocalCluster old = Clusters.started(scratch.resolve("old"), small(1));
        Database database = Database.connect(old.clientOptions())) {
      data = old.dataFolder(1);
      lost = database.update(tx -> tx.createApart(doomed));
      for (long before = checkpoints(old); checkpoints(old) < before + 2; ) {
        database.write(tx -> tx.createApart(new byte[1 << 20]));
      }
      sound = everything(database);
      database.write(tx -> tx.createApart(unlogged));
      old.kill(1);
    }
    assertThat(flip(data.resolve("store"), doomed)).isPositive();
    assertThat(flip(data.resolve("log"), unlogged)).isPositive();
    keelson("salvage", "--out", scratch.resolve("from-history"), data).succeeds();
    assertThat(flip(data.resolve("history"), doomed)).isPositive();
    Files.delete(data.resolve("lock")); // It could not be made on a read-only mount.
    Map<Path, Integer> before = hashes(data);

    Path file = scratch.resolve("salvaged");
    assertThat(keelson("salvage", "--out", file, data).exitsWith(3))
        .contains("The log is read up to there", "ids %1$d to %1$d are LOST".formatted(lost))
        .doesNotContain("wipe", "Move");
    assertThat(hashes(data)).isEqualTo(before);
    sound.remove(lost);
    try (LocalCluster fresh = Clusters.started(scratch.resolve("fresh"), small(1))) {
      keelson("restore", "--promote", GONE, file, at(fresh)).succeeds();
      try (Database database = Database.connect(fresh.clientOptions())) {
        assertThat(everything(database)).isEqualTo(sound);
      }
    }
  }

  @Test
  void withoutAShardTheOthersAreSalvagedOnlyWhenAskedFor() {
    Map<Long, ByteBuffer> objects;
    Path data;
    LocalCluster.Spec spec = small(2).withReplication(1).withShards(2);
    try (LocalCluster old = Clusters.started(scratch.resolve("old"), spec)) {
      // The lost shard has the first commit, so that no commit can be salvaged whole.
      createRootedIn(1, old);
      createRootedIn(0, old);
      try (Database database = Database.connect(old.clientOptions())) {
        objects = everything(database);
      }
      try (Admin admin = Admin.connect(old.clientOptions())) {
        data =
            old.dataFolder(admin.status(old.address(1)).shards().getFirst().replicas().getFirst());
      }
    }
    Path file = scratch.resolve("salvaged");
    keelson("salvage", "--out", file, data).failsWith("--mixed");
    assertThat(keelson("salvage", "--mixed", "--out", file, data).exitsWith(3))
        .contains("MIXED", "Shard 1 was on nodes");
    objects.keySet().removeIf(id -> Ids.shard(id) == 1);
    try (LocalCluster fresh = Clusters.started(scratch.resolve("fresh"), small(1))) {
      keelson("restore", "--promote", GONE, file, at(fresh)).succeeds();
      try (Database database = Database.connect(fresh.clientOptions())) {
        assertThat(everything(database)).isEqualTo(objects);
        assertThat(database.read(View::roots)).containsOnlyKeys("shard 0", "shard 1");
      }
    }
  }

  /** New clients get their pages from the shards in turn, of those whose nodes have reported. */
  private static void createRootedIn(int shard, LocalCluster cluster) {
    while (true) {
      try (Database database = Database.connect(cluster.clientOptions());
          OpenTransaction tx = database.begin()) {
        long id = tx.createApart(new byte[] {7});
        if (Ids.shard(id) == shard) {
          tx.commit();
          database.write(next -> next.setRoot("shard " + shard, id));
          return;
        }
      }
    }
  }

  @Test
  void aBackupNamesALostBaselineAndSucceedsOnceThatIsDropped() throws Exception {
    byte[] draft = "only in the baseline".getBytes(ISO_8859_1);
    try (LocalCluster cluster = Clusters.started(scratch.resolve("cluster"), small(1))) {
      try (Database database = Database.connect(cluster.clientOptions())) {
        long hull = database.update(tx -> tx.createApart(draft));
        database.history().keep("draft");
        database.write(tx -> tx.put(hull, new byte[1]));
        for (long before = checkpoints(cluster); checkpoints(cluster) < before + 2; ) {
          database.write(tx -> tx.createApart(new byte[1 << 20]));
        }
      }
      cluster.kill(1);
      Path data = cluster.dataFolder(1);
      assertThat(flip(data.resolve("store"), draft) + flip(data.resolve("history"), draft))
          .isPositive();
      cluster.start(1);

      Path file = scratch.resolve("backup");
      keelson("backup", file, "--timeout=15s", at(cluster)).failsWith("the baseline \"draft\"");
      keelson("baseline", "drop", "draft", at(cluster)).succeeds();
      keelson("backup", file, at(cluster)).succeeds();
    }
  }

  @Test
  void aSalvageKeepsTheWholeBaselinesAndNamesTheOthers() throws Exception {
    byte[] draft = "only in one baseline".getBytes(ISO_8859_1);
    byte[] newest = "only in the present".getBytes(ISO_8859_1);
    Map<String, Map<Long, ByteBuffer>> baselines = new TreeMap<>();
    Map<Long, ByteBuffer> present;
    Path data;
    try (LocalCluster old = Clusters.started(scratch.resolve("old"), small(1));
        Database database = Database.connect(old.clientOptions())) {
      data = old.dataFolder(1);
      long hull = database.update(tx -> tx.createApart(new byte[1]));
      for (String name : List.of("approved", "draft", "built")) {
        database.write(
            tx -> {
              tx.roots()
                  .forEach(
                      (root, id) -> {
                        tx.delete(id);
                        tx.removeRoot(root);
                      });
              tx.setRoot(name, tx.createApart(new byte[2]));
              tx.put(hull, name.equals("draft") ? draft : name.getBytes(ISO_8859_1));
            });
        database.history().keep(name);
        baselines.put(name, everything(database));
      }
      database.write(tx -> tx.put(hull, newest));
      for (long before = checkpoints(old); checkpoints(old) < before + 2; ) {
        database.write(tx -> tx.createApart(new byte[1 << 20]));
      }
      present = everything(database);
      present.remove(hull);
      old.kill(1);
    }
    assertThat(keelson("salvage", "--out", scratch.resolve("whole"), data).succeeds())
        .contains("With 3 baselines");
    for (byte[] value : List.of(draft, newest)) {
      assertThat(flip(data.resolve("store"), value) + flip(data.resolve("history"), value))
          .isPositive();
    }

    Path file = scratch.resolve("salvaged");
    assertThat(keelson("salvage", "--out", file, data).exitsWith(3))
        .contains("With 2 baselines", "The baseline \"draft\" is LOST");
    try (LocalCluster fresh = Clusters.started(scratch.resolve("fresh"), small(1))) {
      keelson("restore", "--promote", GONE, file, at(fresh)).succeeds();
      try (Database database = Database.connect(fresh.clientOptions())) {
        assertThat(everything(database)).isEqualTo(present);
        for (String name : List.of("approved", "built")) {
          try (Snapshot then = database.history().asOf(name)) {
            assertThat(everythingIn(then)).isEqualTo(baselines.get(name));
            assertThat(then.roots()).containsOnlyKeys(name);
          }
        }
      }
    }
  }

  @Test
  void aBackupWithTheFoldedMarkOfAnEarlierRestoreIsRestored() throws Exception {
    Path file = scratch.resolve("salvaged");
    long id = Ids.of(2, 0);
    String mark =
        Roots.HIDDEN + "{\"backups\":[\"earlier\"],\"parts\":{},\"stages\":{},\"shards\":{}}";
    var header = new Section.Header(7, 5, 0, List.of(3L));
    try (BackupWriter writer = new BackupWriter(file, header, List.of(), (_, _) -> {})) {
      writer.add(id, new byte[1]);
      writer.finish(Map.of(mark, 0L, "ship", id));
    }
    try (LocalCluster fresh = Clusters.started(scratch.resolve("fresh"), small(1))) {
      keelson("restore", file, at(fresh)).succeeds();
      try (Database database = Database.connect(fresh.clientOptions().withRehearsal(true));
          Snapshot restored = database.snapshot()) {
        assertThat(restored.roots()).isEqualTo(Map.of("ship", id));
      }
    }
  }

  @Test
  void anUnfinishedRestoreIsNotSalvaged() throws Exception {
    Path file = scratch.resolve("backup");
    try (LocalCluster old = Clusters.started(scratch.resolve("old"), small(1));
        Database database = Database.connect(old.clientOptions())) {
      database.write(tx -> tx.createApart(new byte[1]));
      keelson("backup", file, at(old)).succeeds();
    }
    try (LocalCluster fresh = Clusters.started(scratch.resolve("fresh"), small(1))) {
      Meter interrupting =
          (_, _) -> {
            throw new CommandException("interrupted");
          };
      Restore restore = Restore.of(List.of(file), (_, _) -> {});
      assertThatThrownBy(() -> restore.into(fresh.clientOptions(), interrupting))
          .hasMessage("interrupted");
      fresh.kill(1);
      keelson("salvage", "--out", scratch.resolve("salvaged"), fresh.dataFolder(1))
          .failsWith("Restore that backup again");
    }
  }

  private static long checkpoints(LocalCluster cluster) {
    try (Admin admin = Admin.connect(cluster.clientOptions())) {
      return admin.status(cluster.addresses().getFirst()).counters().stream()
          .filter(counter -> counter.name().equals("store_checkpoints"))
          .mapToLong(Measure::value)
          .sum();
    }
  }

  /** Flips a bit in each of a folder's files that holds a value, and tells how many do. */
  private static int flip(Path folder, byte[] value) throws IOException {
    int found = 0;
    for (File file : folder.toFile().listFiles()) {
      byte[] bytes = Files.readAllBytes(file.toPath());
      int at = new String(bytes, ISO_8859_1).indexOf(new String(value, ISO_8859_1));
      if (at >= 0) {
        bytes[at] ^= 1;
        Files.write(file.toPath(), bytes);
        found++;
      }
    }
    return found;
  }

  private static Map<Path, Integer> hashes(Path folder) throws IOException {
    Map<Path, Integer> hashes = new TreeMap<>();
    try (var files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }

  private static Map<Long, ByteBuffer> everything(Database database) {
    try (Snapshot snapshot = database.snapshot()) {
      return everythingIn(snapshot);
    }
  }

  private static Map<Long, ByteBuffer> everythingIn(Snapshot snapshot) {
    Map<Long, ByteBuffer> objects = new TreeMap<>();
    snapshot.scan((id, value) -> objects.put(id, ByteBuffer.wrap(value)));
    return objects;
  }
}
