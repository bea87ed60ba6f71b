package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.backup.BackupWriter;
import dev.keelson.cli.backup.Original;
import dev.keelson.cli.backup.PromotionNotes;
import dev.keelson.cli.backup.Section;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.deploy.FileTrees;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.View;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Credentials;
import dev.keelson.protocol.Hello;
import dev.keelson.protocol.Output;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Wire;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.net.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A promotion retires the nodes of the original that it reaches, and asks about the rest. */
@Timeout(180)
class PromotionTest extends RestoreFixture {
  private static final String ABANDON = "--abandon-later-commits";

  @Test
  void theOriginalStopsForGoodAndCanStillBeSalvaged() throws IOException {
    Cluster old = cluster(3);
    long id = connect(old.options()).update(tx -> tx.createApart(VALUE));
    Cluster target = rehearsalOf(old, backup(old));
    assertThat(keelson("promote", target.at()).succeeds()).contains(old.addresses());
    assertRetired(old);
    connect(target.options()).write(tx -> tx.put(id, VALUE));
    List<Path> disks = Stream.of(1, 2, 3).map(node -> old.folder().config(node).data()).toList();
    keelson("salvage", "--out", scratch.resolve("salvaged"), disks).succeeds();
  }

  @Test
  void nodesThatAreOutOfReachNeedTheOperatorsWord() throws IOException {
    Cluster old = cluster(3);
    Cluster target = rehearsalOf(old, backup(old));
    old.nodes().getFirst().close();
    keelson("promote", target.at()).failsWith("retired: " + old.addresses().getFirst() + " (");
    connect(old.options()).read(View::commitNumber);
    connect(target.options().withRehearsal(true));

    // The last node has no majority, and the others might return to it.
    old.nodes().get(1).close();
    keelson("promote", GONE, target.at()).succeeds();
    assertRetired(old, 2);
  }

  @Test
  void aNodeThatJoinedAfterTheBackupIsAccountedFor() throws IOException {
    Cluster old = cluster(1);
    Cluster target = rehearsalOf(old, backup(old));
    String added = addresses(1).getFirst();
    keelson("add-node", added, "--no-wait", "--folder", old.folder().path(), old.at()).succeeds();
    keelson("promote", target.at()).failsWith("retired: " + added + " (");

    old.nodes().add(Node.start(old.folder().config(3), Tuning.forHeap(256 << 20)));
    keelson("status", "--wait", old.at()).exitsWith(3);
    keelson("promote", target.at()).succeeds();
    assertRetired(old);
  }

  @Test
  void aRefusedPromotionLeavesTheOriginalServing() throws IOException {
    Cluster old = cluster(1);
    Database original = connect(old.options());
    Path file = backup(old);
    Cluster target = successor(old, addresses(1));
    keelson("promote", GONE, ABANDON, target.at()).failsWith("unfinished");
    keelson("restore", GONE, file, target.at()).failsWith("need --promote");
    original.write(tx -> tx.create(VALUE));
    keelson("restore", "--promote", GONE, file, target.at()).failsWith(ABANDON);
    connect(target.options().withRehearsal(true)).write(tx -> tx.create(VALUE));
    keelson("promote", ABANDON, target.at()).failsWith("--keep-changes");

    original.write(tx -> tx.create(VALUE));
    keelson("promote", ABANDON, "--keep-changes", target.at()).succeeds();
    assertRetired(old);
  }

  @Test
  void aCommitThatARestartedNodeHasNotAppliedIsNotAbandoned() throws IOException {
    Cluster old = cluster(3);
    Cluster target = rehearsalOf(old, backup(old));
    connect(old.options()).write(tx -> tx.create(VALUE));
    old.stop();
    // Two nodes are no quorum after a restart, and one of them has the commit.
    for (int node : List.of(1, 2)) {
      old.nodes().add(Node.start(old.folder().config(node), Tuning.forHeap(256 << 20)));
    }
    keelson("promote", GONE, target.at()).failsWith(ABANDON);
  }

  @Test
  void aNodeRetiresOnlyWithoutLaterCommitsAndThenTakesNone() throws IOException {
    Cluster live = cluster(1);
    String node = live.addresses().getFirst();
    long identity = live.folder().database();
    Database db = connect(live.options());
    Database late = connect(live.options().withTimeout(BRIEF));
    long number = db.write(tx -> tx.create(VALUE));
    try (AdminClient admin = AdminClient.connect(live.options())) {
      assertThatThrownBy(() -> admin.retire(node, identity, 7, number - 1, 0))
          .hasMessageContaining("has commits after");
      admin.retire(node, identity, 7, db.write(tx -> tx.create(VALUE)), 0);
      // Two promotions at once must not both succeed, also before the node has halted.
      assertThatThrownBy(() -> admin.retire(node, identity, 8, Long.MAX_VALUE, 0))
          .isInstanceOf(KeelsonException.class);
      assertThatThrownBy(() -> late.write(tx -> tx.create(VALUE)))
          .isInstanceOf(KeelsonException.class);
    }
    assertRetired(live);
  }

  @Test
  void whatARehearsalRevokesErasesNoCacheFile() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Path file = scratch.resolve("ann.cache");
    try (Database db = Database.connect(old.options().withCredentials(ann).withCacheFile(file))) {
      db.write(tx -> tx.create(VALUE));
    }
    long saved = Files.size(file);
    Cluster target = rehearsalOf(old, backup(old));
    try (Admin admin = Admin.connect(target.options().withRehearsal(true))) {
      admin.revoke("ann");
    }
    try {
      Database.connect(target.options().withCredentials(ann).withCacheFile(file)).close();
    } catch (AccessDeniedException expected) {
      // Or it has started offline, if the rehearsal was slow to say so.
    }
    assertThat(Files.size(file)).isGreaterThanOrEqualTo(saved);
  }

  @Test
  void aNodeThatCannotNoteItsRetirementStopsThePromotion() throws IOException {
    Cluster old = cluster(1);
    Cluster target = rehearsalOf(old, backup(old));
    Files.createDirectories(old.folder().config(1).data().resolve("retired/in-the-way"));
    keelson("promote", GONE, target.at()).failsWith("cannot write that it is retired");
    connect(target.options().withRehearsal(true));
  }

  @Test
  void onlyAnAdminRetiresANodeAndOnlyOfTheDatabaseThatIsMeant() throws IOException {
    Cluster live = cluster(1);
    String node = live.addresses().getFirst();
    long identity = live.folder().database();
    Path ann = issue(live, "ann", "ann");
    try (AdminClient writer = AdminClient.connect(live.options().withCredentials(ann));
        AdminClient admin = AdminClient.connect(live.options())) {
      assertThatThrownBy(() -> writer.retire(node, identity, 7, Long.MAX_VALUE, 0))
          .isInstanceOf(AccessDeniedException.class);
      assertThatThrownBy(() -> admin.retire(node, identity ^ 1, 7, Long.MAX_VALUE, 0))
          .hasMessageContaining("another database");
    }
    restart(live);
  }

  @Test
  void theLiveDatabaseBehindARehearsalIsAnOriginalToo() throws IOException {
    Cluster live = cluster(1);
    Cluster first = rehearsalOf(live, backup(live));
    Path rehearsed = scratch.resolve("rehearsed");
    keelson("backup", "--rehearsal", rehearsed, first.at()).succeeds();
    Cluster second = rehearsalOf(live, rehearsed);
    second.stop();
    Path salvaged = scratch.resolve("salvaged");
    keelson("salvage", "--out", salvaged, second.folder().config(3).data()).succeeds();
    restart(second);

    Cluster target = rehearsalOf(live, salvaged);
    live.stop();
    keelson("promote", target.at()).failsWith("retired: " + live.addresses().getFirst() + " (");
    restart(live);
    keelson("promote", target.at()).succeeds();
    List.of(live, first, second).forEach(PromotionTest::assertRetired);
  }

  @Test
  void whatAnEarlierPromotionReplacedNeedsNoSecondWord() throws IOException {
    Cluster old = cluster(1);
    Cluster live = restored(old, backup(old));
    Path file = scratch.resolve("later");
    keelson("backup", file, live.at()).succeeds();
    keelson("promote", rehearsalOf(live, file).at()).succeeds();
    assertRetired(live);
  }

  @Test
  void aPromotedRestoreAtTheOriginalsAddressCountsAsTheOriginal() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    replace(old, file);
    keelson("promote", GONE, rehearsalOf(old, file).at())
        .failsWith("still runs at " + old.addresses().getFirst());
  }

  @Test
  void theFoldersLeadToAPromotedRestoreOfAnyGeneration() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    old.stop();
    Cluster unrelated =
        start(old.addresses(), "--authority-from=" + old.folder().path(), "--empty");
    Cluster child = rehearsalOf(old, file);
    Cluster earlier = rehearsalOf(old, file);
    Cluster promoted = rehearsalOf(child, file);
    // Neither another rehearsal nor an unrelated database stands in the way.
    keelson("promote", GONE, promoted.at()).succeeds();
    Cluster later = rehearsalOf(earlier, file);

    String runs = "still runs at " + promoted.addresses().getFirst();
    for (Cluster other : List.of(child, earlier, later)) {
      keelson("promote", GONE, other.at()).failsWith(runs);
    }
    String elsewhere =
        "--credentials=" + Files.move(later.folder().admin(), scratch.resolve("own"));
    List<String> at = List.of(later.at().getFirst(), elsewhere, "--folder=" + old.folder().path());
    keelson("promote", GONE, at).failsWith(runs);
    keelson("promote", GONE, ABANDON, at).succeeds();
    assertRetired(promoted);
    connect(unrelated.options()).write(tx -> tx.create(VALUE));
    connect(child.options().withRehearsal(true)).write(tx -> tx.create(VALUE));
  }

  @Test
  void theFolderLeadsToTheOriginalOfABackupThatNamesNoNodes() throws IOException {
    Cluster old = cluster(1);
    Path file = scratch.resolve("backup");
    var header = new Section.Header(old.folder().database(), 0, 0, List.of(2L));
    try (BackupWriter writer = new BackupWriter(file, header, List.of(), (_, _) -> {})) {
      writer.finish(Map.of());
    }
    Cluster target = rehearsalOf(old, file);
    keelson("promote", target.at()).failsWith("which the backup does not name");
    keelson("promote", "--folder", old.folder().path(), target.at()).succeeds();
    assertRetired(old);
  }

  @Test
  void anOriginalThatHasRevokedTheAdminStopsAPromotion() throws IOException {
    Cluster old = cluster(1);
    Cluster target = rehearsalOf(old, backup(old));
    try (Admin admin = Admin.connect(old.options())) {
      admin.revoke("admin-2");
    }
    keelson("promote", target.at()).failsWith("revoked");
    keelson("promote", GONE, ABANDON, target.at()).failsWith("revoked");
    connect(old.options()).write(tx -> tx.create(VALUE));
  }

  @Test
  void anOriginalThatSpeaksAnotherVersionStopsAPromotion() throws Exception {
    Cluster old = cluster(1);
    Cluster target = successor(old, addresses(1));
    keelson("restore", backup(old), target.at()).succeeds();
    old.stop();
    byte[] preamble = Wire.preamble().clone();
    preamble[Wire.MAGIC_BYTES - 1]--;
    Credentials node = Credentials.load(old.folder().config(1).credentials());
    try (ServerSocket older = node.context().getServerSocketFactory().createServerSocket()) {
      older.bind(Addresses.resolve(old.addresses().getFirst()));
      Thread.startVirtualThread(() -> greetAll(older, preamble));
      keelson("promote", target.at()).failsWith("protocol version");
      keelson("promote", GONE, ABANDON, target.at()).failsWith("protocol version");
    }
  }

  @Test
  void promotingALiveRestoreInPlaceOfItsRehearsalFails() throws IOException {
    Cluster old = cluster(1);
    Cluster live = restored(old, backup(old));
    connect(live.options()).write(tx -> tx.create(VALUE));
    Cluster meant = successor(live, addresses(1));
    String atLive = "--cluster=" + live.addresses().getFirst();
    keelson("promote", GONE, atLive, "--credentials", meant.folder().admin())
        .failsWith("no rehearsal");
    for (Cluster own : List.of(live, old)) {
      assertThat(keelson("promote", GONE, atLive, "--credentials", own.folder().admin()).succeeds())
          .contains("was promoted earlier");
    }
  }

  @Test
  void noNodeRetiresUnlessAllCan() throws IOException {
    Cluster old = cluster(3);
    Cluster target = rehearsalOf(old, backup(old));
    for (int node : old.folder().nodes()) {
      Path obstacle = Files.createDirectory(old.folder().config(node).data().resolve("retired"));
      keelson("promote", ABANDON, target.at()).failsWith("Nothing was retired");
      Files.delete(obstacle);
      connect(old.options()).write(tx -> tx.create(VALUE));
    }
    restart(old);
  }

  @Test
  void aSuspendedOriginalServesReadsAndCommitsOnlyOnceResumedOrRestarted() throws IOException {
    Cluster live = cluster(3);
    long identity = live.folder().database();
    Database db = connect(live.options());
    Database late = connect(live.options().withTimeout(BRIEF));
    long number = db.write(tx -> tx.create(VALUE));
    try (AdminClient admin = AdminClient.connect(live.options())) {
      live.addresses().forEach(node -> admin.suspend(node, identity, 7, 0));
      live.addresses().forEach(node -> admin.resume(node, 8));
      assertThatThrownBy(() -> admin.suspend(live.addresses().getFirst(), identity, 8, 0))
          .hasMessageContaining("another restore");
      assertThatThrownBy(() -> late.write(tx -> tx.create(VALUE)))
          .isInstanceOf(KeelsonException.class);
      assertThat(db.<Long>read(View::commitNumber)).isEqualTo(number);
      assertThat(admin.status(live.addresses().getFirst()).waiting())
          .anyMatch(line -> line.contains("suspended"));
      keelson("status", live.at()).exitsWith(4);

      live.addresses().forEach(node -> admin.resume(node, 7));
      db.write(tx -> tx.create(VALUE));
      live.addresses().forEach(node -> admin.suspend(node, identity, 7, 0));
    }
    restart(live);
    db.write(tx -> tx.create(VALUE));
  }

  @Test
  void anInterruptedPromotionIsFinishedByTheNext() throws IOException {
    Cluster old = cluster(3);
    Database late = connect(old.options().withTimeout(BRIEF));
    Cluster target = rehearsalOf(old, backup(old));
    long identity = old.folder().database();
    long successor = target.folder().database();
    try (AdminClient admin = AdminClient.connect(old.options())) {
      old.addresses().forEach(node -> admin.suspend(node, identity, successor, 0));
      admin.retire(old.addresses().getFirst(), identity, successor, 0, 0);
    }
    assertRetired(old, 0);
    assertThatThrownBy(() -> late.write(tx -> tx.create(VALUE)))
        .isInstanceOf(KeelsonException.class);
    keelson("promote", GONE, target.at()).succeeds();
    assertRetired(old);
  }

  @Test
  void noWordPassesOverANodeThatAcceptsAConnectionAndHangs() throws IOException {
    Cluster old = cluster(1);
    Cluster target = rehearsalOf(old, backup(old));
    old.stop();
    try (ServerSocket paused = new ServerSocket()) {
      paused.bind(Addresses.resolve(old.addresses().getFirst()));
      keelson("promote", GONE, ABANDON, target.at()).failsWith("These nodes run");
    }
  }

  @Test
  void noWordPassesOverANodeThatTheCredentialsRefuse() throws IOException {
    Cluster old = cluster(1);
    Cluster target = rehearsalOf(old, backup(old));
    try (AdminClient rehearsal = AdminClient.connect(target.options()).ofEitherKind()) {
      rehearsal.revoke("node-1");
    }
    target.folder().noteRevoked(List.of("node-1"));
    Path chief = scratch.resolve("chief");
    keelson(
            "credentials",
            "issue",
            "--folder",
            target.folder().path(),
            "--name=chief",
            "--role=admin",
            "--out",
            chief)
        .succeeds();

    keelson("promote", GONE, target.at().getFirst(), "--credentials", chief)
        .failsWith("These nodes run");
  }

  @Test
  void aBaselineNamedAfterTheBackupIsNotGivenUpUnasked() throws IOException {
    Cluster old = cluster(1);
    Database original = connect(old.options());
    original.write(tx -> tx.create(VALUE));
    original.history().keep("approved");
    Cluster target = rehearsalOf(old, backup(old));
    original.history().keep("delivered");
    keelson("promote", target.at()).failsWith("lacks: \"delivered\".");
    keelson("baseline", "drop", "delivered", old.at()).succeeds();
    keelson("promote", target.at()).succeeds();
  }

  @Test
  void aRehearsalThatHasDroppedABaselineHasChanged() throws IOException {
    Cluster old = cluster(1);
    connect(old.options()).write(tx -> tx.create(VALUE));
    keelson("baseline", "keep", "approved", old.at()).succeeds();
    Cluster target = rehearsalOf(old, backup(old));
    old.stop();
    keelson("baseline", "drop", "approved", "--rehearsal", target.at()).succeeds();
    restart(target);
    keelson("promote", GONE, target.at()).failsWith("--keep-changes");
    keelson("promote", GONE, "--keep-changes", target.at()).succeeds();
  }

  @Test
  void commitsThatRepeatTheBackupsNumbersAreNotGivenUpUnasked() throws IOException {
    assertRepeatedNumbersAreNoticed("commits that the backup lacks", this::backup);
  }

  @Test
  void commitsThatRepeatASalvagesNumbersAreNotGivenUpUnasked() throws IOException {
    assertRepeatedNumbersAreNoticed(
        "commits that the backup lacks",
        old -> {
          Path file = scratch.resolve("salvaged");
          old.stop();
          keelson("salvage", "--out", file, old.folder().config(1).data()).succeeds();
          return file;
        });
  }

  @Test
  void commitsThatRepeatAnOldBackupsNumbersAreNotGivenUpUnasked() throws IOException {
    assertRepeatedNumbersAreNoticed(
        "numbers repeat after a vouch",
        old -> {
          Path file = scratch.resolve("backup");
          var header = new Section.Header(old.folder().database(), 5, 0, List.of(2L));
          try (BackupWriter writer = new BackupWriter(file, header, List.of(), (_, _) -> {})) {
            writer.finish(Map.of());
          }
          return file;
        });
  }

  private interface BackupMaker {
    Path make(Cluster of) throws IOException;
  }

  private void assertRepeatedNumbersAreNoticed(String refusal, BackupMaker backup)
      throws IOException {
    Cluster old = cluster(1);
    Path data = old.folder().config(1).data();
    Path earlier = scratch.resolve("earlier");
    old.stop();
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        Files.copy(file, earlier.resolve(data.relativize(file)));
      }
    }
    restart(old);
    try (Database lost = Database.connect(old.options())) {
      IntStream.range(0, 5).forEach(_ -> lost.write(tx -> tx.create(VALUE)));
    }
    Cluster target = rehearsalOf(old, backup.make(old));
    old.stop();
    Files.move(data, scratch.resolve("lost"));
    Files.move(earlier, data);
    restart(old);
    connect(old.options()).write(tx -> tx.create(VALUE));
    keelson("promote", "--folder", old.folder().path(), target.at()).failsWith(refusal);
    keelson("promote", ABANDON, "--folder", old.folder().path(), target.at()).succeeds();
  }

  @Test
  void aNameThatOnlyTheOriginalKnowsToBeRevokedStaysOut() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Cluster target = rehearsalOf(old, backup(old));
    try (Admin admin = Admin.connect(old.options())) {
      admin.revoke("ann");
    }
    keelson("promote", target.at()).succeeds();
    assertDenied(target, ann);
    assertThat(target.folder().revoked()).contains("ann");
  }

  @Test
  void theKeyOfANodeThatIsLeftBehindOpensNothing() throws IOException {
    Cluster old = cluster(1);
    assertDenied(restored(old, backup(old)), old.folder().config(1).credentials());
  }

  @Test
  void aSitesKeyOpensNothingUntilTheSiteIsAddedAgain() throws IOException {
    Cluster old = cluster(1);
    for (String site : List.of("busan", "ulsan")) {
      keelson("site", "add", site, addresses(1), "--folder", old.folder().path(), old.at())
          .succeeds();
    }
    Path key = old.folder().path().resolve("site-busan/credentials");
    Cluster target = restored(old, backup(old));
    assertDenied(target, key);

    String folder = "--folder=" + target.folder().path();
    keelson("site", "add", "busan", addresses(1), folder, target.at()).succeeds();
    connect(target.options().withCredentials(key));
    keelson("site", "remove", "ulsan", folder, target.at()).succeeds();
  }

  @Test
  void onlyItsOwnDatabaseOrARestoreOfThatErasesACacheFile() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Path file = scratch.resolve("ann.cache");
    try (Database db = Database.connect(old.options().withCredentials(ann).withCacheFile(file))) {
      db.write(tx -> tx.create(VALUE));
    }
    long saved = Files.size(file);
    Cluster other = start(addresses(1), "--authority-from=" + old.folder().path(), "--empty");
    visitOnceRevoked(other, ann, file);
    assertThat(Files.size(file)).isGreaterThanOrEqualTo(saved);
    visitOnceRevoked(restored(old, backup(old)), ann, file);
    assertThat(Files.size(file)).isLessThan(saved);
  }

  @Test
  void aNameThatTheOriginalRevokesLosesTheRehearsalToo() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Cluster target = rehearsalOf(old, backup(old));
    keelson("credentials", "revoke", "ann", old.at()).succeeds();
    assertThatThrownBy(() -> connect(target.options().withRehearsal(true).withCredentials(ann)))
        .isInstanceOf(AccessDeniedException.class);
  }

  @Test
  void aNameThatIsRevokedWhileARehearsalIsDownLosesThatToo() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Cluster target = rehearsalOf(old, backup(old));
    target.stop();
    keelson("credentials", "revoke", "ann", old.at()).succeeds();
    restart(target);
    assertThatThrownBy(() -> connect(target.options().withRehearsal(true).withCredentials(ann)))
        .isInstanceOf(AccessDeniedException.class);
  }

  @Test
  void aNameThatIsRevokedWithoutTheFolderLosesItsSessionInARehearsal() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Cluster target = rehearsalOf(old, backup(old));
    Database db = connect(target.options().withRehearsal(true).withCredentials(ann));
    try (Admin admin = Admin.connect(old.options())) {
      admin.revoke("ann");
    }
    assertThat(Waiting.until(Clusters.PATIENCE, () -> isDenied(db))).isTrue();

    old.stop();
    keelson("promote", GONE, target.at()).succeeds();
    assertDenied(target, ann);
  }

  @Test
  void aRehearsalTakesRevocationsFromItsOriginalsSuccessorButNotFromAStranger() throws IOException {
    Cluster old = cluster(3);
    Path ann = issue(old, "ann", "ann");
    Path bob = issue(old, "bob", "bob");
    Path file = backup(old);
    Cluster standby = rehearsalOf(old, file);
    standby.stop();
    old.stop();
    Cluster live = successor(old, old.addresses().subList(0, 1));
    keelson("restore", "--promote", GONE, file, live.at()).succeeds();
    Cluster stranger =
        start(old.addresses().subList(1, 2), "--authority-from=" + old.folder().path(), "--empty");
    try (Admin ofLive = Admin.connect(live.options());
        Admin ofStranger = Admin.connect(stranger.options())) {
      ofStranger.revoke("bob");
      ofLive.revoke("ann");
    }
    restart(standby);
    ClientOptions rehearsal = standby.options().withRehearsal(true);
    assertThatThrownBy(() -> connect(rehearsal.withCredentials(ann)))
        .isInstanceOf(AccessDeniedException.class);
    assertThat(isDenied(connect(rehearsal.withCredentials(bob)))).isFalse();
  }

  @Test
  void aRehearsalThatReachesNoOriginalRefusesTheNameToo() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Cluster target = rehearsalOf(old, backup(old));
    target.stop();
    keelson("credentials", "revoke", "ann", old.at()).succeeds();
    old.stop();
    restart(target);
    assertTakesOnlyItsOwnCredentials(target, ann);
    Path bob = issue(target, "bob", "bob");
    assertThat(isDenied(connect(target.options().withRehearsal(true).withCredentials(bob))))
        .isFalse();

    keelson("promote", GONE, target.at()).succeeds(); // It finds the original's folder by itself.
    assertDenied(target, ann);
  }

  private static boolean isDenied(Database db) {
    try {
      var _ = db.history().newest();
      return false;
    } catch (AccessDeniedException e) {
      return true;
    }
  }

  @Test
  void aRestoreErasesARevokedCacheOfASiblingThatNoFolderNames() throws IOException {
    assertCacheOfUnknownSiblingIsErased("127.0.0.1");
  }

  @Test
  void aRestoreThatIsReachedByAnAliasErasesThatCacheToo() throws IOException {
    assertCacheOfUnknownSiblingIsErased("localhost");
  }

  private void assertCacheOfUnknownSiblingIsErased(String host) throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Path backup = backup(old);
    Cluster first = restored(old, backup);
    Path file = scratch.resolve("ann.cache");
    try (Database db = Database.connect(first.options().withCredentials(ann).withCacheFile(file))) {
      db.write(tx -> tx.create(VALUE));
    }
    long saved = Files.size(file);
    first.stop();
    Files.delete(old.folder().path().resolve("authority/promoted")); // 0.5.0 wrote none.
    Cluster second = restored(old, backup);
    String address = second.addresses().getFirst().replace("127.0.0.1", host);
    visitOnceRevoked(new Cluster(second.folder(), List.of(address), second.nodes()), ann, file);
    assertThat(Files.size(file)).isLessThan(saved);
  }

  @Test
  void anEarlierReleasesKeyOfANodeWhoseNumberTheRestoreSharesOpensNothing() throws IOException {
    Cluster old = cluster(1);
    Path key = old.folder().authority().issueNode(2, 0, "localhost").writeTo(scratch.resolve("2"));
    assertDenied(restored(old, backup(old)), key);
  }

  @Test
  void aClusterWithItsOwnAuthorityStillTakesANodesKeyThatNamesNoDatabase() throws IOException {
    Cluster live = cluster(1);
    Path key = live.folder().authority().issueNode(2, 0, "localhost").writeTo(scratch.resolve("2"));
    connect(live.options().withCredentials(key)).write(tx -> tx.create(VALUE));
  }

  @ParameterizedTest
  @CsvSource({"true, 2", "true, 9", "false, 9"})
  void aNodesKeyThatNamesNoDatabaseRetiresNothing(boolean isRestore, int node) throws IOException {
    Cluster old = cluster(1);
    Path key =
        old.folder().authority().issueNode(node, 0, "localhost").writeTo(scratch.resolve("key"));
    Cluster live = isRestore ? restored(old, backup(old)) : old;
    String address = live.addresses().getFirst();
    try (AdminClient admin = AdminClient.connect(live.options().withCredentials(key))) {
      for (long successor : List.of(7L, Credentials.UNNAMED_DATABASE)) {
        assertThatThrownBy(
                () -> admin.retire(address, live.folder().database(), successor, Long.MAX_VALUE, 0))
            .isInstanceOf(AccessDeniedException.class);
      }
    }
  }

  @Test
  void aRehearsalWithAnEarlierReleasesCertificatesIsPromotedOnlyOnceAllAreRenewedTogether()
      throws IOException {
    Cluster old = cluster(1);
    Path twin = old.folder().authority().issueNode(2, 0, "localhost").writeTo(scratch.resolve("2"));
    Cluster target = successor(old, addresses(3));
    keelson("restore", backup(old), target.at()).succeeds();
    target.stop();
    Files.delete(target.folder().path().resolve("authority/exclusive"));
    List<Path> keys = new ArrayList<>();
    for (int node : target.folder().nodes()) {
      keys.add(Objects.requireNonNull(target.folder().config(node).credentials()));
      FileTrees.delete(keys.getLast());
      old.folder().authority().issueNode(node, 0, "localhost").writeTo(keys.getLast());
    }
    restart(target);
    String folder = "--folder=" + target.folder().path();

    keelson("promote", target.at()).failsWith("node-2, node-3, node-4");
    keys.forEach(key -> keelson("credentials", "renew", folder, key).succeeds());
    keelson("promote", target.at()).failsWith("to one `keelson credentials renew`");
    keelson("credentials", "renew", folder, keys, twin).succeeds();
    restart(target);
    keelson("promote", target.at()).succeeds();

    assertRetired(old);
    assertDenied(target, twin);
  }

  @Test
  void aClientRefusesANodeThatShowsAnotherDatabasesCertificate() throws IOException {
    Cluster live = cluster(1);
    live.stop();
    Path key = live.folder().authority().issueNode(1, 7, "localhost").writeTo(scratch.resolve("1"));
    live.nodes()
        .add(Node.start(live.folder().config(1).withCredentials(key), Tuning.forHeap(256 << 20)));
    assertThatThrownBy(() -> connect(live.options().withTimeout(Duration.ofSeconds(5))))
        .isInstanceOf(KeelsonException.class);
  }

  @Test
  void theKeyOfANodeWhoseNumberTheRestoreSharesOpensNothing() throws IOException {
    Cluster old = cluster(1);
    Cluster target = rehearsalOf(old, backup(old));
    Files.delete(old.folder().path().resolve("authority/taken")); // As in a copy of the folder.
    keelson("add-node", addresses(1), "--no-wait", "--folder", old.folder().path(), old.at())
        .succeeds();
    keelson("promote", GONE, target.at()).succeeds();
    Path key = Objects.requireNonNull(old.folder().config(2).credentials());
    assertDenied(target, key);
    String node = target.addresses().getFirst();
    long replaced = old.folder().database();
    long promoted = target.folder().database();
    try (AdminClient admin = AdminClient.connect(target.options().withCredentials(key))) {
      assertThatThrownBy(() -> admin.status(node)).isInstanceOf(AccessDeniedException.class);
      assertThatThrownBy(() -> admin.retire(node, promoted, replaced, Long.MAX_VALUE, 0))
          .isInstanceOf(AccessDeniedException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyTheDatabasesOwnNodeIsAnsweredAsAPeerOrOverHttp(boolean isOwn) throws IOException {
    Cluster live = cluster(1);
    long database = isOwn ? live.folder().database() : 7;
    Path key =
        live.folder().authority().issueNode(2, database, "localhost").writeTo(scratch.resolve("2"));
    Output hello = new Output();
    hello.append(Wire.preamble(), 0, Wire.preamble().length);
    Wire.HELLO.writeFrame(new Hello.Peer(2, addresses(1).getFirst(), false, 1), hello);
    byte[] http =
        "GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.UTF_8);
    for (byte[] request : List.of(hello.toArray(), http)) {
      try (Socket plain = new Socket()) {
        plain.connect(Addresses.resolve(live.addresses().getFirst()));
        Socket secure = Credentials.load(key).secure(plain);
        secure.getOutputStream().write(request);
        int pastPreamble = Wire.preamble().length + 1;
        assertThat(secure.getInputStream().readNBytes(pastPreamble).length == pastPreamble)
            .isEqualTo(isOwn);
      }
    }
  }

  @Test
  void aRunThatWasOvertakenLeavesTheOriginalSuspended() throws IOException {
    Cluster old = cluster(1);
    Cluster target = rehearsalOf(old, backup(old));
    Database db = connect(old.options().withTimeout(Duration.ofSeconds(5)));
    try (AdminClient original = AdminClient.connect(old.options());
        AdminClient later = AdminClient.connect(target.options()).ofEitherKind();
        ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Path folder = old.folder().path();
      Files.writeString(
          folder.resolve("authority/kin"), "localhost:" + silent.getLocalPort() + "\n");
      var first =
          CompletableFuture.supplyAsync(() -> keelson("promote", "--folder", folder, target.at()));
      silent.setSoTimeout(60_000);
      try (var _ = silent.accept()) { // The first run has placed its mark, and is searching.
        Reply.Described marked = later.describe();
        later.amendSource(
            marked.source(),
            Original.withPromotionNotes(marked.source(), new PromotionNotes(7, List.of())));
        original.suspend(
            old.addresses().getFirst(), original.describe().identity(), marked.identity(), 7);
      }
      var _ = first.join();
    }
    assertThatThrownBy(() -> db.write(tx -> tx.create(VALUE))).isInstanceOf(KeelsonException.class);
  }

  @Test
  void aNameThatIsRevokedWhileAClusterAwaitsItsRestoreLosesThatToo() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Path file = backup(old);
    Cluster target = successor(old, addresses(1));
    keelson("credentials", "revoke", "ann", old.at()).succeeds();
    keelson("restore", file, "--folder", target.folder().path(), target.at()).succeeds();
    assertThatThrownBy(() -> connect(target.options().withRehearsal(true).withCredentials(ann)))
        .isInstanceOf(AccessDeniedException.class);
  }

  private static void visitOnceRevoked(Cluster cluster, Path ann, Path cacheFile) {
    try (Admin admin = Admin.connect(cluster.options())) {
      admin.revoke("ann");
    }
    assertThatThrownBy(
            () -> {
              try (Database db =
                  Database.connect(
                      cluster.options().withCredentials(ann).withCacheFile(cacheFile))) {
                db.write(tx -> tx.create(VALUE));
              }
            })
        .isInstanceOf(AccessDeniedException.class);
  }

  private void assertDenied(Cluster cluster, Path credentials) {
    assertThatThrownBy(() -> connect(cluster.options().withCredentials(credentials)))
        .isInstanceOf(AccessDeniedException.class);
  }

  private static void greetAll(ServerSocket server, byte[] preamble) {
    while (!server.isClosed()) {
      try (Socket caller = server.accept()) {
        caller.getOutputStream().write(preamble);
        caller.getInputStream().readAllBytes();
      } catch (IOException hungUp) {
        // The next caller is served.
      }
    }
  }

  private Cluster rehearsalOf(Cluster earlier, Path file) throws IOException {
    Cluster target = successor(earlier, addresses(1));
    keelson("restore", file, target.at()).succeeds();
    return target;
  }

  private static void assertRetired(Cluster cluster) {
    IntStream.range(0, cluster.nodes().size()).forEach(index -> assertRetired(cluster, index));
  }

  private static void assertRetired(Cluster cluster, int index) {
    assertThat(cluster.nodes().get(index).awaitStop().orElseThrow())
        .hasMessageContaining("retired");
    NodeConfig config = cluster.folder().config(cluster.folder().nodes().get(index));
    assertThatThrownBy(() -> Node.start(config, Tuning.forHeap(256 << 20)))
        .hasMessageContaining("is retired");
  }
}
