package dev.keelson.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.health.Survey;
import dev.keelson.cli.local.LocalCluster;
import dev.keelson.client.ClientOptions;
import dev.keelson.client.Database;
import dev.keelson.client.KeelsonException;
import dev.keelson.client.OverloadedException;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.server.node.NodeConfig;
import dev.keelson.server.node.health.Health;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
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
  void aFullNodeStopsGrowthAndKeepsItsLimitThoughAPeerDies() throws Exception {
    start(3, 2);
    try (Database db = connect()) {
      long[] kept = createGroup(db);
      List<Long> ids = fillUntilRefused();
      Health full = await(now -> now.state() == Health.State.UNAVAILABLE);
      assertThat(full.summary()).contains("only deletions pass", "add a node");
      cluster.kill(3);
      await(now -> now.leader() != 0);
      delete(db, ids.removeFirst());
      assertStaysWithinItsLimit(2);

      ids.forEach(id -> delete(db, id));
      assertHolds(db, kept, value(0));
      assertHolds(db, createGroupOnceThereIsRoom(db), value(groups.size() - 1));
    }
  }

  @Test
  void deletionsThatAddToAFullNodePassThoughOverwritesRaceThere() throws Exception {
    start(Clusters.small(2).withReplication(1).withShards(2), 1, 2);
    try (Database db = connect();
        ExecutorService threads = Executors.newFixedThreadPool(4)) {
      long[] sources = createOnShard(0, 130);
      long[] targets = createOnShard(1, 10);
      // Neither node can take the other's shard.
      for (int node : List.of(1, 2)) {
        Files.write(cluster.dataFolder(node).resolve("ballast"), new byte[(int) LIMIT_BYTES]);
      }
      await(now -> now.shards().stream().allMatch(NodeStatus.Shard::noGrowth));

      // Together they write several times the budget, but add only one object.
      List<Future<?>> races = new ArrayList<>();
      for (long source : Arrays.copyOfRange(sources, targets.length, sources.length)) {
        races.add(threads.submit(() -> move(db, source, targets[0])));
      }
      for (Future<?> race : races) {
        race.get();
      }
      for (int i = 0; i < targets.length; i++) {
        move(db, sources[i], targets[i]);
      }
      assertHolds(db, targets, value(0));
      assertHolds(db, sources, null);
    }
  }

  @Test
  void aNodeThatReturnsToMoreThanItHoldsResumesOnceObjectsAreDeleted() throws Exception {
    start(3, 3);
    try (Database db = connect()) {
      outgrowWhileAway(db, 3);
      await(now -> hasFailed(now, 3) && now.state() == Health.State.DEGRADED);
      assertStaysWithinItsLimit(3);

      // It misses half of the deletions.
      cluster.kill(3);
      groups.subList(5, GROUPS).stream().filter(this::isEven).forEach(ids -> delete(db, ids));
      cluster.start(3);
      groups.subList(5, GROUPS).stream()
          .filter(ids -> !isEven(ids))
          .forEach(ids -> delete(db, ids));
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
        byte[] expected = group < 5 || group == GROUPS ? value(group) : null;
        assertHolds(db, ids, expected);
      }
    }
  }

  @Test
  void deletionsPassWhileOneNodeIsFullAndAnotherIsDown() throws Exception {
    start(3, 3);
    try (Database db = connect()) {
      IntStream.range(0, 10).forEach(_ -> createGroup(db));
      Path ballast =
          Files.write(cluster.dataFolder(3).resolve("ballast"), new byte[(int) LIMIT_BYTES]);
      await(now -> isFull(now, 3));
      cluster.kill(1);
      Health stuck = await(now -> now.leader() != 0 && isFull(now, 3));
      assertThat(stuck.state()).isEqualTo(Health.State.UNAVAILABLE);
      assertThat(stuck.summary()).contains("only deletions pass");

      groups.subList(5, 10).forEach(ids -> delete(db, ids));
      Files.delete(ballast);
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

  /**
   * Goes on until the refusal lasts, since a full disk gains a little room when its log shrinks.
   */
  private List<Long> fillUntilRefused() throws InterruptedException {
    List<Long> ids = new ArrayList<>();
    try (Database db =
        Database.connect(cluster.clientOptions().withTimeout(Duration.ofSeconds(5)))) {
      while (true) {
        assertThat(ids).hasSizeLessThan(GROUPS);
        // So small a disk's margin is soon outrun by the other nodes.
        await(now -> measure(now, 2, "unapplied_decisions") == 0);
        try {
          ids.add(db.update(tx -> tx.create(new byte[MIB * 3 / 4])));
        } catch (KeelsonException refusal) {
          if (String.valueOf(refusal.getMessage()).contains("out of disk space")) {
            return ids;
          }
        }
      }
    }
  }

  private void outgrowWhileAway(Database db, int node) throws IOException {
    cluster.kill(node);
    IntStream.range(0, GROUPS).forEach(_ -> createGroup(db));
    cluster.start(node);
  }

  /** The cluster chooses the shard in which a client creates. */
  private long[] createOnShard(int shard, int count) {
    while (true) {
      try (Database db = connect()) {
        long first = db.update(tx -> tx.create(new byte[1]));
        if (Ids.shard(first) == shard) {
          return db.update(
              tx -> LongStream.range(0, count).map(_ -> tx.create(new byte[1], first)).toArray());
        }
      }
    }
  }

  private static void move(Database db, long source, long target) {
    db.write(
        tx -> {
          tx.delete(source);
          tx.overwrite(target, value(0));
        });
  }

  private static boolean hasFailed(Health health, int node) {
    return isFull(health, node)
        && health.node(node).orElseThrow().waiting().stream()
            .anyMatch(line -> line.contains("lacks writes"));
  }

  private void start(int nodes, int... small) throws IOException {
    start(Clusters.small(nodes), small);
  }

  private void start(LocalCluster.Spec spec, int... small) throws IOException {
    cluster = LocalCluster.create(folder, spec);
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

  private static void delete(Database db, long... ids) {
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
