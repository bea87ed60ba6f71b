package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientOptions;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.NodeStatus;
import dev.keelson.protocol.ObjectSet;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.protocol.TxId;
import dev.keelson.protocol.Write;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What keeps messages few where there are more nodes than replicas and voters. */
final class LargerClusterTest {
  private final Scene scene = new Scene(6, 1 << 12);

  @Test
  void whatIsCreatedInBulkLiesInLongRunsOnSeveralShards() {
    scene.world.run(World.SECONDS); // Until the leader has heard that the shards have room.
    long[] ids = scene.connect(scene.leader()).create(5_000);
    int[] shards = Arrays.stream(ids).skip(256).mapToInt(Ids::shard).toArray();
    assertThat(IntStream.range(1, shards.length).filter(i -> shards[i] != shards[i - 1]))
        .hasSize(2);
  }

  @Test
  void aLearnerIsSentOnlyWhatIsCommitted() {
    NodeStatus.Member learner =
        scene.leader().status().members().stream().filter(m -> !m.voter()).findAny().orElseThrow();
    List<PeerMessage.Append> sent = new ArrayList<>();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (to == learner.node()
                && message instanceof PeerMessage.Append append
                && !append.entries().isEmpty()) {
              sent.add(append);
            }
            return true;
          }
        });
    Scene.User user = scene.connect(scene.leader());
    user.increment(user.create(1)[0]);
    assertThat(sent)
        .isNotEmpty()
        .allMatch(
            append -> append.previousIndex() + append.entries().size() <= append.commitIndex());
  }

  @Test
  void aGatewayWithoutTheShardIsSentAHotValueAndNeverOneThatLost() {
    Scene.User writer = scene.connect(scene.leader());
    long id = writer.create(1)[0];
    List<Integer> replicas = scene.leader().status().shards().get(Ids.shard(id)).replicas();
    Machine far =
        scene.followers().stream().filter(m -> !replicas.contains(m.id())).findAny().orElseThrow();
    Scene.User reader = scene.connect(far);
    IntStream.range(0, 6).forEach(_ -> writer.increment(id));
    assertThat(reader.read(id)).isEqualTo(6);
    List<PeerMessage> reads = new ArrayList<>();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            if (from == far.id() && message instanceof PeerMessage.Read) {
              reads.add(message);
            }
            return true;
          }
        });
    Probe loser = scene.open(scene.leader());
    long client = ((Reply.Registered) scene.ask(loser, new Request.Register())).client();
    List<Write> lost = List.of(new Write(id, Write.Kind.PUT, new byte[] {99}));
    long[] noSuchLock = {1};
    for (int value = 7; value < 20; value++) {
      long number = writer.increment(id);
      Request commit =
          new Request.Commit(
              new TxId(client, 0, value), number, ObjectSet.of(id), lost, 1, client, noSuchLock);
      assertThat(scene.ask(loser, commit)).isInstanceOf(Reply.Refused.class);
      assertThat(reader.read(id)).isEqualTo(value);
    }
    assertThat(
            scene.cluster.machines().stream().mapToLong(m -> m.measure("commits_unstaged")).sum())
        .isGreaterThanOrEqualTo(13);
    assertThat(reads).isEmpty();
  }

  @Test
  void theLeaderSendsItsWritersAway() {
    List<Scene.User> users = connectUntilTheLeaderHasFour();
    // The leader hands out the first homes after 3 s.
    for (int round = 0; round < 12; round++) {
      for (Scene.User user : users) {
        user.create(1);
        scene.world.run(World.SECONDS / 8);
      }
    }
    assertThat(scene.leader().measure("sessions")).isZero();
  }

  /** The first homes come after 3 s, and a referral that was missed is repeated after 4 s. */
  @Test
  void busyWritersLeaveTheLeaderByTheirThirdReferral() {
    List<Scene.User> users = connectUntilTheLeaderHasFour();
    long end = scene.world.nowMicros() + 12 * World.SECONDS;
    while (scene.leader().measure("sessions") > 0 && scene.world.nowMicros() < end) {
      users.forEach(user -> user.create(1));
      scene.world.run(World.SECONDS / 8);
    }
    assertThat(scene.leader().measure("sessions")).isZero();
  }

  private List<Scene.User> connectUntilTheLeaderHasFour() {
    String[] all = scene.cluster.machines().stream().map(Machine::address).toArray(String[]::new);
    List<Scene.User> users = new ArrayList<>();
    while (scene.leader().measure("sessions") < 4) {
      users.add(scene.connect(scene.leader(), _ -> ClientOptions.of(all).withCacheBytes(1 << 22)));
    }
    return users;
  }
}
