package dev.keelson.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.OverloadedException;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.node.Node;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.net.LoopbackPorts;
import dev.keelson.server.wire.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class MakingRoomTest {
  private static final byte[] VALUE = new byte[100_000];

  @TempDir Path folder;

  @Test
  void deletingIsAllowedOnAFullDiskAndMakesRoomForNewWrites() {
    NodeConfig config =
        NodeConfig.of(1, LoopbackPorts.reserve(), folder).withDiskLimitBytes(32 << 20);
    Node.found(config, List.of(new Topology.Node(1, config.advertise(), "", false)), 4, 1);
    ClientOptions options = ClientOptions.of(config.advertise()).withCacheBytes(0);
    try (Node _ = Node.start(config, Tuning.forHeap(64 << 20));
        Database db = Database.connect(options);
        Database impatient = Database.connect(options.withTimeout(Duration.ofSeconds(4)))) {
      long first = db.update(tx -> tx.create(VALUE));
      db.write(tx -> tx.setRoot("first", first));
      long parent = db.update(tx -> tx.createApart(new byte[20_000]));
      long largeParent = db.update(tx -> tx.createApart(new byte[500_000]));
      List<Long> ids = new ArrayList<>();
      // A node that has just filled up drops its history, which may give it room for a moment.
      Throwable refusal = null;
      for (int megabytes = 1; refusal == null && megabytes <= 4; megabytes++) {
        fill(impatient, ids);
        long victim = ids.removeLast();
        byte[] larger = new byte[megabytes << 20];
        refusal =
            catchThrowable(
                () ->
                    impatient.write(
                        tx -> {
                          tx.delete(victim);
                          tx.put(parent, larger);
                        }));
      }
      assertThat(refusal)
          .isInstanceOf(OverloadedException.class)
          .hasMessageContaining("out of disk space");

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

      for (int i = 0; i < 50; i++) {
        db.update(tx -> tx.create(VALUE));
      }
      byte[] kept = db.read(view -> view.get(ids.get(1)));
      assertThat(kept).isEqualTo(VALUE);
    }
  }

  private static void fill(Database db, List<Long> ids) {
    assertThatThrownBy(
            () -> {
              while (ids.size() < 5000) {
                ids.add(db.update(tx -> tx.create(VALUE)));
              }
            })
        .isInstanceOf(OverloadedException.class)
        .hasMessageContaining("out of disk space");
  }
}
