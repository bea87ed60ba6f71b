package dev.keelson.cli;

import static dev.keelson.cli.Clusters.at;
import static dev.keelson.cli.Clusters.small;
import static dev.keelson.cli.Run.keelson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.keelson.cli.commands.cluster.NodeLocation;
import dev.keelson.cli.deploy.ClusterFolder;
import dev.keelson.cli.deploy.PrivateFiles;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.protocol.Credentials;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.AclEntry;
import java.nio.file.attribute.AclFileAttributeView;
import java.security.Provider;
import java.security.Security;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** File systems and host names as real machines have them. */
@Timeout(180)
class PortabilityTest {
  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(strings = {"acl", "basic"})
  void aClusterIsSetUpWithoutPosixModesOrFolderSyncs(String view) throws IOException {
    try (FileSystem windows =
        Jimfs.newFileSystem(
            Configuration.windows().toBuilder().setAttributeViews("basic", view).build())) {
      Path root = windows.getPath("C:\\Users\\Åsa\\cluster");
      ClusterFolder cluster = new ClusterFolder(PrivateFiles.newFolder(root));
      cluster.secure(0);
      Path settings = root.resolve(ClusterFolder.CONFIG);
      PrivateFiles.write(
          settings,
          new NodeLocation("db1:7400", "").config(1, windows.getPath("ship", "data"), 1).toToml());
      PrivateFiles.syncFolderOf(settings);

      assertThat(cluster.hasIssued(cluster.admin())).isTrue();
      assertThat(Files.readString(settings)).contains("ship/data");
      try (Stream<Path> files = Files.walk(root)) {
        for (Path file : files.filter(_ -> view.equals("acl")).toList()) {
          assertThat(Files.getFileAttributeView(file, AclFileAttributeView.class).getAcl())
              .map(AclEntry::principal)
              .containsExactly(Files.getOwner(file));
        }
      }
    }
  }

  @Test
  void aFolderThatCannotBeSyncedIsNoError() throws IOException {
    Path unsyncable = Path.of("/proc/version"); // Linux answers EINVAL, as for many shared folders.
    assumeTrue(Files.exists(unsyncable));
    assertThatNoException().isThrownBy(() -> PrivateFiles.syncFolderOf(unsyncable));
    assertThatIOException()
        .isThrownBy(() -> PrivateFiles.syncFolderOf(scratch.resolve("missing/file")));
  }

  @Test
  void aRuntimeWithoutEllipticCurvesNamesTheModuleThatItLacks() throws IOException {
    ClusterFolder cluster = new ClusterFolder(PrivateFiles.newFolder(scratch.resolve("cluster")));
    cluster.secure(0);
    Provider curves = Security.getProvider("SunEC");
    int place = List.of(Security.getProviders()).indexOf(curves) + 1;
    Security.removeProvider(curves.getName());
    try {
      assertThatIOException()
          .isThrownBy(() -> Credentials.load(cluster.admin()))
          .withMessageContaining("jdk.crypto.ec");
    } finally {
      Security.insertProviderAt(curves, place);
    }
  }

  /** No address here is called. */
  @Test
  void aHostIsTheSameInEverySpelling() throws Exception {
    ClusterFolder cluster = new ClusterFolder(scratch.resolve("cluster"));
    keelson(
            "init",
            "--folder",
            cluster.path(),
            "DB_1.Invalid.:1",
            "LOCALHOST:2",
            "[FE80::1%br-0]:3")
        .succeeds();
    assertThat(cluster.config(2).listen()).isEqualTo("LOCALHOST:2");
    assertThat(certifiedHost(cluster, 1)).isEqualTo("db_1.invalid");
    assertThat(certifiedHost(cluster, 3)).isEqualTo("fe80:0:0:0:0:0:0:1");

    Path other = scratch.resolve("other");
    keelson("init", "--folder", other, "db1.invalid:1", "DB1.invalid.:1").failsWith("same address");
    keelson("init", "--folder", other, "[::1]:1", "[0:0::1]:1").failsWith("same address");
    keelson("init", "--folder", other, "[db1]:1").failsWith("is not HOST:PORT");
  }

  /** Each name leads first to a loopback address on which its node does not listen. */
  @Test
  void nodesAndClientsReachAHostAtAnyOfItsAddresses() throws Exception {
    List<String> hosts = List.of("DB-One", "db_two.test", "db3.test.");
    String names = String.join(" ", hosts);
    Path file =
        Files.write(scratch.resolve("hosts"), List.of("127.0.0.2 " + names, "127.0.0.1 " + names));
    String option = "-Djdk.net.hosts.file=" + file;
    AtomicInteger next = new AtomicInteger();
    LocalCluster.Spec spec =
        small(3)
            .withTls(true)
            .withJvmOptions(List.of(option))
            .withAdvertise(
                listen -> listen.replace("127.0.0.1", hosts.get(next.getAndIncrement())));
    try (LocalCluster cluster = LocalCluster.create(scratch.resolve("cluster"), spec)) {
      cluster.start();
      assertThat(inOwnJvm(option, cluster, "status", "--wait=1m")).contains("Healthy");
      assertThat(inOwnJvm(option, cluster, "add-node", cluster.address(2).toUpperCase(Locale.ROOT)))
          .contains("Node 2 at");
      assertThat(cluster.folder().nodes()).hasSize(3);
    }
  }

  /** A JVM reads its hosts file only if it is started with it. */
  private static String inOwnJvm(String option, LocalCluster cluster, String... arguments)
      throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        Stream.of(
                List.of(
                    java,
                    option,
                    "-cp",
                    System.getProperty("java.class.path"),
                    Main.class.getName()),
                List.of(arguments),
                at(cluster))
            .flatMap(List::stream)
            .toList();
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      String output = String.join("\n", process.inputReader().lines().toList());
      assertThat(process.waitFor()).as(output).isZero();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }

  private static Object certifiedHost(ClusterFolder cluster, int node) throws Exception {
    return Credentials.load(cluster.config(node).credentials())
        .certificate()
        .getSubjectAlternativeNames()
        .iterator()
        .next()
        .get(1);
  }
}
