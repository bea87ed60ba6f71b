package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A node returns over slow links, and must copy its shards. */
final class HistoryComesLastTest {
  private final Scene scene = new Scene(3, 1 << 12, Conditions.CALM, 1 << 10);
  private final Machine returning = scene.followers().getFirst();

  @Test
  void noShardsHistoryIsFetchedWhileAnotherIsStillBeingCopied() {
    returning.crash();
    Set<Integer> shards = new HashSet<>();
    while (shards.size() < 2) {
      Scene.User user = scene.connect(scene.leader());
      long id = user.create(1)[0];
      if (shards.add(Ids.shard(id))) {
        for (int i = 0; i < (shards.size() == 1 ? 100 : 15); i++) {
          byte[] value = new byte[100_000];
          scene.world.random().nextBytes(value);
          user.call(db -> db.write(tx -> tx.create(value, id)));
        }
      }
    }
    scene.world.run(10 * SECONDS);
    scene
        .cluster
        .running()
        .forEach(peer -> scene.cluster.network().narrow(peer.id(), returning.id(), 500_000));
    List<Integer> behindAtEachFetch = new ArrayList<>();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (from == returning.id()
                && message instanceof PeerMessage.Read read
                && read.query() instanceof PeerMessage.VersionsIn
                && shards.contains(read.shard())) {
              behindAtEachFetch.add(returning.status().standing().shardsBehind().size());
            }
            return true;
          }
        });

    returning.start();
    scene.await("its history", () -> returning.status().waiting().isEmpty());

    assertThat(returning.measure("versions_copied")).isPositive();
    assertThat(behindAtEachFetch).isNotEmpty().containsOnly(0);
  }
}
