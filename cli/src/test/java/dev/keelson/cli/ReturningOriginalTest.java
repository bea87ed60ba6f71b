package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.backup.PromotionNotes;
import dev.keelson.cli.console.Waiting;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A promoted database retires the nodes that were declared gone, and come back within its reach.
 */
@Timeout(120)
class ReturningOriginalTest extends RestoreFixture {
  private static final String ABANDON = "--abandon-later-commits";

  @Test
  void everyNodeIsRetiredAlsoAfterThePromotedDatabaseHasRestarted() throws IOException {
    Cluster old = cluster(3);
    Cluster live = restored(old, backup(old));
    restart(live);
    old.folder().nodes().forEach(node -> assertIsRetiredOnReturn(old, node));
    connect(live.options()).write(tx -> tx.create(VALUE));
  }

  @Test
  void soIsAnEarlierRestoreOnceItHasBeenNamedAndItsCommitsGivenUp() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    Cluster first = restored(old, file);
    String name = "database %016x".formatted(identityOf(first));
    first.stop();
    Cluster second = rehearsal(first, file);
    keelson("promote", GONE, second.at()).failsWith(name);
    keelson("promote", ABANDON, second.at()).failsWith(first.addresses().getFirst());
    keelson("promote", GONE, ABANDON, second.at()).succeeds();
    assertIsRetiredOnReturn(first, 2);
    connect(second.options()).write(tx -> tx.create(VALUE));
  }

  @Test
  void anotherDatabaseAtAnOldAddressIsLeftAlone() throws IOException {
    Cluster old = cluster(3);
    Path file = backup(old);
    old.stop();
    List<Cluster> others =
        List.of(
            start(
                old.addresses().subList(0, 1),
                "--authority-from=" + old.folder().path(),
                "--empty"),
            start(old.addresses().subList(1, 2)));
    restored(old, file);
    assertIsRetiredOnReturn(old, 3);
    others.forEach(other -> connect(other.options()).write(tx -> tx.create(VALUE)));
  }

  @Test
  void aRestartedNodeLeavesTimeToBeCalledBeforeItsFirstCommit() throws IOException {
    Cluster live = cluster(1);
    live.stop();
    long start = System.nanoTime();
    live.nodes().add(Node.start(live.folder().config(1), live.folder().configFile(1), _ -> {}));
    connect(live.options()).write(tx -> tx.create(VALUE));
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofSeconds(2));
  }

  @Test
  void aDatabaseThatWasNotDeclaredGoneIsLeftAlone() throws IOException {
    Cluster old = cluster(1);
    Cluster live = rehearsal(old, backup(old));
    promoteAlone(live); // With no notes, as by 0.5.0.
    assertThat(Waiting.until(BRIEF.multipliedBy(2), () -> isRetired(old))).isFalse();
    connect(old.options()).write(tx -> tx.create(VALUE));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void ofTwoRestoresThatWereEachDeclaredGoneForTheOtherOneIsRetired() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    old.stop();
    Cluster one = rehearsal(old, file);
    Cluster other = rehearsal(old, file);
    note(one, declaringGone(other));
    note(other, declaringGone(one));
    promoteAlone(one);
    promoteAlone(other);
    assertThat(Waiting.until(BRIEF.multipliedBy(2), () -> isRetired(one) || isRetired(other)))
        .isTrue();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void anOriginalTakesNoCommitWhileTheCallIsOnItsWay() throws Exception {
    Cluster old = cluster(1);
    restored(old, backup(old));
    String address = old.addresses().getFirst();
    int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    Socket call;
    try (var link = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      call = link.accept();
    }
    try (call) {
      Thread.startVirtualThread(() -> delay(call));
      restart(old);
      assertThatThrownBy(() -> connect(old.options()).write(tx -> tx.create(VALUE)))
          .isInstanceOf(KeelsonException.class);
    }
  }

  /** Stands for a slow link, over which a TLS record trickles until the socket is closed. */
  private static void delay(Socket call) {
    try {
      call.getOutputStream().write(new byte[] {22, 3, 3, 32, 0});
      while (true) {
        Thread.sleep(100);
        call.getOutputStream().write(0);
      }
    } catch (IOException | InterruptedException e) {
      // The test has ended.
    }
  }

  private Cluster rehearsal(Cluster earlier, Path file) throws IOException {
    Cluster rehearsal = successor(earlier, addresses(1));
    keelson("restore", file, rehearsal.at()).succeeds();
    return rehearsal;
  }

  private static PromotionNotes declaringGone(Cluster cluster) {
    List<Long> database = List.of(identityOf(cluster));
    return new PromotionNotes(0, database, database, cluster.addresses());
  }

  private static void note(Cluster rehearsal, PromotionNotes notes) {
    try (AdminClient admin = AdminClient.connect(rehearsal.options()).ofEitherKind()) {
      String source = admin.describe().source();
      admin.amendSource(source, Original.withPromotionNotes(source, notes));
    }
  }

  /** As from a machine that reaches no other cluster. */
  private static void promoteAlone(Cluster rehearsal) {
    try (AdminClient admin = AdminClient.connect(rehearsal.options()).ofEitherKind()) {
      long last = admin.describe(rehearsal.addresses().getFirst(), () -> {}).commitNumber();
      admin.promote(last, false, admin.describe().source());
    }
  }

  private static long identityOf(Cluster cluster) {
    try (AdminClient admin = AdminClient.connect(cluster.options())) {
      return admin.describe(cluster.addresses().getFirst(), () -> {}).identity();
    }
  }

  private static boolean isRetired(Cluster cluster) {
    int node = cluster.folder().nodes().getFirst();
    return Files.exists(cluster.folder().config(node).data().resolve("retired"));
  }

  private static void assertIsRetiredOnReturn(Cluster cluster, int number) {
    NodeConfig config = cluster.folder().config(number);
    Node node = Node.start(config, Tuning.forHeap(256 << 20));
    cluster.nodes().add(node);
    assertThat(
            Waiting.until(Clusters.PATIENCE, () -> Files.exists(config.data().resolve("retired"))))
        .isTrue();
    assertThat(node.awaitStop().orElseThrow()).hasMessageContaining("retired");
    assertThatThrownBy(() -> Node.start(config, Tuning.forHeap(256 << 20)))
        .hasMessageContaining("is retired");
  }
}
