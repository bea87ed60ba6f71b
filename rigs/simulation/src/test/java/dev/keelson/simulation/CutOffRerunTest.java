package dev.keelson.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keelson.client.UnavailableException;
import dev.keelson.client.View;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A client that is cut off cannot commit, even a {@code read} that is running again. */
class CutOffRerunTest {
  private final Scene scene = new Scene();
  private final User reader = scene.connect(scene.leader());
  private final User writer = scene.connect(scene.leader());

  @Test
  void aReadThatIsCutOffInItsRerunDoesNotCommit() {
    long id = writer.create(1)[0];
    reader.read(id);
    writer.increment(id);
    List<Byte> runs = new ArrayList<>();
    Function<View, Boolean> body =
        view -> {
          runs.add(view.get(id)[0]);
          if (runs.size() == 2) {
            for (Machine node : scene.cluster.machines()) {
              scene.cluster.network().cut(reader.workstation.site(), node.id(), Network.Cut.DROPS);
            }
          }
          return true;
        };

    Throwable thrown = catchThrowable(() -> reader.call(db -> db.read(body)));

    if (runs.size() != 2) {
      throw new IllegalStateException("The read was to run twice, but saw " + runs);
    }
    assertThat(thrown).isInstanceOf(UnavailableException.class);
  }
}
