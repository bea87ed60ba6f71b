package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.Database;
import dev.keelson.client.OpenTransaction;
import dev.keelson.protocol.Answer;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Tap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FloodOfBeginsTest {
  private final Scene scene = new Scene();
  private int asking;
  private int most;

  @Test
  void fewThreadsAreWokenAtOnceAndOpenTransactionsKeepNobodyOut() {
    Scene.User user = scene.connect(scene.leader());
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            asking += request instanceof Request.Sync ? 1 : 0;
            most = Math.max(most, asking);
          }

          @Override
          public void onAnswer(Connection connection, Request request, Answer answer) {
            asking -= request instanceof Request.Sync ? 1 : 0;
          }
        });

    List<Supplier<OpenTransaction>> begun =
        Stream.generate(() -> user.start(Database::begin)).limit(3000).toList();

    assertThat(begun.stream().map(Supplier::get)).hasSize(3000);
    assertThat(most).isLessThan(100);
  }
}
