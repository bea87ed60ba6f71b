package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.InDoubtException;
import dev.keelson.client.UnavailableException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.ObjectTransaction;
import dev.keelson.objects.Sum;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Connection;
import dev.keelson.simulation.world.Tap;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A session that only adds to a sum writes no object of its own by which to know its save. */
class SumInDoubtTest {
  private final Scene scene = new Scene();
  private final User user = scene.connect(scene.leader(), Duration.ofMillis(500));
  private boolean losing = true;

  @Test
  void anAdditionInDoubtIsNeitherShownNorSavedTwice() {
    Sum sum = user.call(db -> Keelson.of(db).update(ObjectTransaction::createSum));
    ObjectEditingSession session = user.call(db -> Keelson.of(db).edit());
    user.call(_ -> session.write("add", tx -> sum.add(tx, 5)));
    scene.cluster.addTap(
        new Tap() {
          @Override
          public void onRequest(Connection connection, Request request) {
            if (losing
                && (request instanceof Request.Commit || request instanceof Request.Resolve)) {
              connection.loseAnswers();
            }
          }
        });
    assertThatThrownBy(() -> user.call(_ -> session.save())).isInstanceOf(InDoubtException.class);
    losing = false;
    scene.world.run(15 * SECONDS);
    assertThat(user.<Long>call(db -> Keelson.of(db).read(sum::get))).isEqualTo(5);

    try {
      assertThat(user.<Long>call(_ -> sum.get(session.offline()))).isEqualTo(5);
    } catch (UnavailableException e) {
      // The cache has only the sum with the save, and an offline view asks nobody about that.
    }
    assertThat(user.<Long>call(_ -> session.read(sum::get))).isEqualTo(5);
    assertThat(user.<Long>call(_ -> session.save())).isPositive();
    assertThat(user.<Long>call(db -> Keelson.of(db).read(sum::get))).isEqualTo(5);
  }
}
