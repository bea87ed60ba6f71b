package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.internal.txn.Writer;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes as one run of a restore does, into nodes that each have a disk of their own. */
class LoadGrowthTest {
  private static final int REPLICAS = 3;
  private static final int SHARDS_PER_NODE = 2;
  private static final int BATCHES_PER_SHARD = 8;
  private static final int FIRST_PAGE = 1000;
  private static final int BATCH_PAGES = 8;
  private static final int BATCH_OBJECTS = BATCH_PAGES * Ids.SLOTS;
  private static final int VALUE_BYTES = 400;
  private static final long DISK_BYTES_PER_SECOND = 2_000_000;

  private int nextBatch;

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void aLoadUsesTheDisksOfAllNodes(int nodes) {
    int shards = SHARDS_PER_NODE * nodes;
    Scene scene =
        new Scene(
            Conditions.CALM,
            Tuning.forHeap(256 << 20),
            cluster -> cluster.found(nodes, shards, REPLICAS));
    List<Machine> machines = scene.cluster.machines();
    machines.forEach(machine -> machine.narrowDisk(DISK_BYTES_PER_SECOND));
    for (int shard = 0; shard < shards; shard++) {
      scene.order(
          scene.leader(),
          new Request.Admin.Provision(shard, FIRST_PAGE + BATCHES_PER_SHARD * BATCH_PAGES));
    }
    List<Scene.User> connections = new ArrayList<>();
    for (int i = 0; i < Math.min(16, 2 * nodes); i++) {
      connections.add(scene.connect(machines.get(i % nodes)));
    }

    long startMicros = scene.world.nowMicros();
    List<Supplier<Long>> workers = new ArrayList<>();
    for (int i = 0; i < 4 * connections.size(); i++) {
      workers.add(connections.get(i % connections.size()).start(db -> load(db, shards)));
    }
    long bytes = workers.stream().mapToLong(Supplier::get).sum();

    long roofline = DISK_BYTES_PER_SECOND * nodes / REPLICAS;
    assertThat(bytes * SECONDS / (scene.world.nowMicros() - startMicros))
        .isBetween(roofline / 2, roofline * 3 / 2); // A commit waits for two replicas of three.
  }

  /** Takes batches until none is left, and returns the bytes that it wrote. */
  private long load(Database db, int shards) {
    long bytes = 0;
    byte[] value = new byte[VALUE_BYTES];
    while (nextBatch < shards * BATCHES_PER_SHARD) {
      int batch = nextBatch++;
      long first =
          Ids.of(Ids.pageOf(batch % shards, FIRST_PAGE + (long) (batch / shards) * BATCH_PAGES), 0);
      List<Write> writes =
          LongStream.range(first, first + BATCH_OBJECTS)
              .mapToObj(id -> new Write(id, Write.Kind.BLIND, value))
              .toList();
      db.write(tx -> Writer.load(tx, writes));
      bytes += (long) BATCH_OBJECTS * VALUE_BYTES;
    }
    return bytes;
  }
}
