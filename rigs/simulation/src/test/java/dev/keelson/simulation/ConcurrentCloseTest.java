package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.client.Database;
import dev.keelson.simulation.Scene.User;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One thread waits to release something, while another closes the client, as at a shutdown. */
class ConcurrentCloseTest {
  private final Scene scene = new Scene();
  private final User user = scene.connect(scene.leader());
  private final long id = user.create(1)[0];

  @ParameterizedTest
  @CsvSource({
    "lock, true",
    "lock, false",
    "snapshot, true",
    "snapshot, false",
    "alternative, true",
    "alternative, false"
  })
  void neitherThrows(String kind, boolean bothCloseTheClient) {
    AutoCloseable held = user.call(db -> open(db, kind));
    scene.cluster.machines().forEach(machine -> machine.program().freeze());

    Supplier<Optional<Throwable>> first = user.start(db -> close(bothCloseTheClient ? db : held));
    scene.world.run(MILLIS);
    Supplier<Optional<Throwable>> second = user.start(ConcurrentCloseTest::close);

    assertThat(List.of(first.get(), second.get())).containsOnly(Optional.empty());
  }

  private AutoCloseable open(Database db, String kind) {
    return switch (kind) {
      case "lock" -> db.lock(id);
      case "snapshot" -> db.history().asOf(1);
      default -> db.alternative("trial");
    };
  }

  private static Optional<Throwable> close(AutoCloseable thing) {
    return Optional.ofNullable(catchThrowable(thing::close));
  }
}
