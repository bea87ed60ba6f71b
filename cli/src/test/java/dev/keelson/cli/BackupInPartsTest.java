package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.BackupFiles;
import dev.keelson.cli.backup.Meter;
import dev.keelson.cli.backup.Restore;
import dev.keelson.cli.backup.Section;
import dev.keelson.cli.console.CommandException;
import dev.keelson.client.Admin;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Write;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class BackupInPartsTest extends RestoreFixture {
  private static final int SHARDS = 7;
  private static final String SOME = "--some-parts";
  private static final Meter INTERRUPTING =
      (_, _) -> {
        throw new CommandException("interrupted");
      };

  private final Random random = new Random(1);
  private final List<Long> ids = new ArrayList<>();
  private Cluster old;
  private Database db;

  @BeforeEach
  void fill() throws IOException {
    old = cluster(1);
    db = connect(old.options());
    grow(SHARDS);
  }

  @Test
  void partsThatAreTakenAndRestoredApartShowOneCommit() throws Exception {
    List<Path> full = parts("full", 3);
    grow(SHARDS + 2);
    Path single = scratch.resolve("single");
    keelson("backup", single, "--since", full.get(1), old.at()).succeeds();
    change();
    Map<Object, Object> expected = contentOf(db);
    List<Path> last = parts("last", 3, "--since=" + single);
    old.stop();

    Cluster target = successor(old, addresses(1));
    try (var machines = Executors.newCachedThreadPool()) {
      List<Future<Run>> runs = new ArrayList<>();
      for (int part = 0; part < 3; part++) {
        List<Path> own = List.of(full.get(part), single, last.get(part));
        runs.add(machines.submit(() -> keelson("restore", SOME, own, target.at())));
      }
      for (Future<Run> run : runs) {
        run.get().succeeds();
      }
    }
    keelson("restore", full, single, last, target.at()).succeeds();
    keelson("promote", GONE, target.at()).succeeds();
    assertThat(contentOf(connect(target.options()))).isEqualTo(expected);
  }

  @Test
  void aMissingDamagedOrForeignPartIsNamedAndTheRestoreWaitsForTheRightOne() throws IOException {
    Map<Object, Object> expected = contentOf(db);
    long commit = db.history().newest();
    List<Path> full = parts("full", 3);
    Path foreign = parts("other", 3).get(2);
    byte[] bytes = Files.readAllBytes(full.get(2));
    bytes[bytes.length / 2] ^= 1;
    Files.write(full.get(2), bytes);

    // The part is taken again under another leader, and that run is interrupted too.
    restart(old);
    Path again = scratch.resolve("again");
    var third = new Section.Part(3, 3);
    assertThatThrownBy(
            () -> Backup.takePart(old.options(), again, third, commit, null, INTERRUPTING, _ -> {}))
        .hasMessage("interrupted");
    List<String> notes = new ArrayList<>();
    Backup.takePart(old.options(), again, third, commit, null, (_, _) -> {}, notes::add);
    assertThat(notes).singleElement().asString().startsWith("Resuming");
    keelson("backup", scratch.resolve("x"), "--part=1/3", old.at()).failsWith("needs --at");
    keelson("backup", scratch.resolve("x"), "--part=4/3", "--at=1", old.at()).failsWith("K/N");
    List<Path> halves = parts("halves", 2, "--since=" + again);
    old.stop();

    Cluster target = successor(old, addresses(1));
    List<Path> two = full.subList(0, 2);
    keelson("backup", "verify", two).failsWith("lacks part 3 of 3");
    keelson("backup", "verify", SOME, two).succeeds();
    keelson("restore", two, target.at()).failsWith("lacks part 3 of 3");
    keelson("restore", full, target.at()).failsWith(full.get(2) + " is damaged");
    keelson("restore", two, foreign, target.at()).failsWith(foreign + " belong to different");
    keelson("restore", two, two, target.at()).failsWith("are both part 1");
    keelson("restore", SOME, two, halves.getFirst(), target.at()).failsWith("lacks part 2 of 2");

    Restore some = Restore.of(two, BackupFiles.Scope.SOME_PARTS, (_, _) -> {});
    assertThatThrownBy(() -> some.into(target.options(), INTERRUPTING)).hasMessage("interrupted");
    assertThat(keelson("restore", SOME, two.get(1), target.at()).succeeds())
        .contains("waits for parts 1, 3 of 3");
    assertThat(keelson("restore", SOME, two, target.at()).succeeds()).contains("for part 3 of 3");
    keelson("restore", SOME, foreign, target.at()).failsWith("part of another backup");
    keelson("promote", GONE, target.at()).failsWith("unfinished");
    keelson("restore", SOME, again, target.at()).succeeds();
    keelson("promote", GONE, target.at()).succeeds();
    assertThat(contentOf(connect(target.options()))).isEqualTo(expected);
  }

  @Test
  void theCommitOfTheLatestBeginStaysPinnedForLateParts() {
    try (Admin admin = Admin.connect(old.options())) {
      for (int night = 0; night < 2; night++) {
        change();
        long commit = Long.parseLong(keelson("backup", "begin", old.at()).succeeds().strip());
        assertThat(admin.pins())
            .filteredOn(pins -> pins.client() == 1)
            .extracting(Admin.Pins::oldest)
            .containsExactly(commit);
      }
    }
    keelson("pins", "--drop", "0000000000000001", old.at()).succeeds();
  }

  @Test
  void aBeginPinsTheSameCommitAgainAfterItsPinWasDropped() {
    try (AdminClient admin = AdminClient.connect(old.options())) {
      change();
      long commit = Backup.begin(old.options());
      admin.dropPins(1);
      assertThat(Backup.begin(old.options())).isEqualTo(commit);
      assertThat(admin.pins())
          .filteredOn(pins -> pins.client() == 1)
          .extracting(Admin.Pins::oldest)
          .containsExactly(commit);
    }
  }

  @Test
  void aBeginPinsItsCommitAfterOneOnAMachineWithAFastClock() {
    try (AdminClient admin = AdminClient.connect(old.options())) {
      long tomorrow = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
      admin.pinFor(1, tomorrow, db.history().newest()); // As that machine's begin does.
      change();
      long commit = Backup.begin(old.options());
      assertThat(admin.pins())
          .filteredOn(pins -> pins.client() == 1)
          .extracting(Admin.Pins::oldest)
          .containsExactly(commit);
    }
  }

  /** Takes the parts one by one, with commits between them. */
  private List<Path> parts(String name, int count, String... options) {
    String commit = keelson("backup", "begin", old.at()).succeeds().strip();
    List<Path> files = new ArrayList<>();
    for (int part = 1; part <= count; part++) {
      change();
      files.add(scratch.resolve(name + "." + part));
      String share = "--part=" + part + "/" + count;
      keelson("backup", files.getLast(), share, "--at", commit, List.of(options), old.at())
          .succeeds();
    }
    return files;
  }

  /** Adds a page to each of so many shards. */
  private void grow(int shards) {
    try (AdminClient admin = AdminClient.connect(old.options())) {
      admin.provision(shards - 1, Ids.FIRST_FREE_PAGE);
      for (int shard = 0; shard < shards; shard++) {
        long page = admin.allocate(1);
        List<Write> writes =
            IntStream.range(0, Ids.SLOTS)
                .mapToObj(slot -> new Write(Ids.of(page, slot), Write.Kind.BLIND, value()))
                .toList();
        admin.load(writes, _ -> {});
        writes.forEach(write -> ids.add(write.id()));
      }
    }
    assertThat(ids.stream().map(Ids::shard).distinct()).hasSize(shards);
  }

  private void change() {
    long doomed = ids.remove(random.nextInt(ids.size()));
    db.write(
        tx -> {
          tx.delete(doomed);
          random.ints(50, 0, ids.size()).forEach(i -> tx.put(ids.get(i), value()));
          tx.setRoot("root " + doomed, ids.getFirst());
        });
  }

  private byte[] value() {
    byte[] value = new byte[random.nextInt(200)];
    random.nextBytes(value);
    return value;
  }

  private static Map<Object, Object> contentOf(Database database) {
    try (Snapshot snapshot = database.snapshot()) {
      Map<Object, Object> content = new HashMap<>(snapshot.roots());
      snapshot.scan((id, value) -> content.put(id, ByteBuffer.wrap(value)));
      return content;
    }
  }
}
