package dev.keelson.simulation;

import static dev.keelson.simulation.world.World.MILLIS;
import static dev.keelson.simulation.world.World.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.client.internal.TakeOverPlan;
import dev.keelson.protocol.Request;
import dev.keelson.server.ledger.Feed;
import dev.keelson.server.wire.LogEntry;
import dev.keelson.server.wire.PeerMessage;
import dev.keelson.simulation.world.Cluster;
import dev.keelson.simulation.world.Machine;
import dev.keelson.simulation.world.Network;
import dev.keelson.simulation.world.Tap;
import dev.keelson.simulation.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A site or the link is lost at each moment of a switch-over, while workstations commit. */
class InterruptedSwitchOverTest {
  private static final class NoCommits extends RuntimeException {}

  private final Scene scene = new Scene(cluster -> cluster.found(3, 2, 3));
  private final World world = scene.world;
  private final Cluster cluster = scene.cluster;
  private final TwoSites sites = new TwoSites(cluster, 80 * MILLIS);
  private final List<Machine> yard = sites.main();
  private final TokenWriters writers = new TokenWriters(cluster, yard, 4 << 10);

  static IntStream millisAfterTheSwap() {
    return IntStream.of(0, 20, 70, 130, 200, 270, 350, 450, 1000);
  }

  @BeforeEach
  void addSecondSite() {
    IntStream.range(0, 3).forEach(_ -> sites.addMirror());
    sites.awaitMirrored();
    IntStream.range(0, 3).forEach(_ -> writers.add(yard, 40 * MILLIS));
    world.run(SECONDS);
  }

  @ParameterizedTest
  @MethodSource("millisAfterTheSwap")
  void theOldSiteServesIfTheNewOneIsLost(int millis) {
    List<Machine> far = sites.second();
    swapAndWait(millis);
    far.forEach(Machine::crash);

    assertServesWithoutTheOther(yard);
  }

  @ParameterizedTest
  @MethodSource("millisAfterTheSwap")
  void theNewSiteServesWithNoLossIfTheOldOneIsLost(int millis) {
    swapAndWait(millis);
    yard.forEach(Machine::crash);

    assertThat(assertServesWithoutTheOther(sites.second())).isZero();
  }

  @ParameterizedTest
  @MethodSource("millisAfterTheSwap")
  void theSitesFindTogetherWithNoLossOnceTheLinkIsBack(int millis) {
    swapAndWait(millis);
    sites.cutLink(Network.Cut.DROPS);
    world.run(10 * SECONDS);
    sites.mendLink();
    world.run(10 * SECONDS);

    sites.followLeader();
    sites.awaitMirrored();
    assertThat(writers.stopAndCheck(sites)).isZero();
  }

  @Test
  void theOldSiteGoesOnByItselfIfTheLinkIsCutWhileItHasMostVotes() {
    swapAndWait(0);
    sites.cutLink(Network.Cut.DROPS);

    awaitCommits();

    assertThat(writers.stopAndCheck(sites)).isZero();
    assertThat(writers.failures()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "One site must give up its majority before the other can know that it has one",
      withExceptions = NoCommits.class)
  void commitsGoOnIfTheLinkIsCutWhileEachSiteHasHalfOfTheVotes() {
    boolean[] areSix = {false};
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            areSix[0] |=
                message instanceof PeerMessage.Append append
                    && append.entries().stream()
                        .anyMatch(
                            entry ->
                                entry.body() instanceof LogEntry.Voters change
                                    && change.nodes().size() == 6);
            return true;
          }
        });
    swapAndWait(0);
    scene.await("six voters", () -> areSix[0]);
    sites.cutLink(Network.Cut.DROPS);
    long before = writers.commits();

    world.run(20 * SECONDS);

    if (writers.commits() < before + 20) {
      throw new NoCommits();
    }
  }

  /** It then hears at once of its loss of the shards, and of commits whose values it lacks. */
  @Test
  void theNewSiteCanTakeOverAfterASwapThatWasUndoneWhileItWasCutOff() {
    Class<?>[] lost = {PeerMessage.Appended.class};
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            return (from <= yard.size()) == (to <= yard.size()) || !lost[0].isInstance(message);
          }
        });
    world.run(SECONDS); // A node that does not answer the leader is given no vote.
    swapAndWait(500);
    sites.cutLink(Network.Cut.DROPS);
    awaitCommits();
    lost[0] = PeerMessage.ReadResult.class;
    sites.mendLink();
    world.run(3 * SECONDS);
    yard.forEach(Machine::crash);

    assertThat(assertServesWithoutTheOther(sites.second())).isPositive();
  }

  @Test
  void aSwitchOverWaitsForMirrorsThatAreAMomentBehind() {
    List<Machine> far = sites.second();
    far.forEach(mirror -> mirror.program().freeze());
    world.run(5 * SECONDS / 2);
    world.after(SECONDS / 2, () -> far.forEach(mirror -> mirror.program().thaw()));

    sites.switchOver();

    scene.await("the new site's leader", () -> cluster.leader().filter(far::contains).isPresent());
  }

  @Test
  void aSwitchOverEndsWhileANodeOfTheNewSiteIsDown() {
    sites.second().getLast().crash();
    world.run(12 * SECONDS);

    sites.switchOver();

    world.run(3 * SECONDS);
    awaitCommits();
    assertThat(sites.main()).contains(scene.leader());
    assertThat(writers.stopAndCheck(sites)).isZero();
  }

  private void swapAndWait(int millis) {
    boolean[] hasSwapped = {false};
    cluster.addTap(
        new Tap() {
          @Override
          public boolean passes(int from, int to, PeerMessage message) {
            hasSwapped[0] |= message instanceof PeerMessage.Append append && swapsSites(append);
            return true;
          }
        });
    Request.Admin order = new Request.Admin.SwitchOver(sites.second().getFirst().id());
    Probe.ask(cluster.addWorkstation(), scene.leader(), order, _ -> {});
    scene.await("the swap", () -> hasSwapped[0]);
    world.run(millis * MILLIS);
  }

  private boolean swapsSites(PeerMessage.Append append) {
    return append.entries().stream()
        .anyMatch(
            entry ->
                entry.body() instanceof LogEntry.Data(byte[] bytes)
                    && Feed.topologiesIn(bytes)
                        .anyMatch(one -> one.isMirror(yard.getFirst().id())));
  }

  /** By itself or after one run of the command. Returns how many acknowledged commits were lost. */
  private int assertServesWithoutTheOther(List<Machine> site) {
    world.run(8 * SECONDS);
    TakeOverPlan plan = sites.startTakeOver(cluster.addWorkstation(), site).get();
    assertThat(plan).isNotInstanceOf(TakeOverPlan.Objection.class);
    awaitCommits();
    sites.followLeader();
    assertThat(sites.main()).isEqualTo(site);
    return writers.stopAndCheck(sites);
  }

  private void awaitCommits() {
    long before = writers.commits();
    scene.await("commits", () -> writers.commits() > before + 20);
  }
}
