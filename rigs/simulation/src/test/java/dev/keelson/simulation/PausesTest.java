package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.client.Watch;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network.Cut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** How long a link that fails in silence holds a client up, on the simulation's clock. */
class PausesTest {
  private final Scene scene = new Scene();

  @Test
  void aLeaderThatIsHeardButCannotHearStepsDown() {
    Machine deaf = scene.leader();
    scene.world.run(SECONDS);
    scene
        .followers()
        .forEach(other -> scene.cluster.network().cut(other.id(), deaf.id(), Cut.DROPS));
    scene.world.run(450 * MILLIS);
    assertThat(deaf.status().leader()).isZero();
    scene.world.run(500 * MILLIS);
    assertThat(scene.cluster.leader()).isPresent().get().isNotEqualTo(deaf);
  }

  @Test
  void aGatewayThatHasLostOnlyTheLeaderSendsItsClientsAway() {
    Machine gateway = scene.followers().getFirst();
    User user = scene.connect(gateway);
    long id = user.create(1)[0];
    scene.cut(gateway, scene.leader());
    assertThat(microsToWrite(user, id)).isLessThan(1400 * MILLIS);
    assertThat(gateway.measure("sessions_dropped")).isPositive();
  }

  @Test
  void pushedChangesDoNotKeepAClientWithAGatewayThatCannotHearIt() {
    Machine gateway = scene.followers().getFirst();
    User watcher = scene.connect(gateway);
    User writer = scene.connect(scene.leader());
    long[] ids = writer.create(2);
    List<Watch.Change> told = new ArrayList<>();
    watcher.call(db -> db.watch(new long[] {ids[0]}, told::addAll));
    scene.world.run(10 * MILLIS); // The gateway hears of the watch after the call has returned.
    for (long i = 0; i < 100; i++) {
      scene.world.after(i * MILLIS * 50, () -> writer.startIncrement(ids[0]));
    }
    scene.cluster.network().cut(watcher.workstation.site(), gateway.id(), Cut.STALLS);
    assertThat(microsToWrite(watcher, ids[1])).isLessThan(1200 * MILLIS);
    assertThat(told).hasSizeGreaterThan(3);
  }

  @Test
  void theWaitsBeforeAndAfterABodyShareOneTimeout() {
    User user = scene.connect(scene.leader(), Duration.ofSeconds(4));
    scene.world.run(1500 * MILLIS); // Long enough for the next call to sync first.
    List<Machine> all = scene.cluster.machines();
    all.forEach(machine -> machine.program().freeze());
    scene.world.after(2 * SECONDS, () -> all.forEach(machine -> machine.program().thaw()));
    long start = scene.world.nowMicros();
    Function<View, Integer> slowBody =
        _ -> {
          all.forEach(machine -> machine.program().freeze());
          user.workstation.sleep(10 * SECONDS);
          return 0;
        };
    long end =
        user.call(
            db -> {
              assertThatThrownBy(() -> db.read(slowBody)).isInstanceOf(UnavailableException.class);
              return scene.world.nowMicros();
            });
    assertThat(end - start).isBetween(13_900 * MILLIS, 14_100 * MILLIS);
  }

  private long microsToWrite(User user, long id) {
    long start = scene.world.nowMicros();
    return user.call(
            db -> {
              db.write(tx -> tx.put(id, new byte[] {1}));
              return scene.world.nowMicros();
            })
        - start;
  }
}
