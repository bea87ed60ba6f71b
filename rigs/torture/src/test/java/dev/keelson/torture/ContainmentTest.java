package dev.keelson.torture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.Admin;
import dev.keelson.client.Database;
import dev.keelson.client.UnavailableException;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.testkit.TestDatabase;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Trouble in one place stays there. */
class ContainmentTest {
  @Test
  void aDeadShardStopsOnlyTheTransactionsThatNeedIt() {
    try (TestDatabase cluster = TestDatabase.start(7);
        Admin admin = Admin.connect(cluster.options());
        Database patient = cluster.connect()) {
      NodeStatus status = admin.status(cluster.addresses().getFirst());
      Set<Integer> voters =
          status.members().stream()
              .filter(NodeStatus.Member::voter)
              .map(NodeStatus.Member::node)
              .collect(Collectors.toSet());
      NodeStatus.Shard dead =
          status.shards().stream()
              .filter(shard -> !voters.containsAll(shard.replicas()))
              .findFirst()
              .orElseThrow();
      NodeStatus.Shard alive =
          status.shards().stream()
              .filter(shard -> Collections.disjoint(shard.replicas(), dead.replicas()))
              .findFirst()
              .orElseThrow();
      long doomed = createOn(patient, dead.shard());
      long spared = createOn(patient, alive.shard());

      dead.replicas().forEach(cluster::stopNode);
      Database client = cluster.connect(cluster.options().withTimeout(Duration.ofSeconds(5)));
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        List<CompletableFuture<Void>> waiting =
            List.of(
                CompletableFuture.runAsync(() -> client.read(view -> view.get(doomed)), threads),
                CompletableFuture.runAsync(
                    () -> client.write(tx -> tx.overwrite(doomed, new byte[2])), threads));
        while (!waiting.stream().allMatch(CompletableFuture::isDone)) {
          client.write(tx -> tx.put(spared, new byte[3]));
        }
        waiting.forEach(
            call -> assertThatThrownBy(call::join).hasCauseInstanceOf(UnavailableException.class));
      }

      dead.replicas().forEach(cluster::startNode);
      assertThat(patient.<byte[]>read(view -> view.get(doomed))).hasSize(1);
      patient.write(tx -> tx.put(doomed, new byte[4]));
    }
  }

  private static long createOn(Database database, int shard) {
    return LongStream.generate(() -> database.update(tx -> tx.createApart(new byte[1])))
        .limit(10_000)
        .filter(id -> Ids.shard(id) == shard)
        .findFirst()
        .orElseThrow();
  }
}
