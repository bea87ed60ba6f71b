package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.EditingSession;
import dev.keelson.client.KeelsonException;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network.Cut;
import dev.keelson.simulation.world.Tap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client does not take a stall of its network for a queue. All times are simulated. */
final class AfterANetworkStallTest {
  private final Scene scene = new Scene();
  private final User laptop = scene.connect(scene.leader(), Duration.ofSeconds(7));
  private final long counter = laptop.create(1)[0];

  @ParameterizedTest
  @ValueSource(ints = {4000, 5000, 6500})
  void aFrozenGatewayIsLeft(int stallMillis) {
    stall(stallMillis);
    incrementAndFindGateway().program().freeze();

    assertThat(microsFor(() -> laptop.increment(counter))).isLessThan(3 * SECONDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {4000, 5000, 6500})
  void aGatewayThatIsCutOffIsLeft(int stallMillis) {
    stall(stallMillis);
    Machine gateway = incrementAndFindGateway();
    scene.cluster.machines().stream()
        .filter(other -> !other.equals(gateway))
        .forEach(other -> scene.cut(gateway, other));

    laptop.increment(counter);

    assertThat(laptop.read(counter)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 2000, 6500})
  void onlyTheFirstEditOfTheNextOutageWaitsAndForThreeSeconds(int stallMillis) {
    EditingSession session = laptop.call(Database::edit);
    long part = laptop.create(1)[0];
    Runnable edit = () -> laptop.call(_ -> session.write("edit", tx -> tx.put(part, tx.get(part))));
    edit.run();
    stall(stallMillis);
    unplug();

    assertThat(microsFor(edit)).isBetween(2500 * MILLIS, 3500 * MILLIS);
    assertThat(microsFor(edit)).isLessThan(100 * MILLIS);
  }

  @Test
  void aGatewayThatFreezesAfterSeveralSlowAnswersIsLeft() {
    for (int millis : new int[] {600, 1000, 2000, 4000, 4000}) {
      stall(millis);
    }
    incrementAndFindGateway().program().freeze();

    assertThat(microsFor(() -> laptop.increment(counter))).isLessThan(3 * SECONDS);
  }

  @Test
  @ExpectedToFail(
      value = "Where all nodes are slow, a frozen one looks like one with a queue",
      withExceptions = {AssertionError.class, KeelsonException.class})
  void aGatewayThatFreezesJustAfterAllNodesWereSlowIsLeft() {
    for (int millis : new int[] {150, 260, 260, 400, 400, 550, 550, 1200, 2500, 2500}) {
      scene.cluster.machines().forEach(node -> delayAnswers(node, millis));
      laptop.increment(counter);
    }
    Machine gateway = incrementAndFindGateway();
    scene.cluster.machines().forEach(node -> delayAnswers(node, 0));
    gateway.program().freeze();

    assertThat(microsFor(() -> laptop.increment(counter))).isLessThan(3 * SECONDS);
  }

  private void delayAnswers(Machine node, int millis) {
    scene.cluster.network().delay(node.id(), laptop.workstation.site(), millis * MILLIS);
  }

  private void stall(int millis) {
    unplug();
    var update = laptop.startIncrement(counter);
    scene.world.run(millis * MILLIS);
    scene.cluster.network().mendAll();
    var _ = update.get();
  }

  private void unplug() {
    for (Machine node : scene.cluster.machines()) {
      scene.cluster.network().cut(laptop.workstation.site(), node.id(), Cut.STALLS);
      scene.cluster.network().cut(node.id(), laptop.workstation.site(), Cut.STALLS);
    }
  }

  private Machine incrementAndFindGateway() {
    List<Machine> gateways = new ArrayList<>();
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onAnswer(Connection connection, Request request, Answer answer) {
            if (answer.reply() instanceof Reply.Committed) {
              gateways.add(connection.gateway());
            }
          }
        });
    laptop.increment(counter);
    return gateways.getLast();
  }

  private long microsFor(Runnable call) {
    long startMicros = scene.world.nowMicros();
    call.run();
    return scene.world.nowMicros() - startMicros;
  }
}
