package dev.keelson.server.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.server.node.loop.AgentRunner.Kind;
import dev.keelson.server.node.loop.Placements.Movable;
import dev.keelson.server.node.loop.Placements.Place;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A model of a node whose threads each need their runners' work, and a little for waking. */
class PlacementsTest {
  private static final double WAKING = 0.1;

  private final Placements placements = new Placements();
  private final Movable sequencer = placements.add(Kind.SEQUENCER);
  private final Movable peers = placements.add(Kind.PEERS);
  private final List<Movable> gateways =
      List.of(placements.add(Kind.GATEWAY), placements.add(Kind.GATEWAY));

  @Test
  void aNodeThatFitsKeepsToOneThread() {
    run(0.2, 0.25, false);
    assertThat(placements.used()).containsExactly(placements.main);
  }

  @Test
  void aLeadersGatewaysShareOneSideThread() {
    run(0.3, 0.25, true);
    assertThat(placements.used()).hasSize(2);
    assertThat(gateways.getFirst().place())
        .isEqualTo(gateways.getLast().place())
        .isNotEqualTo(placements.main);
  }

  @Test
  void gatewaysPartWhenTheirThreadIsFullAndJoinAgainAfterwards() {
    run(0.3, 0.25, true);
    run(0.3, 0.6, true);
    assertThat(placements.used()).hasSize(3);
    run(0.3, 0.25, true);
    assertThat(placements.used()).hasSize(2);
    run(0.1, 0.05, true);
    assertThat(placements.used()).hasSize(1);
  }

  @Test
  void aFullCoreIsLeftAlone() {
    run(1, 0.6, true);
    assertThat(List.of(sequencer, peers, gateways.getFirst(), gateways.getLast()))
        .extracting(Movable::place)
        .doesNotHaveDuplicates()
        .doesNotContain(placements.main);
  }

  @Test
  void anySteadyLoadSettles() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 2000; i++) {
      double core = random.nextDouble();
      double gateway = random.nextDouble();
      boolean keepsSlack = random.nextBoolean();
      run(core, gateway, keepsSlack);
      long moves = placements.moves();
      run(core, gateway, keepsSlack);
      assertThat(placements.moves()).as("moves at %s and %s", core, gateway).isEqualTo(moves);
    }
  }

  /** Ten seconds. The sequencer and the peers each have a tenth of the core's work. */
  private void run(double core, double gateway, boolean keepsSlack) {
    for (int sample = 0; sample < 100; sample++) {
      for (Place place : placements.used()) {
        double work =
            (place.equals(placements.main) ? 0.8 * core : 0)
                + (place.equals(sequencer.place()) ? 0.1 * core : 0)
                + (place.equals(peers.place()) ? 0.1 * core : 0)
                + gateway * gateways.stream().filter(each -> place.equals(each.place())).count();
        place.load = Math.min(1, WAKING + work);
        place.busyShare = place.load;
      }
      placements.adapt(keepsSlack);
    }
  }
}
