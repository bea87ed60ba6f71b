package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.SiteMachine;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** One page of drawings, which together do not fit a site node's memory, and have all been read. */
final class LargeValuesAtSitesTest {
  private static final long ROUND_TRIP = 100 * MILLIS;
  private static final int DRAWINGS = 32;
  private static final int DRAWING_BYTES = 50_000;

  private final Scene scene = new Scene();
  private final SiteMachine site = scene.cluster.addSiteMachine("site-far", 1 << 20);
  private final User headOffice = scene.connect(scene.leader());
  private final TreeMap<Long, byte[]> drawings = new TreeMap<>();

  LargeValuesAtSitesTest() {
    scene.order(scene.leader(), new Request.Admin.AddSite(site.address()));
    scene.cluster.moveAway(site.host(), ROUND_TRIP);
    site.start();
    for (int i = 0; i < DRAWINGS; i++) {
      byte[] drawing = new byte[DRAWING_BYTES];
      scene.world.random().nextBytes(drawing);
      drawings.put(headOffice.call(db -> db.update(tx -> tx.create(drawing))), drawing);
    }
    assertThat(Ids.page(drawings.lastKey())).isEqualTo(Ids.page(drawings.firstKey()));
    letANewEngineerReadAll();
    scene.world.run(SECONDS);
  }

  @Test
  void eachIsWrittenOnce() {
    assertThat(site.bytesWritten()).isEqualTo(DRAWINGS * DRAWING_BYTES);
  }

  @Test
  void theySurviveARestartAndAChangedOneIsFoundOut() {
    site.crash();
    site.start();
    Map.Entry<Long, byte[]> changed = drawings.lastEntry();
    changed.getValue()[0]++;
    headOffice.call(db -> db.write(tx -> tx.put(changed.getKey(), changed.getValue())));

    letANewEngineerReadAll();

    // The simulated disk loses about a tenth in a crash.
    assertThat(site.report().linkBytes()).isLessThan(DRAWINGS / 3 * DRAWING_BYTES);
  }

  private void letANewEngineerReadAll() {
    User user = scene.connect(scene.leader());
    scene.cluster.moveAway(user.workstation, ROUND_TRIP);
    scene.await("use of the site node", () -> site.report().workstations() == 1);
    drawings.forEach(
        (id, drawing) ->
            assertThat(user.<byte[]>call(db -> db.read(view -> view.get(id)))).isEqualTo(drawing));
    user.workstation.crash();
  }
}
