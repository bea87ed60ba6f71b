package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.console.Waiting;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.client.internal.TakeOverRun;
import dev.keelson.protocol.Areas;
import dev.keelson.protocol.Areas.Right;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No restore or take-over gives a group a right, or lets a name in, unasked. */
class LastingWithdrawalsTest extends RestoreFixture {
  private Cluster live;

  @BeforeEach
  void shareTheFerry() throws IOException {
    live = cluster(1);
    keelson("area", "create", "ferry", live.at()).succeeds();
    grant(live, "yard", "write").succeeds();
    grant(live, "dock", "write").succeeds();
  }

  @Test
  void promotionFollowsTheOriginalsNodes() throws IOException {
    Path file = backup(live);
    try (AdminClient admin = AdminClient.connect(live.options())) {
      admin.grant("ferry", new Areas.Grant("yard", Right.READ));
    }
    Cluster target = successor(live, addresses(1));

    keelson("restore", "--promote", file, target.at()).succeeds();

    assertThat(rightsIn(target)).contains("dock: write, yard: read");
  }

  @Test
  void restoreFollowsTheOriginalsFolderOnceItsNodesAreLost() throws IOException {
    Path file = backup(live);
    grant(live, "yard", "none").succeeds();
    grant(live, "dock", "none").succeeds();
    grant(live, "dock", "write").succeeds();

    assertThat(rightsIn(restored(live, file))).contains("dock: write").doesNotContain("yard");
  }

  @Test
  void standbyIsToldOfAWithdrawalWhichIsNoTrialChange() throws IOException {
    Cluster standby = successor(live, addresses(1));
    keelson("restore", backup(live), standby.at()).succeeds();

    grant(live, "yard", "none").succeeds();

    live.stop();
    Files.deleteIfExists(live.folder().path().resolve("authority", "withdrawals"));
    keelson("promote", GONE, standby.at()).succeeds();
    assertThat(rightsIn(standby)).contains("dock: write").doesNotContain("yard");
  }

  @Test
  void trialGrantGoesLiveOnlyIfChangesAreKept() throws IOException {
    Cluster target = successor(live, addresses(1));
    keelson("restore", backup(live), target.at()).succeeds();
    grant(target, "trial", "read", "--rehearsal").succeeds();
    restart(target);

    keelson("promote", target.at()).failsWith("--keep-changes");
    keelson("promote", "--keep-changes", target.at()).succeeds();

    assertThat(rightsIn(target)).contains("trial: read");
  }

  @Test
  void withdrawnGrantDoesNotReturnUnderCoverOfEveryones() throws IOException {
    grant(live, "everyone", "read").succeeds();
    Path file = backup(live);
    try (AdminClient admin = AdminClient.connect(live.options())) {
      admin.grant("ferry", new Areas.Grant("yard", Right.NONE));
    }
    Cluster target = successor(live, addresses(1));

    keelson("restore", "--promote", file, target.at()).succeeds();

    assertThat(rightsIn(target)).contains("everyone: read").doesNotContain("yard");
  }

  @Test
  void survivorThatIsBehindTheBackupTakesNoRightAway() throws IOException {
    Cluster old = cluster(3);
    keelson("area", "create", "ferry", old.at()).succeeds();
    try (AdminClient admin = AdminClient.connect(old.options())) {
      String last = old.addresses().getLast();
      assertThat(Waiting.until(Clusters.PATIENCE, () -> !admin.rightsAt(last).areas().isEmpty()))
          .isTrue();
    }
    old.nodes().getLast().close();
    grant(old, "yard", "write").succeeds();
    connect(old.options()).write(tx -> tx.create(VALUE));
    Path file = backup(old);
    old.stop();
    old.nodes().add(Node.start(old.folder().config(3), Tuning.forHeap(256 << 20)));
    Cluster target = successor(old, addresses(1));

    keelson("restore", "--promote", GONE, file, target.at()).succeeds();

    assertThat(rightsIn(target)).contains("yard: write");
  }

  @Test
  void deniedWithdrawalIsNotCarriedOutLater() throws IOException {
    Path file = backup(live);
    List<String> asWriter =
        List.of(
            "--cluster=" + live.addresses().getFirst(),
            "--credentials=" + issue(live, "ann", "ann"),
            "--folder=" + live.folder().path());

    keelson("area", "grant", "ferry", "yard", "none", asWriter).failsWith("ADMIN");

    assertThat(rightsIn(restored(live, file))).contains("yard: write");
  }

  @Test
  void keptTrialGrantReplacesAnEarlierWithdrawal() throws IOException {
    grant(live, "yard", "none").succeeds();
    Cluster target = successor(live, addresses(1));
    keelson("restore", backup(live), target.at()).succeeds();
    grant(target, "yard", "read", "--rehearsal").succeeds();

    keelson("promote", "--keep-changes", target.at()).succeeds();

    assertThat(rightsIn(target)).contains("yard: read");
  }

  @Test
  void standbyHasARightThatWasGrantedAgain() throws IOException {
    Cluster standby = standby();
    grant(live, "yard", "none").succeeds();
    grant(live, "yard", "write").succeeds();

    keelson("promote", standby.at()).succeeds();

    assertThat(rightsIn(standby)).contains("yard: write");
  }

  @Test
  void itHasThatRightOnceTheOriginalIsLostAndNoneBeyondItsBackup() throws IOException {
    grant(live, "dock", "read").succeeds();
    Cluster standby = standby();
    for (String group : List.of("yard", "dock")) {
      grant(live, group, "none").succeeds();
      grant(live, group, "write").succeeds();
    }
    live.stop();

    keelson("promote", GONE, standby.at()).succeeds();

    assertThat(rightsIn(standby)).contains("dock: read, yard: write");
  }

  @Test
  void promotionLearnsOfAGrantThatNeitherTheStandbyNorTheFolderSaw() throws IOException {
    Cluster standby = standby();
    grant(live, "yard", "none").succeeds();
    grantWithoutTheFolder(live, "yard");

    keelson("promote", standby.at()).succeeds();

    assertThat(rightsIn(standby)).contains("yard: write");
  }

  @Test
  void secondWithdrawalThatTheStandbyMissedStillReachesIt() throws IOException {
    Cluster standby = standby();
    grant(live, "yard", "none").succeeds();
    grant(live, "yard", "write").succeeds();
    grant(live, "dock", "none").succeeds();
    grant(standby, "dock", "write", "--rehearsal").succeeds();
    standby.stop();
    grant(live, "yard", "none").succeeds();
    live.stop();
    restart(standby);

    keelson("promote", GONE, standby.at()).succeeds();

    assertThat(rightsIn(standby)).doesNotContain("yard", "dock");
  }

  @Test
  void grantThatTheStandbyMissedOutlastsTheOriginalAsFarAsItStillStood() throws IOException {
    Cluster standby = standby();
    grant(live, "yard", "none").succeeds();
    grant(live, "dock", "none").succeeds();
    standby.stop();
    grant(live, "yard", "write").succeeds();
    grant(live, "dock", "write").succeeds();
    grant(live, "dock", "read").succeeds();
    live.stop();
    restart(standby);

    keelson("promote", GONE, standby.at()).succeeds();

    assertThat(rightsIn(standby)).contains("dock: read, yard: write");
  }

  @Test
  void notedGrantUndoesNoLaterWithdrawal() throws IOException {
    Cluster standby = standby();
    grant(live, "yard", "none").succeeds();
    grant(live, "yard", "write").succeeds();
    try (AdminClient admin = AdminClient.connect(standby.options().withRehearsal(true))) {
      admin.grant("ferry", new Areas.Grant("yard", Right.NONE)); // No folder notes it.
    }
    grant(live, "dock", "none").succeeds();
    standby.stop();
    grant(live, "dock", "write").succeeds();
    grant(live, "dock", "none").succeeds();
    live.stop();
    restart(standby);

    keelson("promote", GONE, standby.at()).succeeds();

    assertThat(rightsIn(standby)).doesNotContain("yard", "dock");
  }

  @Test
  void whatWasWithdrawnInTheRehearsalAloneStaysAway() throws IOException {
    Cluster standby = standby();
    grant(live, "yard", "none").succeeds();
    grant(live, "yard", "write").succeeds();
    grant(standby, "yard", "none", "--rehearsal").succeeds();
    grant(standby, "dock", "none", "--rehearsal").succeeds();

    keelson("promote", standby.at()).succeeds();

    assertThat(rightsIn(standby)).doesNotContain("yard", "dock");
  }

  @Test
  void grantWithoutTheFolderOutdatesItsNote() throws IOException {
    grant(live, "yard", "none").succeeds();
    grantWithoutTheFolder(live, "yard");

    assertThat(rightsIn(restored(live, backup(live)))).contains("yard: write");
  }

  @Test
  void withdrawalInARestoreOfAnEarlierBackupReachesTheGrantsOfALaterOne() throws IOException {
    Path earlier = Files.move(backup(live), scratch.resolve("earlier"));
    grant(live, "yard", "none").succeeds();
    grant(live, "yard", "write").succeeds();
    Path later = backup(live);
    Cluster first = restored(live, earlier);
    grant(first, "yard", "none").succeeds();
    first.stop();

    assertThat(rightsIn(restored(live, later))).contains("dock: write").doesNotContain("yard");
  }

  @Test
  void promotionTakesFromASiblingWhatItHasLostButNotWhatItNeverHad() throws IOException {
    Path earlier = Files.move(backup(live), scratch.resolve("earlier"));
    grant(live, "pier", "write").succeeds();
    grant(live, "quay", "write").succeeds();
    Path later = backup(live);
    Cluster mistake = restored(live, earlier);
    grantWithoutTheFolder(mistake, "quay", Right.READ);
    grantWithoutTheFolder(mistake, "quay", Right.NONE);
    grantWithoutTheFolder(mistake, "yard", Right.READ);

    Cluster target = promotedBeside(later);

    assertThat(rightsIn(target)).endsWith("dock: write, pier: write, yard: read\n");
  }

  @Test
  void siblingOfALaterBackupShowsWhatWasWithdrawnBetweenTheTwo() throws IOException {
    Path earlier = Files.move(backup(live), scratch.resolve("earlier"));
    grantWithoutTheFolder(live, "yard", Right.NONE);
    restored(live, backup(live));

    assertThat(rightsIn(promotedBeside(earlier))).contains("dock: write").doesNotContain("yard");
  }

  /** Retires the sibling that still runs. */
  private Cluster promotedBeside(Path file) throws IOException {
    Cluster target = successor(live, addresses(1));
    keelson("restore", "--promote", GONE, "--abandon-later-commits", file, target.at()).succeeds();
    return target;
  }

  @Test
  void takeOverLeavesAGrantThatCameAfterTheNote() throws IOException {
    String address = addresses(1).getFirst();
    keelson("add-mirror", "--no-wait", address, "--folder", live.folder().path(), live.at())
        .succeeds();
    try (Node _ = startMirror();
        AdminClient admin = AdminClient.connect(live.options().withTimeout(Clusters.PATIENCE))) {
      assertThat(admin.awaitSecondSite()).isTrue();
      grant(live, "yard", "none").succeeds();
      grantWithoutTheFolder(live, "yard");
      assertThat(admin.awaitSecondSite()).isTrue();
      live.stop();
      Cluster second = new Cluster(live.folder(), List.of(address), List.of());

      keelson("take-over", "--accept-loss", second.at()).succeeds();

      assertThat(rightsIn(second)).contains("yard: write");
    }
  }

  private Cluster standby() throws IOException {
    Cluster standby = successor(live, addresses(1));
    keelson("restore", backup(live), standby.at()).succeeds();
    return standby;
  }

  private static void grantWithoutTheFolder(Cluster cluster, String group) {
    grantWithoutTheFolder(cluster, group, Right.WRITE);
  }

  private static void grantWithoutTheFolder(Cluster cluster, String group, Right right) {
    try (AdminClient admin = AdminClient.connect(cluster.options())) {
      admin.grant("ferry", new Areas.Grant(group, right));
    }
  }

  @Test
  void namesStayRevokedUnderAnotherAuthority() throws IOException {
    keelson("credentials", "revoke", "ann", "--unlisted", live.at()).succeeds();
    Path file = backup(live);
    keelson("credentials", "revoke", "bob", "--unlisted", live.at()).succeeds();
    live.stop();
    Cluster target = cluster(1);

    keelson("restore", file, "--folder", live.folder().path(), target.at()).succeeds();

    try (AdminClient admin = AdminClient.connect(target.options().withRehearsal(true))) {
      assertThat(admin.describe().revoked()).containsExactlyInAnyOrder("ann", "bob");
    }
  }

  @Test
  void whatTheSecondSiteMissedIsNotCalledDoneAndIsRepeatedByATakeOver() throws IOException {
    Path ann = issue(live, "ann", "ann");
    String address = addresses(1).getFirst();
    keelson("add-mirror", "--no-wait", address, "--folder", live.folder().path(), live.at())
        .succeeds();
    try (Node _ = startMirror();
        AdminClient admin = AdminClient.connect(live.options().withTimeout(Clusters.PATIENCE))) {
      assertThat(admin.awaitSecondSite()).isTrue();
    }

    grant(live, "yard", "none", "--timeout=3s").failsWith("has not confirmed");
    keelson("credentials", "revoke", "ann", "--timeout=3s", live.at())
        .failsWith("has not confirmed");

    live.stop();
    Cluster second = new Cluster(live.folder(), List.of(address), List.of());
    try (Node _ = startMirror()) {
      keelson("take-over", "--accept-loss", second.at()).succeeds();

      assertThat(rightsIn(second)).contains("dock: write").doesNotContain("yard");
      assertThatThrownBy(() -> connect(second.options().withCredentials(ann)))
          .isInstanceOf(AccessDeniedException.class);
    }
  }

  /** The command ends with its order, and so repeats nothing. */
  @Test
  void whatATakeOverWasToldOutlastsItsCommandAndARestart() throws IOException {
    Path ann = issue(live, "ann", "ann");
    String address = addresses(1).getFirst();
    keelson("add-mirror", "--no-wait", address, "--folder", live.folder().path(), live.at())
        .succeeds();
    Cluster second = new Cluster(live.folder(), List.of(address), List.of());
    try (Node _ = startMirror();
        AdminClient admin = AdminClient.connect(live.options().withTimeout(Clusters.PATIENCE));
        AdminClient far = AdminClient.connect(second.options())) {
      assertThat(admin.awaitSecondSite()).isTrue();
      live.stop();
      TakeOverRun run = far.takeOver();
      run.keepOut(
          List.of("ann"),
          List.of(new Areas.Withdrawal("ferry", new Areas.Grant("yard", Right.READ))));
      assertThat(run.carryOut((TakeOverPlan.Possible) run.plan()))
          .isInstanceOf(TakeOverPlan.Ready.class);
      assertThat(rightsIn(second)).contains("yard: read");
    }

    try (Node _ = startMirror()) {
      assertThatThrownBy(() -> connect(second.options().withCredentials(ann)))
          .isInstanceOf(AccessDeniedException.class);
      assertThat(rightsIn(second)).contains("dock: write, yard: read");
    }
  }

  private Node startMirror() {
    return Node.start(live.folder().config(2), Tuning.forHeap(256 << 20));
  }

  private static Run grant(Cluster cluster, String... words) {
    return keelson("area", "grant", "ferry", List.of(words), cluster.at());
  }

  private static String rightsIn(Cluster cluster) {
    return keelson("area", "list", cluster.at()).succeeds();
  }
}
