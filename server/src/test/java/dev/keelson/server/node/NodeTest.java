package dev.keelson.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.FormatVersion;
import dev.keelson.protocol.Request;
import dev.keelson.server.host.Checkpoint;
import dev.keelson.server.host.Host;
import dev.keelson.server.node.disk.HistoryLimits;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.wire.Topology;
import dev.keelson.server.wire.WalRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(60)
@ParameterizedClass
@MethodSource("dev.keelson.server.node.Puppet#clusterVersions")
class NodeTest {
  @Parameter FormatVersion clusterVersion;
  @TempDir Path folder;
  private NodeConfig config;

  @BeforeEach
  void configure() {
    config = Puppet.config(1, folder);
  }

  @Test
  void aRestartFindsTheCheckpointAndTheLogAfterItsCut() throws Exception {
    Checkpoint checkpoint =
        new Checkpoint(
            () -> new byte[] {9}, List.of(), rows -> rows.visit(64, 5, new byte[3], 0, 3));
    try (Puppet first = new Puppet(config, clusterVersion)) {
      assertThat(first.recovered.state()).isNull();
      CompletableFuture<List<Long>> durableByThen = new CompletableFuture<>();
      first.order(
          host -> {
            host.append(new WalRecord.Term(1));
            host.checkpoint(checkpoint, _ -> durableByThen.complete(List.copyOf(first.durable)));
            host.append(new WalRecord.Term(2));
          });
      assertThat(durableByThen.get()).endsWith(2L);
      Puppet.await(() -> first.ask(host -> host.storedBytes(0)) > 0);
    }
    try (Puppet second = new Puppet(config, clusterVersion)) {
      assertThat(second.recovered.state()).containsExactly(9);
      assertThat(second.recoveredLog).containsExactly(new WalRecord.Term(2));
      List<Long> numbers = new ArrayList<>();
      second.recovered.objects().scan(64, 65, (_, number, _, _, _) -> numbers.add(number));
      assertThat(numbers).containsExactly(5L);
      assertThat((long) second.ask(host -> host.append(new WalRecord.Term(3)))).isOne();
    }
  }

  @Test
  void anExceptionFromTheLogicHaltsTheNodeBeforeItAnswersAgain() throws Exception {
    RuntimeException broken = new IllegalStateException("broken on purpose");
    Puppet puppet = new Puppet(config, clusterVersion);
    puppet.answerer =
        _ -> {
          throw broken;
        };
    try (Caller caller = Caller.client(puppet)) {
      caller.send(1, new Request.Register()).expectEnd();
    }
    assertThat(puppet.node.awaitStop()).containsSame(broken);
    new Puppet(config, clusterVersion).close(); // The port and the folder are free.
  }

  @Test
  void aFailedReadHaltsTheNode() {
    RuntimeException damage = new IllegalStateException("damaged on purpose");
    Puppet puppet = new Puppet(config, clusterVersion);
    Supplier<Integer> read =
        () -> {
          throw damage;
        };
    puppet.order(host -> host.read(read, _ -> {}));
    assertThat(puppet.node.awaitStop()).containsSame(damage);
  }

  @Test
  void aFailedWriteHaltsTheNodeAndARestartFindsAllThatWasDurable() throws Exception {
    Puppet first = new Puppet(config, clusterVersion);
    first.order(host -> host.append(new WalRecord.Term(1)));
    Puppet.await(() -> !first.durable.isEmpty());
    Path store = config.data().resolve("store");
    Path away = Files.move(store, config.data().resolve("away"));
    Checkpoint checkpoint = new Checkpoint(() -> new byte[] {9}, List.of(), _ -> {});
    first.order(host -> host.checkpoint(checkpoint, _ -> {}));
    assertHaltsAndRestarts(first, away, store);
  }

  @Test
  void aFolderThatCannotBeMeasuredHaltsTheNodeAndARestartFindsAllThatWasDurable() throws Exception {
    config = Puppet.config(1, Files.createDirectory(folder.resolve("disk")));
    Puppet first = new Puppet(config, clusterVersion);
    first.order(host -> host.append(new WalRecord.Term(1)));
    Puppet.await(() -> !first.durable.isEmpty());
    Path disk = folder.resolve("disk");
    assertHaltsAndRestarts(first, Files.move(disk, folder.resolve("away")), disk);
  }

  private void assertHaltsAndRestarts(Puppet first, Path away, Path home) throws IOException {
    assertThat(first.node.awaitStop().orElseThrow())
        .isInstanceOf(IOException.class)
        .matches(failure -> !Node.needsOperator(failure), "the service starts it again");
    Files.move(away, home);
    try (Puppet second = new Puppet(config, clusterVersion)) {
      assertThat(second.recovered.state()).isNull();
      assertThat(second.recoveredLog).containsExactly(new WalRecord.Term(1));
    }
  }

  @Test
  void theDiskIsFullWhileTheFolderIsPastItsLimit() throws Exception {
    try (Puppet puppet = new Puppet(config.withDiskLimitBytes(2 << 20), clusterVersion)) {
      assertThat(puppet.ask(Host::diskIsFull)).isFalse();
      Path ballast = Files.write(config.data().resolve("ballast"), new byte[2 << 20]);
      Puppet.await(() -> puppet.ask(Host::diskIsFull));
      Files.delete(ballast);
      Puppet.await(() -> !puppet.ask(Host::diskIsFull));
    }
  }

  @Test
  void aFolderServesOneNodeOfOneDatabase() throws Exception {
    try (Puppet puppet = new Puppet(config, clusterVersion)) {
      assertThat(Files.getPosixFilePermissions(config.data()))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
      assertRefused(config, "is in use by a running node");
      puppet.identity = 0xabc;
      Puppet.await(() -> marker().contains("abc"));
    }
    assertRefused(NodeConfig.of(2, config.listen(), config.data()), "to node 1, not to node 2");
    assertRefused(config.withDatabase(0xdef), "0abc, not to 0000000000000def");
    new Puppet(config.withDatabase(0xabc), clusterVersion).close();

    Files.writeString(
        config.data().resolve("keelson-node"), marker().replaceFirst("format \\d+", "format 99"));
    assertRefused(config, "has format 99");
  }

  @Test
  void aQuarantinedFolderIsNeverStartedAgain() {
    Puppet first = new Puppet(config, clusterVersion);
    first.order(host -> host.quarantine("Its ledger differs"));
    assertThat(first.node.awaitStop().orElseThrow())
        .hasMessage("Its ledger differs")
        .matches(Node::needsOperator);
    assertRefused(config, "must not be used. Its ledger differs");
  }

  @Test
  void aNodeThatHasCommitsWhichTheOthersLostWaitsForAnOperator() {
    assertThat(Node.needsOperator(new IllegalStateException(Raft.DIVERGED))).isTrue();
    assertThat(Node.needsOperator(new IllegalStateException("a broken invariant"))).isFalse();
    assertThat(Node.needsOperator(new OutOfMemoryError())).isFalse();
  }

  @Test
  void aDatabaseIsFoundedOnceInAnUnusedFolder() {
    List<Topology.Node> nodes = List.of(new Topology.Node(1, config.listen(), "", false));
    long identity = Node.found(config, nodes, 2, 1);
    assertThatThrownBy(() -> Node.found(config, nodes, 2, 1))
        .hasMessageContaining("needs an empty folder");
    try (Puppet puppet = new Puppet(config.withDatabase(identity), clusterVersion)) {
      assertThat(puppet.recoveredLog).hasSize(1);
    }
  }

  @Test
  void aNodeThatJoinsAnotherDatabaseThanItsOwnHalts() {
    Puppet puppet = new Puppet(config.withDatabase(1), clusterVersion);
    puppet.identity = 2;
    assertThat(puppet.node.awaitStop().orElseThrow()).hasMessageContaining("belongs to database");
  }

  @Test
  void aStrangersFolderIsLeftAlone() throws IOException {
    Path thesis = Files.createDirectories(config.data().resolve("log")).resolve("thesis");
    Files.writeString(thesis, "years of work");
    assertRefused(config, "is not a Keelson data folder");
    assertThat(config.data().toFile().list()).containsExactly("log");
    assertThat(thesis).hasContent("years of work");
  }

  @Test
  void aFirstStartThatWasCutShortBeginsAgain() throws IOException {
    new Puppet(config, clusterVersion).close();
    Files.move(config.data().resolve("keelson-node"), config.data().resolve("keelson-node.new"));
    Files.delete(config.data().resolve("store/checkpoint"));
    try (Puppet puppet = new Puppet(config, clusterVersion)) {
      assertThat(puppet.recoveredLog).isEmpty();
    }
  }

  @Test
  void aTakenPortIsNamedAndLeavesTheFolderFree() {
    NodeConfig second = Puppet.config(2, folder);
    try (Puppet _ = new Puppet(config, clusterVersion)) {
      assertRefused(
          NodeConfig.of(2, config.listen(), second.data()), "cannot listen on " + config.listen());
      new Puppet(second, clusterVersion).close();
    }
  }

  @Test
  void offLoopbackANodeNeedsCredentials() {
    NodeConfig open =
        new NodeConfig(
            1,
            "0.0.0.0:7400",
            config.listen(),
            config.data(),
            null,
            1 << 30,
            0,
            HistoryLimits.DEFAULT);
    assertRefused(open, "`credentials` must be set");
    assertThat(config.data()).doesNotExist();
  }

  private String marker() {
    try {
      return Files.readString(config.data().resolve("keelson-node"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void assertRefused(NodeConfig config, String reason) {
    assertThatThrownBy(() -> new Puppet(config).close())
        .isInstanceOf(StartupException.class)
        .hasMessageContaining(reason);
  }
}
