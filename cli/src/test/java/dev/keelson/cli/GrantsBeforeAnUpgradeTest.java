package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Areas.Right;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No withdrawn right returns, though the ledger of 0.7.0 has no serials to order its grants. */
class GrantsBeforeAnUpgradeTest extends RestoreFixture {
  private Cluster live;

  @BeforeEach
  void shareTheFerry() throws IOException {
    live = startAt(FormatVersion.V0_7);
    keelson("area", "create", "ferry", live.at()).succeeds();
    grant("yard", "write");
    grant("dock", "write");
    commit();
  }

  @Test
  @ExpectedToFail(
      value = "Nothing says that a grant from before the upgrade came after the note",
      withExceptions = RightIsMissing.class)
  void upgradeOutdatesTheNoteOfARightThatWasGrantedAgain() throws IOException {
    grant("yard", "none");
    grantWithoutTheFolder("yard", Right.WRITE);
    finishUpgrade(live);
    Path file = backup(live);
    grant("dock", "none");

    assertOnlyTheYardWrites(restored(live, file));
  }

  @Test
  @ExpectedToFail(
      value = "Nothing says that a grant from before the upgrade came after the note",
      withExceptions = RightIsMissing.class)
  void soDoesALaterBackupFromBeforeTheUpgrade() throws IOException {
    grant("yard", "none");
    grantWithoutTheFolder("yard", Right.WRITE);
    commit();
    Path file = backup(live);
    grant("dock", "none");

    assertOnlyTheYardWrites(restored(live, file));
  }

  @Test
  void promotionFollowsAWithdrawalFromBeforeTheUpgrade() throws IOException {
    Path file = backup(live);
    grantWithoutTheFolder("dock", Right.NONE);
    finishUpgrade(live);
    Cluster target = successor(live, addresses(1));

    keelson("restore", "--promote", file, target.at()).succeeds();

    assertOnlyTheYardWrites(target);
  }

  @Test
  void upgradeOfTheOriginalUndoesNoWithdrawalInARehearsal() throws IOException {
    Path file = backup(live);
    finishUpgrade(live);
    Cluster target = successor(live, addresses(1));
    keelson("restore", file, target.at()).succeeds();
    try (AdminClient admin = AdminClient.connect(target.options().withRehearsal(true))) {
      admin.grant("ferry", new Areas.Grant("dock", Right.NONE));
    }

    keelson("promote", target.at()).succeeds();

    assertOnlyTheYardWrites(target);
  }

  @Test
  void promotionWithoutTheRehearsalsFolderUndoesNoWithdrawalThere() throws IOException {
    finishUpgrade(live);
    Path file = backup(live);
    grant("dock", "none");
    grant("dock", "write");
    Cluster target = successor(live, addresses(1));
    keelson("restore", file, target.at()).succeeds();
    keelson("area", "grant", "ferry", "dock", "none", "--rehearsal", target.at()).succeeds();

    keelson("promote", new Cluster(live.folder(), target.addresses(), List.of()).at()).succeeds();

    assertOnlyTheYardWrites(target);
  }

  @Test
  void noteReachesTheBackupOfAStandby() throws IOException {
    Cluster standby = startAt(FormatVersion.V0_7, "--authority-from=" + live.folder().path());
    keelson("restore", backup(live), standby.at()).succeeds();
    Path file = scratch.resolve("of-the-standby");
    keelson("backup", file, "--rehearsal", standby.at()).succeeds();
    standby.stop();
    finishUpgrade(live);
    grant("dock", "none");

    assertOnlyTheYardWrites(restored(live, file));
  }

  @Test
  void newStandbyGetsARightBack() throws IOException {
    Cluster standby = successor(live, addresses(1));
    keelson("restore", backup(live), standby.at()).succeeds();

    assertFollowsAllChanges(standby);
  }

  @Test
  void standbyThatIsUpgradedLastGetsItBackToo() throws IOException {
    Cluster standby = startAt(FormatVersion.V0_7, "--authority-from=" + live.folder().path());
    keelson("restore", backup(live), standby.at()).succeeds();
    finishUpgrade(live);

    assertFollowsAllChanges(standby);
  }

  @Test
  @ExpectedToFail(
      value = "Until the upgrade is finished, nothing says that the grant came after the note",
      withExceptions = RightIsMissing.class)
  void takeOverBeforeTheUpgradeLeavesALaterGrant() throws IOException {
    String address = addresses(1).getFirst();
    keelson("add-mirror", "--no-wait", address, "--folder", live.folder().path(), live.at())
        .succeeds();
    try (Node _ = Node.start(live.folder().config(2), Tuning.forHeap(256 << 20));
        AdminClient admin = AdminClient.connect(live.options().withTimeout(Clusters.PATIENCE))) {
      assertThat(admin.awaitSecondSite()).isTrue();
      grant("yard", "none");
      grantWithoutTheFolder("yard", Right.WRITE);
      commit();
      assertThat(admin.awaitSecondSite()).isTrue();
      live.stop();
      Cluster second = new Cluster(live.folder(), List.of(address), List.of());

      keelson("take-over", "--accept-loss", second.at()).succeeds();

      if (!keelson("area", "list", second.at()).succeeds().contains("yard: write")) {
        throw new RightIsMissing();
      }
    }
  }

  static final class RightIsMissing extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** It misses the last withdrawal, which only the folder then tells of. */
  private void assertFollowsAllChanges(Cluster standby) throws IOException {
    for (String right : new String[] {"none", "write"}) {
      grant("yard", right);
      grant("dock", right);
    }
    standby.stop();
    grant("dock", "none");
    live.stop();
    restart(standby);
    keelson("upgrade", "finish", "--rehearsal", standby.at()).succeeds();

    keelson("promote", GONE, standby.at()).succeeds();

    assertOnlyTheYardWrites(standby);
  }

  private static void assertOnlyTheYardWrites(Cluster cluster) {
    String rights = keelson("area", "list", cluster.at()).succeeds();
    assertThat(rights).doesNotContain("dock");
    if (!rights.contains("yard: write")) {
      throw new RightIsMissing();
    }
  }

  private static void finishUpgrade(Cluster cluster) {
    keelson("upgrade", "finish", cluster.at()).succeeds();
  }

  private void commit() {
    connect(live.options()).write(tx -> tx.create(VALUE));
  }

  private void grant(String group, String right) {
    keelson("area", "grant", "ferry", group, right, live.at()).succeeds();
  }

  private void grantWithoutTheFolder(String group, Right right) {
    try (AdminClient admin = AdminClient.connect(live.options())) {
      admin.grant("ferry", new Areas.Grant(group, right));
    }
  }
}
