package dev.keelson.torture.upgrade;

import static dev.keelson.torture.upgrade.MixedCluster.PATIENCE;
import static dev.keelson.torture.upgrade.MixedCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.protocol.ReleaseNumber;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two real builds, with TLS. This JVM's clients are the workstations that stay behind. */
@Timeout(400)
class RollingUpgradeTest {
  private static final String OLD = System.getProperty("java.class.path");
  private static final String THIS = ReleaseNumber.CURRENT.toString();
  private static final String NEXT = NextRelease.NUMBER.toString();

  @TempDir Path folder;
  private LocalCluster cluster;
  private MixedCluster releases;
  private NextRelease next;

  @Test
  void nodesRollForwardAndBackUnderLoadAndOldClientsGoOn() throws Exception {
    cluster = LocalCluster.create(folder.resolve("cluster"), MixedCluster.SPEC);
    releases = new MixedCluster(cluster);
    try (MixedCluster _ = releases) {
      cluster.start();
      next = NextRelease.build(folder.resolve("next"));
      cluster.awaitReady(PATIENCE);
      try (Load load = new Load(cluster.clientOptions())) {
        restart(1, next.classPath(), load);
        JsonNode mixed = new ObjectMapper().readTree(runNext("status", "--json"));
        assertThat(mixed.get("nodes").findValuesAsText("release"))
            .containsExactly(NEXT, THIS, THIS);
        assertThat(mixed.at("/releases/advice").asText()).contains("nodes 2, 3 with " + NEXT);
        assertThat(mixed.at("/releases/clients/0/release").asText()).isEqualTo(THIS);
        assertThat(mixed.at("/releases/clients/0/names")).isNotEmpty();

        restart(2, next.classPath(), load);
        restart(3, next.classPath(), load);

        restart(2, OLD, load);
        assertThatThrownBy(releases.admin()::finishUpgrade)
            .hasMessageContaining("Node 2 still runs " + THIS);
        releases.awaitLedgerCheck(2);
        assertThat(releases.measure(1, NextRelease.BEATS)).isZero();

        restart(2, next.classPath(), load);
        assertThat(
                MixedCluster.run(
                    next.classPath(),
                    EagerTool.class,
                    List.of(cluster.address(1), cluster.credentials().toString())))
            .contains("graceDays needs Keelson " + NEXT, "keelson upgrade finish", "after: done");
        assertThat(runNext("upgrade", "finish")).contains("is finished");
        for (int node : cluster.nodes()) {
          await(() -> releases.measure(node, NextRelease.BEATS) > 0);
        }
        assertThat(releases.status(3).releases().clusterVersion()).isEqualTo(NEXT);
        load.goOn();

        assertThat(releases.refusalOf(3, OLD))
            .contains("cannot go back once the upgrade is finished");
        restart(3, next.classPath(), load);
        releases.awaitLedgerCheck(3);
      }
      bothReleasesReadTheWholeLog();
      shutOutThisRelease();
    }
    for (int node : cluster.nodes()) {
      assertThat(Files.readString(cluster.logFile(node))).doesNotContain("too old a release");
    }
  }

  /** The records of commits gained a field when the upgrade was finished. */
  private void bothReleasesReadTheWholeLog() throws Exception {
    try (Database db = Database.connect(cluster.clientOptions())) {
      long last = db.write(tx -> tx.setRoot("upgraded", tx.create(new byte[1])));
      assertThat(db.history().commitsAfter(0).count()).isEqualTo(last);
      assertThat(runNext("log", "--json", "--since", "0").lines().count()).isEqualTo(last);
    }
  }

  private void shutOutThisRelease() throws Exception {
    try (Database db = Database.connect(cluster.clientOptions())) {
      db.write(tx -> tx.create(new byte[1]));
      assertThat(runNext("upgrade", "oldest-client", NEXT)).contains("older than " + NEXT);
      assertThatThrownBy(() -> db.read(view -> view.root("total")))
          .isInstanceOf(AccessDeniedException.class)
          .hasMessageContainingAll("has Keelson " + THIS, NEXT + " or later");
    }
    assertThatThrownBy(
            () -> Database.connect(cluster.clientOptions()).read(view -> view.root("total")))
        .isInstanceOf(AccessDeniedException.class)
        .hasMessageContaining("Upgrade its Keelson library");
    assertThat(runNext("roots")).contains("total");
  }

  private void restart(int node, String classPath, Load load) throws InterruptedException {
    cluster.stop(node);
    releases.rejoin(node, classPath);
    load.goOn();
  }

  private String runNext(String... arguments) throws IOException, InterruptedException {
    return releases.command(next.classPath(), arguments);
  }

  /** Workstations that count up one total and read it back. Any failed call fails the test. */
  private static final class Load implements AutoCloseable {
    private static final int WORKSTATIONS = 3;

    private final ClientOptions options;
    private final AtomicLong acknowledged = new AtomicLong();
    private final List<CompletableFuture<Void>> running = new ArrayList<>();
    private final long total;
    private volatile boolean open = true;

    Load(ClientOptions options) {
      this.options = options;
      try (Database db = Database.connect(options)) {
        db.write(tx -> tx.setRoot("total", tx.create(encode(0))));
        total = db.read(view -> view.root("total").orElseThrow());
      }
      for (int i = 0; i < WORKSTATIONS; i++) {
        running.add(CompletableFuture.runAsync(this::work, task -> new Thread(task).start()));
      }
    }

    void goOn() throws InterruptedException {
      long goal = acknowledged.get() + 30;
      await(
          () -> acknowledged.get() >= goal || running.stream().anyMatch(CompletableFuture::isDone));
      running.forEach(work -> work.getNow(null));
    }

    @Override
    public void close() {
      open = false;
      running.forEach(CompletableFuture::join);
      try (Database db = Database.connect(options)) {
        assertThat(read(db)).isEqualTo(acknowledged.get());
      }
    }

    private void work() {
      try (Database db = Database.connect(options)) {
        while (open) {
          db.write(tx -> tx.put(total, encode(decode(tx.get(total)) + 1)));
          long least = acknowledged.incrementAndGet();
          assertThat(read(db)).isGreaterThanOrEqualTo(least);
        }
      }
    }

    private long read(Database db) {
      return db.read(view -> decode(view.get(total)));
    }

    private static byte[] encode(long count) {
      return ByteBuffer.allocate(Long.BYTES).putLong(count).array();
    }

    private static long decode(byte[] bytes) {
      return ByteBuffer.wrap(bytes).getLong();
    }
  }
}
