package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.protocol.Ids;
import dev.keelson.protocol.Limits;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The main site opens a shard of which the second site never hears, and is then lost. */
final class LostShardNumbersTest {
  private static final class NumberRepeated extends RuntimeException {
    NumberRepeated(int shard) {
      super("Shard " + shard + " was opened twice");
    }
  }

  private static final long MANY_PAGES = 30_000_000;

  private final Scene scene = new Scene(cluster -> cluster.found(4, 3, 3), 64 << 10);
  private final TwoSites sites = new TwoSites(scene.cluster, 80 * MILLIS);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aShardThatIsOpenedAgainBeginsAboveEveryPageOfTheLostOne(int takeOvers) {
    addMirrors();
    for (int i = 0; i < takeOvers; i++) {
      long lost = loseNewArea("lost" + i);

      long later = objectInNewArea("later" + i);

      assertThat(Ids.pageNumber(Ids.page(later)))
          .isGreaterThan(Limits.HIGHEST_START_PAGE)
          .isGreaterThan(Ids.pageNumber(Ids.page(lost)) + MANY_PAGES);
      sites.mendLink();
      sites.refill();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A shard's number is its place in a list, and a take-over skips none",
      withExceptions = NumberRepeated.class)
  void noShardGetsTheNumberOfALostOne() {
    addMirrors();
    int kept = Ids.shard(objectInNewArea("kept"));
    int lost = Ids.shard(loseNewArea("lost"));
    assertThat(lost).isNotEqualTo(kept);

    int later = Ids.shard(objectInNewArea("later"));

    assertThat(later).isNotEqualTo(kept);
    if (later == lost) {
      throw new NumberRepeated(later);
    }
  }

  private void addMirrors() {
    for (int i = 0; i < 3; i++) {
      sites.addMirror();
    }
  }

  /** Returns an object of the area. */
  private long loseNewArea(String area) {
    sites.awaitMirrored();
    sites.cutLink(Network.Cut.DROPS);
    long id = objectInNewArea(area);
    sites.main().forEach(Machine::crash);
    assertThat(sites.takeOver()).isInstanceOf(TakeOverPlan.Ready.class);
    return id;
  }

  private long objectInNewArea(String area) {
    sites.operate(
        admin -> {
          admin.createArea(area);
          return 0;
        });
    return scene
        .connect(sites.main().getFirst(), _ -> TwoSites.optionsFor(sites.main()).withArea(area))
        .call(db -> db.update(tx -> tx.create(new byte[1])));
  }
}
