package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Admin;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.OverloadedException;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.net.LoopbackPorts;
import dev.keelson.server.wire.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class MakingRoomTest {
  private static final byte[] VALUE = new byte[100_000];
  private static final int LIMIT_BYTES = 32 << 20;
  private static final int BALLAST_BYTES = 4 * LIMIT_BYTES;

  @TempDir Path folder;
  private final String address = LoopbackPorts.reserve();
  private final ClientOptions options = ClientOptions.of(address).withCacheBytes(0);

  @Test
  void deletingIsAllowedOnAFullDiskAndMakesRoomForNewWrites() throws Exception {
    try (Node _ = start();
        Database db = Database.connect(options);
        Database impatient = Database.connect(options.withTimeout(Duration.ofSeconds(4)))) {
      long first = db.update(tx -> tx.create(VALUE));
      db.write(tx -> tx.setRoot("first", first));
      long parent = db.update(tx -> tx.createApart(new byte[20_000]));
      long largeParent = db.update(tx -> tx.createApart(new byte[500_000]));
      List<Long> ids = fillDisk();
      // A full disk gains a little room whenever its log shrinks. This file keeps it full.
      Path ballast = Files.write(folder.resolve("ballast"), new byte[BALLAST_BYTES]);
      awaitGauge("disk_used_bytes", BALLAST_BYTES);

      assertRefused(() -> impatient.write(tx -> tx.create(VALUE)));
      assertRefused(() -> impatient.write(tx -> tx.put(parent, new byte[1 << 20])));

      db.write(
          tx -> {
            tx.put(parent, Arrays.copyOf(tx.get(parent), 19_000));
            tx.create(new byte[100]);
            tx.removeRoot("first");
            tx.delete(first);
          });
      db.write(
          tx -> {
            tx.put(largeParent, Arrays.copyOf(tx.get(largeParent), 499_000));
            for (int i = 0; i < ids.size(); i += 2) {
              tx.delete(ids.get(i));
            }
          });
      Files.delete(ballast);

      for (int i = 0; i < 50; i++) {
        db.update(tx -> tx.create(VALUE));
      }
      assertThat(db.<byte[]>read(view -> view.get(ids.get(1)))).isEqualTo(VALUE);
    }
  }

  private Node start() {
    NodeConfig config = NodeConfig.of(1, address, folder).withDiskLimitBytes(LIMIT_BYTES);
    Node.found(config, List.of(new Topology.Node(1, address, "", false)), 4, 1);
    return Node.start(config, Tuning.forHeap(64 << 20));
  }

  /** Creates objects until the node reports a full disk, and returns those acknowledged. */
  private List<Long> fillDisk() throws InterruptedException {
    List<Long> ids = new CopyOnWriteArrayList<>();
    try (ExecutorService thread = Executors.newSingleThreadExecutor();
        Database db = Database.connect(options)) {
      Future<?> writing =
          thread.submit(
              () -> {
                while (ids.size() < 5000) {
                  ids.add(db.update(tx -> tx.create(VALUE)));
                }
              });
      awaitGauge("disk_full", 1);
      assertThat(writing).isNotDone();
    }
    return ids;
  }

  private void awaitGauge(String name, long least) throws InterruptedException {
    try (Admin admin = Admin.connect(options)) {
      while (admin.status(address).gauges().stream()
          .noneMatch(gauge -> gauge.name().equals(name) && gauge.value() >= least)) {
        Thread.sleep(20);
      }
    }
  }

  private static void assertRefused(ThrowingCallable write) {
    assertThatThrownBy(write)
        .isInstanceOf(OverloadedException.class)
        .hasMessageContaining("out of disk space");
  }
}
