package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.protocol.Ids;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The main site opens a shard of which the second site never hears, and is then lost. */
final class LostShardNumbersTest {
  private static final class NumberRepeated extends RuntimeException {
    NumberRepeated(int shard) {
      super("Shard " + shard + " was opened twice");
    }
  }

  private final Scene scene = new Scene(cluster -> cluster.found(4, 3, 3), 64 << 10);
  private final TwoSites sites = new TwoSites(scene.cluster, 80 * MILLIS);

  @Test
  @ExpectedToFail(
      value = "A shard's number is its place in a list, and a take-over skips none",
      withExceptions = NumberRepeated.class)
  void noShardGetsTheNumberOfALostOne() {
    for (int i = 0; i < 3; i++) {
      sites.addMirror();
    }
    int kept = shardOfNewArea("kept");
    sites.awaitMirrored();
    sites.cutLink(Network.Cut.DROPS);
    int lost = shardOfNewArea("lost");
    assertThat(lost).isNotEqualTo(kept);
    sites.main().forEach(Machine::crash);
    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Ready.class);

    int later = shardOfNewArea("later");

    assertThat(later).isNotEqualTo(kept);
    if (later == lost) {
      throw new NumberRepeated(later);
    }
  }

  /** Creates an area and an object in it. Returns the shard that the object's id names. */
  private int shardOfNewArea(String area) {
    sites.operate(
        admin -> {
          admin.createArea(area);
          return 0;
        });
    long id =
        scene
            .connect(sites.main().getFirst(), _ -> TwoSites.optionsFor(sites.main()).withArea(area))
            .call(db -> db.update(tx -> tx.create(new byte[1])));
    return Ids.shard(id);
  }
}
