package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.backup.Backup;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Admin;
import dev.keelson.client.Database;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.server.node.net.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of promotions and of the backups before them. */
@Timeout(180)
class PromotionGapsTest extends RestoreFixture {
  private static final String ABANDON = "--abandon-later-commits";

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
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
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aRefusalResumesWhatAnInterruptedPromotionHasSuspended() throws IOException {
    Cluster old = cluster(1);
    Cluster target = rehearsalOf(old, backup(old));
    connect(old.options()).write(tx -> tx.create(VALUE));
    try (AdminClient admin = AdminClient.connect(old.options())) {
      admin.suspend(
          old.addresses().getFirst(), old.folder().database(), target.folder().database());
    }
    keelson("promote", target.at()).failsWith(ABANDON);
    keelson("status", old.at()).succeeds();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void keepChangesCoversABaselineThatTheRehearsalHasDropped() throws IOException {
    Cluster old = cluster(1);
    connect(old.options()).write(tx -> tx.create(VALUE));
    keelson("baseline", "keep", "approved", old.at()).succeeds();
    Cluster target = rehearsalOf(old, backup(old));
    keelson("baseline", "drop", "approved", "--rehearsal", target.at()).succeeds();
    keelson("promote", "--keep-changes", target.at()).succeeds();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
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
  @ExpectedToFail(withExceptions = AssertionError.class)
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
