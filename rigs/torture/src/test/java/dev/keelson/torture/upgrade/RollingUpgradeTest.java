package dev.keelson.torture.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.cli.Main;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.AccessDeniedException;
import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ReleaseNumber;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two real builds, with TLS. This JVM's clients are the workstations that stay behind. */
@Timeout(400)
class RollingUpgradeTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String OLD = System.getProperty("java.class.path");
  private static final String THIS = ReleaseNumber.CURRENT.toString();
  private static final String NEXT = NextRelease.NUMBER.toString();
  private static final List<String> QUICK_START = List.of("-XX:TieredStopAtLevel=1");

  @TempDir Path folder;
  private LocalCluster cluster;
  private NextRelease next;

  @Test
  void nodesRollForwardAndBackUnderLoadAndOldClientsGoOn() throws Exception {
    var spec =
        LocalCluster.Spec.of(3).withTls(true).withHeapMegabytes(512).withJvmOptions(QUICK_START);
    try (LocalCluster nodes = LocalCluster.create(folder.resolve("cluster"), spec);
        Admin admin = Admin.connect(nodes.clientOptions())) {
      cluster = nodes;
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
        assertThatThrownBy(admin::finishUpgrade).hasMessageContaining("Node 2 still runs " + THIS);
        awaitLedgerCheck(admin, 2);
        assertThat(measure(admin, 1, NextRelease.BEATS)).isZero();

        restart(2, next.classPath(), load);
        assertThat(
                run(EagerTool.class, List.of(cluster.address(1), cluster.credentials().toString())))
            .contains("graceDays needs Keelson " + NEXT, "keelson upgrade finish", "after: done");
        assertThat(runNext("upgrade", "finish")).contains("is finished");
        for (int node : cluster.nodes()) {
          await(() -> measure(admin, node, NextRelease.BEATS) > 0);
        }
        assertThat(status(admin, 3).releases().clusterVersion()).isEqualTo(NEXT);
        load.goOn();

        cluster.stop(3);
        cluster.useClassPath(3, OLD);
        cluster.start(3);
        await(() -> !cluster.isRunning(3));
        assertThat(Files.readAllLines(cluster.logFile(3)).getLast())
            .contains("cannot go back once the upgrade is finished");
        restart(3, next.classPath(), load);
        awaitLedgerCheck(admin, 3);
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
    cluster.useClassPath(node, classPath);
    cluster.start(node);
    cluster.awaitReady(PATIENCE);
    load.goOn();
  }

  /** Waits until the node has found its ledger to be that of a majority. */
  private void awaitLedgerCheck(Admin admin, int node) throws InterruptedException {
    await(() -> measure(admin, node, "ledger_checks") > 0);
  }

  private NodeStatus status(Admin admin, int node) {
    return admin.status(cluster.address(node));
  }

  private long measure(Admin admin, int node, String name) {
    NodeStatus status = status(admin, node);
    return Stream.concat(status.gauges().stream(), status.counters().stream())
        .filter(measure -> measure.name().equals(name))
        .findFirst()
        .orElseThrow()
        .value();
  }

  /** Runs the next release's command, and returns all that it printed. */
  private String runNext(String... arguments) throws IOException, InterruptedException {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--cluster=" + String.join(",", cluster.addresses()));
    all.add("--credentials=" + cluster.credentials());
    return run(Main.class, all);
  }

  private String run(Class<?> program, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(QUICK_START);
    command.add(program.getName());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("CLASSPATH", next.classPath());
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(50);
    }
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
