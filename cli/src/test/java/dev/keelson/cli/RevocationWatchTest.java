package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.FormatVersion;
import dev.keelson.server.host.HostCounter;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What nodes learn of the revocations in another database, and what their asking costs. */
@Timeout(180)
class RevocationWatchTest extends RestoreFixture {
  @Test
  void aNodeThatHasHadALeaderSinceForgetsThatItWasCalledRevoked() throws IOException {
    Cluster old = cluster(3);
    Path file = backup(old);
    old.stop();
    Cluster mistake = successor(old, old.addresses().subList(1, 2));
    keelson("restore", file, mistake.at()).succeeds();
    // Unlike the command, this leaves no note that would have the old nodes retired.
    try (AdminClient admin = AdminClient.connect(mistake.options()).ofEitherKind()) {
      admin.revoke("node-1");
      admin.promote(admin.describe().restoredAt(), false, admin.describe().source());
    }
    String address = old.addresses().getFirst();
    old.nodes().add(Node.start(old.folder().config(1), Tuning.forHeap(256 << 20)));
    ClientOptions options = ClientOptions.of(address).withCredentials(old.folder().admin());
    try (AdminClient admin = AdminClient.connect(options)) {
      assertThat(
              Waiting.until(
                  Clusters.PATIENCE,
                  () ->
                      Objects.requireNonNull(admin.describe(address, () -> {}).details())
                          .revoked()
                          .contains("node-1")))
          .isTrue();
      mistake.stop();
      List<Node> peers =
          Stream.of(2, 3)
              .map(node -> Node.start(old.folder().config(node), Tuning.forHeap(256 << 20)))
              .toList();
      old.nodes().addAll(peers);
      connect(options).write(tx -> tx.create(VALUE));
      peers.forEach(Node::close);
      assertThat(Waiting.until(Clusters.PATIENCE, () -> admin.status(address).leader() == 0))
          .isTrue();
    }
  }

  @Test
  void aRehearsalUnderAnotherAuthorityLeavesItsOriginalInPeace() throws IOException {
    Cluster old = cluster(1);
    keelson("restore", backup(old), cluster(1).at()).succeeds();
    try (AdminClient admin = AdminClient.connect(old.options())) {
      assertThat(Waiting.until(Clusters.PATIENCE, () -> faultsAt(old, admin) > 0)).isTrue();
      Duration twoRounds = Duration.ofSeconds(5);
      assertThat(
              Waiting.until(
                  Duration.ofMinutes(1),
                  () -> {
                    long before = faultsAt(old, admin);
                    return !Waiting.until(twoRounds, () -> faultsAt(old, admin) > before);
                  }))
          .isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPromotionRevokesWhatOnlyOtherNodesOfTheRehearsalHaveHeard(boolean oneIsDown)
      throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Cluster standby = successor(old, addresses(3));
    keelson("restore", backup(old), standby.at()).succeeds();
    try (Admin admin = Admin.connect(old.options())) {
      admin.revoke("ann");
    }
    restart(standby); // Each node asks as it starts.
    old.stop();
    standby.nodes().getFirst().close();
    int first = standby.folder().nodes().getFirst();
    Files.delete(standby.folder().config(first).data().resolve("revoked-by-original"));
    standby.nodes().set(0, Node.start(standby.folder().config(first), Tuning.forHeap(256 << 20)));
    keelson("status", "--wait", standby.at()).succeeds();
    if (oneIsDown) {
      standby.nodes().get(1).close();
    }

    var forgetful = new Cluster(standby.folder(), standby.addresses().subList(0, 1), List.of());
    keelson("promote", Clusters.GONE, forgetful.at()).succeeds();

    assertDenied(forgetful.options().withCredentials(ann));
  }

  @Test
  void aRehearsalRemembersThroughARestartWhatItsLostOriginalHadRevoked() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Cluster standby = successor(old, addresses(1));
    keelson("restore", backup(old), standby.at()).succeeds();
    try (Admin admin = Admin.connect(old.options())) {
      admin.revoke("ann");
    }
    restart(standby); // It asks as it starts.
    old.stop();
    restart(standby);

    keelson("promote", Clusters.GONE, standby.at()).succeeds();

    assertDenied(standby.options().withCredentials(ann));
  }

  /** How many connections its node has closed with a warning. */
  private static long faultsAt(Cluster cluster, AdminClient admin) {
    String name = HostCounter.CONNECTIONS_DROPPED.of(0).name();
    return admin.status(cluster.addresses().getFirst()).counters().stream()
        .filter(counter -> counter.name().equals(name))
        .findAny()
        .orElseThrow()
        .value();
  }

  @Test
  void aRehearsalTakesOnlyItsOwnCredentialsUntilItsOriginalsUpgradeIsFinished() throws IOException {
    var folder = new ClusterFolder(scratch.resolve("original"));
    var old = new Cluster(folder, addresses(1), List.of());
    keelson("init", "--folder", folder.path(), old.addresses()).succeeds();
    Node.found(
        folder.config(1),
        List.of(new Topology.Node(1, old.addresses().getFirst(), "", false)),
        1,
        1,
        new Command.Upgrade(FormatVersion.V0_6.folderFormat()));
    try (var _ = Node.start(folder.config(1), Tuning.forHeap(256 << 20));
        Admin admin = Admin.connect(old.options())) {
      Path ann = issue(old, "ann", "ann");
      Path bob = issue(old, "bob", "bob");
      Cluster standby = successor(old, addresses(1));
      keelson("restore", backup(old), standby.at()).succeeds();
      assertThat(keelson("credentials", "revoke", "ann", old.at()).succeeds())
          .contains("takes only its own credentials");
      restart(standby);
      assertTakesOnlyItsOwnCredentials(standby, bob);
      ClientOptions rehearsal = standby.options().withRehearsal(true);
      // It has heard of her, but cannot rely on the list being whole.
      assertDenied(rehearsal.withCredentials(ann));

      admin.finishUpgrade();
      connect(rehearsal.withCredentials(bob)).write(tx -> tx.create(VALUE));
      assertDenied(rehearsal.withCredentials(ann));
    }
  }

  @Test
  void aRehearsalEndsOthersSessionsOnceItsOriginalHasLostItsQuorum() throws IOException {
    Cluster old = cluster(3);
    Path ann = issue(old, "ann", "ann");
    Cluster standby = successor(old, addresses(1));
    keelson("restore", backup(old), standby.at()).succeeds();
    Database db = connect(standby.options().withRehearsal(true).withCredentials(ann));
    db.write(tx -> tx.create(VALUE));

    // The node that is left still answers, but the others might have revoked her.
    old.nodes().subList(1, 3).forEach(Node::close);

    assertThat(Waiting.until(Clusters.PATIENCE, () -> !db.isOnline())).isTrue();
    assertTakesOnlyItsOwnCredentials(standby, ann);
    restart(old);
    db.write(tx -> tx.create(VALUE));
  }

  @Test
  void aRestoreWithTheOriginalsAdminGoesOnWhileTheOriginalAnswers() throws IOException {
    Cluster old = cluster(1);
    connect(old.options()).write(tx -> tx.setRoot("deck", tx.create(VALUE)));
    Cluster target = successor(old, addresses(1));
    var withOldAdmin = new Cluster(old.folder(), target.addresses(), List.of());
    keelson("restore", backup(old), withOldAdmin.at()).succeeds();
    assertThat(keelson("roots", "--rehearsal", withOldAdmin.at()).succeeds()).contains("deck");
  }

  /** Outside the failure model: to the original's nodes, this is an ordinary restart. */
  @Test
  void anOriginalThatIsPutBackTakesOverItsSuccessorsRevocationsByOneCommand() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Path bob = issue(old, "bob", "bob");
    Cluster mistake = restored(old, backup(old));
    keelson("credentials", "revoke", "ann", mistake.at()).succeeds();
    mistake.stop();
    restart(old);
    connect(old.options().withCredentials(ann)).write(tx -> tx.create(VALUE));

    keelson("credentials", "revoke", "--noted", "--folder", old.folder().path(), old.at())
        .succeeds();

    assertDenied(old.options().withCredentials(ann));
    connect(old.options().withCredentials(bob)).write(tx -> tx.create(VALUE));
  }

  @Test
  void aNameThatAPromotedRestoreRevokedStaysOutOfTheNextRestoreFromTheOriginalsFolder()
      throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Path file = backup(old);
    Cluster first = restored(old, file);
    keelson("credentials", "revoke", "ann", first.at()).succeeds();
    first.stop();
    assertDenied(restored(old, file).options().withCredentials(ann));
  }

  @Test
  void aNotedNameOfTheOperatorsOwnDoesNotKeepLaterOnesFromBeingRevoked() throws IOException {
    Cluster old = cluster(1);
    Path carl = issue(old, "carl", "carl");
    old.folder().noteRevoked(List.of("admin", "carl"));

    keelson("credentials", "revoke", "--noted", "--folder", old.folder().path(), old.at())
        .failsWith("Revoking admin would shut you out");

    assertDenied(old.options().withCredentials(carl));
  }

  @Test
  void aRehearsalInDoubtTakesNoRecoveryCommandFromTheOriginalsAdmin() throws IOException {
    Cluster old = cluster(1);
    Cluster standby = rehearsalInDoubt(old);
    String node = standby.addresses().getFirst();
    long database = standby.folder().database();
    ClientOptions options = standby.options().withRehearsal(true);
    try (AdminClient admin = AdminClient.connect(options.withCredentials(old.folder().admin()))) {
      for (Runnable command :
          List.<Runnable>of(
              () -> admin.vouch(node),
              () -> admin.introduce(node, 1, List.of()),
              () -> admin.suspend(node, database, 7, 1),
              () -> admin.resume(node, 7),
              () -> admin.retire(node, database, 7, Long.MAX_VALUE, 0))) {
        assertThatThrownBy(command::run).hasMessageContaining("takes only its own credentials");
      }
    }
    try (AdminClient own = AdminClient.connect(options)) {
      own.vouch(node);
    }
  }

  @Test
  void aHealthyRehearsalInDoubtIsNotCalledDegradedOrUnavailable() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    String at = "--cluster=" + rehearsalInDoubt(old).addresses().getFirst();

    assertThat(
            Stream.of(old.folder().admin(), ann)
                .map(who -> keelson("status", at, "--credentials", who).out()))
        .noneMatch(report -> report.contains("Degraded") || report.contains("Unavailable"));
  }

  /** Nodes that have no leader refuse another machine in the same way. */
  @Test
  void sessionsSaysWhyANodeRefusedThoughAnotherIsDown() throws IOException {
    Cluster old = cluster(1);
    List<String> upAndDown =
        List.of(rehearsalInDoubt(old).addresses().getFirst(), addresses(1).getFirst());

    Run sessions = keelson("sessions", new Cluster(old.folder(), upAndDown, List.of()).at());

    assertThat(sessions.err()).contains("takes only its own credentials");
  }

  @Test
  void aPromotionTakesOverTheRevocationsInAnOriginalsFolderThatIsReadOnly() throws Exception {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Cluster standby = rehearsalThatMissedTheRevocationOfAnn(old);
    Path authority = old.folder().path().resolve("authority");
    Files.setPosixFilePermissions(authority, PosixFilePermissions.fromString("r-x------"));
    try {
      List<String> command = new ArrayList<>(Unprivileged.keelsonThatCannotWrite(authority));
      command.addAll(List.of("promote", Clusters.GONE));
      command.addAll(standby.at());
      Process promote = new ProcessBuilder(command).redirectErrorStream(true).start();
      List<String> output = promote.inputReader().lines().toList();
      assertThat(promote.waitFor()).as("%s", output).isZero();
    } finally {
      Files.setPosixFilePermissions(authority, PosixFilePermissions.fromString("rwx------"));
    }
    assertDenied(standby.options().withCredentials(ann));
  }

  @Test
  void anOriginalsFolderThatHasMovedIsNamedAndCanBeGivenAfterwards() throws IOException {
    Cluster old = cluster(1);
    Path ann = issue(old, "ann", "ann");
    Cluster standby = rehearsalThatMissedTheRevocationOfAnn(old);
    Path moved = Files.move(old.folder().path(), scratch.resolve("moved"));

    assertThat(keelson("promote", Clusters.GONE, standby.at()).succeeds())
        .contains(old.folder().path() + " cannot be read");
    assertThat(keelson("credentials", "revoke", "--unlisted", "bob", standby.at()).succeeds())
        .contains("not noted in " + old.folder().path());
    keelson("promote", "--folder", moved, standby.at()).succeeds();

    assertDenied(standby.options().withCredentials(ann));
  }

  /** Leaves the original stopped. */
  private Cluster rehearsalThatMissedTheRevocationOfAnn(Cluster old) throws IOException {
    Cluster standby = rehearsalInDoubt(old);
    old.folder().noteRevoked(List.of("ann"));
    return standby;
  }

  /** Stops the original, so that the rehearsal never hears from it. */
  private Cluster rehearsalInDoubt(Cluster old) throws IOException {
    Path file = backup(old);
    old.stop();
    Cluster standby = successor(old, addresses(1));
    keelson("restore", file, standby.at()).succeeds();
    return standby;
  }

  private void assertDenied(ClientOptions options) {
    assertThatThrownBy(() -> connect(options)).isInstanceOf(AccessDeniedException.class);
  }
}
