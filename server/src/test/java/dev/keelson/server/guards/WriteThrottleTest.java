package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.blind;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Reply;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A checkpoint is 1 MiB here, and the clock is the script's. */
class WriteThrottleTest {
  private static final String VALUE = "x".repeat(4 << 10);

  private final Cluster cluster = new Cluster();
  private final Client writer = cluster.connect(1);

  @Test
  void writersSlowDownAndAreNotRefusedWhileACheckpointTakesLong() {
    cluster.nodes().forEach(node -> node.checkpointsStalled = true);
    while (highest("writes_throttled_percent") < 50) {
      writer.commit(blind(cluster.a, VALUE)); // It fails if it is refused.
      cluster.run(1);
    }
    // A writer waits for a majority, so it may outrun the replica that is furthest behind.
    assertThat(cluster.nodes())
        .filteredOn(node -> cluster.measure(node.id, "stages_declined") > 0)
        .hasSizeLessThan(2);

    cluster.nodes().forEach(node -> node.checkpointsStalled = false);
    cluster.run(20_000);
    assertThat(highest("writes_throttled_percent")).isLessThan(15);
  }

  @Test
  @ExpectedToFail(
      value = "An answer is delayed by 1.5 s at most, so large writes use up the memory",
      withExceptions = AssertionError.class)
  void largeWritesAreNotRefusedWhileACheckpointTakesHalfAMinute() {
    cluster.nodes().forEach(node -> node.checkpointsStalled = true);
    for (int commit = 0; commit < 40; commit++) {
      assertThat(writer.ask(writer.transaction(blind(cluster.a, VALUE.repeat(25)))))
          .isInstanceOf(Reply.Committed.class);
      cluster.run(1);
    }
  }

  @Test
  void oneSlowReplicaFallsBehindAndRefusesNoWriter() {
    writeBesideASlowReplica(1000, VALUE);
    assertThat(highest("stages_passed_over")).isPositive();
    assertItCatchesUp();
  }

  @Test
  void oneSlowReplicaThatDeclinesLargeWritesRefusesNoWriter() {
    writeBesideASlowReplica(100, VALUE.repeat(10));
    assertThat(cluster.measure(3, "stages_declined")).isPositive();
    assertItCatchesUp();
  }

  private void writeBesideASlowReplica(int commits, String value) {
    cluster.node(3).checkpointsStalled = true;
    for (int commit = 0; commit < commits; commit++) {
      writer.commit(blind(cluster.a, value));
      cluster.run(1);
    }
  }

  private void assertItCatchesUp() {
    cluster.node(3).checkpointsStalled = false;
    cluster.run(10_000);
    assertThat(highest("unapplied_decisions")).isZero();
  }

  @Test
  void nobodyWaitsWhileCheckpointsKeepUp() {
    for (int commit = 0; commit < 1000; commit++) {
      writer.commit(blind(cluster.a, VALUE));
      cluster.run(1);
    }
    assertThat(cluster.measure(1, "checkpoints")).isGreaterThan(2);
    assertThat(highest("writes_throttled_percent")).isZero();
  }

  private long highest(String measure) {
    return cluster.nodes().stream()
        .mapToLong(node -> cluster.measure(node.id, measure))
        .max()
        .orElseThrow();
  }
}
