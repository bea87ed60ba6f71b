package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.health.Survey;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.OverloadedException;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.health.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes, of which some have less room than is written. */
@Timeout(400)
class UnequalDisksTest {
  private static final int MIB = 1 << 20;
  private static final long LIMIT_BYTES = 64 * MIB;
  private static final int VALUE_BYTES = 100_000;
  private static final int GROUP_OBJECTS = 20;

  /** About three times the limit. */
  private static final int GROUPS = 100;

  @TempDir Path folder;
  private LocalCluster cluster;
  private final List<long[]> groups = new ArrayList<>();

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aFullNodeKeepsItsLimitAndResumesOnceObjectsAreDeleted() throws Exception {
    start(3, 3);
    try (Database db = connect()) {
      IntStream.range(0, GROUPS).forEach(_ -> createGroup(db));
      assertThat(await(now -> isFull(now, 3)).state()).isEqualTo(Health.State.DEGRADED);
      assertStaysWithinItsLimit(3);

      // It misses half of the deletions, and never hears of the objects that shrink.
      cluster.kill(3);
      groups.subList(5, GROUPS).stream().filter(this::isEven).forEach(ids -> delete(db, ids));
      cluster.start(3);
      for (long[] ids : groups.subList(5, GROUPS)) {
        if (!isEven(ids)) {
          db.write(tx -> LongStream.of(ids).forEach(id -> tx.overwrite(id, new byte[1])));
        }
      }
      await(Health::isHealthy);

      cluster.kill(1);
      long[] later = createGroup(db);
      cluster.start(1);
      await(Health::isHealthy);
      assertThat(later).hasSize(GROUP_OBJECTS);
    }
    try (Database db = Database.connect(ClientOptions.of(cluster.address(3)).withCacheBytes(0))) {
      for (int group = 0; group <= GROUPS; group++) {
        long[] ids = groups.get(group);
        byte[] expected =
            group < 5 || group == GROUPS ? value(group) : isEven(ids) ? null : new byte[1];
        assertHolds(db, ids, expected);
      }
    }
  }

  @Test
  void deletionsPassWhileOneNodeIsFullAndAnotherIsDown() throws Exception {
    start(3, 3);
    try (Database db = connect()) {
      IntStream.range(0, GROUPS).forEach(_ -> createGroup(db));
      await(now -> isFull(now, 3));
      cluster.kill(1);
      Health stuck = await(now -> now.leader() != 0 && isFull(now, 3));
      assertThat(stuck.state()).isEqualTo(Health.State.UNAVAILABLE);
      assertThat(stuck.summary()).contains("only deletions pass");

      groups.subList(5, GROUPS).forEach(ids -> delete(db, ids));
      cluster.start(1);
      await(Health::isHealthy);
      assertHolds(db, groups.getFirst(), value(0));
    }
  }

  @Test
  void replicasLeaveFullNodesForThoseWithRoom() throws Exception {
    start(5, 4, 5);
    // Each client creates in one shard.
    for (int client = 0; client < 10; client++) {
      try (Database db = connect()) {
        IntStream.range(0, GROUPS / 5).forEach(_ -> createGroupOnceThereIsRoom(db));
      }
    }
    await(now -> now.isHealthy() && now.activity().isEmpty());
    assertThat(usedBytes(4)).isLessThan(LIMIT_BYTES * 5 / 4);
    assertThat(usedBytes(5)).isLessThan(LIMIT_BYTES * 5 / 4);

    cluster.kill(1);
    try (Database db = connect()) {
      for (int group = 0; group < groups.size(); group++) {
        assertHolds(db, groups.get(group), value(group));
        delete(db, groups.get(group));
      }
      assertHolds(db, createGroupOnceThereIsRoom(db), value(groups.size() - 1));
    }
  }

  @Test
  void oneLargeCommitDoesNotTakeANodePastItsLimit() throws Exception {
    start(3, 3);
    try (Database db = connect()) {
      byte[] value = new byte[MIB];
      IntStream.range(0, 15).forEach(_ -> createGroup(db));
      long[] large = db.update(tx -> LongStream.range(0, 60).map(_ -> tx.create(value)).toArray());
      await(now -> isFull(now, 3));
      assertStaysWithinItsLimit(3);

      delete(db, large);
      await(Health::isHealthy);
    }
  }

  private void start(int nodes, int... small) throws IOException {
    cluster = LocalCluster.create(folder, Clusters.small(nodes));
    for (int node : small) {
      Path file = cluster.folder().configFile(node);
      Files.writeString(file, NodeConfig.read(file).withDiskLimitBytes(LIMIT_BYTES).toToml());
    }
    cluster.start();
    cluster.awaitReady(Clusters.PATIENCE);
  }

  private Database connect() {
    return Database.connect(cluster.clientOptions().withCacheBytes(0));
  }

  private long[] createGroup(Database db) {
    byte[] value = value(groups.size());
    groups.add(
        db.update(tx -> LongStream.range(0, GROUP_OBJECTS).map(_ -> tx.create(value)).toArray()));
    return groups.getLast();
  }

  private long[] createGroupOnceThereIsRoom(Database db) {
    while (true) {
      try {
        return createGroup(db);
      } catch (OverloadedException full) {
        assertThat(full).hasMessageContaining("out of disk space");
      }
    }
  }

  private boolean isEven(long[] group) {
    return groups.indexOf(group) % 2 == 0;
  }

  private static void delete(Database db, long[] ids) {
    db.write(tx -> LongStream.of(ids).forEach(tx::delete));
  }

  private static void assertHolds(Database db, long[] ids, byte[] expected) {
    for (long id : ids) {
      assertThat(db.<byte[]>read(view -> view.get(id))).isEqualTo(expected);
    }
  }

  /** A node that fetched all that it had refused would do so within these looks. */
  private void assertStaysWithinItsLimit(int node) throws InterruptedException {
    for (int look = 0; look < 10; look++) {
      assertThat(usedBytes(node)).isLessThan(LIMIT_BYTES * 5 / 4);
      Thread.sleep(200);
    }
  }

  private long usedBytes(int node) throws InterruptedException {
    return measure(
        await(now -> measure(now, node, "disk_used_bytes") > 0), node, "disk_used_bytes");
  }

  private static boolean isFull(Health health, int node) {
    return measure(health, node, "disk_full") == 1;
  }

  private static long measure(Health health, int node, String name) {
    return health.node(node).map(member -> member.measures().get(name)).orElse(0L);
  }

  private Health await(Predicate<Health> wanted) throws InterruptedException {
    long deadline = System.nanoTime() + Clusters.PATIENCE.toNanos();
    try (Survey survey = new Survey(cluster.clientOptions())) {
      Health now = survey.take();
      for (; !wanted.test(now); now = survey.take()) {
        assertThat(System.nanoTime() - deadline)
            .as("%s %s", now.summary(), now.nodes())
            .isNegative();
        Thread.sleep(Duration.ofMillis(100));
      }
      return now;
    }
  }

  private static byte[] value(int group) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) group);
    return value;
  }
}
