package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.simulation.world.Machine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A program that is given both sites' addresses starts without an answer from the mirrors. */
class SilentSiteTest {
  private final Scene scene = new Scene(cluster -> cluster.found(3, 3, 3), 64 << 10);
  private final TwoSites sites = new TwoSites(scene.cluster, 80 * MILLIS);

  @Test
  void newClientsWaitForNoMirror() {
    for (int i = 0; i < 3; i++) {
      sites.addMirror();
    }
    sites.awaitMirrored();
    long counter = scene.connect(scene.leader()).create(1)[0];
    List<Machine> both = Stream.concat(sites.main().stream(), sites.second().stream()).toList();
    sites.second().forEach(mirror -> mirror.program().freeze());

    for (int i = 0; i < 10; i++) {
      long start = scene.world.nowMicros();
      scene
          .connect(scene.leader(), _ -> TwoSites.optionsFor(both).withCacheBytes(1 << 22))
          .increment(counter);
      // It may dial each mirror in vain before it comes to the main site.
      assertThat(scene.world.nowMicros() - start).isLessThan(5 * SECONDS);
    }
  }
}
