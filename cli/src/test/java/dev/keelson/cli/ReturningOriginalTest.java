package dev.keelson.cli;

import static dev.keelson.cli.Clusters.GONE;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.backup.Original;
import dev.keelson.cli.backup.PromotionNotes;
import dev.keelson.cli.console.Waiting;
import dev.keelson.cli.deploy.FileTrees;
import dev.keelson.cli.deploy.PromotedRestore;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.internal.AdminClient;
import dev.keelson.protocol.Reply;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.net.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aSuccessorWhoseCertificateCanRetireNothingSaysSoAndNamesAnOriginalThatReturns()
      throws IOException {
    Cluster old = cluster(1);
    Cluster live = restored(old, backup(old));
    assertThat(keelson("status", live.at()).err()).isEmpty();
    live.stop();
    Path key = Objects.requireNonNull(live.folder().config(2).credentials());
    FileTrees.delete(key);
    old.folder().authority().issueNode(2, 0, "127.0.0.1").writeTo(key); // As 0.5.0 did.
    restart(live);
    awaitStatus(live, run -> run.err().contains("cannot retire"));

    restart(old);
    awaitStatus(live, run -> run.exitCode() == 3 && run.out().contains("refuses to retire"));
    old.stop();
    awaitStatus(live, run -> run.exitCode() == 0);
  }

  private static void awaitStatus(Cluster cluster, Predicate<Run> isExpected) {
    assertThat(Waiting.poll(Clusters.PATIENCE, () -> keelson("status", cluster.at()), isExpected))
        .matches(isExpected);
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theCallsGoOnOnceThePromotedDatabaseIsItselfReplaced(boolean byItsOwnBackup)
      throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    Cluster first = restored(old, file);
    if (byItsOwnBackup) {
      Files.delete(file);
      file = backup(first);
    }
    Cluster second = rehearsal(first, file);
    keelson("promote", byItsOwnBackup ? List.of() : List.of(GONE, ABANDON), second.at()).succeeds();
    assertIsRetiredOnReturn(old, 1);
    connect(second.options()).write(tx -> tx.create(VALUE));
  }

  @Test
  void aRestoreDoesNotTakeOverTheWordThatItIsItselfGone() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    old.stop();
    Cluster later = rehearsal(old, file);
    interruptPromotion(later);
    later.stop();
    restored(old, file);
    restart(later);
    keelson("promote", GONE, ABANDON, later.at()).succeeds();
    try (AdminClient admin = AdminClient.connect(later.options())) {
      assertThat(Original.promotionNotesIn(admin.describe().source()).gone())
          .containsExactly(old.folder().database());
    }
  }

  @Test
  void aNodeIsRetiredAtAnAddressThatItsSuccessorHasToo() throws Exception {
    Cluster old = cluster(1);
    Path file = backup(old);
    old.stop();
    List<String> others = addresses(2);
    Cluster live =
        successor(old, List.of(others.get(0), others.get(1), old.addresses().getFirst()));
    keelson("restore", "--promote", GONE, file, live.at()).succeeds();
    keelson("status", "--wait", live.at()).succeeds();
    live.nodes().getLast().close();
    Thread.sleep(Duration.ofSeconds(1)); // As long as a process takes to start.
    assertTakesNoCommitOnReturn(old);
    assertThat(old.nodes().getLast().awaitStop().orElseThrow()).hasMessageContaining("retired");
    assertThatThrownBy(() -> restart(old)).hasMessageContaining("is retired");
  }

  @Test
  void anOriginalTakesNoCommitAfterSomethingElseHasLongAnsweredAtItsAddress() throws IOException {
    Cluster old = cluster(1);
    restored(old, backup(old));
    try (ServerSocket other = listenInPlaceOf(old)) {
      for (int calls = 0; calls < 103; calls++) {
        try (Socket call = other.accept()) {
          call.getOutputStream().write("This is not TLS.".getBytes(StandardCharsets.US_ASCII));
          call.getInputStream().readAllBytes();
        } catch (SocketException reset) {
          // The caller has had its answer.
        }
      }
    }
    assertTakesNoCommitOnReturn(old);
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

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRestoreThatIsPromotedAfterItWasGivenUpRetiresTheOneThatGaveItUp(int nodes)
      throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    old.stop();
    Cluster later = rehearsal(old, file);
    interruptPromotion(later);
    later.stop();
    Cluster earlier = successor(old, addresses(nodes));
    keelson("restore", "--promote", GONE, ABANDON, file, earlier.at()).succeeds();
    earlier.stop();
    restart(later);
    keelson("promote", GONE, ABANDON, later.at()).succeeds();

    int first = earlier.folder().nodes().getFirst();
    Path key = Objects.requireNonNull(earlier.folder().config(first).credentials());
    try (AdminClient replaced = AdminClient.connect(later.options().withCredentials(key))) {
      String node = later.addresses().getFirst();
      long successor = earlier.folder().database();
      assertThatThrownBy(
              () -> replaced.retire(node, identityOf(later), successor, Long.MAX_VALUE, 0))
          .isInstanceOf(AccessDeniedException.class);
    }
    later.stop();
    restart(earlier);
    restart(later);
    assertThat(Waiting.until(Clusters.PATIENCE, () -> isRetired(earlier))).isTrue();
    connect(later.options()).write(tx -> tx.create(VALUE));
  }

  @Test
  void aNodeThatHasYetToApplyItsLogDoesNotRetireForADatabaseThatItReplaced() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    Cluster earlier = restored(old, file);
    earlier.stop();
    Cluster later = successor(old, addresses(3));
    keelson("restore", "--promote", GONE, ABANDON, file, later.at()).succeeds();
    later.stop();
    NodeConfig alone = later.folder().config(later.folder().nodes().getFirst());
    later.nodes().add(Node.start(alone, Tuning.forHeap(256 << 20)));

    Path key = Objects.requireNonNull(earlier.folder().config(2).credentials());
    long replaced = earlier.folder().database();
    try (AdminClient admin = AdminClient.connect(later.options().withCredentials(key))) {
      assertThatThrownBy(
              () -> admin.retire(alone.advertise(), alone.database(), replaced, Long.MAX_VALUE, 0))
          .isInstanceOf(KeelsonException.class);
    }
    assertThat(isRetired(later)).isFalse();
  }

  @Test
  void aLiveRestoreThatGaveUpAnotherDoesNotHideItsLaterPromotion() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    old.stop();
    Cluster later = rehearsal(old, file);
    interruptPromotion(later);
    later.stop();
    Cluster earlier = restored(old, file);
    earlier.stop();
    restart(later);
    keelson("promote", GONE, ABANDON, later.at()).succeeds();
    later.stop();
    restart(earlier);
    keelson("promote", GONE, rehearsal(old, file).at())
        .failsWith("database %016x".formatted(later.folder().database()));
  }

  @Test
  void aRestoreWhosePromotionFailedNeedsNoWordOnceAllItsNodesSaySo() throws IOException {
    Cluster old = cluster(1);
    Path file = backup(old);
    Cluster failed = successor(old, addresses(3));
    keelson("restore", file, failed.at()).succeeds();
    interruptPromotion(failed);
    Cluster next = rehearsal(old, file);
    failed.nodes().getLast().close();
    keelson("promote", next.at()).failsWith("database %016x".formatted(failed.folder().database()));
    restart(failed);
    keelson("promote", next.at()).succeeds();
    keelson("promote", GONE, failed.at()).failsWith(next.addresses().getFirst());
  }

  @Test
  void aRehearsalIsNotPromotedPastItsOwnPromotedRestore() throws IOException {
    Cluster old = cluster(1);
    Cluster parent = rehearsal(old, backup(old));
    old.stop();
    Path file = scratch.resolve("second.backup");
    keelson("backup", "--rehearsal", file, parent.at()).succeeds();
    restored(parent, file).stop();
    restart(parent);
    keelson("promote", GONE, ABANDON, parent.at()).failsWith("restored from this rehearsal");
  }

  /** Outside the failure model: it cannot tell this from having no successor. */
  @Test
  void anOriginalThatNoCallReachesCommitsUntilOneDoesAndSalvageHasThoseCommits() throws Exception {
    Cluster old = cluster(1);
    restored(old, backup(old));
    String known = old.addresses().getFirst();
    String forClients = addresses(1).getFirst();
    old.folder().readdress(1, forClients, known);
    long last;
    try (ServerSocket _ = listenInPlaceOf(old)) {
      old.nodes().add(Node.start(old.folder().config(1), old.folder().configFile(1), _ -> {}));
      var cutOff = new Cluster(old.folder(), List.of(forClients), old.nodes());
      last = connect(cutOff.options()).write(tx -> tx.create(VALUE));
      old.stop();
    }
    old.folder().readdress(1, known, known);

    assertIsRetiredOnReturn(old, 1);
    Path file = scratch.resolve("salvaged");
    keelson("salvage", "--out", file, old.folder().config(1).data()).succeeds();
    assertThat(keelson("backup", "verify", file).succeeds()).contains("at commit " + last);
  }

  /** Each further one would take four round trips of the time that a restarted node leaves. */
  @Test
  void oneConnectionIsEnoughToRetireAnOriginal() throws Exception {
    Cluster old = cluster(1);
    List<String> unreached = addresses(1); // The successor calls it, and nobody else does.
    old.folder().noteKinAt(unreached);
    restored(old, backup(old));
    String hidden = addresses(1).getFirst();
    old.folder().readdress(1, hidden, old.addresses().getFirst());
    old.nodes().add(Node.start(old.folder().config(1), Tuning.forHeap(256 << 20)));
    try (ServerSocket link = listenInPlaceOf(new Cluster(old.folder(), unreached, List.of()));
        Socket caller = link.accept();
        Socket node = new Socket()) {
      node.connect(Addresses.resolve(hidden));
      Thread.startVirtualThread(() -> relay(node, caller));
      relay(caller, node);
    }
    assertThat(isRetired(old)).isTrue();
  }

  private static void relay(Socket from, Socket to) {
    try (to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException ended) {
      // Closing it tells the other side.
    }
  }

  @Test
  void anOriginalTakesNoCommitWhileAnEarlierCallHangs() throws Exception {
    Cluster old = cluster(1);
    restored(old, backup(old));
    Socket call;
    try (ServerSocket link = listenInPlaceOf(old)) {
      call = link.accept();
    }
    try (call) {
      Thread.startVirtualThread(() -> delay(call));
      assertTakesNoCommitOnReturn(old);
    }
  }

  private static ServerSocket listenInPlaceOf(Cluster cluster) throws IOException {
    int port = Addresses.parse(cluster.addresses().getFirst()).getPort();
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  private void assertTakesNoCommitOnReturn(Cluster old) {
    old.nodes().add(Node.start(old.folder().config(1), old.folder().configFile(1), _ -> {}));
    ClientOptions options = old.options().withTimeout(Duration.ofSeconds(5));
    assertThatThrownBy(() -> connect(options).write(tx -> tx.create(VALUE)))
        .isInstanceOf(KeelsonException.class);
    assertThat(isRetired(old)).isTrue();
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

  /** What a run notes of a restore whose promotion was interrupted. */
  private static PromotionNotes declaringGone(Cluster cluster) {
    List<Long> database = List.of(identityOf(cluster));
    return new PromotionNotes(0, List.of(), database, database, cluster.addresses());
  }

  private static void note(Cluster rehearsal, PromotionNotes notes) {
    try (AdminClient admin = AdminClient.connect(rehearsal.options()).ofEitherKind()) {
      String source = admin.describe().source();
      admin.amendSource(source, Original.withPromotionNotes(source, notes));
    }
  }

  /** Leaves what a run does that is killed just after it has noted its promotion in the folders. */
  private static void interruptPromotion(Cluster rehearsal) throws IOException {
    try (AdminClient admin = AdminClient.connect(rehearsal.options()).ofEitherKind()) {
      Reply.Described own = admin.describe();
      rehearsal
          .folder()
          .notePromotion(
              new PromotedRestore(
                  own.identity(),
                  Original.databasesIn(own.source()),
                  own.nextPages(),
                  own.restoredAt(),
                  false));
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
