package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.blind;
import static dev.keelson.server.guards.Cluster.with;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ParkedCommitsTest {
  private final Cluster cluster = new Cluster();
  private final Client writer = cluster.connect(1);
  private final ObjectSet reads =
      ObjectSet.of(
          LongStream.rangeClosed(1, Limits.TRANSACTION_READS)
              .map(page -> cluster.a + page * Ids.SLOTS)
              .toArray());

  @Test
  void theReadSetsThatWaitAtTheSequencerAreBoundedByTheirSize() {
    Client reader = cluster.connect(2, "reader");
    reader.ask(
        new Request.Reserve(
            1, ObjectSet.of(cluster.a), ObjectSet.EMPTY, 900, 2000, List.of(), false));
    var parked = List.of(write(cluster.a), write(cluster.a));
    cluster.runUntil(() -> cluster.measure(1, "commits_parked") == parked.size());

    assertThat(writer.await(write(cluster.a))).isInstanceOf(Reply.MustWait.class);
    assertThat(writer.await(write(cluster.b))).isInstanceOf(Reply.Committed.class);

    var _ = reader.send(new Request.Release(1));
    assertThat(parked).allMatch(one -> writer.await(one) instanceof Reply.Committed);
  }

  private CompletableFuture<Reply> write(long id) {
    return writer.send(with(writer.transaction(blind(id, "1")), "reads", reads));
  }
}
