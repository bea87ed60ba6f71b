package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.protocol.MirrorState;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.World;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * After an outage the leader's log still reaches the mirrors, and the history of values does not.
 */
class DroppedHistoryTest {
  private static final int PART_BYTES = 70_000;

  private final Scene scene = new Scene(cluster -> cluster.found(4, 3, 3));
  private final World world = scene.world;
  private final Cluster cluster = scene.cluster;
  private final TwoSites sites = new TwoSites(cluster, 80 * MILLIS);
  private final User ann = scene.connectAnywhere();
  private final long[] parts = ann.create(4);

  /** With zones, some mirrors have no shard whose values are gone. */
  @ParameterizedTest
  @CsvSource({"'-,-,-', 0", "'-,-,-', 6", "'a,b,c,a,b,c', 6"})
  void aTakeOverIsPossibleAtEveryMomentUntilTheSiteHasCaughtUp(String zones, int busyWriters) {
    for (String zone : zones.split(",", -1)) {
      sites.addMirror(zone.replace("-", ""));
    }
    sites.awaitMirrored();
    long confirmed = sites.measure("mirrored_commit");
    List<User> others =
        LongStream.range(0, busyWriters).mapToObj(_ -> scene.connectAnywhere()).toList();
    sites.cutLink(Network.Cut.DROPS);
    sites.main().forEach(node -> node.setHistoryCapacity(4 * PART_BYTES));
    for (int i = 0; i < 40; i++) {
      rewrite(ann, parts[i % parts.length]);
    }
    for (User other : others) {
      long own = other.create(1)[0];
      LongStream.range(0, 60).forEach(_ -> rewrite(other, own));
    }
    scene.await("a later horizon", () -> sites.measure("history_oldest_commit") > confirmed + 20);
    world.run(5 * SECONDS);
    long last = scene.leader().status().commitNumber();
    List<Probe> probes = sites.second().stream().map(this::probe).toList();

    sites.mendLink();

    for (int looks = 0; sites.measure("mirrored_commit") < last; looks++) {
      assertThat(looks).as(cluster.describe()).isLessThan(500);
      sites.cutLink(Network.Cut.STALLS); // As in a take-over, the answers are of a quiet site.
      world.run(60 * MILLIS);
      List<MirrorState> states = probes.stream().map(this::describe).toList();
      assertThat(TakeOverPlan.ofSite(states))
          .as("%s", states)
          .isInstanceOfSatisfying(
              TakeOverPlan.Ready.class,
              plan ->
                  assertThat(plan.candidate().held().commit()).isGreaterThanOrEqualTo(confirmed));
      sites.mendLink();
      world.run(100 * MILLIS);
    }
    sites.awaitMirrored();
  }

  private void rewrite(User user, long id) {
    byte[] value = new byte[PART_BYTES];
    world.random().nextBytes(value);
    user.call(db -> db.write(tx -> tx.overwrite(id, value)));
  }

  private Probe probe(Machine mirror) {
    return new Probe(cluster.addWorkstation(), mirror, "admin");
  }

  private MirrorState describe(Probe probe) {
    return ((Reply.Mirror) scene.ask(probe, new Request.Admin.DescribeMirror())).state();
  }
}
