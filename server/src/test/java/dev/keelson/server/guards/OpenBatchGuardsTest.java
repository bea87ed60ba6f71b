package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.blind;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.Batch;
import dev.keelson.server.wire.Command;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.PeerMessage.Append;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch of commits that the leader keeps open from one step to the next. */
class OpenBatchGuardsTest {
  private final Cluster cluster = new Cluster(3, 1 << 10);
  private final Client ann = cluster.connect(2);

  @ParameterizedTest
  @ValueSource(ints = {1, 1500, 5000})
  void aCommitIsNotDatedBeforeItWasSent(int pauseMillis) {
    var _ = leaveCommitInOpenBatch();
    cluster.nodes().forEach(node -> node.paused = true);
    cluster.run(pauseMillis);
    cluster.node(2).paused = false;
    cluster.node(3).paused = false;
    long sentMillis = cluster.node(2).wallMillis();
    var later = ann.send(ann.transaction(blind(cluster.b, "later")));
    cluster.node(1).paused = false;

    assertThat(ann.await(later)).isInstanceOf(Reply.Committed.class);
    assertThat(lastLoggedMillis()).isGreaterThanOrEqualTo(sentMillis);
  }

  @Test
  void aReadIndexNeitherShowsNorAwaitsAnOpenBatch() {
    var open = leaveCommitInOpenBatch();
    long before = ann.through;

    assertThat(ann.send(Request.Sync.PLAIN)).isCompleted();
    assertThat(ann.through).isEqualTo(before);
    assertThat(ann.await(open)).isEqualTo(new Reply.Committed(before + 1));
  }

  private CompletableFuture<Reply> leaveCommitInOpenBatch() {
    cluster.node(1).syncIntervalMicros = 3000;
    cluster.run(20);
    for (int commits = 0; commits < 20; commits++) {
      var reply = ann.send(ann.transaction(blind(cluster.a, "1")));
      if (!reply.isDone()) {
        return reply;
      }
    }
    throw new AssertionError("The leader never let commits gather");
  }

  private long lastLoggedMillis() {
    long millis = 0;
    for (Append append : cluster.sent(Append.class, 1, 2)) {
      for (LogEntry entry : append.entries()) {
        if (entry.body() instanceof LogEntry.Data(byte[] bytes)) {
          for (Command command : Batch.CODEC.decode(bytes).commands()) {
            millis = command instanceof Command.Timestamp stamp ? stamp.millis() : millis;
          }
        }
      }
    }
    return millis;
  }
}
