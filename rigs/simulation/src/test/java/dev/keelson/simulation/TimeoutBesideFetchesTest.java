package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.KeelsonException;
import dev.keelson.objects.Keelson;
import dev.keelson.objects.ObjectEditingSession;
import dev.keelson.objects.Ref;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.IndexWork.Part;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Tap;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The audit cannot tell which thread of a client has fetched, and so cannot check this. */
class TimeoutBesideFetchesTest {
  private static final long TIMEOUT_SECONDS = 4;
  private static final long RESOLVING = SECONDS;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherThreadsFetchesDoNotLengthenACall(boolean isSave) {
    Scene scene = new Scene();
    long[] uncached = scene.connect(scene.leader()).create(15);
    User user = scene.connect(scene.followers().getFirst(), Duration.ofSeconds(TIMEOUT_SECONDS));
    Keelson db = user.call(Keelson::of);
    Ref<Part> part = user.call(_ -> db.update(tx -> tx.create(new Part(0))));
    ObjectEditingSession session = user.call(_ -> db.edit());
    user.call(_ -> session.update("edit", tx -> tx.modify(part, _ -> new Part(1))));
    LongSupplier call = isSave ? session::save : () -> db.write(tx -> tx.put(part, new Part(2)));
    scene.cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(message instanceof PeerMessage.Stage); // No write reaches a majority.
          }
        });

    Supplier<Long> micros =
        user.start(
            _ -> {
              long began = scene.world.nowMicros();
              assertThatThrownBy(call::getAsLong).isInstanceOf(KeelsonException.class);
              return scene.world.nowMicros() - began;
            });
    for (long id : uncached) {
      assertThat(user.read(id)).isZero();
      scene.world.run(200 * MILLIS);
    }

    assertThat(micros.get()).isLessThan(TIMEOUT_SECONDS * SECONDS + RESOLVING + 10 * MILLIS);
  }
}
