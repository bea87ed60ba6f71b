package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Answer;
import dev.keelson.server.host.Tuning;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Tap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many workstations cache one object that keeps changing. Two gateways have no replica of it. */
final class InvalidationStormTest {
  private static final int NODES = 5;
  private static final int VERSIONS = 30;

  private final Scene scene = new Scene(NODES, Conditions.CALM, Tuning.forHeap(1 << 30));
  private final User writer = scene.connect(scene.leader());
  private final long id = writer.create(1)[0];
  private final List<User> holders =
      IntStream.range(0, 10 * NODES)
          .mapToObj(i -> scene.connect(scene.cluster.machines().get(i % NODES)))
          .toList();
  private final int[] readsByGateway = new int[NODES];
  private int pushes;

  @ParameterizedTest
  @ValueSource(ints = {400, 40_000, 200_000})
  void readersCostTheShardOneReadPerGatewayAndVersionAtMost(int valueBytes) {
    changeAndRead(valueBytes);
    startCounting();

    changeAndRead(valueBytes);

    assertThat(IntStream.of(readsByGateway)).allMatch(reads -> reads <= VERSIONS);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 40_000, 200_000})
  void idleHoldersAreSentNoMessageForAChange(int valueBytes) {
    changeAndRead(valueBytes);
    startCounting();

    IntStream.range(0, VERSIONS).forEach(_ -> change(valueBytes));

    assertThat(pushes).isZero();
    assertThat(IntStream.of(readsByGateway)).allMatch(reads -> reads <= VERSIONS);
  }

  private void changeAndRead(int valueBytes) {
    for (int version = 0; version < VERSIONS; version++) {
      byte[] value = change(valueBytes);
      List<Supplier<byte[]>> reads =
          holders.stream().map(user -> user.<byte[]>start(db -> db.read(v -> v.get(id)))).toList();
      reads.forEach(read -> assertThat(read.get()).isEqualTo(value));
    }
  }

  private byte[] change(int valueBytes) {
    byte[] value = new byte[valueBytes];
    scene.world.random().nextBytes(value);
    writer.call(db -> db.write(tx -> tx.put(id, value)));
    scene.world.run(20 * MILLIS);
    return value;
  }

  private void startCounting() {
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            readsByGateway[from - 1] += message instanceof PeerMessage.Read ? 1 : 0;
            return true;
          }

          @Override
          public void onPush(Connection connection, Answer answer) {
            pushes++;
          }
        });
  }
}
