package dev.keelson.cli;

import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.deploy.CertificateAuthority;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.FileTrees;
import dev.keelson.cli.deploy.FoundingTicket;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.protocol.Credentials;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.net.Addresses;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class RenewalTest {
  @TempDir Path scratch;

  private ClusterFolder init(String name, String address) {
    ClusterFolder cluster = new ClusterFolder(scratch.resolve(name));
    keelson("init", "--folder", cluster.path(), address).succeeds();
    return cluster;
  }

  /** Three nodes whose certificates name no database, as those from before 0.6.0. */
  private ClusterFolder earlierReleasesFolder() throws IOException {
    ClusterFolder cluster = new ClusterFolder(scratch.resolve("cluster"));
    List<String> addresses = Stream.generate(LoopbackPorts::reserve).limit(3).toList();
    keelson("init", "--folder", cluster.path(), addresses).succeeds();
    for (int node : cluster.nodes()) {
      FileTrees.delete(keyOf(cluster, node));
      cluster.authority().issueNode(node, 0, "localhost").writeTo(keyOf(cluster, node));
    }
    return cluster;
  }

  private static Path keyOf(ClusterFolder cluster, int node) {
    return cluster.nodeFolder(node).resolve("credentials");
  }

  private static Run renew(ClusterFolder cluster, Integer... nodes) {
    List<Path> keys = Stream.of(nodes).map(node -> keyOf(cluster, node)).toList();
    return keelson("credentials", "renew", "--folder", cluster.path(), keys);
  }

  private static boolean refusesOldPeers(ClusterFolder cluster, int node) throws IOException {
    return Credentials.isExclusive(Credentials.load(keyOf(cluster, node)).certificate());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRevokedNodeDoesNotHoldUpTheRenewalOfAll(boolean isGiven) throws IOException {
    ClusterFolder cluster = earlierReleasesFolder();
    cluster.noteRevoked(List.of("node-1"));
    FoundingTicket.redeem(cluster.configFile(1), cluster.config(1), Instant.now());

    try (Node _ = Node.start(cluster.config(1))) {
      (isGiven ? renew(cluster, 1, 2, 3) : renew(cluster, 2, 3)).succeeds();
    }

    assertThat(refusesOldPeers(cluster, 2)).isTrue();
    assertThat(refusesOldPeers(cluster, 3)).isTrue();
    assertThat(Credentials.databaseOf(Credentials.load(keyOf(cluster, 1)).certificate())).isZero();
    renew(cluster, 1).failsWith("node-1 was revoked");
  }

  @Test
  void aRenewalOfAllThatFailsDoesNotMakeALaterOneCutANodeOff() throws IOException {
    ClusterFolder cluster = earlierReleasesFolder();
    Path foreign = init("other", LoopbackPorts.reserve()).admin();
    List<Path> keys = cluster.nodes().stream().map(node -> keyOf(cluster, node)).toList();
    keelson("credentials", "renew", "--folder", cluster.path(), foreign, keys).exitsWith(1);

    renew(cluster, 3).succeeds();

    assertThat(refusesOldPeers(cluster, 3)).isFalse();
  }

  @Test
  void aRunningClusterTellsOfANodeThatARenewalWouldCutOff() throws IOException {
    ClusterFolder cluster = earlierReleasesFolder();
    Path away = Files.move(cluster.nodeFolder(3), scratch.resolve("on its machine"));
    FoundingTicket.redeem(cluster.configFile(1), cluster.config(1), Instant.now());

    try (Node _ = Node.start(cluster.config(1))) {
      assertThat(renew(cluster, 1, 2).succeeds()).contains("the folder of node 3");
      assertThat(refusesOldPeers(cluster, 1)).isFalse();

      Files.move(away, cluster.nodeFolder(3));
      renew(cluster, 1, 2, 3).succeeds();
    }
    assertThat(refusesOldPeers(cluster, 1)).isTrue();
  }

  @Test
  void aNodeWhoseFolderHasMovedAwayIsNotCutOffByTheOthersRenewal() throws IOException {
    ClusterFolder cluster = earlierReleasesFolder();
    Files.move(cluster.nodeFolder(3), scratch.resolve("on its machine"));

    Run renewal = renew(cluster, 1, 2);

    assertThat(renewal.succeeds() + renewal.err()).contains("none answers");
    assertThat(refusesOldPeers(cluster, 1)).isFalse();
  }

  @Test
  void aRestoresFolderCertifiesNoNameThatTheOriginalsHasRevokedSince() throws IOException {
    ClusterFolder original = init("original", LoopbackPorts.reserve());
    Path ann = scratch.resolve("ann");
    List<Object> issue = List.of("credentials", "issue", "--name=ann", "--role=reader", "--out");
    keelson(issue, ann, "--folder", original.path()).succeeds();
    List<Object> restored = List.of("--folder", scratch.resolve("restored"));
    keelson("init", restored, "--authority-from", original.path(), LoopbackPorts.reserve())
        .succeeds();
    original.noteRevoked(List.of("ann"));

    keelson("credentials", "renew", restored, ann).failsWith("ann was revoked");
    keelson(issue, scratch.resolve("again"), restored).failsWith("ann was revoked");
  }

  @Test
  void oldAndRenewedCredentialsWorkTogetherOnARunningNode() throws Exception {
    String address = LoopbackPorts.reserve();
    ClusterFolder cluster = init("cluster", address);
    List<Object> folder = List.of("--folder", cluster.path());
    Path node = cluster.nodeFolder(1).resolve("credentials");
    Path ann = scratch.resolve("ann");
    cluster.noteRevoked(List.of("node-9"));
    keelson("credentials", "issue", folder, "--name=ann", "--role=reader", "--days=1", "--out", ann)
        .succeeds();
    Credentials before = Credentials.load(ann);
    ClientOptions options = ClientOptions.of(address);
    FoundingTicket.redeem(cluster.configFile(1), cluster.config(1), Instant.now());

    try (Node _ = Node.start(cluster.config(1))) {
      keelson("credentials", "renew-authority", folder).succeeds();
      keelson("credentials", "renew", folder, ann).succeeds();
      Database.connect(options.withCredentials(ann)).close();

      keelson("credentials", "renew", folder, node, "--host", "db9.example").succeeds();
      Database.connect(options.withCredentials(cluster.admin())).close();
      try (var socket =
          new Socket(InetAddress.getLoopbackAddress(), Addresses.parse(address).getPort())) {
        var shown = (X509Certificate) before.secure(socket).getSession().getPeerCertificates()[0];
        assertThat(shown.getSubjectAlternativeNames()).containsExactly(List.of(2, "db9.example"));
      }
    }

    Credentials after = Credentials.load(ann);
    assertThat(after.authorities()).isNotEqualTo(before.authorities());
    assertThat(after.revokedNames()).containsExactly("node-9");
    assertThat(Credentials.subjectOf(after.certificate()))
        .isEqualTo(new Credentials.Subject("ann", "reader"));
    assertThat(
            Credentials.invalidity(after.certificate(), Instant.now().plus(Duration.ofDays(1800))))
        .isEmpty();
    char[] password = Files.readString(ann.resolve("browser.password")).strip().toCharArray();
    assertThat(
            KeyStore.getInstance(ann.resolve("browser.p12").toFile(), password)
                .getCertificate("keelson"))
        .isEqualTo(after.certificate());
  }

  @Test
  void aListOfRevokedNodesMayBeSavedOnWindows() throws IOException {
    Path folder = init("cluster", LoopbackPorts.reserve()).admin();
    List<String> nodes = List.of("node-8", "node-9");
    for (String text : List.of(Credentials.load(folder).revokedFileFor(nodes), "node-8\nnode-9")) {
      Files.writeString(
          folder.resolve(Credentials.REVOKED_FILE), "\uFEFF" + text.replace("\n", "\r\n"));
      assertThat(Credentials.load(folder).revokedNames()).isEqualTo(nodes);
    }
  }

  @Test
  void anExpiredCertificateIsRenewedWithoutItsKeyUnlessItIsForeignOrRevoked() throws IOException {
    ClusterFolder cluster = init("cluster", "db1:7400");
    Path bob =
        cluster
            .issue("bob", CertificateAuthority.Role.WRITER, Duration.ZERO)
            .writeTo(scratch.resolve("bob"));
    Path key = Files.move(bob.resolve("key.pem"), scratch.resolve("key.pem"));

    keelson("credentials", "renew", "--folder", init("other", "db2:7400").path(), bob)
        .failsWith("was not issued by");
    keelson("credentials", "renew", "--folder", cluster.path(), bob).succeeds();
    Files.move(key, bob.resolve("key.pem"));
    assertThat(Credentials.invalidity(Credentials.load(bob).certificate(), Instant.now()))
        .isEmpty();

    cluster.noteRevoked(List.of("bob"));
    keelson("credentials", "renew", "--folder", cluster.path(), bob).failsWith("revoked");
  }
}
