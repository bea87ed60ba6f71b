package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.ClientStats;
import dev.keelson.client.Database;
import dev.keelson.server.host.Tuning;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Conditions;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small edit reaches caches as a small difference, at gateways with a replica and without. */
final class DifferencesTest {
  private static final int HOLDERS_A_NODE = 3;

  /** An answer with a few steps, and perhaps the heartbeats around it. */
  private static final int FEW_BYTES = 400;

  private final Scene scene = new Scene(5, Conditions.CALM, Tuning.forHeap(1 << 30));
  private final User writer = scene.connect(scene.leader());
  private final List<User> holders = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private byte[] value = {};
  private long id;

  @ParameterizedTest
  @ValueSource(ints = {800, 8000, 1 << 20})
  void holdersThatAreSeveralVersionsBehindNeitherWaitNorGetTheValueAgain(int length) {
    share(length);
    for (int edits = 1; edits <= 2; edits++) {
      for (int edit = 0; edit < edits; edit++) {
        edit();
      }
      scene.world.run(100 * World.MILLIS);
      for (User holder : holders) {
        ClientStats before = holder.call(Database::stats);
        assertThat(read(holder)).isEqualTo(value);
        ClientStats after = holder.call(Database::stats);
        assertThat(after.bytesReceived() - before.bytesReceived()).isLessThan(FEW_BYTES);
        assertThat(after.fetchWaits()).isEqualTo(before.fetchWaits());
      }
      scene.world.run(World.SECONDS);
    }
  }

  @Test
  void aHotPlanOfAMegabyteIsNeverSentAgain() {
    share(1 << 20);
    long before = received();
    for (int round = 0; round < 30; round++) {
      edit();
      assertThat(read(holders.get(round % holders.size()))).isEqualTo(value);
    }
    assertThat(received() - before).isLessThan(value.length / 10);
  }

  @Test
  void aHolderThatWasToldWithoutTheDifferenceGetsItLater() {
    share(800);
    for (int round = 0; round < 20; round++) {
      edit();
      holders.forEach(holder -> holder.start(db -> db.read(_ -> true)));
      scene.world.run(600 * World.MILLIS);
    }
    for (User holder : holders) {
      holder.call(db -> db.read(_ -> true));
      long waits = holder.call(Database::stats).fetchWaits();
      assertThat(read(holder)).isEqualTo(value);
      assertThat(holder.call(Database::stats).fetchWaits()).isEqualTo(waits);
    }
  }

  @Test
  void aHolderOfALargeValueThatWasIdleGetsOneDifferenceForAllThatItMissed() {
    share(100_000);
    scene.world.run(3 * World.SECONDS);
    for (int edit = 0; edit < 5; edit++) {
      edit();
    }
    long before = received();
    holders.forEach(holder -> assertThat(read(holder)).isEqualTo(value));
    assertThat(received() - before).isLessThan(value.length / 10);
  }

  private void share(int length) {
    value = new byte[length];
    random.nextBytes(value);
    id = writer.call(db -> db.update(tx -> tx.create(value)));
    for (Machine gateway : scene.cluster.machines()) {
      for (int i = 0; i < HOLDERS_A_NODE; i++) {
        holders.add(scene.connect(gateway, options -> options.withCacheBytes(64 << 20)));
      }
    }
    holders.forEach(this::read);
  }

  private void edit() {
    value = value.clone();
    value[random.nextInt(value.length)]++;
    writer.call(db -> db.write(tx -> tx.put(id, value)));
  }

  private byte[] read(User holder) {
    return holder.call(db -> db.read(view -> view.get(id)));
  }

  private long received() {
    return holders.stream().mapToLong(holder -> holder.call(Database::stats).bytesReceived()).sum();
  }
}
