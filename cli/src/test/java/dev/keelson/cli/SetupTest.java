package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.FoundingTicket;
import dev.keelson.protocol.Credentials;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that make files. No node runs, and only the reserved addresses are called. */
class SetupTest {
  @TempDir Path scratch;
  ClusterFolder cluster;

  @BeforeEach
  void init() {
    cluster = new ClusterFolder(scratch.resolve("cluster"));
    List<String> sites =
        Stream.of("/a", "/b", "").map(zone -> LoopbackPorts.reserve() + zone).toList();
    keelson("init", "--folder", cluster.path(), sites).succeeds();
  }

  @Test
  void eachNodeGetsSettingsAndACertificateOfOneDatabase() throws IOException {
    cluster = new ClusterFolder(scratch.resolve("spread"));
    keelson(
            "init",
            "--folder",
            cluster.path(),
            "127.0.0.1:7400/a",
            "db2.invalid:7400/b",
            "[::1]:7401")
        .succeeds();
    List<NodeConfig> configs = cluster.nodes().stream().map(cluster::config).toList();
    assertThat(configs)
        .map(NodeConfig::listen)
        .containsExactly("127.0.0.1:7400", "0.0.0.0:7400", "[::1]:7401");
    assertThat(configs.stream().map(NodeConfig::database).distinct()).hasSize(1).doesNotContain(0L);
    for (NodeConfig config : configs) {
      assertThat(subject(config.credentials()))
          .isEqualTo(new Credentials.Subject("node-" + config.node(), "node"));
    }
    assertThat(subject(cluster.admin())).isEqualTo(new Credentials.Subject("admin", "admin"));
  }

  @Test
  void aNodesFolderThatWasLeftHalfMadeCanBeMadeAgain() throws IOException {
    NodeConfig config = NodeConfig.of(4, "127.0.0.1:7404", ClusterFolder.DEFAULT_DATA);
    Path key = cluster.path().resolve("authority/ca-key.pem");
    Path away = Files.move(key, scratch.resolve("away"));
    assertThatThrownBy(() -> cluster.addNode(config)).isInstanceOf(IOException.class);
    Files.move(away, key);
    cluster.addNode(config);
    assertThat(subject(cluster.config(4).credentials()).name()).isEqualTo("node-4");
  }

  @Test
  void everyFileIsPrivate() throws IOException {
    issue("ann", "reader").succeeds();
    try (Stream<Path> files = Files.walk(scratch)) {
      for (Path file : files.skip(1).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .as("%s", file)
            .isEqualTo(Files.isDirectory(file) ? "rwx------" : "rw-------");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ann", "Åsa 船", "x,OU=admin", "x+OU=admin", "#0c0161", "a\\b \"c\""})
  void aNameStaysText(String name) throws IOException {
    issue(name, "reader").succeeds();
    assertThat(subject(scratch.resolve("issued")))
        .isEqualTo(new Credentials.Subject(name, "reader"));
  }

  @Test
  void aBrowserCanImportTheCredentials() throws Exception {
    issue("ann", "writer").succeeds();
    for (Path folder : List.of(scratch.resolve("issued"), cluster.admin())) {
      char[] password = Files.readString(folder.resolve("browser.password")).strip().toCharArray();
      KeyStore store = KeyStore.getInstance(folder.resolve("browser.p12").toFile(), password);
      assertThat(store.getKey("keelson", password)).isNotNull();
      assertThat(store.getCertificate("keelson")).isEqualTo(Credentials.load(folder).certificate());
    }
  }

  @Test
  void aSuccessorKeepsTheAuthorityButNotTheIdentity() throws IOException {
    cluster.noteRevoked(List.of("bob"));
    ClusterFolder successor = new ClusterFolder(scratch.resolve("successor"));
    assertThat(
            keelson(
                    "init",
                    "--folder",
                    successor.path(),
                    "--authority-from",
                    cluster.path(),
                    "127.0.0.1:7400")
                .succeeds())
        .contains("keelson restore");
    assertThat(successor.hasIssued(cluster.admin())).isTrue();
    assertThat(successor.revoked()).containsExactly("bob");
    int next = cluster.nodes().getLast() + 1;
    assertThat(successor.nodes()).containsExactly(next);
    assertThat(cluster.highestNode()).isEqualTo(next);
    assertThat(successor.config(next).database()).isNotEqualTo(cluster.config(1).database());
  }

  @Test
  void mistakesGetOneLineAndLeaveNothingBehind() throws IOException {
    Path other = scratch.resolve("other");
    cluster.noteRevoked(List.of("bob"));
    keelson("init", "--folder", cluster.path(), "127.0.0.1:1").failsWith("already exists");
    keelson("init", "--folder", other, "127.0.0.1").failsWith("is not HOST:PORT");
    keelson("init", "--folder", other, "0.0.0.0:1").failsWith("no address that others can call");
    keelson("init", "--folder", other, "127.0.0.1:1", "127.0.0.1:1").failsWith("same address");
    keelson("init", "--folder", other, "--replication=3", "127.0.0.1:1").failsWith("as many nodes");
    keelson("init", "--folder", other, "--authority-from", scratch, "127.0.0.1:1")
        .failsWith("no certificate authority");
    issue("node-2", "admin").failsWith("kept for nodes");
    issue("ann", "node").failsWith("--role");
    issue("bob", "reader").failsWith("was revoked");
    keelson("node", "--config", other).failsWith("no such file");
    keelson("backup", "verify", cluster.configFile(1)).failsWith("is not a Keelson backup");
    keelson("status", "--timeout", "soon").failsWith("not a time");
    try (Stream<Path> files = Files.list(scratch)) {
      assertThat(files).containsExactly(cluster.path());
    }
  }

  @Test
  void credentialsAreIssuedThoughANodesSettingsAreDamaged() throws IOException {
    Files.writeString(cluster.configFile(1), "node = ");
    Path ann = scratch.resolve("ann");
    keelson(
            "credentials",
            "issue",
            "--folder",
            cluster.path(),
            "--name=ann",
            "--role=reader",
            "--out",
            ann)
        .succeeds();
    assertThat(cluster.hasIssued(ann)).isTrue();
    assertThat(cluster.addresses()).hasSize(2);
  }

  @Test
  void theTicketFoundsOnce() throws IOException {
    NodeConfig config = cluster.config(1);
    FoundingTicket.redeem(cluster.configFile(1), config, Instant.now());
    assertThat(config.data()).isNotEmptyDirectory();

    Files.move(config.data(), scratch.resolve("lost"));
    FoundingTicket.redeem(cluster.configFile(1), config, Instant.now());
    assertThat(config.data()).doesNotExist();
  }

  @Test
  void aKeptTicketFoundsNothingAtAnotherAddress() {
    NodeConfig elsewhere = cluster.config(1).withAdvertise("127.0.0.1:7500");
    assertThatThrownBy(() -> FoundingTicket.redeem(cluster.configFile(1), elsewhere, Instant.now()))
        .hasMessageContaining("may run already");
    assertThat(elsewhere.data()).doesNotExist();
  }

  @Test
  void aSuccessorsAdminHasANameThatWasNeverUsed() throws IOException {
    cluster.noteRevoked(List.of("admin-4"));
    issue("admin-4-2", "reader").succeeds();
    ClusterFolder successor = new ClusterFolder(scratch.resolve("successor"));
    keelson("init", "--folder", successor.path(), "--authority-from", cluster.path(), "127.0.0.1:1")
        .succeeds();
    assertThat(subject(successor.admin()).name()).isEqualTo("admin-4-3");
  }

  @Test
  void aTornLineDoesNotSwallowTheNextRevocation() throws IOException {
    Files.writeString(cluster.path().resolve("authority/revoked"), "an");
    cluster.noteRevoked(List.of("bob"));
    assertThat(cluster.revoked()).contains("bob");
  }

  /** What a power cut leaves cannot be seen here, but what was forced to the disk can. */
  @Test
  void theNameOfEveryNewFileIsSynced() throws IOException {
    Path other = scratch.resolve("deep/other");
    Path events = scratch.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      keelson("init", "--folder", other, "127.0.0.1:1").succeeds();
      cluster.noteRevoked(List.of("bob"));
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        // A node's folder is filled under another name.
        .map(event -> Path.of(event.getString("path").replaceFirst("partial-node[^/]*", "node-1")))
        .contains(
            scratch,
            other.getParent(),
            other,
            other.resolve("authority"),
            other.resolve("node-1/credentials"),
            cluster.path().resolve("authority"));
  }

  @Test
  void aNodesFolderIsSyncedWholeAndThenUnderItsName() throws IOException {
    Path events = scratch.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      cluster.addNode(NodeConfig.of(4, "127.0.0.1:7404", ClusterFolder.DEFAULT_DATA));
      recording.dump(events);
    }
    List<Path> synced =
        RecordingFile.readAllEvents(events).stream()
            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
            .map(event -> Path.of(event.getString("path").replaceFirst("partial-node[^/]*", "new")))
            .filter(path -> path.startsWith(cluster.path()))
            .toList();
    assertThat(synced).endsWith(cluster.path().resolve("new"), cluster.path());
  }

  @Test
  void anOldTicketFoundsNothing() throws IOException {
    FoundingTicket.redeem(
        cluster.configFile(1), cluster.config(1), Instant.now().plus(Duration.ofDays(2)));
    assertThat(cluster.config(1).data()).doesNotExist();
  }

  private Run issue(String name, String role) {
    return keelson(
        "credentials",
        "issue",
        "--folder",
        cluster.path(),
        "--name",
        name,
        "--role",
        role,
        "--out",
        scratch.resolve("issued"));
  }

  private static Credentials.Subject subject(Path credentials) throws IOException {
    return Credentials.subjectOf(Credentials.load(credentials).certificate());
  }
}
