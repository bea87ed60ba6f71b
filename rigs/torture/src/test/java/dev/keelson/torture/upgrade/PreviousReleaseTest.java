package dev.keelson.torture.upgrade;

import static dev.keelson.torture.upgrade.MixedCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.keelson.cli.Main;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.protocol.ReleaseNumber;
import dev.keelson.server.node.net.LoopbackPorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The rolling upgrade from the real previous release, of which {@code KEELSON_PREVIOUS_RELEASE}
 * names a built checkout. No call of either release's workstation may fail.
 */
@Timeout(400)
class PreviousReleaseTest {
  private static final String PREVIOUS = "0.7.0";
  private static final String CHECKOUT =
      System.getenv().getOrDefault("KEELSON_PREVIOUS_RELEASE", "");
  private static final String OLD = CHECKOUT + "/target/lib/*";
  private static final String NEW = System.getProperty("java.class.path");

  @TempDir Path folder;
  private final Map<Integer, String> classPaths = new HashMap<>();
  private LocalCluster nodes;
  private MixedCluster cluster;
  private MixedLoad load;

  @Test
  void aClusterOfThePreviousReleaseRollsForwardAndBackUnderACheckedLoad() throws Exception {
    assumeFalse(
        CHECKOUT.isEmpty(), "Set KEELSON_PREVIOUS_RELEASE to a built checkout of " + PREVIOUS);
    nodes = initWithThePreviousRelease();
    cluster = new MixedCluster(nodes);
    try (MixedCluster _ = cluster) {
      nodes.start();
      nodes.awaitReady(PATIENCE);
      assertThat(cluster.status(1).releases().clusterVersion()).isEqualTo(PREVIOUS);
      load = new MixedLoad(nodes);
      try (MixedLoad _ = load) {
        Path program =
            Path.of(Workstation.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        load.addWorkstation(OLD + File.pathSeparator + program, folder.resolve("old.log"));
        load.addWorkstation(NEW, folder.resolve("new.log"));
        load.goOn();
        upgradeTwoNodesAndGoBack();
        upgradeAllNodesAndFinish();
        load.check();
      }
      for (int node : nodes.nodes()) {
        cluster.awaitLedgerCheck(node);
        assertThat(Files.readString(nodes.logFile(node))).doesNotContain("too old a release");
      }
    }
  }

  private LocalCluster initWithThePreviousRelease() throws IOException, InterruptedException {
    assertThat(MixedCluster.run(OLD, Main.class, List.of("--version"))).contains(PREVIOUS);
    Path home = folder.resolve("cluster");
    List<String> init = new ArrayList<>(List.of("init", "--folder", home.toString()));
    Stream.generate(LoopbackPorts::reserve).limit(3).forEach(init::add);
    assertThat(MixedCluster.run(OLD, Main.class, init)).contains("Made ");
    LocalCluster made = LocalCluster.open(home, MixedCluster.SPEC);
    made.nodes().forEach(node -> classPaths.put(node, OLD));
    classPaths.forEach(made::useClassPath);
    return made;
  }

  private void upgradeTwoNodesAndGoBack() throws IOException, InterruptedException {
    restart(1, NEW);
    // An old leader has a new follower. It dies, and the new release recovers its folder.
    int second = leaderOf(OLD);
    crash(second, NEW);
    assertThat(cluster.command(NEW, "upgrade", "finish")).contains("still runs " + PREVIOUS);
    // The same the other way round.
    int leader = leaderOf(NEW);
    crash(leader, OLD);
    restart(leader == 1 ? second : 1, OLD);
  }

  private void upgradeAllNodesAndFinish() throws IOException, InterruptedException {
    for (int node : nodes.nodes()) {
      restart(node, NEW);
    }
    assertThat(cluster.status(1).releases().clusterVersion()).isEqualTo(PREVIOUS);
    assertThat(cluster.command(NEW, "upgrade", "finish")).contains("is finished");
    String current = ReleaseNumber.CURRENT.toString();
    MixedCluster.await(() -> cluster.status(3).releases().clusterVersion().equals(current));
    load.goOn();
    assertThat(cluster.refusalOf(3, OLD)).contains("cannot go back once the upgrade is finished");
    rejoin(3, NEW);
  }

  /** Has a node of this release lead some commits, and returns it. Two nodes must run it. */
  private int leaderOf(String classPath) throws InterruptedException {
    while (true) {
      int leader = cluster.status(1).leader();
      load.goOn();
      if (classPaths.containsKey(leader) && leader == cluster.status(1).leader()) {
        if (classPaths.get(leader).equals(classPath)) {
          return leader;
        }
        restart(leader, classPaths.get(leader));
      }
    }
  }

  private void restart(int node, String classPath) throws InterruptedException {
    nodes.stop(node);
    rejoin(node, classPath);
  }

  private void crash(int node, String classPath) throws InterruptedException {
    nodes.kill(node);
    rejoin(node, classPath);
  }

  /** The node first misses some commits, so that it must catch up. */
  private void rejoin(int node, String classPath) throws InterruptedException {
    load.goOn();
    classPaths.put(node, classPath);
    cluster.rejoin(node, classPath);
    load.goOn();
  }
}
