package dev.keelson.cli;

import static dev.keelson.cli.Clusters.small;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.Admin;
import dev.keelson.client.Database;
import dev.keelson.protocol.NodeStatus.Measure;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways take their sockets from thread to thread, with large messages half sent. */
@Timeout(180)
class MovingGatewaysTest {
  private static final int GATEWAYS = 3;
  private static final int CLIENTS = 2 * GATEWAYS;
  private static final int MOVES = 25;

  /** More than a socket takes at once. */
  private static final int LARGE_BYTES = 6 << 20;

  private static final int READS_PER_ROUND = 3;

  @TempDir Path scratch;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientsGetRightAnswersOnTheirFirstConnections(boolean tls) throws Exception {
    // A node has a gateway for every three cores and every GiB of heap.
    LocalCluster.Spec spec =
        small(1)
            .withTls(tls)
            .withHeapMegabytes(GATEWAYS * 1024)
            .withJvmOptions(
                List.of(
                    "-Dkeelson.threading=restless", "-XX:ActiveProcessorCount=" + 3 * GATEWAYS));
    try (LocalCluster cluster = Clusters.started(scratch.resolve("cluster"), spec);
        Admin admin = Admin.connect(cluster.clientOptions());
        Database owner = Database.connect(cluster.clientOptions());
        ExecutorService threads = Executors.newFixedThreadPool(CLIENTS)) {
      long counter = owner.update(tx -> tx.createApart(new byte[Integer.BYTES]));
      long enough = moves(admin, cluster) + MOVES;
      List<Callable<Integer>> clients = new ArrayList<>();
      for (int i = 0; i < CLIENTS; i++) {
        SplittableRandom random = new SplittableRandom(i);
        clients.add(() -> work(cluster, counter, random, () -> moves(admin, cluster) >= enough));
      }

      int rounds = 0;
      for (Future<Integer> client : threads.invokeAll(clients)) {
        rounds += client.get();
      }

      assertThat(owner.<Integer>read(view -> count(view.get(counter)))).isEqualTo(rounds);
      assertThat(moves(admin, cluster)).isGreaterThanOrEqualTo(MOVES);
    }
  }

  /** Writes a large object, reads it back and adds one to the counter. Returns how often. */
  private static int work(
      LocalCluster cluster, long counter, SplittableRandom random, BooleanSupplier done) {
    try (Database db = Database.connect(cluster.clientOptions().withCacheBytes(0))) {
      byte[] value = new byte[LARGE_BYTES];
      long id = db.update(tx -> tx.createApart(new byte[1]));
      int rounds = 0;
      do {
        random.nextBytes(value);
        db.write(tx -> tx.put(id, value));
        for (int i = 0; i < READS_PER_ROUND; i++) {
          assertThat(db.<byte[]>read(view -> view.get(id))).isEqualTo(value);
        }
        db.write(tx -> tx.put(counter, bytes(count(tx.get(counter)) + 1)));
        rounds++;
      } while (!done.getAsBoolean());
      assertThat(db.stats().reconnects()).isZero();
      assertThat(db.stats().bytesReceived())
          .isGreaterThan((long) rounds * READS_PER_ROUND * LARGE_BYTES);
      return rounds;
    }
  }

  private static long moves(Admin admin, LocalCluster cluster) {
    return admin.status(cluster.address(1)).counters().stream()
        .filter(measure -> measure.name().equals("gateway_moves"))
        .mapToLong(Measure::value)
        .sum();
  }

  private static int count(byte[] value) {
    return ByteBuffer.wrap(value).getInt();
  }

  private static byte[] bytes(int count) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(count).array();
  }
}
