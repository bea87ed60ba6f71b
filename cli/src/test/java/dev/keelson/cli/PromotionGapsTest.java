package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.backup.Backup;
import dev.keelson.cli.backup.Original;
import dev.keelson.cli.backup.PromotionNotes;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.deploy.FileTrees;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Admin;
import dev.keelson.client.Commit;
import dev.keelson.client.Database;
import dev.keelson.client.Snapshot;
import dev.keelson.client.SnapshotTooOldException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.Ref;
import dev.keelson.objects.Table;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.TakeOver;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.net.Addresses;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Promotions that meet one another, are interrupted or are repeated, and the backups before them.
 */
@Timeout(180)
class PromotionGapsTest extends RestoreFixture {
  private static final String ABANDON = "--abandon-later-commits";

  @Test
  @SuppressWarnings("try") // The sockets only hold their places.
  void ofTwoPromotionsAtOnceOnlyOneSucceeds() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    List<Cluster> standbys = List.of(rehearsalOf(old, file), rehearsalOf(old, file));
    old.stop();
    InetSocketAddress dead = Addresses.resolve(old.addresses().getFirst());
    // A full backlog drops further calls, as a machine without power does.
    try (var port = new ServerSocket(dead.getPort(), 1, dead.getAddress());
        var first = new Socket(dead.getAddress(), dead.getPort());
        var second = new Socket(dead.getAddress(), dead.getPort())) {
      standbys.stream()
          .gather(Gatherers.mapConcurrent(2, one -> keelson("promote", GONE, one.at())))
          .forEach(_ -> {});
    }
    assertThat(standbys).anyMatch(PromotionGapsTest::isRehearsal);
  }

  @Test
  void aRefusalResumesWhatAnInterruptedPromotionHasSuspended() throws IOException {
    Cluster old = cluster(1);
    Cluster target = rehearsalOf(old, backup(old));
    connect(old.options()).write(tx -> tx.create(VALUE));
    try (AdminClient admin = AdminClient.connect(old.options())) {
      admin.suspend(
          old.addresses().getFirst(), old.folder().database(), target.folder().database(), 0);
    }
    keelson("promote", target.at()).failsWith(ABANDON);
    keelson("status", old.at()).succeeds();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nothingIsPromotedOnceASuspensionHasEndedSinceTheChecks(boolean byRestart)
      throws IOException {
    Cluster old = cluster(3);
    Cluster target = rehearsalOf(old, backup(old));
    long successor = target.folder().database();
    // The command's first output says that one node has retired.
    StringWriter out =
        new StringWriter() {
          private boolean ended;

          @Override
          public void flush() {
            for (int i = 0; !ended && i < 3; i++) {
              if (toString().contains("Retired")
                  && !toString().contains(old.addresses().get(i) + ".")) {
                ended = true;
                endSuspension(old, i, successor, byRestart);
              }
            }
          }
        };
    StringWriter err = new StringWriter();
    Main.commandLine()
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute(
            Stream.concat(Stream.of("promote"), target.at().stream())
                .map(String::valueOf)
                .toArray(String[]::new));
    assertThat(isRehearsal(target)).isTrue();
    assertThat(err.toString()).contains("was resumed or restarted");
  }

  private static void endSuspension(Cluster cluster, int index, long successor, boolean byRestart) {
    try (AdminClient admin = AdminClient.connect(cluster.options())) {
      if (byRestart) {
        cluster.nodes().get(index).close();
        cluster
            .nodes()
            .set(index, Node.start(cluster.folder().config(index + 1), Tuning.forHeap(256 << 20)));
      } else {
        admin.resume(cluster.addresses().get(index), successor);
      }
    }
  }

  @Test
  void keepChangesCoversABaselineThatTheRehearsalHasDropped() throws IOException {
    Cluster old = cluster(1);
    connect(old.options()).write(tx -> tx.create(VALUE));
    keelson("baseline", "keep", "approved", old.at()).succeeds();
    Cluster target = rehearsalOf(old, backup(old));
    keelson("baseline", "drop", "approved", "--rehearsal", target.at()).succeeds();
    keelson("promote", "--keep-changes", target.at()).succeeds();
  }

  @Test
  void aRestoreErasesARevokedCacheOfTheRestoreThatItReplaced() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Path backup = backup(old);
    Cluster first = restored(old, backup);
    Path file = scratch.resolve("ann.cache");
    try (Database db = Database.connect(first.options().withCredentials(ann).withCacheFile(file))) {
      db.write(tx -> tx.create(VALUE));
    }
    long saved = Files.size(file);
    Cluster second = restored(first, backup);
    try (Admin admin = Admin.connect(second.options())) {
      admin.revoke("ann");
    }
    try (var db = Database.connect(second.options().withCredentials(ann).withCacheFile(file))) {
      db.write(tx -> tx.create(VALUE));
    } catch (AccessDeniedException expected) {
      // It has now been told.
    }
    assertThat(Files.size(file)).isLessThan(saved);
  }

  @Test
  void onlyAnAdminMovesThePinOfABackupInParts() throws IOException {
    Cluster live = cluster(1);
    Database db = connect(live.options());
    db.write(tx -> tx.create(VALUE));
    long commit = Backup.begin(live.options());
    db.write(tx -> tx.create(VALUE));
    Path ann = issue(live, "ann", "ann");
    var _ = keelson("backup", "begin", live.at().getFirst(), "--credentials", ann);
    try (Admin admin = Admin.connect(live.options())) {
      assertThat(admin.pins()).extracting(Admin.Pins::oldest).contains(commit);
    }
  }

  @Test
  void theOriginalIsResumedIfItsFirstNodeRefusesToRetire() throws IOException {
    Cluster old = cluster(1);
    Cluster target = rehearsalOf(old, backup(old));
    Path prepared = old.folder().config(1).data().resolve("retired.prepared");
    try (var asked = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      target.folder().noteKinAt(List.of("127.0.0.1:" + asked.getLocalPort()));
      Thread.startVirtualThread(() -> deleteAtEachCall(asked, prepared));
      keelson("promote", target.at()).failsWith("did not retire");
    }
    try (Admin admin = Admin.connect(old.options())) {
      assertThat(admin.status(old.addresses().getFirst()).waiting())
          .noneMatch(line -> line.contains("suspended"));
    }
    connect(old.options()).write(tx -> tx.create(VALUE));
  }

  /** The command's second search calls here once it has suspended the node. */
  private static void deleteAtEachCall(ServerSocket asked, Path file) {
    while (!asked.isClosed()) {
      try (var _ = asked.accept()) {
        Files.deleteIfExists(file);
      } catch (IOException closed) {
        // The command has ended.
      }
    }
  }

  @Test
  void aRestoreGoesOnThoughItsFirstRunWordedTheBackupOtherwise() throws IOException {
    Cluster old = cluster(1);
    connect(old.options()).write(tx -> tx.create(VALUE));
    Path file = backup(old);
    String source;
    try (AdminClient admin = AdminClient.connect(rehearsalOf(old, file).options()).ofEitherKind()) {
      source = admin.describe().source();
    }
    // As 0.5.0 words it, and a part that was taken after a node had joined.
    for (String first :
        List.of(Original.inWords(source), source + ", " + addresses(1).getFirst())) {
      keelson("restore", file, begunWith(first, old).at()).succeeds();
    }
    Cluster other = begunWith(source.replace("as of commit ", "as of commit 1"), old);
    keelson("restore", file, other.at()).failsWith("another backup");
  }

  private Cluster begunWith(String source, Cluster old) throws IOException {
    Cluster target = successor(old, addresses(1));
    try (AdminClient admin = AdminClient.connect(target.options()).ofEitherKind()) {
      admin.beginRestore(0, source);
    }
    return target;
  }

  @Test
  void onlyAnAdminTakesAPartOfABackup() throws IOException {
    Cluster live = cluster(1);
    connect(live.options()).write(tx -> tx.create(VALUE));
    Path file = scratch.resolve("part");
    List<String> part = List.of("--part=1/2", "--at=" + Backup.begin(live.options()));
    keelson("backup", file, part, live.at().getFirst(), "--credentials", issue(live, "ann", "ann"))
        .failsWith("needs ADMIN");
    assertThat(file).doesNotExist();
    keelson("backup", file, part, live.at()).succeeds();
  }

  @Test
  void aKilledPromotionsMarkStopsAnotherRestoresUntilItsOwnIsRunAgain() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    Cluster east = rehearsalOf(old, file);
    Cluster west = rehearsalOf(old, file);
    old.stop();
    try (AdminClient killed = AdminClient.connect(east.options()).ofEitherKind()) {
      Reply.Described before = killed.describe();
      String marked =
          Original.withPromotionNotes(before.source(), new PromotionNotes(7, List.of()));
      killed.amendSource(before.source(), marked);
      restart(east);
      keelson("promote", GONE, ABANDON, west.at()).failsWith("is being promoted");
      keelson("promote", east.at()).failsWith(GONE);
      keelson("promote", GONE, west.at()).succeeds();
      // As if the first run had only been paused.
      assertThatThrownBy(() -> killed.promote(before.restoredAt(), true, marked))
          .hasMessageContaining("taken over");
    }
  }

  @Test
  void noWordPassesOverANodeThatItsPeersHear() throws IOException {
    Cluster old = cluster(3);
    Cluster target = rehearsalOf(old, backup(old));
    // It calls its peers, and nobody can call it.
    old.nodes().getFirst().close();
    old.folder().readdress(1, addresses(1).getFirst(), old.addresses().getFirst());
    old.nodes().add(Node.start(old.folder().config(1), Tuning.forHeap(256 << 20)));
    try (Admin admin = Admin.connect(old.options())) {
      String peer = old.addresses().getLast();
      assertThat(
              Waiting.until(
                  Clusters.PATIENCE, () -> admin.status(peer).standing().unheard().isEmpty()))
          .isTrue();
    }
    keelson("promote", GONE, target.at()).failsWith("hear them: " + old.addresses().getFirst());
    old.nodes().getLast().close();
    keelson("promote", GONE, target.at()).succeeds();
  }

  @Test
  void aRepeatedPromotionFailsIfTheOriginalHasComeBack() throws IOException {
    Cluster old = cluster(1);
    Cluster live = restored(old, backup(old));
    // Only its folder knows where, so the promoted nodes cannot find it.
    String elsewhere = addresses(1).getFirst();
    old.folder().readdress(1, elsewhere, old.addresses().getFirst());
    old.folder().noteKinAt(List.of(elsewhere));
    old.nodes().add(Node.start(old.folder().config(1), Tuning.forHeap(256 << 20)));
    keelson("promote", GONE, ABANDON, live.at()).failsWith("run at " + elsewhere);
  }

  @Test
  void aRefusalResumesNothingOnceANodeMayHaveRetired() throws IOException {
    Cluster old = cluster(3);
    Cluster target = rehearsalOf(old, backup(old));
    long identity = old.folder().database();
    try (AdminClient admin = AdminClient.connect(target.options()).ofEitherKind()) {
      Reply.Described rehearsal = admin.describe();
      var notes = new PromotionNotes(7, List.of(identity));
      admin.amendSource(rehearsal.source(), Original.withPromotionNotes(rehearsal.source(), notes));
      old.addresses().forEach(node -> admin.suspend(node, identity, rehearsal.identity(), 0));
      admin.retire(old.addresses().getFirst(), identity, rehearsal.identity(), 0, 0);
      assertThat(old.nodes().getFirst().awaitStop()).isPresent();
      keelson("promote", target.at()).failsWith(GONE);
      assertThat(admin.status(old.addresses().getLast()).waiting())
          .anyMatch(line -> line.contains("suspended"));
    }
  }

  @Test
  void credentialsFromARehearsalsFolderTrustTheOriginalAfterAnInterruptedPromotion()
      throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    Cluster target = rehearsalOf(old, file);
    connect(old.options()).write(tx -> tx.create(VALUE));
    try (AdminClient interrupted = AdminClient.connect(target.options()).ofEitherKind()) {
      interrupted.revoke("node-1");
    }
    keelson("promote", target.at()).failsWith(ABANDON);
    keelson("restore", file, target.at()).succeeds();
    keelson("credentials", "revoke", "bob", "--rehearsal", target.at()).succeeds();
    connect(old.options().withCredentials(issue(target, "ann", "ann")))
        .write(tx -> tx.create(VALUE));
  }

  @Test
  void eachPromotedRestoreOfABackupTakesItsIdsAndNumbersPastTheEarlierOnes() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    old.stop();
    List<Long> earlier = List.of();
    long earlierCommit = 0;
    for (int i = 0; i < 5; i++) {
      Cluster live = restored(old, file);
      try (AdminClient admin = AdminClient.connect(live.options())) {
        List<Long> pages = admin.describe().nextPages();
        for (int shard = 0; shard < earlier.size(); shard++) {
          assertThat(pages.get(shard))
              .isGreaterThanOrEqualTo(earlier.get(shard) + Limits.PAGES_SINCE_BACKUP);
        }
        earlier = pages;
        assertThat(admin.describe().restoredAt())
            .isGreaterThan(TakeOver.resumeAfter(earlierCommit) + Limits.COMMITS_SINCE_BACKUP);
        earlierCommit = admin.describe().restoredAt();
      }
      live.stop();
    }
  }

  @Test
  void aSheetOfAnAbandonedRestoreChangesNothingInTheStandby() throws IOException {
    record Pipe(int kg) {}
    Cluster old = cluster(1);
    Keelson original = Keelson.of(connect(old.options()));
    Table<Pipe> pipes = original.update(tx -> tx.createTable(Pipe.class));
    Ref<Pipe> pipe = original.update(tx -> pipes.create(tx, new Pipe(10)));
    Path file = backup(old);
    Cluster standby = rehearsalOf(old, file);
    restored(old, file).stop();
    Cluster live = restored(old, file);
    Keelson.of(connect(live.options())).write(tx -> tx.put(pipe, new Pipe(999)));
    Path sheet = scratch.resolve("pipes.csv");
    keelson("query", pipes.id(), "--csv", sheet, live.at()).succeeds();
    live.stop();
    keelson("promote", GONE, ABANDON, standby.at()).succeeds();

    keelson("update", sheet, "--apply", standby.at()).failsWith("before the database was restored");

    assertThat(Keelson.of(connect(standby.options())).<Pipe>read(view -> view.get(pipe)))
        .isEqualTo(new Pipe(10));
  }

  @Test
  void aStandbyTakesItsNumbersPastRestoresThatWerePromotedMeanwhile() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    Cluster standby = rehearsalOf(old, file);
    restored(old, file).stop();
    Cluster live = restored(old, file);
    long last = connect(live.options()).write(tx -> tx.create(VALUE));
    live.stop();

    keelson("promote", GONE, "--abandon-later-commits", standby.at()).succeeds();

    Database db = connect(standby.options());
    assertThatThrownBy(() -> db.history().commitsAfter(last).toList())
        .isInstanceOf(SnapshotTooOldException.class);
    long first = db.write(tx -> tx.create(VALUE));
    assertThat(first).isGreaterThan(TakeOver.resumeAfter(last));
    standby.stop();
    assertThat(connect(restored(old, file).options()).write(tx -> tx.create(VALUE)))
        .isGreaterThan(first);
  }

  @Test
  void aStandbyThatHasSkippedNumbersWorksBeforeItsNextCommitAndKeepsItsChanges()
      throws IOException {
    Cluster old = cluster(1);
    long[] ids = new long[2];
    Database original = connect(old.options());
    original.write(tx -> ids[0] = tx.create(VALUE));
    original.history().keep("backed up");
    Path file = backup(old);
    Cluster standby = successor(old, addresses(3));
    keelson("restore", file, standby.at()).succeeds();
    Database trial = connect(standby.options().withRehearsal(true));
    trial.write(tx -> ids[1] = tx.create(VALUE));
    trial.history().keep("tried");
    restored(old, file).stop();
    try (AdminClient admin = AdminClient.connect(standby.options().withRehearsal(true))) {
      // As a promotion that is interrupted just after its leap.
      admin.skipForPromotion(trial.history().newest() + 1000);
    }
    keelson("promote", GONE, "--abandon-later-commits", standby.at()).failsWith("--keep-changes");

    keelson("promote", GONE, "--abandon-later-commits", "--keep-changes", standby.at()).succeeds();

    for (int run = 0; run < 2; run++) {
      Database db = connect(standby.options());
      long start = db.history().newest();
      assertThat(db.history().oldest()).isEqualTo(start);
      assertThat(db.history().commitsAfter(start)).isEmpty();
      try (Snapshot now = db.history().asOf(start);
          Snapshot before =
              db.history().asOf(db.history().baseline("backed up").orElseThrow().commit());
          Snapshot tried =
              db.history().asOf(db.history().baseline("tried").orElseThrow().commit())) {
        assertThat(Arrays.asList(now.get(ids[1]), tried.get(ids[1]), before.get(ids[0])))
            .containsOnly(VALUE);
        assertThat(before.get(ids[1])).isNull();
      }
      assertThat(db.history().keep("run " + run).commit()).isEqualTo(start);
      keelson("log", standby.at()).succeeds();
      keelson("backup", scratch.resolve("after " + run), standby.at()).succeeds();
      standby.nodes().getLast().close();
      FileTrees.delete(standby.folder().config(standby.folder().nodes().getLast()).data());
      restart(standby);
    }
    Database db = connect(standby.options());
    long start = db.history().newest();
    long next = db.write(tx -> tx.delete(ids[0]));
    assertThat(db.history().commitsAfter(start).map(Commit::number)).containsExactly(next);
    keelson("undo", next, standby.at()).succeeds();
    assertThat(
            connect(restored(standby, scratch.resolve("after 1")).options())
                .<byte[]>read(view -> view.get(ids[1])))
        .isEqualTo(VALUE);
  }

  @Test
  void aStandbyTakesItsNumbersPastARestoreThatItReachesAndNoFolderNotes() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    Cluster standby = rehearsalOf(old, file);
    restored(old, file).stop();
    Cluster live = restored(old, file);
    long last = connect(live.options()).write(tx -> tx.create(VALUE));
    Files.delete(old.folder().path().resolve("authority").resolve("promoted"));

    keelson("promote", GONE, "--abandon-later-commits", standby.at()).succeeds();

    assertThat(connect(standby.options()).write(tx -> tx.create(VALUE))).isGreaterThan(last);
  }

  @Test
  void aRevocationSparesAnotherDatabaseAndNamesARehearsalThatIsDown() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Cluster down = rehearsalOf(old, backup(old));
    down.stop();
    Cluster other = start(addresses(1), "--authority-from=" + old.folder().path(), "--empty");
    Path file = scratch.resolve("other");
    keelson("backup", file, other.at()).succeeds();
    Cluster ofOther = rehearsalOf(other, file);
    assertThat(keelson("credentials", "revoke", "ann", old.at()).succeeds())
        .contains("No answer came from " + down.addresses().getFirst());
    connect(other.options().withCredentials(ann));
    connect(ofOther.options().withCredentials(ann).withRehearsal(true));
  }

  private static boolean isRehearsal(Cluster cluster) {
    try (AdminClient admin = AdminClient.connect(cluster.options()).ofEitherKind()) {
      return admin.describe().rehearsal();
    }
  }

  private Cluster rehearsalOf(Cluster earlier, Path file) throws IOException {
    Cluster target = successor(earlier, addresses(1));
    keelson("restore", file, target.at()).succeeds();
    return target;
  }
}
