package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.protocol.MirrorState;
import dev.keelson.protocol.Reply;
import dev.keelson.protocol.Request;
import dev.keelson.server.core.Salvage;
import dev.keelson.server.replication.Raft;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.Scene.User;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import dev.keelson.simulation.world.Wreck;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The link between the sites was down for longer than the leader keeps its log. */
class LongOutageTest {
  private final Scene scene = new Scene(cluster -> cluster.found(4, 3, 3), 64 << 10);
  private final World world = scene.world;
  private final Cluster cluster = scene.cluster;
  private final TwoSites sites = new TwoSites(cluster, 80 * MILLIS);
  private final List<Machine> yard = sites.main();
  private final User ann = scene.connectAnywhere();
  private final long[] parts = ann.create(30);

  /** The mirrors to which no values come. */
  private Predicate<Machine> isStarved = _ -> false;

  private long cut;

  @ParameterizedTest
  @ValueSource(strings = {"-,-,-", "a,b,c,a,b,c", "a,b,c,c"})
  void theSiteTakesOverFromTheLastCutWhileItsFirstMirrorsCopy(String zones) {
    sufferOutage(zones);
    isStarved = _ -> true;
    sites.mendLink();
    world.run(400 * SECONDS); // A node that seemed silent would be dead by now.
    assertThat(sites.second()).anyMatch(this::hasJumped);
    assertThat(sites.measure("mirror_ready")).isOne();
    List<Machine> copying = sites.second().stream().filter(this::hasJumped).toList();
    boolean[] hearsNewLeader = {false};
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return hearsNewLeader[0] || !copying.contains(cluster.machine(to));
          }
        });
    assertThat(takeOver().candidate().held().commit()).isEqualTo(cut);
    assertThat(readParts()).containsOnly(0);
    hearsNewLeader[0] = true;
    assertThatThrownBy(() -> world.run(5 * SECONDS)).hasMessage(Raft.DIVERGED);
  }

  @Test
  void itTakesOverFromThePresentWhileTheOthersCopy() {
    sufferOutage("-,-,-");
    isStarved = mirror -> !mirror.equals(sites.second().getFirst());
    sites.mendLink();
    scene.await("snapshots", () -> sites.second().stream().allMatch(this::hasJumped));
    world.run(SECONDS);
    List<Integer> values = readParts();
    takeOver();
    assertThat(readParts()).isEqualTo(values).doesNotContain(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-,-,-", "a,b,c,a,b,c"})
  void aTakeOverIsPossibleAtEveryMomentUntilTheSiteHasCaughtUp(String zones) {
    sufferOutage(zones);
    sites.mendLink();
    long commit = scene.leader().status().commitNumber();
    Probe[] probes =
        sites.second().stream()
            .map(mirror -> new Probe(cluster.addWorkstation(), mirror, "admin"))
            .toArray(Probe[]::new);
    for (int looks = 0; sites.measure("mirrored_commit") < commit; looks++) {
      assertThat(looks).isLessThan(500);
      var _ = ann.startIncrement(parts[looks % parts.length]);
      sites.cutLink(Network.Cut.STALLS); // As in a take-over, the answers are of a quiet site.
      world.run(60 * MILLIS);
      List<MirrorState> states =
          Stream.of(probes)
              .map(probe -> (Reply.Mirror) scene.ask(probe, new Request.Admin.DescribeMirror()))
              .map(Reply.Mirror::state)
              .toList();
      assertThat(TakeOverPlan.ofSite(states))
          .as("%s", states)
          .isInstanceOf(TakeOverPlan.Ready.class);
      sites.mendLink();
      world.run(100 * MILLIS);
    }
    sites.awaitMirrored();
  }

  @Test
  @ExpectedToFail(
      value = "Mirrors copy the objects first, and a take-over goes on from those",
      withExceptions = AssertionError.class)
  void aTakeOverBeforeTheHistoryHasComeKeepsThatFromBeforeTheOutage() {
    sufferOutage("-,-,-");
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(message instanceof PeerMessage.Read read
                && read.query() instanceof PeerMessage.Past
                && to <= yard.size());
          }
        });
    sites.mendLink();
    scene.await("snapshots", () -> sites.second().stream().allMatch(this::hasJumped));
    world.run(3 * SECONDS);
    takeOver();
    User reader = scene.connect(sites.main().getLast(), _ -> TwoSites.optionsFor(sites.main()));
    world.run(30 * SECONDS);
    assertThat(reader.<Long>call(db -> db.history().oldest())).isLessThanOrEqualTo(cut);
  }

  @Test
  void aSiteWithFullDisksKeepsTheLastCutUntilItHasRoom() {
    sufferOutage("-,-,-");
    sites.second().forEach(mirror -> mirror.setDiskFull(true));
    sites.mendLink();
    world.run(30 * SECONDS);
    assertThat(sites.second()).noneMatch(this::hasJumped);
    assertThat(sites.measure("mirror_ready")).isOne();
    sites.second().forEach(mirror -> mirror.setDiskFull(false));
    sites.awaitMirrored();
  }

  @Test
  void theOthersCopyIfTheFirstMirrorIsLost() {
    sufferOutage("-,-,-");
    isStarved = _ -> true;
    sites.mendLink();
    world.run(5 * SECONDS);
    sites.second().getFirst().crash();
    isStarved = _ -> false;
    long commit = ann.increment(parts[0]);
    scene.await("the cut", () -> sites.measure("mirrored_commit") >= commit);
  }

  @Test
  @ExpectedToFail(
      value = "No group of nodes has just one mirror of each shard, so all copy at once",
      withExceptions = AssertionError.class)
  void aLargerSiteWithoutZonesCanTakeOverWhileItCopies() {
    sufferOutage("-,-,-,-,-,-");
    isStarved = _ -> true;
    sites.mendLink();
    world.run(5 * SECONDS);
    takeOver();
  }

  @Test
  void whileSuchASiteCopiesSalvageHasTheLastCut() throws Exception {
    sufferOutage("-,-,-,-,-,-");
    isStarved = _ -> true;
    sites.mendLink();
    scene.await("snapshots", () -> sites.second().stream().allMatch(this::hasJumped));
    world.run(3 * SECONDS);
    assertThat(sites.measure("mirror_ready")).isZero();
    sites.second().forEach(Machine::crash);
    var wrecks = sites.second().stream().map(node -> Wreck.of(cluster, node)).toList();
    assertThat(new Salvage(wrecks, false).commitNumber()).isGreaterThanOrEqualTo(cut);
    isStarved = _ -> false;
    sites.second().forEach(Machine::start);
    sites.awaitMirrored();
  }

  /** Every part changes, and a shard is opened. A zone of "-" is none. */
  private void sufferOutage(String zones) {
    for (String zone : zones.split(",", -1)) {
      sites.addMirror(zone.replace("-", ""));
    }
    sites.awaitMirrored();
    cut = scene.leader().status().commitNumber();
    sites.cutLink(Network.Cut.DROPS);
    scene.order(scene.leader(), new Request.Admin.Provision(3, 1000));
    for (int i = 0; i < 1000; i++) {
      ann.increment(parts[i % parts.length]);
    }
    world.run(3 * SECONDS);
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return !(message instanceof PeerMessage.ReadResult
                && to > yard.size()
                && isStarved.test(cluster.machine(to)));
          }
        });
  }

  private boolean hasJumped(Machine mirror) {
    return mirror.status().commitNumber() > cut;
  }

  private TakeOverPlan.Ready takeOver() {
    yard.forEach(Machine::crash);
    isStarved = _ -> false;
    TakeOverPlan plan = sites.takeOver();
    assertThat(plan).isInstanceOf(TakeOverPlan.Ready.class);
    return (TakeOverPlan.Ready) plan;
  }

  private List<Integer> readParts() {
    User reader = scene.connect(sites.main().getLast(), _ -> TwoSites.optionsFor(sites.main()));
    return LongStream.of(parts).mapToObj(reader::read).toList();
  }
}
