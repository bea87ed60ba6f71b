package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.blind;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Reply;
import org.junit.jupiter.api.Test;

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

  /** A stated limit: the memory for two checkpoints is all there is. */
  @Test
  void largeWritesAreRefusedClearlyOnceMemoryIsUsedUpAndResumeAfterTheCheckpoint() {
    cluster.nodes().forEach(node -> node.checkpointsStalled = true);
    int accepted = 0;
    Reply reply = writeLarge();
    for (; reply instanceof Reply.Committed && accepted < 40; reply = writeLarge()) {
      accepted++;
      cluster.run(1);
    }
    assertThat(accepted * 25L * VALUE.length()).isGreaterThan(2 << 20);
    assertThat(reply)
        .isEqualTo(
            new Reply.Refused(Reply.Reason.OVERLOADED, "Shard 0 has too many writes waiting"));
    assertThat(highest("writes_throttled_percent")).isPositive();

    assertItCatchesUp();
    assertThat(writeLarge()).isInstanceOf(Reply.Committed.class);
  }

  private Reply writeLarge() {
    return writer.ask(writer.transaction(blind(cluster.a, VALUE.repeat(25))));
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
    cluster.nodes().forEach(node -> node.checkpointsStalled = false);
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
