package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.protocol.PageQuery;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.server.wire.PeerMessage.ReadResult;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One fetch of large objects from many shards. */
class ScatteredFetchTest {
  private static final int SIZE = 3 << 20;

  private final Scene scene = new Scene(cluster -> cluster.found(5, 40, 3));

  @Test
  void theShardsTogetherSendNoMoreThanAnAnswerHolds() {
    Machine gateway = scene.leader();
    scene.world.run(World.SECONDS);
    Map<Integer, Long> byShard = new HashMap<>();
    for (int tries = 0; tries < 60 && byShard.size() < 10; tries++) {
      Scene.User author = scene.connect(scene.cluster.machines().get(tries % 5));
      long seed = author.create(1)[0];
      int shard = Ids.shard(seed);
      if (!byShard.containsKey(shard)
          && !gateway.status().shards().get(shard).replicas().contains(gateway.id())) {
        author.call(db -> db.write(tx -> tx.put(seed, new byte[SIZE])));
        byShard.put(shard, seed);
      }
    }
    assertThat(byShard).hasSize(10);
    long[] ids = byShard.values().stream().mapToLong(id -> id).toArray();
    scene.world.run(World.SECONDS);
    long[] sent = {0};
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (to == gateway.id() && message instanceof ReadResult result) {
              sent[0] += ReadResult.valueBytes(result.versions());
            }
            return true;
          }
        });

    List<PageQuery> queries =
        LongStream.of(ids)
            .mapToObj(id -> new PageQuery(Ids.page(id), Ids.bit(id), 0, false))
            .toList();
    Reply reply =
        scene.ask(scene.open(gateway), new Request.Fetch(gateway.status().commitNumber(), queries));

    assertThat(reply).isInstanceOf(Reply.Pages.class);
    assertThat(sent[0]).isBetween((long) Limits.FETCH_BYTES, (long) Limits.FETCH_BYTES + SIZE);
    assertThat(scene.connect(gateway).<List<byte[]>>call(db -> db.read(view -> view.getMany(ids))))
        .allMatch(value -> value.length == SIZE);
  }
}
