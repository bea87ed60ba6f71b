package dev.keelson.server.guards;

import static dev.keelson.server.guards.Client.blind;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.Write;
import dev.keelson.server.wire.PeerMessage.Fill;
import dev.keelson.server.wire.PeerMessage.ReplicaReport;
import dev.keelson.server.wire.PeerMessage.Report;
import java.util.AbstractList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A step on the leader's thread does not grow with the product of two limits. */
class LongStepsTest {
  private final Cluster cluster = new Cluster();

  @Test
  void aNodesReportIsNotSearchedForEachShard() {
    int shards = 64;
    cluster.connect(1, "admin").ask(new Request.Admin.Provision(shards - 1, Ids.FIRST_FREE_PAGE));
    cluster.hold(Report.class, 2, 1);
    int[] looks = {0};
    List<ReplicaReport> replicas =
        new AbstractList<>() {
          @Override
          public ReplicaReport get(int shard) {
            looks[0]++;
            return new ReplicaReport(
                shard, true, false, 0, 0, 0, false, false, false, List.of(), 0, 0);
          }

          @Override
          public int size() {
            return shards;
          }
        };

    cluster
        .node(1)
        .logic()
        .onMessage(
            2,
            new Report(
                Cluster.IDENTITY, Fill.ROOMY, 0, 0, Long.MAX_VALUE, false, replicas, List.of()));
    cluster.run(600);

    assertThat(looks[0]).isBetween(shards, 2 * shards);
  }

  @Test
  void aLargeCommitOfWidelyCachedObjectsEndsItsHoldersSessionsAndTellsNobody() {
    int pages = 100;
    Client author = cluster.connect(2);
    long first = ((Reply.Allocated) author.ask(new Request.Allocate(0, pages))).firstPage();
    PageQuery[] all =
        LongStream.range(first, first + pages)
            .mapToObj(page -> new PageQuery(page, Ids.ALL_SLOTS, 0, true))
            .toArray(PageQuery[]::new);
    List<Client> holders = Stream.generate(() -> cluster.connect(1)).limit(200).toList();
    holders.forEach(holder -> holder.fetch(holder.through, all));
    Client ofOne = cluster.connect(1);
    ofOne.fetch(ofOne.through, new PageQuery(first + pages - 1, 1, 0, true));
    Client bystander = cluster.connect(1);
    bystander.readPage();

    author.commit(
        LongStream.range(0, (long) pages * Ids.SLOTS)
            .mapToObj(i -> blind(Ids.of(first, 0) + i, "x"))
            .toArray(Write[]::new));
    cluster.run(10);

    assertThat(holders).allMatch(holder -> holder.closed && holder.changes.isEmpty());
    assertThat(ofOne.closed).isTrue();
    assertThat(bystander.closed).isFalse();
  }
}
